"""Bugs that the journal and the documents had named or excused (K)."""

import contextlib
import functools
import os
import resource
import subprocess
import time
from decimal import Decimal

from harness import Cluster, Postgres, case, happens, lent_servers, outcome, until

SMALL = ("--query-memory", "1GiB", "--delta-memory", "1GiB")
_stack = contextlib.ExitStack()


@functools.cache
def servers():
    return lent_servers.get(SMALL) or (_stack.enter_context(Cluster(*SMALL)), _stack.enter_context(Postgres()))


def sql_case(function):
    """A case that may call `servers`. They are empty, but other cases may have used them. One that needs new ones is a plain `@case`."""

    @functools.wraps(function)
    def run():
        servers.cache_clear()
        with _stack:
            function()

    run.shared_options = SMALL
    return case(run)


def both(*set_up):
    connections = [server.connect(prepare_threshold=None) for server in servers()]
    for connection in connections:
        for statement in set_up:
            connection.execute(statement)
    return connections


def is_refusal(got):
    return isinstance(got, str) and got[:2] in ("0A", "22", "23", "42") and len(got) == 5


def agree(silt, postgres, *statements, may_refuse=False):
    """Each statement has PostgreSQL's outcome. If `may_refuse`, it may be refused with 0A000 instead."""
    found = []
    for statement in statements:
        got, right = outcome(silt, statement), outcome(postgres, statement)
        if repr(got) != repr(right) and not (may_refuse and got == "0A000"):
            found.append(f"{statement} gave {got}, and PostgreSQL {right}")
    assert not found, f"{len(found)} of {len(statements)}: " + "; ".join(found)


def refuses(silt, state, *statements):
    """Each statement gets this SQLSTATE."""
    found = [f"{statement} gave {got}" for statement in statements if (got := outcome(silt, statement)) != state]
    assert not found, f"{len(found)} of {len(statements)} did not get {state}: " + "; ".join(found)


# K-1


@sql_case
def a_quoted_value_cannot_change_what_a_view_selects():
    """A correctly quoted literal with a backslash before a quote must stay one literal in the stored view."""
    silt, postgres = both("CREATE TABLE k1 (id INT PRIMARY KEY, tenant TEXT)", "INSERT INTO k1 VALUES (1, 'a'), (2, 'b')")
    query = r"SELECT id FROM k1 WHERE tenant = 'x\'' OR true --'"
    agree(silt, postgres, query)  # the control
    postgres.execute(f"CREATE VIEW k1_view AS {query}")
    if not is_refusal(outcome(silt, f"CREATE VIEW k1_view AS {query}")):
        agree(silt, postgres, "SELECT * FROM k1_view ORDER BY 1")


@sql_case
def a_view_and_a_default_keep_two_quotes_in_a_row():
    """The text a''b, which SQL writes with four quotes, must not be stored as a'b."""
    silt, postgres = both(
        "CREATE TABLE k1b (id INT PRIMARY KEY, s TEXT DEFAULT lower('A''''B'))",
        "INSERT INTO k1b VALUES (1, 'a''''b'), (2, 'a''b')",
        "INSERT INTO k1b (id) VALUES (3)",
        "CREATE VIEW k1b_found AS SELECT id FROM k1b WHERE id < 3 AND s = 'a''''b'",
        "CREATE VIEW k1b_escaped AS SELECT replace(s, '''', '''''') FROM k1b WHERE id = 2",
    )
    agree(silt, postgres, "SELECT id FROM k1b WHERE id < 3 AND s = 'a''''b'")  # the control
    agree(silt, postgres, "SELECT * FROM k1b_found", "SELECT * FROM k1b_escaped", "SELECT s FROM k1b WHERE id = 3")


# K-2


@sql_case
def an_acknowledged_insert_with_a_generated_key_adds_a_row():
    """With a version_column, after the newest row was deleted and the sequence was set as docs/sql.md shows."""
    db = servers()[0].connect()
    db.execute("CREATE TABLE k2 (id SERIAL PRIMARY KEY, v BIGINT NOT NULL, note TEXT) WITH (version_column = 'v')")
    db.execute("INSERT INTO k2 VALUES (1, 5, 'loaded'), (2, 5, 'loaded')")
    db.execute("DELETE FROM k2 WHERE id = 2")
    db.execute("SELECT setval(pg_get_serial_sequence('k2', 'id'), max(id)) FROM k2")
    tag = outcome(db, "INSERT INTO k2 (v, note) VALUES (1, 'new')")
    rows = outcome(db, "SELECT count(*) FROM k2 WHERE note = 'new'")
    assert is_refusal(tag) or rows == [(1,)], f"the insert said {tag}, and the table has {rows} such rows"


