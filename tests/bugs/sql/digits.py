"""Numbers whose last digits decide something, and other values that were nearly right (D)."""

import time

from harness import Cluster, case, outcome
from known import SMALL, agree, both, cpu_seconds, is_refusal, servers, sql_case
from storage import ALLOW, Bucket

AMOUNTS = (
    "CREATE TABLE t (id INT PRIMARY KEY, wei BIGINT, s TEXT)",
    """INSERT INTO t VALUES (1, 0, '0.3'), (2, 1, '0.30000000000000004'), (3, 2, '0.33333333333333333331'),
        (4, 1000000000000000000, '0.33333333333333333332'), (5, 1000000000000000001, '0.30'), (6, 999999999999999999, NULL)""",
    "CREATE VIEW v AS SELECT id, wei / 1e18 AS eth, s::numeric AS price FROM t",
)
RATIOS = (
    "CREATE TABLE t (id INT PRIMARY KEY, a NUMERIC(9, 2), b INT)",
    "INSERT INTO t VALUES (1, 1, 3), (2, 15, 11), (3, 1000000, 3), (4, 15000, 7)",
)

# D-85


@sql_case
def a_write_chooses_its_rows_by_all_the_digits_of_a_number():
    """Each count has a row that is rounded onto the number beside it."""
    conditions = (
        "wei / 1e18 <= 1",
        "wei / 1e18 IN (0, 2)",
        "s::numeric * 10 <= 3",
        "ceil(wei / 1e18) = 1",
        "id IN (SELECT id FROM v WHERE eth > 0)",
        "id IN (SELECT id FROM v WHERE price <= 0.3)",
        "wei / 1e18 = (SELECT max(eth) FROM v)",
    )
    agree(*both(*AMOUNTS), *(f"UPDATE t SET s = s WHERE {condition}" for condition in conditions))


@sql_case
def numbers_that_round_alike_are_not_one_group():
    agree(
        *both(*AMOUNTS),
        "SELECT count(*) FROM v GROUP BY eth",
        "SELECT count(DISTINCT price) FROM v",
        "SELECT count(*) FROM (SELECT DISTINCT price FROM v) s",
        "SELECT count(*) FROM v a JOIN v b USING (eth)",
        "SELECT id FROM v ORDER BY eth DESC, id",
    )


@sql_case
def a_quotient_that_cannot_be_traced_is_not_rounded_onto_a_constant_of_a_write():
    silt, postgres = both(*AMOUNTS)
    delete = "DELETE FROM t WHERE id IN (SELECT id FROM (SELECT id, lag(eth, 0) OVER (ORDER BY id) AS eth FROM v) s WHERE eth = 0)"
    found = outcome(silt, delete)
    assert is_refusal(found) or found == outcome(postgres, delete), f"it gave {found}"


@sql_case
def a_ratio_that_a_client_has_read_finds_its_row():
    """So it did before the fix, and so it does in PostgreSQL."""
    db = both(*AMOUNTS)[0]
    for ratio in "id / 7.0", "id / 7.0 * 1.05":
        for key, shown in db.execute(f"SELECT id, {ratio} FROM t").fetchall():
            for sent in shown, shown.normalize(), str(shown):
                found = outcome(db, f"SELECT id FROM (SELECT id, {ratio} AS ratio FROM t) s WHERE ratio = %s", [sent])
                assert found == [(key,)], f"{sent!r} found {found}"


# D-100


@sql_case
def a_write_may_compare_a_ratio_with_a_rounded_constant():
    table = "CREATE TABLE t (id INT PRIMARY KEY, a NUMERIC(12, 2), p NUMERIC); INSERT INTO t VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3)"
    conditions = "p / 3 >= 2 / 3.0", "p / 3 <> 1 / 3.0", "a / 3 >= 0.3333333333333333", "a / 3 >= 2 / 3::float8"
    agree(*both(table), *(f"UPDATE t SET a = a WHERE {condition}" for condition in conditions))


# D-101


@sql_case
def a_ratio_equals_its_copy_in_a_text():
    agree(
        *both(*AMOUNTS, "CREATE TABLE kept AS SELECT id, jsonb_build_object('ratio', id / 7.0) AS j FROM t"),
        "SELECT count(*) FROM kept WHERE (j ->> 'ratio')::numeric = id / 7.0",
        "SELECT count(*) FROM kept WHERE (j -> 'ratio')::numeric * 100 = id / 7.0 * 100",
        "SELECT count(*) FROM t WHERE id / 7.0 IN (SELECT (j ->> 'ratio')::numeric FROM kept)",
        "SELECT count(*) FROM (SELECT id / 7.0 FROM t UNION SELECT (j ->> 'ratio')::numeric FROM kept) s",
        "UPDATE kept SET j = j WHERE (j ->> 'ratio')::numeric <> id / 7.0",
    )


