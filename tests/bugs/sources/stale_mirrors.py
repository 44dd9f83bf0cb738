"""A query of a mirror says when that is stale."""

import os
import signal

from harness import Cluster, Postgres, case, outcome, until
from known import SMALL


@case
def a_stale_mirror_gives_a_notice_or_with_a_limit_an_error():
    with Cluster(*SMALL) as cluster, Postgres() as postgres:
        postgres.connect().execute("ALTER SYSTEM SET wal_level = logical")
        postgres._run("pg_ctl", "-w", "-l", f"{postgres.dir}/log", "restart")
        origin, admin, db, notices = postgres.connect(), cluster.connect(), cluster.connect(1), []
        db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        origin.execute("CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1)")
        url = f"postgres://silt@127.0.0.1:{postgres.port}/postgres"
        admin.execute(f"CREATE SOURCE s FROM POSTGRES '{url}' FOR TABLES (t) WITH (unlimited_wal = true)")
        admin.execute("CREATE VIEW v AS SELECT k FROM t; CREATE TABLE own AS SELECT 1 AS k")
        reads = ("SELECT k FROM t WHERE k = 1", "SELECT min(k) FROM v") * 3

        def answers():
            return {repr(outcome(db, read)) for read in reads}

        db.execute("SET silt.max_source_lag = '1min'")
        until(lambda: answers() == {"[(1,)]"}, what="the first copy")
        admin.execute("ALTER SOURCE s PAUSE")
        assert answers() == {"'55000'"} and not notices
        assert (outcome(db, "INSERT INTO own SELECT k FROM t"), outcome(db, "TABLE own")) == ("55000", [(1,)])
        db.execute("RESET silt.max_source_lag")
        assert answers() == {"[(1,)]"} and len(notices) == len(reads) and 'source "s", which is paused' in notices[0], notices

        admin.execute("ALTER SOURCE s RESUME")
        db.execute("SET silt.max_source_lag = '3s'")
        until(lambda: outcome(db, reads[0]) == [(1,)], what="the source to follow")
        [(sender,)] = until(lambda: outcome(origin, "SELECT pid FROM pg_stat_replication"), what="the sender")
        os.kill(sender, signal.SIGSTOP)
        try:
            until(lambda: answers() == {"'55000'"}, what="the lag to pass its limit")
        finally:
            os.kill(sender, signal.SIGCONT)
        until(lambda: outcome(db, reads[0]) == [(1,)], what="the source to catch up")
        assert len(notices) == len(reads)
