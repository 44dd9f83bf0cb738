"""A delta node that is retired or lost gives up its tablets, whatever else goes on."""

import os
import signal
import threading
import time

from disks import cluster
from harness import case, happens, outcome, until


def holders(db, table):
    return sorted(row[0] for row in outcome(db, "SELECT node FROM silt.tablets WHERE table_name = %s", [table]))


def keep(db, *steps):
    """Repeats the steps, which are statements and pauses in seconds, until the case ends."""

    def loop():
        while True:
            for step in steps:
                outcome(db, step) if isinstance(step, str) else time.sleep(step)

    threading.Thread(target=loop, daemon=True).start()


@case
def a_node_retires_beside_a_table_that_is_often_truncated():
    """MV-1. Reports of four seconds overlap, and the staging table is emptied every two. No move may wait over 8 s for them."""
    with cluster("--delta-nodes", 3, "--set", "fold.max_pin_age_under_pressure=8s") as c:
        db = c.connect()
        db.execute("CREATE TABLE staging (k INT PRIMARY KEY); CREATE TABLE t AS SELECT generate_series(1, 1000) k")
        keep(c.connect(1), "TRUNCATE staging", "INSERT INTO staging VALUES (1)", 2)
        for _ in range(4):
            keep(c.connect(), "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM t", 4, "COMMIT")
            time.sleep(1)
        leaver = next(node for node in c.nodes("delta") if node["name"] == holders(db, "staging")[0])
        c.signal(leaver, signal.SIGUSR1)
        has_left = happens(lambda: leaver["name"] not in holders(db, "staging"), 28)
        assert has_left, f"28 s after {leaver['name']} was retired, the staging table is on {holders(db, 'staging')}"


@case
def a_change_of_leader_does_not_put_off_the_loss_of_a_delta_node():
    """KN-23. A node is given up after 24 s here, and the leader is restarted after 20."""
    with cluster("--query-nodes", 1, "--delta-nodes", 3, "--set", "fold.lost_after=24s") as c:
        db = c.connect()
        for i in range(6):
            db.execute(f"CREATE TABLE t{i} (k INT PRIMARY KEY); INSERT INTO t{i} VALUES (1)")
        c.kill(c.nodes("delta")[0])
        time.sleep(20)
        c.signal(leader := c.leader(), signal.SIGTERM)
        until(lambda: not os.path.exists(f"/proc/{leader['pid']}/fd/0"))
        c.silt("start", leader["name"])
        has_moved = happens(lambda: outcome(db, "SELECT 1 FROM silt.tablets WHERE node = 'delta-1'") == [], 16)
        assert has_moved, "the leader was restarted meanwhile, and after 36 s the lost delta node still has its tablets"
