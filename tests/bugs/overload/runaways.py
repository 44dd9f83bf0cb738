"""Statements that went on after their timeout or took a node past its memory, and two faults that were found beside them (F)."""

import contextlib

import pyarrow as pa
from harness import Cluster, case, happens, outcome, until
from loads import loaded
from memory import nested
from security import Guarded, cpu_seconds, resident_mib, send
from storage import parquet


def listed(form, count, separator=", "):
    return separator.join(form.replace("#", str(i)) for i in range(count))


def assert_stops(*statements):
    """Work is measured in processor time, so that a busy machine does not fail it."""
    with Guarded() as cluster:
        for statement in statements:
            before = cpu_seconds(cluster.pid)
            spent = lambda: cpu_seconds(cluster.pid) - before
            with cluster.connect() as c:
                c.execute("SET statement_timeout = '2s'")
                send(c, statement)
            happens(lambda: cluster.over or spent() > 20 or cluster.busy_cores() < 0.05, 120)
            cluster.assert_unharmed(0)
            assert spent() <= 20, f"it goes on after its timeout: {statement[:80]}"


@case
def deeply_nested_subqueries_end():
    """DataFusion's check of a plan took twice as long for each level."""
    query = lambda depth: f"SELECT {nested('(SELECT @ FROM secrets)', depth, 'id')} FROM secrets"
    assert_stops(query(36))
    with Guarded() as cluster:
        assert outcome(cluster.admin, query(12)) == [(1,)], "twelve levels are not answered"


@case
def naming_a_large_item_many_times_stays_within_memory():
    """Each mention of its position or its alias is a copy: two megabytes of SQL took six gigabytes."""
    text = "'" + "a" * 10_000 + "'"
    select = f"SELECT concat({listed(text, 200)}, id) AS x FROM secrets GROUP BY "
    assert_stops(select + listed("1", 3000), select + listed("x", 3000), select + f"1 HAVING concat({listed('x', 3000)}) = ''")
    with Guarded() as cluster:
        assert len(outcome(cluster.admin, select + "1, x HAVING x <> ''")) == 1, "a few mentions are refused"
        bins = f"CASE {listed('WHEN id = # THEN 1', 600, ' ')} END"
        result = outcome(cluster.admin, f"SELECT {bins} AS id FROM secrets GROUP BY {bins}")
        assert result == [(1,)], f"a column that an alias is named after gave {result}"


@case
def planning_long_chains_of_operators_stops():
    tables = (f"w{i + 1} AS (SELECT x{' + 1' * 1900} AS x FROM w{i})" for i in range(40))
    assert_stops(f"WITH w0 AS (SELECT id AS x FROM secrets), {', '.join(tables)} SELECT x FROM w40")


@case
def planning_thousands_of_windows_stops():
    assert_stops(f"SELECT concat({listed('sum(id) OVER (ORDER BY id + #)', 3000)}), {listed('id + #', 1600)} FROM secrets")


@case
def planning_thousands_of_aggregates_or_sort_keys_stops():
    item = f"concat({listed('id', 20000)}) AS x"
    assert_stops(f"SELECT concat({listed('sum(id + #)', 10000)}) FROM secrets", f"SELECT {item} FROM secrets ORDER BY {listed('x', 20000)}")
    with Guarded() as cluster:
        query = f"SELECT {listed('sum(id + #) OVER (ORDER BY id ROWS # PRECEDING)', 510)} FROM secrets"
        assert len(outcome(cluster.admin, query)) == 1, "many calls over one order are refused"


@case
def planning_hundreds_of_windows_stops():
    assert_stops(f"SELECT concat({listed('sum(id) OVER (ORDER BY id + #)', 500)}), {listed('id + #', 1600)} FROM secrets")


@case
def planning_hundreds_of_calls_over_one_window_stops():
    wide = f"SELECT id, {listed('id + # AS c#', 600)} FROM secrets"
    assert_stops(f"SELECT {listed('max(c#) OVER (PARTITION BY word)', 600)} FROM ({wide}) t JOIN secrets USING (id)")
    with Guarded() as cluster:
        for calls in (listed("max(id + #) OVER (PARTITION BY word)", 60), listed("lag(id, #) OVER (PARTITION BY word ORDER BY id)", 250)):
            assert len(outcome(cluster.admin, f"SELECT {calls} FROM secrets")) == 1, f"this is refused: {calls[:50]}"


