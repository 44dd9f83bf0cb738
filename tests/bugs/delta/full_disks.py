"""Disks that are full."""

import contextlib
import glob
import os
import shutil
import signal
import tempfile
import threading
import time

from disks import HURRIED, answer, cluster, comes_up, excess, fill, named, run, small_disk
from harness import case, happens, outcome, until


@case
def a_query_that_fills_the_disk_does_not_stop_the_log():
    """The whole cluster is on one disk. Beside a stream of writes, a role with no privileges sorts more than that disk holds."""
    with tempfile.TemporaryDirectory(prefix="silt-") as top, small_disk(f"{top}/disk", "600m") as disk:
        with cluster(folder=f"{disk}/cluster") as c:
            writer, is_over = c.connect(1), threading.Event()
            run(writer, "CREATE TABLE t (id int PRIMARY KEY, s text)", "CREATE ROLE guest LOGIN")

            def write():
                while not is_over.is_set():
                    outcome(writer, "INSERT INTO t SELECT g, md5(random()::text) FROM generate_series(1, 300) g")

            threading.Thread(target=write, daemon=True).start()
            guest, stopped = c.connect(0, user="guest"), []
            for sorts in range(1, 13):
                ending = outcome(guest, "SELECT g FROM generate_series(1, 200000000) g ORDER BY g % 1000003")
                time.sleep(1)
                if stopped := [node["name"] for node in c.nodes() if not node["pid"]]:
                    break
            is_over.set()
            assert not stopped, f"sort {sorts} gave {ending}, and {stopped} had exited; a read then gave {answer(c, 'SELECT 1 FROM t')}"


def write_while_delta_disks_have(size):
    c = cluster()
    with small_disk(f"{c.dir}/delta-1/disk", size), small_disk(f"{c.dir}/delta-2/disk", size), c:
        connection, nodes, refusals = c.connect(), c.nodes("delta"), 0
        run(connection, "CREATE TABLE t (id bigint PRIMARY KEY, s text)", "SET statement_timeout = '10s'")
        if size == "1m":
            fill(f"{c.dir}/delta-1/disk")
            fill(f"{c.dir}/delta-2/disk")
        for first in range(0, 3_000_000, 20_000):
            rows = f"SELECT g, repeat(md5(g::text), 32) FROM generate_series({first + 1}, {first + 20_000}) g"
            refusals += outcome(connection, f"INSERT INTO t {rows}") != "INSERT 0 20000"
            if (found := excess(nodes[0]) or excess(nodes[1])) or refusals == 3:
                return found and f"after {first + 20_000} rows and {refusals} refusals, {found}"


@case
def delta_nodes_that_cannot_spill_stay_within_their_memory():
    """Both delta disks are full, and rows of 1 kB are written. The writer may be refused."""
    if control := write_while_delta_disks_have("3g"):
        raise RuntimeError(f"in the control, {control}")
    found = write_while_delta_disks_have("1m")
    assert not found, found


