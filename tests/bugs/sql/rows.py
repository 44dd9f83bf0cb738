"""Rows as values, and the columns that depend on a key (F). PostgreSQL is the judge."""

from harness import case
from known import agree, both, sql_case

ZEROS = """CREATE TABLE z (k INT PRIMARY KEY, v FLOAT8, r REAL, a FLOAT8[], i INTERVAL, j JSONB);
           INSERT INTO z VALUES (1, 0, 0, '{0}', '1 day', '1.0'), (2, '-0', '-0', '{-0}', '24 hours', '1'), (3, 1, 1, '{1}', '1 day', '2'),
                                (4, NULL, NULL, NULL, NULL, NULL), (5, '-0', 0, '{0}', '1 day', '1'), (6, -1, -1, '{-1}', '1 day', '1')"""
SALES = """CREATE TABLE t (k INT PRIMARY KEY, a INT, b TEXT); INSERT INTO t VALUES (1, 10, 'x'), (3, 30, 'y'), (4, 30, NULL);
           CREATE TABLE u (k INT, g INT); INSERT INTO u VALUES (1, 1), (1, 2), (7, 1), (3, 1)"""
COMPARISONS = [
    "SELECT k FROM {p} ORDER BY x, k",
    "SELECT min(k), count(*) FROM {p} GROUP BY x ORDER BY 1",
    "SELECT count(DISTINCT x), cardinality(array_agg(DISTINCT x)) FROM {p}",
    "SELECT k FROM (SELECT DISTINCT ON (x) k FROM {p} ORDER BY x, k) s ORDER BY 1",
    "SELECT count(*) FROM (SELECT x FROM {p} UNION SELECT x FROM {q}) s",
    "SELECT count(*) FROM (SELECT x FROM {p} EXCEPT SELECT x FROM {q} WHERE k = 2) s",
    "SELECT count(*) FROM {p} FULL JOIN {q} USING (x)",
    "SELECT count(nullif(p.x, q.x)), count(CASE p.x WHEN q.x THEN 1 END), count(array_position(ARRAY[p.x], q.x)) FROM {p}, {q}",
    "SELECT count(*) FROM {p}, {q} WHERE p.x IN (q.x, q.x)",
    "SELECT k FROM {p} WHERE x IN (SELECT x FROM {q} WHERE k = 2) ORDER BY 1",
    "SELECT k FROM {p} WHERE x NOT IN (SELECT x FROM {q} WHERE k = 1) ORDER BY 1",
    "SELECT k, x IN (SELECT x FROM {q} WHERE k = 2), (SELECT count(*) FROM {q} WHERE q.x = p.x) FROM {p} ORDER BY 1",
    "SELECT k, count(*) OVER (PARTITION BY x), rank() OVER (ORDER BY x) FROM {p} ORDER BY 1",
]


def compare_rows(*rows, queries=COMPARISONS):
    tables = [{alias: f"(SELECT k, {row} AS x FROM z) {alias}" for alias in "pq"} for row in rows]
    agree(*both(ZEROS), *(query.format(**sides) for sides in tables for query in queries))


@sql_case
def a_row_shows_the_sign_of_a_zero_wherever_it_has_been():
    """F-75."""
    agree(
        *both(ZEROS),
        "SELECT x::text, (x).f1::text FROM (SELECT k, ROW(v, ROW(r)) AS x FROM z) p ORDER BY x, k",
        "SELECT z::text, count(*) FROM z GROUP BY k ORDER BY k",
        "SELECT array_agg((v, r) ORDER BY k)::text FROM z",
    )


@sql_case
def rows_are_equal_whatever_the_signs_of_their_zeros_and_the_units_of_their_intervals():
    """F-87. The first two kinds of row only guard the fix of F-75."""
    compare_rows("ROW(v, r)", "ROW(ROW(v, 2), 1)", "ROW(a, 1)", "ROW(v, i)", "ROW(i, 1)")


@sql_case
def rows_are_equal_however_their_jsonb_spells_a_number():
    """F-92."""
    passed_on = "coalesce(ROW(j), NULL)", "CASE WHEN k > 0 THEN ROW(j, 1) END", "(ARRAY[ROW(1, j)])[1]", "lag(ROW(j), 0) OVER ()"
    compare_rows("ROW(j, 1)", "ROW(ROW(1, j), 'x'::text, j)", *passed_on)


@sql_case
def arrays_of_rows_are_equal_however_their_jsonb_spells_a_number():
    """F-92."""
    # No array of rows can be an element, or be matched to that of an outer row.
    compare_rows("ARRAY[ROW(j)]", queries=[query for query in COMPARISONS if "array_" not in query and "q.x = p.x" not in query])