def assert_stops_when_cancelled(statement, *moments, seconds=10):
    """It is cancelled after each of these many seconds of processor time."""
    with Guarded() as cluster:

        def spent_after(moment):
            start = cpu_seconds(cluster.pid)
            with contextlib.closing(cluster.connect()) as c:
                c.pgconn.send_query(statement.encode())
                until(lambda: not c.pgconn.flush())
                until(lambda: c.pgconn.consume_input() or not c.pgconn.is_busy() or cpu_seconds(cluster.pid) > start + moment, 120)
                c.cancel()
            cancelled = cpu_seconds(cluster.pid)
            happens(lambda: cpu_seconds(cluster.pid) > cancelled + seconds or cluster.busy_cores() < 0.05, 120)
            return cpu_seconds(cluster.pid) - cancelled

        for moment in moments:
            assert spent_after(moment) <= seconds, f"it goes on after a cancel at {moment} s"


@case
def planning_a_union_of_wide_windows_stops():
    wide = f"SELECT id, {listed('id + # AS c#', 200)} FROM secrets"
    one = f"SELECT {listed('max(c#) OVER (PARTITION BY word)', 200)} FROM ({wide}) t JOIN secrets USING (id)"
    assert_stops_when_cancelled(" UNION ALL ".join([one] * 5), 2, 8)


@case
def planning_a_join_of_hundreds_of_tables_stops():
    assert_stops_when_cancelled(f"SELECT count(*) FROM {listed('secrets t#', 900)}", 4, 8)


@case
def planning_hundreds_of_windows_beside_many_items_stops():
    windows = lambda count: f"concat({listed('sum(id) OVER (ORDER BY id + #)', count)})"
    with Guarded() as cluster:
        cluster.admin.execute("SET statement_timeout = '30s'")
        assert len(outcome(cluster.admin, f"SELECT {windows(10)}, {listed('id + #', 100)} FROM secrets")) == 1, "a few are refused"
        result = outcome(cluster.admin, f"SELECT {windows(299)}, {listed('id + #', 1600)} FROM secrets")
        assert result == "54001", f"it gave {result}"


@case
def planning_just_below_the_limit_on_aggregates_stops_at_once():
    assert_stops_when_cancelled(f"SELECT concat({listed('sum(id + #)', 4999)}) FROM secrets", 1, 2, 4, 6, seconds=1)


@case
def deep_subqueries_are_checked_in_linear_time():
    with Guarded() as cluster:
        before = cpu_seconds(cluster.pid)
        within = "SELECT id FROM secrets WHERE id IN (@)"
        queries = {
            f"SELECT {nested('(SELECT @ FROM secrets)', 25, 'id')} FROM secrets": [(1,)],
            nested(within, 23, "SELECT id FROM secrets s WHERE EXISTS (SELECT 1 FROM secrets WHERE word = s.word)"): [(1,)],
            nested(within, 23, "2"): [],
        }
        for query, answer in queries.items():
            assert (found := outcome(cluster.admin, query)) == answer, f"{query[-60:]} gave {found}"
        assert (spent := cpu_seconds(cluster.pid) - before) < 10, f"they took {spent} s"


@case
def a_long_list_below_many_subqueries_is_answered():
    """The last release answered this in a few seconds."""
    query = nested("SELECT id FROM secrets WHERE id IN (@)", 14, listed("#", 4200))
    with Guarded() as cluster:
        assert (result := outcome(cluster.admin, query)) == [(1,)], f"it gave {result}"


@case
def many_calls_on_a_long_value_stop():
    assert_stops(f"SELECT concat({listed('md5(x || #)', 2000)}) FROM (SELECT repeat('a', 8000000 + id) AS x FROM secrets) t")


@case
def one_call_on_a_huge_value_stops():
    """The cast takes five seconds. It is cancelled at several points of its processor time, in case the first is before its start."""
    items = "repeat('2020-01-01 Europe/Paris,', 2000000 + id)"
    statement = f"SELECT cardinality(('{{' || {items} || 'NULL}}')::timestamptz[]) FROM secrets"
    with Guarded() as cluster:
        for cancel_at in (0.2, 0.4, 0.8):
            before = cpu_seconds(cluster.pid)
            spent = lambda: cpu_seconds(cluster.pid) - before
            with contextlib.closing(cluster.connect()) as c:
                c.pgconn.send_query(statement.encode())
                until(lambda: spent() > cancel_at, 120, "the start of the cast")
                c.cancel()
                assert not happens(lambda: spent() > cancel_at + 0.8, 30), "it goes on after its cancel"


@case
def the_text_of_an_array_is_measured_before_it_is_built():
    """Its items share one value, and its text would have 300 MB."""
    with Guarded() as cluster:
        arrays = lambda n: f"SELECT ARRAY[{listed('x', n)}] AS a FROM (SELECT repeat('a', 3000000 + id) AS x FROM secrets) t"
        length = lambda n: outcome(cluster.admin, f"SELECT length(a::text) FROM ({arrays(n)}) u")
        assert length(2) == [(6000005,)]
        before = resident_mib(cluster.pid, "VmHWM")
        result = length(100)
        grown = resident_mib(cluster.pid, "VmHWM") - before
        assert result == "54000" and grown < 200, f"it gave {result}, after the node had grown by {grown} MiB"


