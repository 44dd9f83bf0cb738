"""Valid queries that fail, differences from PostgreSQL that change an answer, and faults that stop work for a while."""

import contextlib
import struct
import tarfile
import time
from pathlib import Path

import psycopg

import network
from audit import attempt
from harness import Cluster, case, happens, outcome, until
from known import SMALL, agree, both, is_refusal, refuses, servers, sql_case
from network import Session, ask, both_ways, one_way

NUMBERS = "CREATE TABLE t (id INT PRIMARY KEY, x INT, s TEXT)", "INSERT INTO t VALUES (1, 3, '7'), (2, -2, 'n/a'), (3, 3, '2')"


def answers_alike(*queries, distribute="auto"):
    silt, postgres = both(*NUMBERS)
    silt.execute(f"SET silt.distribute = {distribute}")
    for query in queries:
        postgres.execute(query)  # The control: the query is valid.
    agree(silt, postgres, *queries)


@case
def a_checkpoint_that_the_store_refuses_fails_with_a_documented_code():
    """A-10. The delta nodes' clocks are nine days ahead, so the store refuses their signatures."""
    with network.Cluster(queries=1, skewed=True) as cluster:
        session = Session(cluster.of("query")[0].ip)
        session.run("CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1)")
        for node in cluster.of("delta"):
            node.set_clock(9 * 86400)
        time.sleep(3)
        session.run("SET statement_timeout = '75s'")
        found = attempt(session, "CHECKPOINT")
        assert found != "XX000", f"CHECKPOINT gave {found}"


@case
def a_checkpoint_passes_over_a_delta_node_that_cannot_reach_the_store():
    """A-11. The other two delta nodes can."""
    with network.Cluster(queries=1, deltas=3) as cluster:
        session = Session(cluster.of("query")[0].ip)
        session.run("CREATE TABLE t (k INT PRIMARY KEY) WITH (tablets = 12); INSERT INTO t SELECT generate_series(1, 1000)")
        cluster.set_rules("cut", both_ways(cluster.of("delta")[:1], [cluster.store]))
        session.run("SET statement_timeout = '65s'")
        assert happens(lambda: attempt(session, "CHECKPOINT") == [], 60), "no CHECKPOINT succeeded in a minute"


@case
def a_leader_whose_link_drops_large_packets_gives_way():
    """A-12. Its heartbeats still pass. The other two log nodes are well, so a write must come to succeed."""
    with network.Cluster(queries=1) as cluster:
        session = Session(cluster.of("query")[0].ip)
        insert = "INSERT INTO t SELECT k, md5(k::text) FROM generate_series(1, 500) k"
        session.run(f"CREATE TABLE t (k INT PRIMARY KEY, pad TEXT); {insert}")
        cluster.set_rules("cut", one_way([cluster.leader()], cluster.of("log"), "meta length gt 1000"))
        assert happens(lambda: attempt(session, insert) == [], 30), "no write succeeded in 30 s"


@case
def two_processes_of_one_name_are_not_both_up():
    """A-13. Either may give way."""
    with network.Cluster(queries=1) as cluster:
        first = cluster.of("query")[0]
        ask(first.ip, "CREATE TABLE t (k INT PRIMARY KEY)")
        second = cluster.node("query", first.name)
        second.start()
        if happens(second.is_up, 20):
            assert happens(lambda: not (first.is_up() and second.is_up()), 20), "both were up for 20 s"


@sql_case
def the_action_of_a_foreign_key_is_carried_out_or_refused():
    """K-18."""
    silt, postgres = both("CREATE TABLE parents (id INT PRIMARY KEY)", "INSERT INTO parents VALUES (1)")
    create = "CREATE TABLE children (parent INT REFERENCES parents ON DELETE CASCADE)"
    if not is_refusal(outcome(silt, create)):
        postgres.execute(create)
        agree(silt, postgres, "INSERT INTO children VALUES (1)")
        if not is_refusal(outcome(silt, "DELETE FROM parents")):
            postgres.execute("DELETE FROM parents")
            agree(silt, postgres, "SELECT count(*) FROM children")


@sql_case
def a_check_and_a_foreign_key_are_enforced_or_refused():
    """K-19."""
    db = servers()[0].connect()
    db.execute("CREATE TABLE parents (id INT PRIMARY KEY)")
    for number, constraint in enumerate(["CHECK (n > 0)", "REFERENCES parents"]):
        if not is_refusal(outcome(db, f"CREATE TABLE t{number} (n INT {constraint})")):
            tag = outcome(db, f"INSERT INTO t{number} VALUES (-1)")
            assert is_refusal(tag), f"a row that breaks {constraint} gave {tag}"