@sql_case
def a_ratio_that_a_client_has_read_finds_its_row_from_inside_an_expression():
    db = both(*AMOUNTS)[0]
    for key, shown in db.execute("SELECT id, id / 7.0 FROM t").fetchall():
        for query in "WHERE id / 7.0 = coalesce(%s, 0)", "JOIN (SELECT %s AS last) page ON id / 7.0 = last":
            found = outcome(db, f"SELECT id FROM t {query}", [shown])
            assert found == [(key,)], f"{query} found {found} for {shown}"


# D-102


@case
def arithmetic_on_long_numbers_stops_with_its_statement():
    """It is judged by the processor's time, which a busy machine does not add to."""
    with Cluster(*SMALL, "--query-nodes", 1, "--set", "engine.threads=2") as cluster:
        db, pid = cluster.connect(), cluster.nodes("query")[0]["pid"]
        total = "n::text::numeric + '1e1900'::text::numeric" + " + 1" * 25
        db.execute("SET statement_timeout = '2s'")
        told = outcome(db, f"SELECT count(*) FROM generate_series(1, 10000000) n WHERE ({total}) / 3 > 1")
        before = cpu_seconds(pid)
        time.sleep(6)
        spent = cpu_seconds(pid) - before
        assert told == "57014" and spent < 2, f"it gave {told}, and then worked for {spent:.1f} s"


# D-103


@sql_case
def pages_in_the_order_of_a_ratio_skip_no_row():
    """PostgreSQL gives the first ratio four more places than the second, and so sorts it last."""
    table = "CREATE TABLE t (id INT PRIMARY KEY, a NUMERIC(9, 2), b INT); INSERT INTO t VALUES (1, 15000, 11000), (2, 15, 11)"
    for db in reversed(both(table)):  # PostgreSQL is the control
        [last] = outcome(db, "SELECT a / b, id FROM t ORDER BY 1, 2 LIMIT 1")
        rest = outcome(db, "SELECT id FROM t WHERE (a / b, id) > (%s, %s)", last)
        assert rest == [(3 - last[1],)], f"the page after {last} has {rest}"


# D-126


@sql_case
def a_ratio_from_a_page_finds_its_stored_copy():
    db = both(*RATIOS, "CREATE TABLE copied AS SELECT id, a / b AS ratio FROM t")[0]
    for ratio, key in db.execute("SELECT a / b, id FROM t ORDER BY 1, 2 LIMIT 10").fetchall():
        found = outcome(db, "DELETE FROM copied WHERE ratio = %s RETURNING id", [ratio])
        assert found == [(key,)], f"{ratio} found {found}"


# K-20


@sql_case
def arithmetic_on_a_small_quotient_of_a_view_keeps_its_digits():
    agree(
        *both(*AMOUNTS, "CREATE VIEW doubled AS SELECT id, eth * 2 AS eth FROM v"),
        "SELECT round(eth * 1e17, 3) FROM v WHERE id < 4 ORDER BY id",
        "SELECT round(sum(eth * 1e17), 3) FROM doubled WHERE id < 4",
        "SELECT round(1 / eth) FROM v WHERE id > 1 ORDER BY id",
        "SELECT eth::float8 FROM v ORDER BY id",
    )


@sql_case
def a_total_of_small_quotients_keeps_its_digits():
    agree(*both(*AMOUNTS), "SELECT round(sum(eth) * 1e17, 3) FROM v WHERE id < 4")


@sql_case
def a_small_quotient_less_its_stored_copy_is_zero():
    table = "CREATE TABLE t (id INT PRIMARY KEY, a NUMERIC(9, 2), b INT); INSERT INTO t VALUES (1, 7, 190921), (2, 1, 3)"
    agree(
        *both(table, "CREATE TABLE copied AS SELECT id, a / b AS ratio FROM t"),
        "SELECT id FROM t JOIN copied USING (id) WHERE a / b - ratio <> 0",
    )


# D-23


