"""A repeatable read, and a read of the past, go on whatever happens to the delta nodes."""

from disks import cluster, run
from harness import case, outcome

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