@sql_case
def a_merge_does_not_count_an_insert_that_its_version_voids():
    """UPDATE, DO NOTHING and the UPDATE of a MERGE count only what takes effect, and so must its INSERT."""
    db = servers()[0].connect()
    db.execute("CREATE TABLE k2b (id INT PRIMARY KEY, v BIGINT NOT NULL) WITH (version_column = 'v')")
    db.execute("INSERT INTO k2b VALUES (1, 5)")
    db.execute("DELETE FROM k2b")
    assert outcome(db, "INSERT INTO k2b VALUES (1, 1) ON CONFLICT DO NOTHING") == "INSERT 0 0"  # the control
    tag = outcome(db, "MERGE INTO k2b USING (VALUES (1)) s (k) ON id = k WHEN NOT MATCHED THEN INSERT VALUES (k, 1)")
    [(rows,)] = outcome(db, "SELECT count(*) FROM k2b")
    assert is_refusal(tag) or tag == f"MERGE {rows}", f"it said {tag}, and the table has {rows} rows"


# K-3


@sql_case
def a_plain_numeric_keeps_what_is_written_or_refuses_it():
    """Digits beyond the sixteenth place must not be dropped in silence, and two keys must not become one."""
    db = servers()[0].connect()
    db.execute("CREATE TABLE k3 (n NUMERIC PRIMARY KEY, owner TEXT)")
    kept = []
    for number, owner in ("1.000000000000000001", "ann"), ("1.000000000000000002", "bob"):
        if not is_refusal(outcome(db, f"INSERT INTO k3 VALUES ({number}, '{owner}')")):
            kept.append((Decimal(number), owner))
    rows = outcome(db, "SELECT * FROM k3 ORDER BY owner")
    assert rows == kept, f"it acknowledged {kept}, and has {rows}"


# K-6


@sql_case
def a_resend_returns_no_row_that_was_never_written():
    """A resent INSERT … RETURNING may give the first sending's key, or nothing, or be refused."""
    db = servers()[0].connect()
    db.execute("CREATE TABLE k6 (id SERIAL PRIMARY KEY, note TEXT)")
    for _ in range(2):
        db.execute("BEGIN; SET LOCAL silt.source = 'k6'; SET LOCAL silt.sequence = 1")
        returned = outcome(db, "INSERT INTO k6 (note) VALUES ('a') RETURNING id")
        ending = outcome(db, "COMMIT")
    stored = outcome(db, "SELECT id FROM k6")
    if ending == "COMMIT" and isinstance(returned, list):
        assert returned in ([], stored), f"the resend returned {returned} and committed, and the table has {stored}"


# K-7


@sql_case
def equal_intervals_are_one_group():
    """1 day = 24 hours in Silt's comparisons, joins and count(DISTINCT), so it must be in GROUP BY and set operations too."""
    silt, postgres = both(
        "CREATE TABLE k7 (id INT PRIMARY KEY, d INTERVAL)", "INSERT INTO k7 VALUES (1, '1 day'), (2, '24 hours')"
    )
    agree(silt, postgres, "SELECT count(DISTINCT d) FROM k7")  # the control
    one, other = "SELECT d FROM k7 WHERE id = 1", "SELECT d FROM k7 WHERE id = 2"
    queries = [f"{one} {operation} {other}" for operation in ("UNION", "INTERSECT", "EXCEPT")]
    queries += ["SELECT DISTINCT d FROM k7", "SELECT d FROM k7 GROUP BY d"]
    agree(silt, postgres, *(f"SELECT count(*) FROM ({query}) q" for query in queries), may_refuse=True)


@sql_case
def a_jsonb_key_has_one_live_row():
    """'1' and '1.0' are equal as JSONB, so they are one key, unless such a key is refused."""
    db = servers()[0].connect()
    if is_refusal(outcome(db, "CREATE TABLE k7b (k JSONB PRIMARY KEY, v INT)")):
        return
    db.execute("INSERT INTO k7b VALUES ('1', 1)")
    outcome(db, "INSERT INTO k7b VALUES ('1.0', 2)")
    rows = outcome(db, "SELECT k::text, v FROM k7b WHERE k = '1'")
    assert len(rows) == 1, f"one key has the rows {rows}"