@sql_case
def arithmetic_at_the_edge_of_a_type_is_right_or_an_error():
    """K-20. A small quotient, a float that overflows, and the microseconds of a far year."""
    silt, postgres = both()
    for query in (
        "SELECT round(1::numeric / 3000000000000000 * 3000000000000000, 3)::text",
        "SELECT 1e308::float8 * 10",
        "SELECT extract(epoch FROM timestamp '2300-01-01 00:00:00.000001')::numeric(20, 6)::text",
    ):
        if not is_refusal(outcome(silt, query)):
            agree(silt, postgres, query)


@sql_case
def a_sum_of_floats_that_overflows_is_an_error():
    """K-20."""
    found = outcome(servers()[0].connect(), "SELECT sum(x) FROM (VALUES (1e308::float8), (1e308::float8)) v(x)")
    assert found == "22003", f"it gave {found}"


@sql_case
def a_small_quotient_keeps_its_digits_through_a_subquery():
    """K-20."""
    silt, postgres = both()
    query = "SELECT round(q * n, 3)::text FROM (SELECT n, 1::numeric / n AS q FROM (VALUES (3000000000000000)) v(n)) s"
    if not is_refusal(outcome(silt, query)):
        agree(silt, postgres, query)


@sql_case
def an_exact_number_that_looks_like_a_float_is_kept_or_refused():
    """D-23. A plain NUMERIC takes it for a float or a quotient, whose last digits are not meant."""
    db = servers()[0].connect()
    db.execute("CREATE TABLE d23 (n NUMERIC)")
    for number in "0.012345678901234567", "1.00000000000000000001":
        found = outcome(db, f"INSERT INTO d23 VALUES ({number}) RETURNING n::text")
        assert is_refusal(found) or found == [(number,)], f"{number} was stored as {found}"


@sql_case
def rounding_does_not_choose_the_rows_of_a_write():
    """D-23, K-20. Each number is rounded onto the one that it is compared with, where no key and no constant shows it. The last two are fixed."""
    silt, postgres = both(
        "CREATE TABLE t (id INT PRIMARY KEY, s TEXT, v NUMERIC, wei BIGINT)",
        "INSERT INTO t VALUES (1, '0.30000000000000004', 0.3, 1000000000000000001)",
    )
    for condition in "s::numeric = v", "s::numeric * 10 <= 3", "wei / 1e18 <= 1":
        update = f"UPDATE t SET v = v WHERE {condition} RETURNING id"
        if not is_refusal(outcome(silt, update)):
            agree(silt, postgres, update)


@sql_case
def a_binary_array_does_not_lose_its_lower_bound():
    """D-73."""
    array = struct.pack("!7i", 1, 0, 23, 1, 0, 4, 7)
    found = servers()[0].connect().pgconn.exec_params(b"SELECT ($1)[0]", [array], [1007], [1])
    assert found.error_message or found.get_value(0, 0) == b"7", "its first item has moved"


@sql_case
def a_parameter_of_a_type_that_silt_lacks_is_compared_as_that_type():
    """D-74. They are declared as `inet`."""
    found = servers()[0].connect().pgconn.exec_params(b"SELECT $1 < $2", [b"9.0.0.1", b"10.0.0.1"], [869, 869])
    assert found.error_message or found.get_value(0, 0) == b"t", "they were compared as text"


@sql_case
def a_parameter_is_described_with_the_type_of_its_place():
    """D-75."""

    def described(db, query):
        db.pgconn.prepare(b"", query.encode())
        description = db.pgconn.describe_prepared(b"")
        return [description.param_type(index) for index in range(description.nparams)]

    silt, postgres = both(*NUMBERS)
    queries = (
        "SELECT id FROM t UNION SELECT $1",
        "SELECT $1 = ANY(ARRAY[id]) FROM t",
        "SELECT substr(s, $1) FROM t",
        "SELECT id FROM t EXCEPT SELECT $1",
        "SELECT * FROM (VALUES (1), ($1)) v",
        "SELECT abs($1), make_date($2, 1, 1), now() + $3, lower($4), ARRAY[id] @> $5, s::jsonb @> $6 FROM t",
        "SELECT CASE id WHEN $1 THEN $2 ELSE x END, lag(x, 1, $3) OVER () FROM t",
    )
    wrong = [query for query in queries if described(silt, query) != described(postgres, query)]
    assert not wrong, f"other types were inferred in {wrong}"


