"""A number with no declared type takes its type from the place that PostgreSQL reads first: A-781."""

from harness import outcome
from known import both, sql_case

ROWS = """CREATE TABLE t (k INT PRIMARY KEY, ratio REAL, price NUMERIC(12, 2), flag BOOL);
    INSERT INTO t VALUES (1, 0.1, 0.1, false), (2, 0.05, 0.05, false)"""


def check(*statements):
    connections = both(ROWS)
    for statement in statements:
        got, right = (outcome(db, statement.replace("$1", "%(a)s"), {"a": "0.1"}) for db in connections)
        assert got == right and isinstance(right, list), f"{statement} gave {got}, and PostgreSQL {right}"


@sql_case
def an_updates_where_types_its_number():
    check(
        "UPDATE t SET flag = ratio >= $1 WHERE price >= $1 RETURNING k, flag",
        "UPDATE t SET ratio = CASE WHEN ratio > $1 THEN $1 ELSE ratio END WHERE price >= $1 RETURNING k",
        "INSERT INTO t VALUES (1) ON CONFLICT (k) DO UPDATE SET flag = t.ratio >= $1 WHERE t.price >= $1 RETURNING k",
    )


@sql_case
def groups_and_windows_type_a_number_last():
    check(
        "SELECT count(*) FROM t WHERE k = 1 GROUP BY ratio >= $1 HAVING min(price) >= $1",
        "SELECT min(k) FROM t GROUP BY k, ratio >= $1 ORDER BY min(price) >= $1 DESC, 1 DESC",
        "SELECT DISTINCT ON (ratio >= $1) price = $1 FROM t ORDER BY ratio >= $1",
        "SELECT count(*) OVER (PARTITION BY ratio >= $1) FROM t WHERE price >= $1",
    )
