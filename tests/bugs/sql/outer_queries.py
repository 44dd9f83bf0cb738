"""What an independent review found around the fixes of zeros, rows and `ON CONFLICT`, and the order of a subquery (S-120 to S-125)."""

from harness import Cluster, case, outcome
from known import agree, both, sql_case

FLOATS = """CREATE TABLE f (k INT PRIMARY KEY, v FLOAT8, j JSONB);
            INSERT INTO f VALUES (1, 0, '1.0'), (2, '-0', '1.0'), (3, 2, '2'), (4, NULL, '2'), (5, 4, '2')"""


@sql_case
def a_condition_on_a_float_key_spares_the_aggregates_its_rows():
    """S-120."""
    agree(
        *both(FLOATS),
        "SELECT v, sum(1 / v) FROM f GROUP BY v HAVING v <> 0 AND count(*) > 0 ORDER BY 1",
        "SELECT * FROM (SELECT v, avg(ln(v)) FROM f GROUP BY v) s WHERE v > 0 ORDER BY 1",
        "SELECT * FROM (SELECT DISTINCT v, 1 / v FROM f) s WHERE v > 0 ORDER BY 1",
        "SELECT * FROM (SELECT v, 1 / v FROM f UNION SELECT v, v FROM f) s WHERE v > 0 ORDER BY 1, 2",
        "SELECT v::text FROM f WHERE k > 1 GROUP BY v HAVING v::text = '-0' OR count(*) > 1",
    )


@case
def a_distinct_count_by_a_float_may_outgrow_memory():
    """S-121."""
    with Cluster("--set", "engine.memory_bytes=128MiB") as cluster:
        query = "SELECT (n % 2)::float8, count(DISTINCT n) FROM generate_series(1, 12000000) n GROUP BY 1 ORDER BY 1"
        found = outcome(cluster.connect(), query)
        assert found == [(0, 6000000), (1, 6000000)], f"it gave {found}"


@case
def an_upsert_with_a_zero_in_a_key_is_like_any_other():
    """S-122. It heeds versions, may repeat a key, and keeps the stored zero."""
    with Cluster() as cluster:
        db, other = cluster.connect(), cluster.connect()
        db.execute("CREATE TABLE t (a INT, k FLOAT8, version INT, n INT, PRIMARY KEY (a, k)) WITH (version_column = 'version')")
        db.execute("INSERT INTO t VALUES (1, '-0', 5, 5), (1, 1, 5, 5)")

        def upsert(rows, db=db):
            outcome(db, f"INSERT INTO t VALUES {rows} ON CONFLICT (a, k) DO UPDATE SET a = excluded.a, n = excluded.n")

        def check(what, *expected):
            found = outcome(db, "SELECT k::text, version, n FROM t ORDER BY t.k")
            assert found == list(expected), f"{what} gave {found}"

        for version in 6, 7:
            upsert(f"(1, 0, {version}, 0), (1, 1, {version}, 0), (1, 0, {version}, 1)")
            check("a repeated key", ("-0", version, 1), ("1", version, 0))
            db.execute("CHECKPOINT")
        db.execute("INSERT INTO t VALUES (1, 0, 2, 2), (1, 1, 2, 2) ON CONFLICT (a, k) DO UPDATE SET n = excluded.n")
        check("a late change", ("-0", 7, 1), ("1", 7, 0))
        db.execute("BEGIN")
        upsert("(1, 0, 9, 9)")
        upsert("(1, 0, 8, 8)", other)
        db.execute("COMMIT")
        check("a race", ("-0", 9, 9), ("1", 7, 0))


@case
def a_late_change_with_a_zero_in_a_key_is_ignored():
    """S-122."""
    with Cluster() as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE t (k FLOAT8 PRIMARY KEY, version INT, n INT) WITH (version_column = 'version')")
        db.execute("INSERT INTO t VALUES (0, 5, 5), (1, 5, 5)")
        db.execute("INSERT INTO t VALUES (0, 2, 2), (1, 2, 2) ON CONFLICT (k) DO UPDATE SET n = excluded.n")
        found = outcome(db, "SELECT version, n FROM t")
        assert found == [(5, 5), (5, 5)], f"it gave {found}"