@sql_case
def nullif_does_not_widen_a_volatile_argument():
    """D-76."""
    answers_alike("SELECT nullif((0.1 + 0 * random())::real, 2::float8)::text")


@case
def an_old_view_reads_a_local_time_in_one_zone():
    """D-77. Data version 12 made the view, as `SELECT extract(epoch FROM TIMESTAMPTZ '2020-01-01')::bigint` in UTC."""
    with upgraded(Path(__file__).with_name("old-view.tar.gz")) as db:
        refuses(db, "55000", "SELECT * FROM new_year")
        [(definition,)] = outcome(db, "SELECT pg_get_viewdef('new_year')")
        db.execute(f"CREATE OR REPLACE VIEW new_year AS {definition}")
        db.execute("CREATE VIEW days AS SELECT DATE '2020-01-01' AS day, now() AS at; SET TIME ZONE 'Asia/Tokyo'")
        found = outcome(db, "SELECT * FROM new_year")
        assert found == [(1577836800,)], f"it gave {found}"
        assert outcome(db, "SELECT count(*) FROM days WHERE at > '2020-01-01'") == [(1,)]


@sql_case
def a_window_that_reads_no_column_can_be_spread():
    """D-24."""
    answers_alike("SELECT count(*) OVER (ORDER BY '12'::text) FROM (SELECT 1 FROM t) q", distribute="shuffle")


@sql_case
def a_transaction_has_one_timestamp():
    """K-21."""
    db = servers()[0].connect()
    db.execute("BEGIN")
    first = db.execute("SELECT transaction_timestamp()").fetchone()
    time.sleep(0.1)
    second = db.execute("SELECT transaction_timestamp()").fetchone()
    assert first == second, f"it was {first}, and then {second}"


@sql_case
def set_config_takes_effect_in_its_own_statement():
    """K-22."""
    query = "SELECT set_config('application_name', 'new', false), current_setting('application_name')"
    agree(*both(), query, may_refuse=True)


@sql_case
def an_upsert_that_its_version_voids_counts_as_sent():
    """K-23. `DO NOTHING` and `UPDATE` count only what takes effect."""
    db = servers()[0].connect()
    db.execute("CREATE TABLE t (id INT PRIMARY KEY, v INT) WITH (version_column = 'v'); INSERT INTO t VALUES (1, 5)")
    got = outcome(db, "INSERT INTO t VALUES (1, 3)"), outcome(db, "SELECT v FROM t")
    assert got == ("INSERT 0 1", [(5,)]), f"the count and the version were {got}"


@sql_case
def an_upsert_has_one_count_whether_a_higher_version_commits_before_or_after():
    """K-23. The count has been told by then, and a blind write must not conflict."""
    db, other = servers()[0].connect(), servers()[0].connect()
    db.execute("CREATE TABLE t (id INT PRIMARY KEY, v INT) WITH (version_column = 'v'); INSERT INTO t VALUES (2, 5)")
    db.execute("BEGIN")
    told = [outcome(db, f"INSERT INTO t VALUES ({key}, 3)") for key in (1, 2)]
    other.execute("INSERT INTO t VALUES (1, 5)")
    got = told, outcome(db, "COMMIT"), outcome(db, "SELECT v FROM t")
    assert got == (["INSERT 0 1"] * 2, "COMMIT", [(5,), (5,)]), f"the counts, the commit and the versions were {got}"


@sql_case
def a_returned_row_is_written_or_its_commit_fails():
    """K-23. Only a version that newly outranks the row is a conflict."""
    db, other = servers()[0].connect(), servers()[0].connect()
    db.execute("CREATE TABLE t (id INT PRIMARY KEY, v INT) WITH (version_column = 'v'); INSERT INTO t VALUES (1, 1), (2, 1), (3, 9)")
    for key, rise, expected in (1, 10, ([(3,)], "40001", 11)), (2, 1, ([(3,)], "COMMIT", 3)), (3, 1, ([], "COMMIT", 10)):
        db.execute("BEGIN")
        returned = outcome(db, f"INSERT INTO t VALUES ({key}, 3) RETURNING v")
        other.execute(f"UPDATE t SET v = v + {rise} WHERE id = {key}")
        got = returned, outcome(db, "COMMIT"), outcome(db, f"SELECT v FROM t WHERE id = {key}")[0][0]
        assert got == expected, f"the rows, the commit and the stored version were {got}"


