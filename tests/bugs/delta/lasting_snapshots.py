"""A repeatable read, and a read of the past, go on whatever happens to the delta nodes."""

import threading

from disks import cluster, run
from harness import case, outcome, until

COUNTS = "SELECT (SELECT count(*) FROM t), live_rows, n_live_tup FROM silt.tables, pg_stat_user_tables WHERE name = 't' AND relname = 't'"


@case
def live_rows_are_exact_in_snapshots_that_the_live_tablets_lack():
    with cluster("--query-nodes", 1) as c:
        db, reader = c.connect(), c.connect()
        run(db, "CREATE TABLE t AS SELECT generate_series(1, 100) k", "CHECKPOINT", "DELETE FROM t WHERE k <= 10")
        run(db, "INSERT INTO t SELECT generate_series(101, 130)", "DELETE FROM t WHERE k > 125")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM t")
        run(db, "CREATE SNAPSHOT early", "DELETE FROM t", "CREATE SNAPSHOT late")
        for node in c.nodes("delta"):
            c.kill(node)
            c.silt("start", node["name"])
        db.execute("SET silt.as_of = 'early'")
        counts = [outcome(session, COUNTS) for session in (reader, db)]
        assert counts == [[(115, 115, 115)]] * 2, counts


def restart_both_replicas(earlier_query, other_query):
    with cluster("--query-nodes", 1) as c:
        db, reader, answers = c.connect(options="-c statement_timeout=60s"), c.connect(), []
        run(db, "CREATE TABLE first (k INT)", *(f"CREATE TABLE {name} AS SELECT g AS a, g AS k FROM generate_series(1, 100) g" for name in "tu"))
        reader.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; {earlier_query}")
        c.kill(*c.nodes("delta"))
        query = threading.Thread(target=lambda: answers.append(outcome(reader, "SELECT sum(k) FROM t")), daemon=True)
        query.start()
        # A query with no pin gives up. By the second time, the reader has waited for longer.
        without_a_pin = [outcome(db, other_query) for _ in range(2)]
        c.up()
        query.join()
        assert (without_a_pin, answers) == (["40001"] * 2, [[(5050,)]]), (without_a_pin, answers)


@case
def a_repeatable_read_waits_for_replicas_that_are_both_restarted():
    restart_both_replicas("SELECT * FROM first", "SELECT sum(k) FROM u")


@case
def only_the_repeatable_read_waits_when_two_queries_share_a_list_of_parts():
    restart_both_replicas("SELECT * FROM first", "SELECT sum(k) FROM t")


@case
def only_the_repeatable_read_waits_when_two_queries_share_a_fetch():
    """Whichever asks first, the other must neither fail nor wait because of it."""
    restart_both_replicas("SELECT sum(a) FROM t", "SELECT sum(k) FROM t")


@case
def a_snapshot_from_before_a_split_and_checkpoints_outlast_two_paused_replicas():
    with cluster("--query-nodes", 1, "--delta-nodes", 4, "--set", "fold.lost_after=3s,fold.split_rows=2000,fold.checkpoint_interval=1h") as c:
        db, reader = c.connect(options="-c statement_timeout=60s"), c.connect()
        run(db, "CREATE TABLE t (k INT PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)", "CREATE TABLE other (k INT)")
        db.execute("CREATE SNAPSHOT first")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT * FROM other")
        placed = lambda column: {row[0] for row in db.execute(f"SELECT {column} FROM silt.tablets WHERE table_name = 't'")}
        replicas = placed("node")
        db.execute("INSERT INTO t SELECT generate_series(1001, 7000)")
        until(lambda: len(placed("tablet")) > 1, what="the split")
        c.pause(*(node for node in c.nodes("delta") if node["name"] in replicas))
        until(lambda: outcome(db, "SELECT count(*) FROM t") == [(6100,)], 120, "the rebuild")
        answers = [outcome(reader, "SELECT count(*) FROM t"), outcome(reader, COUNTS), outcome(db, "CREATE SNAPSHOT second")]
        assert answers == [[(100,)], [(100, 100, 100)], "CREATE SNAPSHOT"], answers


@case
def a_repeatable_read_waits_for_paused_replicas_to_be_replaced():
    with cluster("--query-nodes", 1, "--delta-nodes", 4, "--set", "fold.lost_after=8s") as c:
        db, reader = c.connect(), c.connect()
        run(db, "CREATE TABLE first (k INT)", "CREATE TABLE t AS SELECT generate_series(1, 100) k")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT * FROM first")
        replicas = {row[0] for row in db.execute("SELECT node FROM silt.tablets WHERE table_name = 't'")}
        c.pause(*(node for node in c.nodes("delta") if node["name"] in replicas))
        answer = outcome(reader, "SELECT sum(k) FROM t")
        assert answer == [(5050,)], answer
