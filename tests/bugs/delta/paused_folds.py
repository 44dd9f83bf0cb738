"""While folding is off, only a `CHECKPOINT` folds."""

import signal

from harness import Cluster, case, happens, outcome, until


def elect_another(cluster):
    old = cluster.leader()
    cluster.pause(old)
    until(lambda: cluster.leader()["name"] != old["name"], what="an election")
    cluster.signal(old, signal.SIGCONT)
    until(lambda: all(node["state"] == "up" for node in cluster.nodes("log")), what="the old leader to follow")


@case
def a_leader_that_returns_does_not_repeat_an_old_checkpoint():
    with Cluster() as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE t (k INT PRIMARY KEY)")
        db.execute("ALTER SYSTEM SET folding = off")
        former = []
        while (leader := cluster.leader()["name"]) not in former:
            former.append(leader)
            db.execute("CHECKPOINT")
            db.execute(f"INSERT INTO t VALUES ({len(former)})")
            elect_another(cluster)
        is_folded = lambda: outcome(db, "SELECT delta_bytes FROM silt.tables WHERE name = 't'") == [(0,)]
        assert not happens(is_folded, 5), "the table was folded"