@sql_case
def an_upsert_that_its_version_voids_returns_no_row():
    """K-23. Nor does a partial update."""
    db = servers()[0].connect()
    db.execute("CREATE TABLE t (id INT PRIMARY KEY, v INT, x INT) WITH (version_column = 'v'); INSERT INTO t VALUES (1, 5)")
    for clause in "", "ON CONFLICT (id) DO UPDATE SET v = EXCLUDED.v":
        told = outcome(db, f"INSERT INTO t VALUES (1, 3), (2, 4) {clause} RETURNING id, v")
        assert told == [(2, 4)], f"it returned {told}"


@case
def two_log_nodes_with_sound_disks_go_on_after_one_restarts():
    """K-24. The third is away."""
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE t (id INT PRIMARY KEY)")
        writes = lambda: outcome(db, "INSERT INTO t VALUES (1)") == "INSERT 0 1"
        away, restarted, _ = cluster.nodes("log")
        cluster.kill(away)
        until(writes, what="a write with two log nodes")
        cluster.kill(restarted)
        cluster.silt("start", restarted["name"])
        assert happens(writes, 30), "no write succeeded in 30 s"


@sql_case
def a_quoted_date_in_values_takes_its_neighbours_type():
    """K-25."""
    answers_alike("VALUES ('2020-01-01'::date), ('2020-01-02')")


@sql_case
def a_minus_may_follow_an_operator_without_a_space():
    """N-19."""
    answers_alike(*(f"SELECT id FROM t WHERE x{operator}-1 ORDER BY id" for operator in (">", ">=", "<>")), "SELECT '[1, 2]'::jsonb->-1")


@sql_case
def a_boolean_case_keeps_its_guard():
    """N-20."""
    answers_alike("SELECT CASE WHEN s ~ '^[0-9]+$' THEN s::int > 5 END FROM t ORDER BY id")


@sql_case
def aggregates_that_print_alike_may_stand_together():
    """N-21."""
    counted = "sum(CASE WHEN x IN (SELECT {} FROM t) THEN 1 END)".format
    answers_alike("SELECT sum((id + x) * x), sum(id + x * x) FROM t", f"SELECT {counted('id')}, {counted('x')} FROM t")


@sql_case
def a_window_may_be_ordered_at_random():
    """N-22."""
    answers_alike(*(f"SELECT max(n) FROM (SELECT {call} OVER (ORDER BY random()) AS n FROM t) s" for call in ("rank()", "ntile(10)")))


@sql_case
def an_exists_of_no_columns_may_stand_beside_or():
    """S-10."""
    answers_alike("SELECT id FROM t WHERE EXISTS (SELECT FROM t WHERE true) OR x > 0 ORDER BY id")


@sql_case
def an_ordered_min_of_arrays_can_be_spread():
    """S-11."""
    answers_alike("SELECT x, min(ARRAY[id] ORDER BY s) FROM t GROUP BY x ORDER BY x", distribute="shuffle")


@sql_case
def a_catalog_function_of_a_column_can_be_spread():
    """S-12. The query fails only now and then, so its plan is looked at too."""
    for node in (0, 1):
        db = servers()[0].connect(node, options="-c silt.distribute=shuffle", prepare_threshold=None)
        db.execute(f"CREATE TABLE t{node} (id INT PRIMARY KEY, x BIGINT); INSERT INTO t{node} SELECT i, i % 5 FROM generate_series(1, 3000) i")
        query = f"SELECT pg_size_pretty(a.x), b.x FROM t{node} a JOIN t{node} b USING (id)"
        for _ in range(50):
            found = outcome(db, query)
            assert isinstance(found, list), f"it gave {found}"
        plan = str(outcome(db, f"EXPLAIN {query}"))
        assert "Network" not in plan, f"the workers are sent a function that they lack: {plan}"


@case
def a_cross_join_of_three_series_meets_no_internal_error():
    """X-18. It may time out, or run out of memory."""
    with Cluster(*SMALL, "--query-nodes", 1) as cluster:
        db = cluster.connect(options="-c statement_timeout=10s")
        series = ", ".join(f"generate_series(1, 100000) {name}" for name in "abc")
        found = outcome(db, f"SELECT count(*) FROM {series} WHERE a + b + c = 0")
        assert found != "XX000", f"it gave {found}"