@sql_case
def distinct_rows_are_sorted_by_the_values_of_their_jsonb():
    """S-110."""
    numbers = "(VALUES ('10'::jsonb), ('9'), ('9'), ('\"a\"'), ('true'), (NULL)) v (j)"
    agree(
        *both(),
        f"SELECT array_agg(DISTINCT ROW(j))::text FROM {numbers}",
        f"SELECT array_agg(DISTINCT v ORDER BY v DESC)::text FROM {numbers}",
        f"SELECT (percentile_disc(0.3) WITHIN GROUP (ORDER BY ROW(j)))::text FROM {numbers}",
    )


@sql_case
def in_finds_a_row_however_its_jsonb_spells_a_number():
    """F-92."""
    compare_rows("ROW(j, 1)", "ROW(v, j)", queries=[query for query in COMPARISONS if " IN " in query])


@sql_case
def a_group_keeps_the_sign_of_its_zero():
    """F-93."""
    agree(
        *both(ZEROS),
        "SELECT v::text FROM z WHERE k = 2 GROUP BY v",
        "SELECT v::text FROM z GROUP BY k ORDER BY k",
        "SELECT DISTINCT k, r FROM z ORDER BY k",
        "SELECT v FROM z WHERE k = 2 UNION SELECT v FROM z WHERE k > 2 ORDER BY 1",
        "SELECT v, count(*) FROM z WHERE k IN (2, 5) GROUP BY v, i HAVING v = 0",
        "SELECT v, grouping(v), count(*) FROM z WHERE k > 1 GROUP BY ROLLUP (v) ORDER BY 2, 1",
        "SELECT v * 'Infinity', count(*) FROM z GROUP BY 1 ORDER BY 1",
    )


@sql_case
def a_key_that_every_grouping_set_has_stands_for_its_columns():
    """F-88. The last two must stay errors."""
    agree(
        *both(SALES),
        "SELECT a, g, count(*) FROM t JOIN u USING (k) GROUP BY t.k, ROLLUP (g) ORDER BY 1, 2",
        "SELECT t::text, to_json(t)::text, g FROM t JOIN u USING (k) GROUP BY GROUPING SETS ((t.k, g), (t.k)) ORDER BY 1, 3",
        "SELECT *, count(*) FROM t GROUP BY k, ROLLUP (a) ORDER BY 1, 2",
        "SELECT a AS q, b FROM t GROUP BY k, ROLLUP (q) ORDER BY 1, 2",
        "SELECT a::int::text, b FROM t GROUP BY k, ROLLUP (a::int) ORDER BY 1, 2",
        "SELECT a FROM t GROUP BY ROLLUP (k)",
        "SELECT b FROM t GROUP BY GROUPING SETS ((k), (a))",
    )


@sql_case
def a_table_with_a_number_in_its_name_is_not_taken_for_another():
    """F-89."""
    agree(
        *both(SALES, 'CREATE TABLE "t #1" AS SELECT 9 AS z', "CREATE SCHEMA s", "CREATE TABLE s.t AS SELECT 1 AS k"),
        'SELECT t::text FROM t, "t #1" ORDER BY 1',
        'SELECT t::text FROM "t #1"',
        'SELECT "t #1"::text FROM "t #1", t WHERE k IN (SELECT k FROM s.t)',
    )


@sql_case
def a_column_called_f1_is_not_taken_for_the_first_field_of_its_row():
    """F-90."""
    silt, postgres = both("CREATE TABLE t AS SELECT 1 AS id, 2 AS f1", "CREATE TABLE u AS SELECT 1 AS f1, 2 AS f2")
    agree(silt, postgres, "SELECT (t).f1, t::text FROM t", "SELECT (r).f2 FROM (SELECT u AS r FROM u) s")
    agree(silt, postgres, "SELECT (r).f1 FROM (SELECT t AS r FROM t) s", may_refuse=True)


@case
def a_whole_row_has_the_names_of_its_columns_outside_its_query():
    """F-91."""
    agree(*both(SALES), "SELECT (r).a FROM (SELECT t AS r FROM t) s ORDER BY 1", "SELECT ((array_agg(t ORDER BY k))[1]).a FROM t")


@case
def a_key_stands_for_columns_that_are_in_a_key_of_some_sets():
    """F-91."""
    agree(*both(SALES), "SELECT a FROM t GROUP BY k, ROLLUP (a + 1) ORDER BY 1")


@sql_case
def a_key_stands_for_columns_that_are_renamed():
    """F-91."""
    agree(
        *both(SALES),
        "SELECT b FROM t x (id) GROUP BY id ORDER BY 1",
        "SELECT * FROM t x (a, k) GROUP BY a ORDER BY 1",
        "SELECT b FROM t x (a, k) GROUP BY k",
    )