@sql_case
def a_misplaced_condition_of_on_conflict_overwrites_nothing():
    """S-123."""
    upsert = "INSERT INTO c VALUES (1, {}) ON CONFLICT (k) WHERE {} DO UPDATE SET n = excluded.n RETURNING n"
    mistakes = ["excluded.n > c.n", "n +", "n > 0 n", "n IN (SELECT 1)"]
    agree(
        *both('CREATE TABLE c (k INT PRIMARY KEY, n INT, "do" INT); INSERT INTO c VALUES (1, 5)'),
        *(upsert.format(2, mistake) for mistake in mistakes),
        "SELECT n FROM c",
        *(upsert.format(6, condition) for condition in ["true", "c.do IS NULL", "(n > 0) AND n IN (1, 2)"]),
    )


@sql_case
def rows_with_jsonb_may_be_removed_from_arrays_and_be_keys_of_grouping_sets():
    """S-124."""
    rows = "(SELECT k, CASE WHEN k <> 3 THEN ROW(v > 1, j) END AS x FROM f) s"
    agree(
        *both(FLOATS),
        f"SELECT array_remove(array_agg(x ORDER BY k), ROW(false, '1'::jsonb))::text FROM {rows}",
        f"SELECT array_replace(array_agg(x ORDER BY k), ROW(false, '1'::jsonb), ROW(true, '7'::jsonb))::text FROM {rows}",
        "SELECT (mode() WITHIN GROUP (ORDER BY ROW(j))) = ROW('2'::jsonb) FROM unnest('{1, 1, 2, 2.0, 2.00}'::jsonb[]) j",
        f"SELECT x::text, grouping(x), count(*) FROM {rows} GROUP BY ROLLUP (x) ORDER BY 2, min(k)",
        "SELECT count(*) FROM unnest('{1, 1.0}'::jsonb[]) j GROUP BY ROLLUP (ARRAY[ROW(j)])",
    )


@sql_case
def a_recursive_union_may_have_an_array_of_rows_with_jsonb():
    """S-124."""
    rounds = "SELECT ARRAY[ROW(j)] FROM f WHERE k = 3 UNION SELECT x FROM r"
    agree(*both(FLOATS), f"WITH RECURSIVE r (x) AS ({rounds}) SELECT x::text FROM r")


@sql_case
def a_row_with_jsonb_may_be_the_argument_of_grouping():
    """S-124."""
    rows = "(SELECT k, CASE WHEN k <> 3 THEN ROW(v > 1, j) END AS x FROM f) s"
    agree(*both(FLOATS), f"SELECT grouping(x), count(*) FROM {rows} GROUP BY x ORDER BY min(k)")


@sql_case
def a_subquery_in_the_select_list_keeps_the_order_of_one_in_from():
    """S-125."""
    tables = """CREATE TABLE o (k INT PRIMARY KEY, g INT); INSERT INTO o SELECT n, n * 7 % 50 FROM generate_series(1, 3000) n;
                CREATE TABLE p (g INT PRIMARY KEY, s TEXT); INSERT INTO p SELECT n * 3, 's' || n FROM generate_series(1, 9) n"""
    items = [
        "(SELECT s FROM p WHERE p.g = q.g)",
        "EXISTS (SELECT FROM p WHERE p.g = q.g)",
        "g IN (SELECT g FROM p)",
        "(SELECT s FROM p WHERE p.g > q.g ORDER BY g LIMIT 1)",
    ]
    forms = [
        "SELECT k, {} FROM (SELECT * FROM o ORDER BY k DESC) q LIMIT 9 OFFSET 2",
        "SELECT k, {} FROM (SELECT * FROM o ORDER BY k % 7, k DESC LIMIT 30) q WHERE g > 1",
        "WITH q AS (SELECT * FROM o ORDER BY -k LIMIT 30) SELECT k, {}, (SELECT count(*) FROM q r WHERE r.g < q.g) FROM q",
        "SELECT array_agg(k), count(x) FROM (SELECT * FROM (SELECT k, {} AS x FROM (TABLE o ORDER BY k DESC) q) r LIMIT 9) s",
    ]
    agree(*both(tables), *(form.format(item) for form in forms for item in items))
