"""What a connection is told once its node's silence has cost it a temporary table."""

import signal

from harness import Cluster, case, outcome, until


@case
def a_commit_to_a_lost_temporary_table_has_a_documented_code():
    with Cluster() as cluster:
        db, other, node = cluster.connect(0), cluster.connect(1), cluster.nodes("query")[0]
        listed = "SELECT count(*) FROM silt.tables WHERE name = 'scratch'"
        for sql in ["CREATE TEMPORARY TABLE scratch (n INT)", "BEGIN", "INSERT INTO scratch VALUES (1)"]:
            db.execute(sql)
        assert outcome(other, listed) == [(1,)]
        cluster.signal(node, signal.SIGSTOP)
        until(lambda: outcome(other, listed) == [(0,)], what="the table to be dropped")
        cluster.signal(node, signal.SIGCONT)
        until(lambda: outcome(cluster.connect(0), listed) == [(0,)], what="the node to return")
        assert (code := outcome(db, "COMMIT")) in ("40001", "55000"), f"the commit got {code}"
