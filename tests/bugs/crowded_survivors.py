"""Delta nodes whose disks have no room for the tablets of one that is away."""

import contextlib
import shutil
import time

import disks
from harness import Cluster, case, happens, outcome
from operator_cases import SMALL, run


def lose_a_delta_node(disk_size):
    """Key indexes take 18 MB on each of three nodes, so each of two would need 27."""
    settings = "fold.lost_after=2s,fold.small_tablet_bytes=0,fold.min_file_bytes=1MiB,fold.max_file_bytes=1MiB"
    cluster = Cluster(*SMALL, "--delta-nodes", 3, "--set", settings)
    with contextlib.ExitStack() as stack:
        mounts = [stack.enter_context(disks.small_disk(f"{cluster.dir}/delta-{n}/disk", disk_size)) for n in (1, 2, 3)]
        db = stack.enter_context(cluster).connect()
        db.execute("CREATE TABLE t (k TEXT PRIMARY KEY) WITH (tablets = 3)")
        while shutil.disk_usage(mounts[0]).used < 18 << 20:
            run(db, "INSERT INTO t SELECT md5(random()::text) || md5(random()::text) FROM generate_series(1, 40000)", "CHECKPOINT")
        db.execute("CREATE SNAPSHOT s")
        cluster.kill(disks.named(cluster, "delta-3"))
        time.sleep(15)
        cluster.silt("start", "delta-3")
        states = lambda: [node["state"] for node in cluster.nodes("delta")]
        is_up = happens(lambda: set(states()) == {"up"}, 45)
        taken = is_up and outcome(cluster.connect(options="-c statement_timeout=45s"), "CREATE SNAPSHOT later")
        assert is_up and taken == "CREATE SNAPSHOT", f"the delta nodes are {states()}, and a snapshot gave {taken}"


@case
def delta_nodes_recover_when_one_returns_whose_tablets_did_not_fit_the_others():
    """A-454"""
    lose_a_delta_node("24m")


@case
def delta_nodes_recover_when_one_returns_whose_tablets_did_not_fit_the_others_control():
    lose_a_delta_node("64m")