@sql_case
def trailing_spaces_of_a_char_column_do_not_count():
    """PostgreSQL sends a CHAR(3) padded. Such a value must still be found, and be replaced by its key."""
    silt, postgres = both()
    create = "CREATE TABLE k7c (code CHAR(3) PRIMARY KEY, v INT)"
    if is_refusal(outcome(silt, create)):
        return
    postgres.execute(create)
    agree(
        silt,
        postgres,
        "INSERT INTO k7c VALUES ('US ', 1)",
        "SELECT v FROM k7c WHERE code = 'US'",
        "INSERT INTO k7c VALUES ('US', 2) ON CONFLICT (code) DO UPDATE SET v = EXCLUDED.v",
        "SELECT count(*) FROM k7c",
    )


# K-8


@sql_case
def a_sum_of_differences_of_times_keeps_its_hours():
    """Two shifts of 20 hours are 40 hours, and not 1 day and 16 hours."""
    silt, postgres = both(
        "CREATE TABLE k8 (id INT PRIMARY KEY, began TIMESTAMP, ended TIMESTAMP)",
        "INSERT INTO k8 VALUES (1, '2020-01-01', '2020-01-01 20:00'), (2, '2020-01-02', '2020-01-02 20:00')",
        "SET TimeZone = 'Europe/Paris'",
    )
    agree(
        silt,
        postgres,
        "SELECT extract(hour FROM sum(ended - began))::int FROM k8",
        "SELECT (TIMESTAMPTZ '2020-03-28 12:00' + sum(ended - began))::text FROM k8",
    )


# K-9


@sql_case
def the_nan_of_a_sum_is_like_any_other():
    """Infinity plus -Infinity is NaN, which is above all numbers and equal to every other NaN."""
    silt, postgres = both(
        "CREATE TABLE k9 (id INT PRIMARY KEY, g INT, x FLOAT8)",
        "INSERT INTO k9 VALUES (1, 1, 'Infinity'), (2, 1, '-Infinity'), (3, 2, 5), (4, 3, 'NaN')",
    )
    agree(
        silt,
        postgres,
        "SELECT g FROM k9 GROUP BY g HAVING sum(x) < 0",
        "SELECT g FROM k9 GROUP BY g HAVING avg(x) = 'NaN' ORDER BY g",
        "SELECT min(s)::text FROM (SELECT sum(x) AS s FROM k9 GROUP BY g) q",
        "SELECT id FROM (SELECT id, sum(x) OVER (ORDER BY id) AS s FROM k9) q WHERE s < 0 ORDER BY id",
    )


# K-10


@sql_case
def distinct_with_a_limit_works_above_a_window():
    """This is the cause of the XX000 of seed 56002, query 117."""
    silt, postgres = both("CREATE TABLE k10 (id INT PRIMARY KEY, h INT)", "INSERT INTO k10 VALUES (1, 1), (2, 1), (3, 3)")
    newest = "SELECT DISTINCT h FROM (SELECT h, row_number() OVER (PARTITION BY h ORDER BY id) AS r FROM k10) q WHERE r = 1"
    for query in newest, newest + " LIMIT 5", "SELECT DISTINCT h, count(*) OVER (PARTITION BY h) FROM k10 LIMIT 5":
        got, right = outcome(silt, query), outcome(postgres, query)
        assert isinstance(got, list) and sorted(got) == sorted(right), f"{query} gave {got}, and PostgreSQL {right}"


# K-12


@sql_case
def a_filter_is_not_run_on_the_other_table_of_a_join():
    """A condition on one table must not fail on a row of the other table that matches nothing."""
    silt, postgres = both(
        "CREATE TABLE k12a (code TEXT PRIMARY KEY, n INT)",
        "CREATE TABLE k12b (code TEXT PRIMARY KEY, n INT)",
        "INSERT INTO k12a VALUES ('1', 1), ('20', 2)",
        "INSERT INTO k12b VALUES ('1', 1), ('20', 2), ('n/a', 0), ('9', 2000000000)",
    )
    on_numbers = "SELECT a.n FROM k12a a JOIN k12b b ON a.n = b.n WHERE "
    agree(silt, postgres, on_numbers + "10 / a.n > 5")  # the control: division has been mended
    on_texts = "SELECT a.n FROM k12a a JOIN k12b b ON a.code = b.code WHERE a.code::int > 5"
    agree(silt, postgres, on_texts, on_numbers + "ln(a.n) > 0", on_numbers + "a.n * 2 > 3")


# K-13