@sql_case
def a_case_guards_its_subqueries():
    """S-25."""
    answers_alike(
        "SELECT CASE WHEN id < 0 THEN (SELECT id FROM t) END FROM t",
        "SELECT CASE WHEN s ~ '^[0-9]+$' THEN (SELECT max(x) FROM t AS o WHERE o.id = t.s::int) END FROM t ORDER BY id",
    )


@sql_case
def a_case_guards_its_rarer_subqueries():
    """Q-53."""
    answers_alike(
        "SELECT CASE WHEN id < 0 THEN id IN (SELECT 1 / (x - 3) FROM t) END FROM t",
        "SELECT CASE WHEN id = 1 THEN (SELECT max(x) FROM t AS o WHERE o.id = t.id * 2147483647) END FROM t ORDER BY id",
    )


@sql_case
def a_long_case_guards_its_subqueries():
    """Q-53."""
    branches = " ".join(f"WHEN id = -{n} THEN id IN (SELECT {n} / (x - 3) FROM t)" for n in range(1, 6))
    conditions = " ".join(f"WHEN id IN (SELECT x + {n} - 2 FROM t) THEN {n}" for n in range(4))
    overflows = " ".join(f"WHEN id IN (SELECT x * 2147483647 + {n} FROM t) THEN {n}" for n in range(16))
    answers_alike(
        f"SELECT CASE {branches} END FROM t",
        f"SELECT CASE {conditions} {overflows} END FROM t ORDER BY id",
    )


@sql_case
def calls_and_cases_may_nest_by_turns():
    """Q-75. PostgreSQL answers at once."""
    silt, postgres = both(*NUMBERS)
    silt.execute("SET statement_timeout = '60s'")
    value = "x"
    for n in range(24):
        value = f"coalesce(CASE WHEN id <> {n + 3} THEN {value} END, {n})"
    agree(silt, postgres, f"SELECT {value} FROM t ORDER BY id")


@sql_case
def a_key_may_be_spelled_otherwise_than_its_item():
    """Q-21."""
    answers_alike(
        "SELECT (id + x) * x, id + x * x FROM t GROUP BY 1, 2 ORDER BY 1",
        "SELECT DISTINCT t.x + 1 AS x FROM t ORDER BY x + 1",
        "SELECT id FROM t a FULL JOIN t b USING (id) ORDER BY a.id",
    )


@sql_case
def an_order_after_parentheses_is_that_of_their_query():
    """Q-20."""
    answers_alike("(SELECT id AS x FROM t) ORDER BY x + 0, id", "(SELECT id FROM t LIMIT 2) ORDER BY id DESC")


@sql_case
def some_rare_forms_have_the_answers_of_postgresql():
    """Q-38."""
    answers_alike(
        "SELECT count(*) FROM (VALUES ('a'::char(2)), ('b ')) v(c) WHERE c = 'b'",
        "SELECT 1 FROM t WINDOW unused AS (ORDER BY sum(x))",
        "SELECT '-1'::oid::text",
        "SELECT has_type_privilege(NULL, 'int4', 'USAGE')",
        "SELECT (string_agg('foo', NULL::bytea) OVER ())::text",
    )


@sql_case
def some_rare_forms_are_answered():
    """Q-39."""
    answers_alike(
        "SELECT count(*) FROM t a JOIN t b JOIN t c ON b.id = c.id ON a.id = b.id",
        "SELECT id FROM (SELECT l.* FROM t a FULL JOIN t b USING (id), LATERAL (SELECT id) l) q ORDER BY id",
        "WITH RECURSIVE a AS (WITH b AS (SELECT 1) SELECT * FROM b), b AS (SELECT * FROM a) SELECT * FROM b",
        "VALUES (CASE WHEN false THEN NULL END), ('b')",
        "SELECT coalesce(nullif(random() < 2, false), 1 / (id - id) = 1) FROM t",
    )


@sql_case
def each_reading_of_a_view_draws_its_own_values():
    """W-49."""
    db = servers()[0].connect()
    db.execute("CREATE VIEW v AS WITH t AS (SELECT gen_random_uuid() AS r) SELECT a.r FROM t AS a, t AS b")
    found = outcome(db, "SELECT count(DISTINCT r) FROM (SELECT r FROM v UNION ALL SELECT r FROM v) s")
    assert found == [(2,)], f"it gave {found}"