@case
def a_delta_node_starts_on_a_disk_that_its_own_stale_indexes_fill():
    """Key indexes take 60% of its room. While it is down, the table is written anew at the same size."""
    c = cluster("--set", HURRIED)
    with small_disk(f"{c.dir}/delta-1/disk", "100m") as disk, c:
        connection = c.connect()
        load = "INSERT INTO t SELECT md5(g::text) FROM generate_series(1, 300000) g", "CHECKPOINT"
        run(connection, "CREATE TABLE t (id text PRIMARY KEY)", *load)
        time.sleep(8)
        c.kill(named(c, "delta-1"))
        run(connection, "TRUNCATE t", *load)
        old, other = set(os.listdir(disk)), f"{c.dir}/delta-2/disk"
        until(lambda: not old & set(os.listdir(other)), what="the other node to drop the old indexes")
        time.sleep(10)
        needed = sum(map(os.path.getsize, glob.glob(f"{other}/index-*")))
        fill(disk, leave=needed * 2 // 3)
        c.silt("start", "delta-1")
        is_up = happens(lambda: named(c, "delta-1")["state"] == "up", 45)
        if not is_up:  # The control: the same disk is enough once it is emptied by hand.
            c.kill(named(c, "delta-1"))
            for path in glob.glob(f"{disk}/index-*"):
                os.remove(path)
            c.silt("start", "delta-1")
            until(lambda: named(c, "delta-1")["state"] == "up", 30, "the control")
        assert is_up, "it was still starting after 45 s, and came up once its old indexes were deleted by hand"


@case
def a_query_that_finds_its_disk_full_fails_with_a_documented_code():
    """A sort has no room to spill. That is no internal error."""
    c = cluster("--query-nodes", 1)
    with small_disk(f"{c.dir}/query-1", "4m"), c:
        found = outcome(c.connect(), "SELECT g FROM generate_series(1, 30000000) g ORDER BY g % 1000003 OFFSET 29999999")
        assert found != "XX000", f"it gave {found}"


@case
def a_cluster_whose_only_disk_has_filled_comes_back_by_itself():
    """F-36. Another file takes all the room, so every log node stops. It is then removed, and nobody starts anything."""
    with tempfile.TemporaryDirectory(prefix="silt-") as top, small_disk(f"{top}/disk", "200m") as disk:
        with cluster(folder=f"{disk}/cluster") as c:
            connection = c.connect()
            run(connection, "CREATE TABLE t (k INT PRIMARY KEY, v TEXT)", "INSERT INTO t VALUES (-1, 'acknowledged')")
            fill(disk)
            assert outcome(connection, "INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 50000) g") != "INSERT 0 50000"
            assert happens(lambda: any(node["state"] == "down" for node in c.nodes("log")), 30)
            os.remove(f"{disk}/filler")
            states = lambda: {node["name"]: node["state"] for node in c.nodes()}
            assert happens(lambda: set(states().values()) == {"up"}, 60), f"a minute after there was room: {states()}"
            has_row = lambda: outcome(connection, "SELECT v FROM t WHERE k = -1") == [("acknowledged",)]
            assert happens(has_row, 60), "the row that was acknowledged cannot be read"


@case
def a_log_node_that_waits_for_room_can_be_emptied_and_started():
    """F-56. The operator makes room by removing all that the node has, which the others can give it again."""
    with cluster("--query-nodes", 1) as c:
        connection = c.connect()
        run(connection, "CREATE TABLE t (k INT PRIMARY KEY, v TEXT)")
        c.kill(named(c, "log-1"))
        with small_disk(f"{c.dir}/log-1", "32m") as disk:
            c.silt("start", "log-1")
            until(lambda: named(c, "log-1")["state"] == "up")
            fill(disk)
            until(lambda: outcome(connection, f"INSERT INTO t VALUES (1, '{os.urandom(20_000).hex()}')") and named(c, "log-1")["state"] == "down")
            time.sleep(3)
            shutil.rmtree(f"{disk}/disk")
            os.remove(f"{disk}/filler")
            time.sleep(3)
            is_back = comes_up(c, 60) and happens(lambda: named(c, "log-1")["state"] == "up", 60)
            c.kill(named(c, "log-1"))
            assert is_back, "the node did not start, though it had room"


@case
def a_leader_that_is_told_to_stop_does_so_although_its_disk_is_full():
    """F-58. It meets the full disk only as it hands over. Each log node has a disk of its own."""
    with cluster("--query-nodes", 1, "--set", "fold.checkpoint_interval=1h") as c, contextlib.ExitStack() as disks:
        for node in c.nodes("log"):
            c.kill(node)
            disks.enter_context(small_disk(f"{c.dir}/{node['name']}", "32m"))
            c.silt("start", node["name"])
            until(lambda: named(c, node["name"])["state"] == "up")
        until(lambda: any(node["leader"] for node in c.nodes("log")))
        leader = c.leader()
        fill(f"{c.dir}/{leader['name']}")
        c.signal(leader, signal.SIGTERM)
        assert happens(lambda: not os.path.exists(f"/proc/{leader['pid']}"), 30), "it is still there, and will start again once it has room"