@sql_case
def a_long_number_is_not_stored_as_the_short_one_beside_it():
    numbers = "0.3", "0.30000000000000004", "-0.11499999999999999", "0.99999999999999999999", "1"
    agree(
        *both(
            "CREATE TABLE t (id INT PRIMARY KEY, s TEXT, v NUMERIC)",
            *(f"INSERT INTO t VALUES ({at}, '{number}', {number})" for at, number in enumerate(numbers)),
            "CREATE TABLE copied (v NUMERIC PRIMARY KEY)",
        ),
        "SELECT id FROM t WHERE v IN (0.3, 1) ORDER BY id",
        "SELECT round(v, 2), floor(v) FROM t ORDER BY id",
        "SELECT count(DISTINCT v) FROM t",
        "SELECT a.id, b.id FROM t a JOIN t b ON a.s::numeric = b.v ORDER BY 1, 2",
        "INSERT INTO copied SELECT DISTINCT v FROM t",
        "DELETE FROM t WHERE v <= 0.3",
    )


# D-125


@sql_case
def a_declared_scale_of_16_rounds_to_the_nearest():
    rows = "INSERT INTO t VALUES (1, 0.30000000000000004), (2, 0.99999999999999999999)"
    agree(
        *both("CREATE TABLE t (id INT PRIMARY KEY, v NUMERIC(38, 16))", rows),
        "SELECT v FROM t ORDER BY id",
        "SELECT '0.30000000000000004'::numeric(38, 16)",
    )


# D-115


@sql_case
def a_quoted_fraction_may_stand_beside_a_sum_of_bigints():
    """A sum of `INT`s is a `BIGINT` in PostgreSQL too, so the last one fails."""
    values = "sum(n) IS DISTINCT FROM '0.5'", "sum(n) > '0.5'", "sum(n) IN ('0.5', '125')", "sum(n) * '0.5'", "sum(n) / 2 > '62.4'"
    agree(*both(LARGE), *(f"SELECT {value} FROM t GROUP BY id ORDER BY id" for value in (*values, "sum(id) > '0.5'")))


# D-104


@sql_case
def a_parameter_of_a_type_that_silt_lacks_is_not_compared_as_a_text_after_a_subquery():
    db = servers()[0].connect()
    db.execute("CREATE TABLE t (id INT PRIMARY KEY, ip TEXT); INSERT INTO t VALUES (1, '9.0.0.1')")

    def state(query):
        return db.pgconn.exec_params(query.encode(), [b"9.0.0.1", b"10.0.0.1"], [869, 869]).error_field(ord("C"))

    for query in [
        "SELECT a < b FROM (SELECT $1 AS a, $2 AS b) s",
        "SELECT coalesce($1, $2) < $2",
        "VALUES ($1), ($2) ORDER BY 1",
        "SELECT max(a) FROM (SELECT $1 AS a UNION ALL SELECT $2) s",
        "SELECT rank() OVER (ORDER BY a) FROM unnest(ARRAY[$1, $2]) a",
        "WITH s (a) AS (SELECT $1) SELECT (SELECT a < $2) FROM s",
    ]:
        assert state(query) == b"0A000", f"{query} compared them as text"
    for query in [
        "SELECT $1, coalesce($2, ip) FROM t WHERE ip IN ($1, $2) ORDER BY id, ip",
        "SELECT id FROM t JOIN (VALUES ($1), ($2)) s (ip) ON t.ip = s.ip ORDER BY t.ip",
        "MERGE INTO t USING (VALUES (1, $1), (2, $2)) s (id, ip) ON t.ip = s.ip WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.ip)",
        "INSERT INTO t SELECT 3, $1 WHERE NOT EXISTS (SELECT 1 FROM t WHERE ip = $2)",
        "UPDATE t SET ip = coalesce($1, ip) WHERE ip <> $2",
    ]:
        assert state(query) is None, f"{query} was refused"


# D-105 and D-107

LARGE = "CREATE TABLE t (id INT PRIMARY KEY, n BIGINT); INSERT INTO t VALUES (1, 125), (2, 3000000000)"


@sql_case
def a_large_value_in_a_wide_numeric_is_compared_with_a_constant():
    agree(
        *both(LARGE),
        "SELECT id FROM t WHERE n::numeric(65, 30) > 125.5",
        "SELECT id FROM t WHERE CAST(n AS decimal(65, 30)) BETWEEN 1.5 AND 200",
        "SELECT n::numeric(65, 30)::numeric(20, 1) FROM t ORDER BY id",
    )


@sql_case
def a_large_value_in_a_wide_numeric_is_compared_with_a_column():
    agree(*both(LARGE), "SELECT count(*) FROM t WHERE n::numeric(65, 30) * 2 > id")