@case
def a_spread_aggregate_orders_rows_with_null_fields():
    """F-94."""
    numbers = "SELECT g AS k, nullif(g * 7 % 11, 3) AS a, nullif(g % 4, 2) AS b FROM generate_series(1, 30) g"
    silt, postgres = both("CREATE TABLE n (k INT PRIMARY KEY, a INT, b INT)", f"INSERT INTO n {numbers}", ZEROS)
    silt.execute("SET silt.distribute = always")
    agree(
        silt,
        postgres,
        "SELECT array_agg(k ORDER BY (a, b), k), string_agg(k::text, ',' ORDER BY (b, a) DESC, k) FROM n",
        "SELECT b, array_agg(k ORDER BY (a, b), k) FROM n GROUP BY b ORDER BY b",
        "SELECT array_agg(k) FROM (SELECT k FROM n ORDER BY (a, b), k) s",
        "SELECT k FROM (SELECT DISTINCT ON (x) k FROM (SELECT k, ROW(a, 1) AS x FROM z) p ORDER BY x, k) s ORDER BY 1",
    )


@sql_case
def any_and_all_take_a_null_field_for_the_greatest():
    """F-100."""
    queries = [
        "SELECT k FROM {p} WHERE x > ALL (SELECT x FROM {q} WHERE k = 2) ORDER BY 1",
        "SELECT k FROM {p} WHERE x < ANY (SELECT x FROM {q}) ORDER BY 1",
        "SELECT k, x >= ALL (SELECT x FROM {q} WHERE q.k > p.k), x <= ANY (SELECT x FROM {q} WHERE k = 1) FROM {p} ORDER BY 1",
    ]
    compare_rows("ROW(k % 2, nullif(k, 3))", "ROW(v, i)", "CASE WHEN k <> 3 THEN ROW(r, 1) END", queries=queries)


@sql_case
def mode_and_percentile_disc_count_rows_with_null_fields():
    """F-101. They skip only a value that is itself null."""
    picks = "mode() WITHIN GROUP (ORDER BY x {0})::text, percentile_disc(0.7) WITHIN GROUP (ORDER BY x {0})::text"
    queries = [f"SELECT {picks.format(order)} FROM {{p}} GROUP BY k = 4 ORDER BY k = 4" for order in ("ASC", "DESC")]
    compare_rows("ROW(nullif(k % 3, 0), nullif(k % 2, 0))", "nullif(k % 4, 0)", "nullif(k % 4, 0)::text::char(2)", queries=queries)


@sql_case
def nulls_first_does_not_move_the_nulls_inside_a_value():
    """F-102."""
    calls = ["percentile_disc(0) WITHIN GROUP (ORDER BY x NULLS FIRST)", "percentile_disc(0) WITHIN GROUP (ORDER BY x DESC NULLS LAST)"]
    queries = [f"SELECT {call}::text FROM {{p}}" for call in calls]
    compare_rows("ARRAY[nullif(k, 3)]", "ARRAY['a' || nullif(k, 3)]", "ROW(nullif(k, 3), 1)", queries=queries)


@sql_case
def padding_outlasts_a_recursion_a_distinct_array_and_a_field():
    """K-55."""
    rounds = "WITH RECURSIVE r (b) AS ({}) SELECT b, octet_length(b), b = 'a' FROM r ORDER BY b"
    agree(
        *both("CREATE TABLE t (b BPCHAR, c CHAR(3), s TEXT); INSERT INTO t VALUES ('a ', 'a', 'b ')"),
        "SELECT array_agg(DISTINCT b ORDER BY t.b), array_agg(DISTINCT coalesce(t.c, B) ORDER BY (coalesce(c, b))) FROM t",
        "SELECT concat((r).f1, (r).f2) FROM (SELECT ROW(c, s) AS r FROM t) q",
        rounds.format("SELECT b FROM t UNION SELECT b FROM r"),
        rounds.format("SELECT b FROM t UNION SELECT c::bpchar FROM t, r WHERE r.b = c"),
        rounds.format("VALUES ('a  '::bpchar), ('a') UNION SELECT 'b '::bpchar FROM r"),
        rounds.format("SELECT 'a '::bpchar UNION SELECT coalesce(c, 'x') FROM r LEFT JOIN t ON c = r.b"),
        rounds.format("SELECT b FROM t UNION SELECT * FROM r"),
    )


@sql_case
def the_json_of_distinct_rows_is_in_the_order_of_the_rows():
    """S-111."""
    fours = "(SELECT k * 4 AS n, k % 2 AS g, i, a FROM z, generate_series(1, 2) WHERE k <> 2) s"
    agree(
        *both(ZEROS),
        f"SELECT json_agg(DISTINCT s), jsonb_agg(DISTINCT s.*), jsonb_agg(DISTINCT s ORDER BY s DESC) FROM {fours}",
        f"SELECT g, to_json(array_agg(DISTINCT (n, g))), json_agg(DISTINCT s) FILTER (WHERE n = 4) FROM {fours} GROUP BY g ORDER BY g",
        f"SELECT json_agg(DISTINCT s) FROM z LEFT JOIN {fours} ON n = k",
        "SELECT json_array_length(json_agg(DISTINCT s)) FROM (SELECT j FROM z) s",
    )