@sql_case
def a_whole_row_in_a_view_follows_its_table():
    """W-51. The rename makes Silt rewrite the view."""
    db = servers()[0].connect()
    db.execute("CREATE TABLE t (a INT); INSERT INTO t VALUES (1); CREATE VIEW v AS SELECT a, row_to_json(t) AS r FROM t")
    db.execute("ALTER TABLE t RENAME a TO b; ALTER TABLE t ADD c INT")
    found = outcome(db, "SELECT r FROM v")
    assert found == [({"b": 1, "c": None},)], f"it gave {found}"


@sql_case
def a_with_query_over_a_random_view_is_drawn_once_or_refused():
    """K-32. The refusals of W-48 and Q-37 look only for `random` and `gen_random_uuid` in the statement's own text."""
    db = servers()[0].connect()
    db.execute("CREATE TABLE t (k INT PRIMARY KEY, v FLOAT8); INSERT INTO t VALUES (1, 0); CREATE VIEW r AS SELECT random() AS v")
    statements = [
        "WITH x AS (SELECT v FROM r) INSERT INTO t SELECT 1, v FROM x"
        " ON CONFLICT (k) DO UPDATE SET v = EXCLUDED.v - (SELECT v FROM x) RETURNING v = 0",
        "WITH x AS (SELECT extract(epoch FROM clock_timestamp())::float8 AS v)"
        " INSERT INTO t SELECT 2, v FROM x RETURNING v = (SELECT v FROM x)",
        "WITH RECURSIVE s AS (WITH x AS (SELECT v FROM r) SELECT v, 1 AS n FROM x UNION ALL SELECT x.v, 2 FROM s, x WHERE n = 1)"
        " SELECT count(DISTINCT v) = 1 FROM s",
    ]
    found = [outcome(db, statement) for statement in statements]
    assert all(it in ([(True,)], "0A000") for it in found), f"they gave {found}"


@sql_case
def a_column_that_merges_two_integers_has_the_wider_type():
    """K-33."""
    answers_alike("SELECT id * 2147483647 FROM t JOIN (SELECT id::bigint FROM t) b USING (id) ORDER BY 1")


@case
def a_drop_gives_an_old_snapshot_back_no_right():
    """K-31. Neither way of taking the right away counts as a revocation."""
    with Cluster("--query-memory", "1GiB", "--delta-memory", "1GiB") as cluster:
        db = cluster.connect()
        db.execute("CREATE USER ann; CREATE USER bob; CREATE SCHEMA hidden; CREATE TABLE t AS SELECT 1 AS k")
        db.execute("CREATE TABLE u AS SELECT 1 AS k; CREATE VIEW near AS SELECT k FROM u; CREATE VIEW far AS SELECT k FROM near")
        db.execute("GRANT SELECT ON t, far TO ann")
        ann, found = cluster.connect(user="ann"), []
        for name, *changes in [
            ("t", "ALTER TABLE t SET SCHEMA hidden", "DROP TABLE hidden.t"),
            ("far", "ALTER VIEW near OWNER TO bob", "DROP TABLE u CASCADE"),
        ]:
            ann.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            assert outcome(ann, f"SELECT k FROM {name}") == [(1,)]
            for change in changes:
                db.execute(change)
            found.append(outcome(ann, f"SELECT k FROM {name}"))
            ann.execute("ROLLBACK")
        assert [(1,)] not in found, f"ann's snapshots gave {found}"


@sql_case
def a_cast_to_numeric_does_not_make_two_keys_one():
    """K-40. The cast takes each text for a quotient or a float, and has rounded it before the key sees it."""
    db, lost = servers()[0].connect(), []
    db.execute("CREATE TABLE staged (n TEXT); CREATE TABLE t (n NUMERIC PRIMARY KEY)")
    for stem in "0.3333333333333333333", "0.1234567890123456":
        db.execute(f"TRUNCATE staged, t; INSERT INTO staged VALUES ('{stem}1'), ('{stem}2')")
        found = outcome(db, "INSERT INTO t SELECT n::numeric FROM staged")
        if not is_refusal(found) and len(rows := db.execute("SELECT n::text FROM t").fetchall()) != 2:
            lost.append(f"{found} left {rows}")
    assert not lost, "; ".join(lost)