@sql_case
def a_large_value_in_a_wide_numeric_is_shown_totalled_and_grouped():
    agree(
        *both(LARGE, "CREATE VIEW v AS SELECT id, n, n::numeric(65, 30) + 0.25 AS x FROM t"),
        "SELECT x, x / 7, -x * 1.5, round(x / 7, 2), x::float8, x::bigint FROM v ORDER BY v.x DESC",
        "SELECT sum(x), avg(x), max(x), sum(x) FILTER (WHERE id > 2) FROM v",
        "SELECT x, count(*) FROM v GROUP BY x ORDER BY x",
        "SELECT DISTINCT x FROM v ORDER BY x",
        "SELECT id FROM v WHERE x = n + 0.25::float8 ORDER BY id",
        "SELECT id FROM v WHERE x - 0.25 IN (SELECT n FROM t) ORDER BY id",
        "SELECT id FROM t WHERE (n * 10)::numeric(40, 30) > id",
        "UPDATE t SET n = n WHERE n::numeric(65, 30) / 7 > id * 100",
    )


# D-127


@sql_case
def a_rounded_wide_number_equals_its_stored_copy():
    numbers = "a::numeric(40, 18) / b", "(a / b)::numeric(65, 30)", "a::numeric(65, 30) + a / b", "a::numeric(65, 30) / b * 1.5"
    silt, postgres = both(*RATIOS, *(f"CREATE TABLE c{at} AS SELECT id, {it} AS x FROM t" for at, it in enumerate(numbers)))
    for at, number in enumerate(numbers):
        rows = f"SELECT id, {number} AS x FROM t"
        agree(silt, postgres, *(f"SELECT count(*) FROM ({it}) s JOIN c{at} USING (id, x)" for it in (rows, f"{rows} GROUP BY 1, 2")))


# D-128


@sql_case
def a_quotient_of_a_wide_number_has_all_its_places():
    wide = "a::numeric(65, 30)"
    agree(*both(*RATIOS), f"SELECT max({wide}) / 7 FROM t", f"SELECT nullif({wide}, 0) / b FROM t ORDER BY id")


# D-129


@case
def a_quotient_of_a_wide_number_can_be_exported():
    with Bucket(), Cluster(*ALLOW, *SMALL) as cluster:
        db = cluster.connect()
        db.execute("; ".join(RATIOS))
        told = outcome(db, "COPY (SELECT a / b::numeric(40, 18) AS x FROM t) TO 's3://data/out'")
        assert told == "COPY 4", f"it gave {told}"


# D-74


@sql_case
def a_parameter_of_a_type_that_silt_lacks_is_still_stored_and_found():
    """The refusal must spare a driver that sends an `inet` for a column of text."""
    db = servers()[0].connect()
    db.execute("CREATE TABLE t (address TEXT PRIMARY KEY)")
    for statement in b"INSERT INTO t VALUES ($1)", b"SELECT * FROM t WHERE $1 IS NULL OR address IN ($1, 'x')":
        done = db.pgconn.exec_params(statement, [b"9.0.0.1"], [869])
        assert done.command_tuples == 1, f"{statement} gave {done.error_message or done.command_status}"


# K-23


@case
def a_copy_from_a_bucket_counts_what_its_version_voids():
    with Bucket() as bucket, Cluster(*ALLOW) as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE t (id INT PRIMARY KEY, v INT) WITH (version_column = 'v'); INSERT INTO t VALUES (1, 5)")
        bucket.put("in/a", b"1,3\n2,4\n2,1\n")
        notices = []
        db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        told = outcome(db, "COPY t FROM 's3://data/in' (FORMAT csv)")
        got = told, notices, outcome(db, "SELECT * FROM t ORDER BY id")
        assert got == ("COPY 3", [], [(1, 5), (2, 4)]), f"the count, the notices and the rows were {got}"


@case
def a_bulk_load_counts_what_its_earlier_rows_outrank():
    with Bucket() as bucket, Cluster(*ALLOW) as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE t (id INT PRIMARY KEY, v INT) WITH (version_column = 'v')")
        bucket.put("in/a", b"1,3\n2,4\n2,1\n2,4\n")
        bucket.put("in/b", b"1,4\n1,3\n")
        told = outcome(db, "COPY t FROM 's3://data/in' (FORMAT csv)")
        got = told, outcome(db, "SELECT * FROM t ORDER BY id")
        assert got == ("COPY 6", [(1, 4), (2, 4)]), f"the count and the rows were {got}"
