"""`DISTINCT ON` whose keys `ORDER BY` has in another order, and spells in another way."""

from known import agree, both, sql_case

TABLE = "CREATE TABLE t (k INT PRIMARY KEY, a INT, b INT); INSERT INTO t SELECT i, i % 3, i % 2 FROM generate_series(1, 12) i"


@sql_case
def distinct_keys_may_be_sorted_by_positions_or_aliases_in_another_order():
    agree(
        *both(TABLE),
        "SELECT DISTINCT ON (b, a) a, b FROM t ORDER BY 1, 2",
        "SELECT DISTINCT ON (b, a) a, b, k FROM t ORDER BY 1 DESC, 2, 3 DESC",
        "SELECT DISTINCT ON (2, 1) a, b, k FROM t ORDER BY a, t.b DESC, k",
        "SELECT DISTINCT ON (b, a + 1) a + 1 AS x, b AS y, k FROM t ORDER BY x, y, k",
        "SELECT DISTINCT ON (t.a, t.b) a AS b, b AS a, k FROM t ORDER BY a, b DESC, k",
        "SELECT DISTINCT ON (a, b) a AS b, b AS a, k FROM t ORDER BY t.a, t.b DESC, k",
        "SELECT count(*) FROM (SELECT DISTINCT ON (b, a) a, b FROM t ORDER BY 1) v",
    )