@sql_case
def current_setting_agrees_with_show():
    """The settings of a transaction must be as SHOW gives them, and not an error, null or empty."""
    db = servers()[0].connect()
    found = []
    for name in "transaction_isolation", "transaction_read_only", "silt.source", "silt.sequence":
        db.execute("BEGIN; SET LOCAL silt.source = 'k13'; SET LOCAL silt.sequence = 1")
        shown, got = outcome(db, f"SHOW {name}"), outcome(db, f"SELECT current_setting('{name}', true)")
        db.execute("ROLLBACK")
        found += [f"{name} is {got}, and SHOW says {shown}"] * (got != shown)
    assert not found, "; ".join(found)


# K-14


@sql_case
def a_cast_column_may_stand_beside_a_function_that_returns_a_set():
    """The reference is not ambiguous."""
    silt, postgres = both("CREATE TABLE k14 (id INT PRIMARY KEY, a INT[])", "INSERT INTO k14 VALUES (1, '{1,2}')")
    agree(silt, postgres, "SELECT unnest(a), id::text FROM k14", "SELECT id::text, generate_series(1, 2) FROM k14")


# K-15


@sql_case
def no_statement_can_name_the_hidden_key():
    """UPDATE, DELETE and MERGE must refuse _silt_row as SELECT does."""
    silt, postgres = both("CREATE TABLE k15 (a INT, b TEXT)", "INSERT INTO k15 VALUES (1, 'x')")
    agree(
        silt,
        postgres,
        "SELECT _silt_row FROM k15",
        "UPDATE k15 SET b = _silt_row::text",
        "DELETE FROM k15 WHERE _silt_row IS NULL",
        "MERGE INTO k15 USING (VALUES (1)) s (k) ON a = k WHEN MATCHED THEN UPDATE SET b = _silt_row::text",
    )


# K-16


@sql_case
def an_in_of_a_sorted_constant_may_stand_beside_or():
    """This is the cause of the error of seed 56005, query 415."""
    silt, postgres = both("CREATE TABLE k16 (id INT PRIMARY KEY, b BOOLEAN)", "INSERT INTO k16 VALUES (1, true), (2, false)")
    agree(silt, postgres, "SELECT id FROM k16 WHERE 7 IN (SELECT 2 FROM k16 ORDER BY 1 LIMIT 2) OR b")


# K-4


def cpu_seconds(pid):
    with open(f"/proc/{pid}/stat") as stat:
        return sum(map(int, stat.read().split()[13:15])) / os.sysconf("SC_CLK_TCK")


@case
def a_cancelled_join_gives_its_threads_back():
    """A join without an equality, which few pairs pass, must stop soon after its statement has timed out."""
    with Cluster(*SMALL, "--query-nodes", 1, "--set", "engine.threads=2") as cluster:
        db, pid = cluster.connect(), cluster.nodes("query")[0]["pid"]
        db.execute("CREATE TABLE t AS SELECT i AS id, md5(i::text) AS s FROM generate_series(1, 400000) i")

        def is_idle():
            before = cpu_seconds(pid)
            time.sleep(2)
            return cpu_seconds(pid) - before < 0.1

        def time_out(bound):
            db.execute("SET statement_timeout = '2s'")
            if (got := outcome(db, f"SELECT count(*) FROM t a JOIN t b ON md5(a.s || b.s) < '{bound}'")) != "57014":
                raise RuntimeError(f"the join gave {got}")

        time_out("8")  # the control: half of the pairs pass
        until(is_idle, 30, "the control to stop")
        for _ in range(3):
            time_out("00000001")
        has_stopped = happens(is_idle, 30)
        db.execute("SET statement_timeout = '20s'")
        later = outcome(db, "SELECT count(*) FROM generate_series(1, 10)")
        assert has_stopped and later == [(10,)], f"stopped within 30 s: {has_stopped}; a count of ten rows then gave {later}"


# K-5


@contextlib.contextmanager
def small_disk(cluster, name):
    """Restarts a node on a disk of its own, and gives a function that fills that disk."""
    node = next(node for node in cluster.nodes() if node["name"] == name)
    cluster.kill(node)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", node["dir"]], check=True)

    def fill():
        with open(f"{node['dir']}/ballast", "ab", buffering=0) as ballast, contextlib.suppress(OSError):
            while True:
                ballast.write(bytes(4096))

    try:
        cluster.up()
        yield fill
    finally:
        subprocess.run(["umount", "--lazy", node["dir"]])