@case
def a_median_over_a_long_frame_stops():
    frame = "ORDER BY g ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING"
    assert_stops(f"SELECT max(m) FROM (SELECT median(g) OVER ({frame}) AS m FROM generate_series(1, 300000) g) t")


@case
def searching_for_a_long_text_stops():
    assert_stops("SELECT strpos(repeat('a', 8000000 + id), repeat('a', 2000000 + id) || 'b') FROM secrets")


@case
def concat_measures_its_result_before_it_builds_it():
    """It built all of it first, on the disk if need be. These results would have 300 MB."""
    with Guarded() as cluster:
        length = lambda call: outcome(cluster.admin, f"SELECT length({call}) FROM (SELECT repeat('a', 3000000 + id) AS x FROM secrets) t")
        assert length("concat(x, x)") == [(6000002,)]
        before = resident_mib(cluster.pid, "VmHWM")
        results = [length(f"concat({listed('x', 100)})"), length(f"concat_ws(x, {listed('1', 100)})")]
        grown = resident_mib(cluster.pid, "VmHWM") - before
        assert results == ["54000"] * 2 and grown < 200, f"they gave {results}, after the node had grown by {grown} MiB"


@case
def a_long_list_of_rows_in_stages_stays_within_memory():
    """Its plan was encoded for each task at once."""
    with Guarded(query_nodes=5) as cluster:
        cluster.admin.execute("SET silt.distribute = shuffle")
        result = outcome(cluster.admin, f"SELECT id FROM secrets WHERE (id, length(word) * 0 + id) IN ({listed('(#, #)', 20000)})")
        cluster.assert_unharmed(0)
        assert result == [(1,)], f"it gave {result}"


@case
def a_join_with_a_long_list_is_spread_over_two_nodes():
    """Two copies of its plan fit, and the join may need the memory of both nodes."""
    with Guarded(query_nodes=2) as cluster:
        cluster.admin.execute("SET silt.distribute = shuffle")
        query = f"SELECT count(*) FROM secrets a JOIN secrets b USING (word) WHERE length(a.word) IN ({listed('#', 105000)})"
        is_spread = lambda: "DistributedExec" in str(outcome(cluster.admin, f"EXPLAIN {query}")[0])
        assert happens(is_spread, 20), "it runs on one node"


@case
def a_long_sum_is_answered_in_stages():
    """Workers cannot decode so deep a plan. It then ran on one node only if the coordinator heard of that in one of two ways."""
    with Cluster("--query-nodes", 3) as cluster:
        c = cluster.connect()
        c.execute("CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1)")
        c.execute("SET silt.distribute = shuffle")
        results = [outcome(c, f"SELECT sum(k{' + k' * 59}) FROM t") for _ in range(150)]
        assert results == [[(60,)]] * 150, f"it gave {set(map(str, results))}"


@case
def a_long_sum_is_answered_in_stages_after_other_rows():
    """The client may have the rows of the second side before a worker fails to decode the first."""
    query = f"SELECT sum(k{' + k' * 70}) FROM t GROUP BY k UNION ALL SELECT g FROM generate_series(1, 30000) g"
    with Cluster("--query-nodes", 3) as cluster:
        c = cluster.connect()
        c.execute("CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1)")
        c.execute("SET silt.distribute = shuffle")
        for _ in range(30):
            assert len(result := outcome(c, query)) == 30001, f"it gave {result[:5]}"


@case
def nanoseconds_before_1970_are_cut_as_later_ones_are():
    body = parquet(pa.table({"id": [1, 2, 3], "v": pa.array([-1, -1999, 1999], pa.timestamp("ns"))}))
    result = loaded(body, "id INT PRIMARY KEY, v TIMESTAMP")
    wanted = ["1969-12-31 23:59:59.999999", "1969-12-31 23:59:59.999998", "1970-01-01 00:00:00.000001"]
    assert result == [(it,) for it in wanted], f"they were loaded as {result}"


@case
def a_list_view_is_loaded_into_text_with_its_nulls():
    body = parquet(pa.table({"id": [1], "v": pa.array([["", None, "a, b"]], pa.list_view(pa.string()))}))
    result = loaded(body, "id INT PRIMARY KEY, v TEXT")
    assert result == [('["",null,"a, b"]',)], f"it was loaded as {result}"