@contextlib.contextmanager
def upgraded(fixture=Path(__file__).parents[2] / "formats/fixtures/data-version-11.tar.gz"):
    """A connection to a cluster that an older build left. `tests/formats/fixtures/make` says what is in the usual one."""
    cluster = Cluster(*SMALL)
    cluster.options[:2] = "--port", 18000  # A cluster cannot change its port.
    with tarfile.open(fixture) as archive:
        archive.extractall(cluster.dir)
    with cluster:
        yield cluster.connect()


@case
def an_old_jsonb_key_has_one_live_row():
    """K-41. The second spelling may replace the first, or be refused."""
    with upgraded() as db:
        count = "SELECT count(*) FROM documents_folded WHERE k = '2'"
        assert outcome(db, count) == [(1,)]
        outcome(db, "INSERT INTO documents_folded VALUES ('2.0')")
        found = db.execute(count).fetchall()
        assert found == [(1,)], f"the key has {found} rows"


@sql_case
def a_time_zone_from_set_config_holds_in_its_own_statement():
    """K-45."""
    agree(
        *both("CREATE TABLE t AS SELECT TIMESTAMPTZ '2020-01-01 00:00+00' AS at"),
        "SELECT set_config('TimeZone', 'Asia/Tokyo', false), at::text FROM t",
    )


@sql_case
def an_operand_that_settles_a_condition_guards_the_next():
    """K-46. PostgreSQL promises no order for AND and OR, but queries count on the one that it has."""
    answers_alike(
        "SELECT id FROM t WHERE x = 3 OR id / (x - 3) > 1 ORDER BY id",
        "SELECT x <> 3 AND id / (x - 3) > 1 FROM t ORDER BY id",
        "SELECT a.id, b.id FROM t a LEFT JOIN t b ON a.id = b.id AND a.x <> 3 AND b.id / (a.x - 3) < 1 ORDER BY 1",
        "SELECT coalesce(nullif(x = 3, false), id / (x - 3) > 1) FROM t ORDER BY id",
    )


@sql_case
def a_cast_to_one_byte_and_a_variance_of_huge_floats_are_answered():
    """K-47."""
    answers_alike('SELECT 65::"char"', "SELECT var_pop(f) > 0 FROM (VALUES (1e150::float8), (2e150)) v(f)")


@sql_case
def the_table_command_is_a_query_for_copy_and_for_a_view():
    """K-47."""

    def outcomes(db):
        try:
            with db.cursor().copy("COPY (TABLE t) TO STDOUT") as copy:
                copied = sorted(copy.rows())
        except psycopg.Error as error:
            copied = error.sqlstate
        return copied, outcome(db, "CREATE VIEW v AS TABLE t")

    found, right = map(outcomes, both(*NUMBERS))
    assert found == right, f"they gave {found}, and PostgreSQL {right}"


@sql_case
def a_resend_that_queries_what_is_gone_is_told_so():
    """W-83. What only the first sending had is gone, so the resend is refused and told that it has committed."""
    silt, _ = both("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    transactions = [
        "ALTER TABLE t ADD x INT; UPDATE t SET x = id; SELECT x FROM t; ALTER TABLE t DROP x",
        "CREATE TEMPORARY TABLE s AS SELECT 1 AS n; ALTER TABLE t ADD y INT; SELECT n FROM s; DROP TABLE s",
    ]
    for number, statements in enumerate(transactions, 1):
        sending = f"BEGIN; SET LOCAL silt.source = 's'; SET LOCAL silt.sequence = {number}; {statements}; COMMIT"
        silt.execute(sending)  # The control: the first sending commits.
        try:
            silt.execute(sending)
        except psycopg.Error as error:
            assert error.sqlstate == "0A000" and "has been committed" in str(error), f"{error.sqlstate}: {error}"
        silt.execute("ROLLBACK")
    # A first sending's mistake is still its own.
    assert outcome(silt, "BEGIN; SET LOCAL silt.source = 's'; SET LOCAL silt.sequence = 3; DELETE FROM t; SELECT x FROM t") == "42703"


@sql_case
def a_tiny_quotient_chooses_the_right_rows():
    """K-20. Only a direct comparison with zero was exact."""
    silt, postgres = both("CREATE TABLE t (id INT PRIMARY KEY, wei BIGINT)", "INSERT INTO t VALUES (1, 1)")
    agree(silt, postgres, "UPDATE t SET wei = 1 WHERE abs(wei / 1e18) > 0", "DELETE FROM t WHERE wei / 1e18 IN (0, 2)")