@case
def one_full_delta_disk_does_not_stop_the_stream():
    """The other replica is well, and the table has 40,000 rows, so its writers must not be refused for good."""
    with Cluster(*SMALL, "--delta-budget", "128MB") as cluster, small_disk(cluster, "delta-1") as fill:
        db = cluster.connect()
        db.execute("CREATE TABLE t (k INT PRIMARY KEY, s TEXT)")

        def write():
            fill()
            time.sleep(0.1)
            return outcome(db, "INSERT INTO t SELECT k, repeat('x', 100) FROM generate_series(1, 40000) k") == "INSERT 0 40000"

        until(write)
        db.execute("CHECKPOINT")
        # Sixty writes are more than twice the budget.
        for number in range(60):
            states = lambda: [node["state"] for node in cluster.nodes("delta")]
            assert happens(write, 75), f"write {number} was refused for 75 s, and the delta nodes are {states()}"


@case
def a_delta_node_that_cannot_apply_the_log_is_not_up():
    """`up` promises that the other delta node may be lost. So either it is not up, or the table can still be read."""
    with Cluster(*SMALL) as cluster, small_disk(cluster, "delta-1") as fill:
        db = cluster.connect()
        db.execute("CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t SELECT * FROM generate_series(1, 20000)")
        fill()
        db.execute("CHECKPOINT")
        db.execute("INSERT INTO t VALUES (0)")
        if happens(lambda: cluster.nodes("delta")[0]["state"] != "up", 45):
            return
        cluster.kill(cluster.nodes("delta")[1])
        db.execute("SET statement_timeout = '20s'")
        got = outcome(db, "SELECT count(*) FROM t")
        assert got == [(20001,)], f"delta-1 was up for 45 s with a full disk, but without delta-2 a count gave {got}"


# K-11


@case
def a_delta_node_that_runs_out_of_descriptors_closes_indexes():
    """With a limit of 256 open files, 384 tablets must still be folded, written and read."""
    with Cluster(*SMALL) as cluster:
        for node in cluster.nodes("delta"):
            resource.prlimit(node["pid"], resource.RLIMIT_NOFILE, (256, 256))
        db, tables = cluster.connect(), [f"t{number}" for number in range(12)]
        for table in tables:
            db.execute(f"CREATE TABLE {table} (k INT PRIMARY KEY) WITH (tablets = 32)")
            db.execute(f"INSERT INTO {table} SELECT * FROM generate_series(1, 5000)")
        db.execute("SET statement_timeout = '45s'")
        folded = outcome(db, "CHECKPOINT")
        for table in tables:
            db.execute(f"INSERT INTO {table} SELECT * FROM generate_series(2501, 7500)")
        db.execute("SET statement_timeout = '20s'")
        got = outcome(db, "SELECT " + " + ".join(f"(SELECT count(*) FROM {table})" for table in tables))
        assert (folded, got) == ("CHECKPOINT", [(90000,)]), f"CHECKPOINT gave {folded}, and a count then gave {got}"


@case
def a_delta_node_whose_disk_hangs_is_not_up_and_comes_back():
    """Every write to the disk of one replica stops returning. Writers and readers must go on without it."""
    with Cluster(*SMALL, "--delta-budget", "128MB") as cluster:
        db, state = cluster.connect(), lambda: cluster.nodes("delta")[0]["state"]
        db.execute("CREATE TABLE t (k INT PRIMARY KEY, s TEXT)")
        rows = "INSERT INTO t SELECT k, repeat('x', 100) FROM generate_series(1, 40000) k"
        hang = ["-e", "trace=pwrite64", "-e", "inject=pwrite64:delay_enter=600s"]
        line = ["strace", "-f", "-o", "/dev/null", *hang, "-p", str(cluster.nodes("delta")[0]["pid"])]
        tracer = subprocess.Popen(line, stderr=subprocess.PIPE)
        try:
            assert b"attached" in tracer.stderr.readline()
            db.execute(rows)
            # The fold makes a key index, which that replica then cannot store.
            db.execute("SET statement_timeout = '60s'")
            assert (got := outcome(db, "CHECKPOINT")) == "CHECKPOINT", f"CHECKPOINT gave {got}"
            # Sixty writes are more than twice the budget.
            for number in range(60):
                is_written = happens(lambda: outcome(db, rows) == "INSERT 0 40000", 75)
                assert is_written, f"write {number} was refused for 75 s, and it is {state()}"
            assert happens(lambda: state() != "up", 45), "it stays up"
            assert (got := outcome(db, "SELECT count(*) FROM t")) == [(40000,)], f"a count gave {got}"
        finally:
            tracer.kill()
            tracer.wait()
        assert happens(lambda: state() == "up", 90), f"its disk answers again, but it is {state()}"
        cluster.kill(cluster.nodes("delta")[1])
        assert (got := outcome(db, "SELECT count(*) FROM t")) == [(40000,)], f"a count on it alone gave {got}"
