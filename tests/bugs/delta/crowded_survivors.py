"""Delta nodes whose disks have no room for the tablets of one that is away."""

import contextlib
import shutil
import time

import disks
from harness import Cluster, case, happens, outcome, until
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


ROWS = "INSERT INTO t SELECT md5(random()::text) || md5(random()::text) FROM generate_series(1, 40000)"


@contextlib.contextmanager
def on_small_disks(sizes, *options):
    cluster = Cluster(*SMALL, "--delta-nodes", len(sizes), *options)
    with contextlib.ExitStack() as stack:
        mounts = [stack.enter_context(disks.small_disk(f"{cluster.dir}/delta-{n}/disk", size)) for n, size in enumerate(sizes, 1)]
        yield stack.enter_context(cluster), mounts


def within(cluster, seconds, statement):
    with cluster.connect(options=f"-c statement_timeout={seconds}s") as db:
        return outcome(db, statement)


def are_up(cluster, *names):
    return all(disks.named(cluster, name)["state"] == "up" for name in names)


def index_bytes(mount):
    return shutil.disk_usage(mount).used


@case
def survivors_go_on_folding_while_a_node_whose_tablets_do_not_fit_stays_away():
    with on_small_disks(["24m"] * 3, "--set", "fold.lost_after=2s,fold.small_tablet_bytes=0") as (cluster, mounts):
        db = cluster.connect()
        db.execute("CREATE TABLE t (k TEXT PRIMARY KEY) WITH (tablets = 12)")
        while index_bytes(mounts[0]) < 17 << 20 or db.execute("SELECT count(*) FROM t").fetchone()[0] < 360000:
            run(db, ROWS, "CHECKPOINT")
        db.execute("CREATE SNAPSHOT s")
        cluster.kill(disks.named(cluster, "delta-3"))
        time.sleep(15)
        db.execute("INSERT INTO t SELECT g::text FROM generate_series(1, 100) g")
        got = [within(cluster, 40, statement) for statement in ("CHECKPOINT", "CREATE SNAPSHOT later")]
        assert got == ["CHECKPOINT", "CREATE SNAPSHOT"], f"they gave {got}"


@case
def a_move_is_taken_back_if_the_last_checkpoints_key_indexes_do_not_fit():
    """The table is small by now, so it seems to fit. But a rebuild starts from the checkpoint, at which it was large."""
    settings = "fold.lost_after=2s,fold.checkpoint_interval=1h,fold.balance_interval=1h"
    with on_small_disks(["64m", "64m", "4m"], "--set", settings) as (cluster, _):
        cluster.kill(disks.named(cluster, "delta-3"))
        db = cluster.connect()
        until(lambda: outcome(db, "SELECT state FROM silt.nodes WHERE name = 'delta-3'") == [("down",)], what="delta-3 to be down")
        run(db, "CREATE TABLE t (k TEXT PRIMARY KEY)", *[ROWS] * 4, "CHECKPOINT", "CREATE SNAPSHOT s")
        run(db, "DELETE FROM t WHERE k > '1'", "CHECKPOINT")
        cluster.silt("start", "delta-3")
        until(lambda: are_up(cluster, "delta-3"), what="delta-3")
        cluster.kill(disks.named(cluster, "delta-1"))
        time.sleep(20)
        assert happens(lambda: are_up(cluster, "delta-2", "delta-3"), 30), f"the delta nodes are {cluster.nodes('delta')}"
        assert (got := within(cluster, 40, "CREATE SNAPSHOT later")) == "CREATE SNAPSHOT", f"a snapshot gave {got}"


def delete_most_rows_from_full_disks(*remedy):
    with on_small_disks(["24m"] * 2) as (cluster, mounts):
        db = cluster.connect()
        db.execute("CREATE TABLE t (k TEXT PRIMARY KEY) WITH (tablets = 3)")
        for _ in range(11):
            db.execute(ROWS)
            folded = within(cluster, 6, "CHECKPOINT")
        if folded == "CHECKPOINT":
            raise RuntimeError("the disks are not full")
        db.execute("DELETE FROM t WHERE k > '4'")
        for statement in remedy:
            is_done = happens(lambda: within(cluster, 60, statement) == statement.split()[0], 90)  # noqa: B023
            assert is_done, f"{statement} still fails, with {[index_bytes(it) >> 20 for it in mounts]} MB on the disks"


@case
def deleting_most_rows_frees_full_disks():
    delete_most_rows_from_full_disks("CHECKPOINT")


@case
def deleting_most_rows_and_a_vacuum_free_full_disks():
    delete_most_rows_from_full_disks("VACUUM FULL t", "CHECKPOINT")


@case
def deleting_most_rows_brings_back_the_replica_whose_disk_alone_was_full():
    with on_small_disks(["96m", "12m"], "--set", "fold.checkpoint_interval=3s") as (cluster, _):
        db = cluster.connect()
        run(db, "CREATE TABLE t (k TEXT PRIMARY KEY) WITH (tablets = 3)", *[ROWS] * 7, "CHECKPOINT")
        until(lambda: not are_up(cluster, "delta-2"), 60, "delta-2 to give up")
        run(db, "DELETE FROM t WHERE k > '4'", "CHECKPOINT", "CREATE SNAPSHOT s")
        assert happens(lambda: are_up(cluster, "delta-2"), 60), "delta-2 has not come back"
        rows = outcome(db, "SELECT count(*) FROM t")
        cluster.kill(disks.named(cluster, "delta-1"))
        db.execute("INSERT INTO t SELECT k FROM t")
        assert (got := outcome(db, "SELECT count(*) FROM t")) == rows, f"alone it counts {got}, and not {rows}"
