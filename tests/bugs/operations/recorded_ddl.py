"""What the history of queries, and so the console, says of changes to the catalog."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, case, happens, outcome, until


@case
def ddl_that_was_rolled_back_is_not_recorded_as_a_change():
    """Z-5. The console lists these rows as the latest changes."""
    with Cluster("--set", "query_history.retention=7d,query_history.write_interval=200ms") as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE kept (k INT)")
        assert outcome(db, "DROP TABLE kept; SELECT 1/0") == "22012"
        db.execute("CREATE VIEW later AS SELECT 1")
        changes = lambda: outcome(db, "SELECT command FROM silt.query_history WHERE reason = 'ddl' AND sqlstate IS NULL")
        until(lambda: ("CREATE VIEW",) in changes(), what="the history")
        assert ("DROP TABLE",) not in changes(), "a drop that was rolled back is recorded like one that happened"


@case
def each_ending_of_a_transaction_decides_what_its_ddl_is_recorded_as():
    with Cluster("--set", "query_history.retention=7d,query_history.write_interval=200ms") as cluster:
        db, other = cluster.connect(), cluster.connect()
        make = "CREATE TABLE {} (k INT)".format
        for statement in (
            *("BEGIN", make("kept_1"), "SAVEPOINT s", make("undone_1"), "ROLLBACK TO s", make("kept_2"), "COMMIT"),
            *("BEGIN", make("undone_2"), "ROLLBACK"),
            *("BEGIN", make("undone_3"), "SELECT 1/0", "COMMIT"),
            f"BEGIN; {make('kept_3')}; COMMIT; {make('undone_4')}; SELECT 1/0",
            f"{make('kept_4')}; INSERT INTO kept_4 VALUES (1)",
            f"{make('undone_5')}; INSERT INTO undone_5 VALUES ('x')",
        ):
            outcome(db, statement)
        other.execute(f"BEGIN; {make('undone_6')}")
        db.execute("CREATE VIEW undone_6 AS SELECT 1")
        assert outcome(other, "COMMIT") != "COMMIT"
        other.execute(f"BEGIN; {make('undone_7')}")
        other.close()
        due = [(make(f"kept_{n}"), "ddl") for n in range(1, 5)] + [(make(f"undone_{n}"), "undone") for n in range(1, 8)]
        recorded = lambda: outcome(db, "SELECT trim(query), reason FROM silt.query_history WHERE command = 'CREATE TABLE' ORDER BY 1")
        until(lambda: len(recorded()) >= len(due), what="the history")
        assert recorded() == due, f"the history has {recorded()}"


def changes_so_far(db):
    db.execute("CREATE VIEW last AS SELECT 1")
    changes = lambda: [text for (text,) in outcome(db, "SELECT trim(query) FROM silt.query_history WHERE reason = 'ddl'")]
    until(lambda: "CREATE VIEW last AS SELECT 1" in changes(), what="the history")
    return sorted(text for text in changes() if "VIEW last" not in text)


@case
def ddl_that_execute_runs_is_recorded():
    """A-764."""
    with Cluster("--set", "query_history.retention=7d,query_history.write_interval=200ms") as cluster:
        db = cluster.connect()
        db.execute("PREPARE made AS SELECT 1 AS k INTO t; PREPARE plain AS SELECT 1")
        db.pgconn.prepare(b"dropped", b"DROP TABLE t")
        for statement in "EXECUTE made", "EXECUTE plain", "BEGIN; EXECUTE dropped; ROLLBACK; BEGIN; SELECT 1; COMMIT", "EXECUTE dropped":
            db.execute(statement)
        assert outcome(db, "TABLE t") == "42P01"
        changes = changes_so_far(db)
        assert changes == ["EXECUTE dropped", "EXECUTE made"], f"the history has {changes}"


@case
def ddl_of_a_skipped_resend_is_not_recorded_as_a_change():
    """A-764."""
    with Cluster("--set", "query_history.retention=7d,query_history.write_interval=200ms") as cluster:
        db, numbered = cluster.connect(), "SET LOCAL silt.source = 'f'; SET LOCAL silt.sequence = 1; {}".format
        make = "CREATE TABLE t (k INT)"
        db.execute(numbered(make))
        for statements in "DROP TABLE t", "CREATE ROLE r", make, f"CREATE TABLE u (k INT); {make}":
            db.execute(f"BEGIN; {numbered(statements)}; COMMIT")
            db.execute(numbered(statements))
        assert outcome(db, "TABLE t") == []
        changes = changes_so_far(db)
        assert changes == [make], f"the history has {changes}"


@case
def a_list_of_sessions_says_which_node_it_lacks():
    """C-13. The log is paused too, so that it cannot take the silent node for dead."""
    with Cluster() as cluster:
        db, _other, told = cluster.connect(), cluster.connect(1, application_name="unseen"), []
        db.add_notice_handler(lambda notice: told.append(notice.message_primary))
        count = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'unseen'"
        until(lambda: outcome(db, count) == [(1,)])
        silent, log = cluster.nodes("query")[1], cluster.nodes("log")
        db.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {count}")
        for node in *log, silent:
            cluster.signal(node, signal.SIGSTOP)
        try:
            until(lambda: outcome(db, count) == [(0,)])
        finally:
            for node in *log, silent:
                cluster.signal(node, signal.SIGCONT)
        assert any(silent["name"] in message for message in told), f"a session was left out, and the client was told {told}"


@case
def a_lone_alter_system_of_a_driver_gets_no_warning():
    """A-844"""
    with Cluster() as cluster:
        db, codes = cluster.connect(), []
        db.add_notice_handler(lambda notice: codes.append(notice.sqlstate))
        db.execute("ALTER SYSTEM SET folding = on", binary=True)
        assert not codes, f"a lone statement outside any transaction got the warnings {codes}"
        db.execute("ALTER SYSTEM SET folding = on; SELECT 1")
        assert codes == ["25001"], f"one that another follows got the warnings {codes}"


@case
def ddl_keeps_its_record_when_no_rows_are_taken_and_its_node_dies():
    """Only light writes, to many tables, get the last tenth of the log."""
    settings = "query_history.retention=7d,log.budget_bytes=8MiB,log.retention_bytes=1MiB,log.segment_bytes=1MiB"
    with Cluster("--store", "emulator", "--calm", "--set", settings) as cluster, ThreadPoolExecutor(32) as pool:
        db = cluster.connect()
        db.execute("CREATE TABLE doomed (k INT);" + "".join(f"CREATE TABLE t{n} (k INT PRIMARY KEY, v BYTEA);" for n in range(32)))
        cluster.store_faults(outage=True)

        def fill(n):
            with cluster.connect() as own:
                for size in 1 << 15, 1 << 12, 1 << 9:
                    until(lambda size=size: outcome(own, f"INSERT INTO t{n} VALUES (1, %b)", [os.urandom(size)]) == "53000", 100, "the log to fill")

        list(pool.map(fill, range(32)))
        until(lambda: outcome(db, "INSERT INTO doomed VALUES (1)") == "53000", 100, "every write to be refused")
        db.execute("DROP TABLE doomed")
        cluster.kill(cluster.nodes("query")[0])
        cluster.store_faults()
        other, drops = cluster.connect(1), "SELECT query FROM silt.query_history WHERE command = 'DROP TABLE'"
        assert happens(lambda: outcome(other, drops) == [("DROP TABLE doomed",)], 120), f"the history has {outcome(other, drops)}"
