"""Scaling and replacing nodes."""

import contextlib
import os
import signal
import subprocess
import time
import urllib.request

from harness import SILT, Cluster, at_the_end, case, happens, outcome, until

SMALL = ("--query-memory", "1GiB", "--delta-memory", "1GiB")
# This only widens the default window of 30 s, for a busy machine.
RARE_CHECKPOINTS = ("--set", "fold.checkpoint_interval=10min")


def named(cluster, name):
    return next(node for node in cluster.nodes() if node["name"] == name)


def background(*line):
    process = subprocess.Popen([SILT, *map(str, line)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    at_the_end.callback(process.kill)
    return process


def check_undo_after(scales, restarts):
    with Cluster(*SMALL, *RARE_CHECKPOINTS, "--delta-nodes", 4) as cluster:
        db = cluster.connect()
        for i in range(4):
            db.execute(f"CREATE TABLE t{i} (k INT PRIMARY KEY) WITH (tablets = 4)")
        holders = "SELECT min(node) FROM silt.tablets AS it (name, tablet, node) WHERE name = 't0' GROUP BY tablet"
        assert ("delta-3",) in outcome(db, holders)
        if scales:
            cluster.silt("scale", "--role", "delta", 2)
        for i in range(4):
            db.execute(f"INSERT INTO t{i} SELECT generate_series(1, 100)")
            db.execute(f"DROP TABLE t{i}" if i % 2 else f"TRUNCATE t{i}")
        for node in cluster.nodes("delta") if restarts else []:
            cluster.signal(node, signal.SIGTERM)
            until(lambda node=node: not named(cluster, node["name"])["pid"])
            cluster.silt("up")
        undone = [outcome(db, f"UNDROP TABLE t{i}" if i % 2 else f"RESTORE TABLE t{i} BEFORE TRUNCATE") for i in range(4)]
        counts = [outcome(db, f"SELECT count(*) FROM t{i}") for i in range(4)]
        assert counts == [[(100,)]] * 4, f"the undos gave {undone}, and tables of 100 rows have {counts}"


@case
def an_undo_outlasts_a_rolling_restart_after_tablets_have_moved():
    """A-270"""
    check_undo_after(scales=True, restarts=True)


@case
def an_undo_outlasts_a_rolling_restart_control():
    check_undo_after(scales=False, restarts=True)


@case
def an_undo_after_tablets_have_moved_control():
    check_undo_after(scales=True, restarts=False)


def check_scales_up_after_a_loss(interrupts):
    with Cluster(*SMALL, *RARE_CHECKPOINTS, "--delta-nodes", 3) as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE t (k INT PRIMARY KEY) WITH (tablets = 6); INSERT INTO t SELECT generate_series(1, 100)")
        # A reader makes the retirement last.
        db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
        db.execute("SELECT sum(k) FROM t")
        if interrupts:
            command = background("scale", "--dir", cluster.dir, "--role", "delta", 2)
            until(lambda: named(cluster, "delta-3")["state"] == "draining")
            command.send_signal(signal.SIGTERM)
            command.wait()
        cluster.kill(named(cluster, "delta-1"))
        db.execute("COMMIT")
        command = background("scale", "--dir", cluster.dir, "--role", "delta", 4)
        happens(lambda: command.poll() is not None, 150)
        states = {node["name"]: node["state"] for node in cluster.nodes("delta")}
        assert command.poll() == 0, f"after 150 s, `silt scale --role delta 4` has given {command.poll()}, and the nodes are {states}"


@case
def an_interrupted_shrink_can_become_growth_while_a_delta_node_is_down():
    """A-273"""
    check_scales_up_after_a_loss(interrupts=True)


@case
def growth_while_a_delta_node_is_down_control():
    check_scales_up_after_a_loss(interrupts=False)


def check_snapshot_through_elections(has_namesake, elections):
    with Cluster(*SMALL, *RARE_CHECKPOINTS) as cluster:
        reader, writer, port = cluster.connect(0), cluster.connect(1), cluster.options[1]
        writer.execute("CREATE TABLE t (k INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 1); CREATE TABLE u (k INT)")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
        reader.execute("SELECT * FROM u")
        if has_namesake:
            join = ",".join(f"127.0.0.1:{port + 500 + 2 * i}" for i in (1, 2, 3))
            line = f"node --role query --name query-1 --data-dir {cluster.dir}/namesake --store {cluster.dir}/store --join {join} --memory 1GiB"
            line += f" --listen 127.0.0.1:{port + 800} --http-listen 127.0.0.1:{port + 801} --sql-listen 127.0.0.1:{port + 802} --console-listen off"
            background(*line.split())

            def is_standing_by():
                with contextlib.suppress(OSError):
                    return b"starting" in urllib.request.urlopen(f"http://127.0.0.1:{port + 801}/status", timeout=5).read()

            until(is_standing_by)
        time.sleep(3)
        for _ in range(elections):
            until(lambda: any(node["leader"] for node in cluster.nodes("log")))
            cluster.signal(leader := cluster.leader(), signal.SIGTERM)
            until(lambda leader=leader: not named(cluster, leader["name"])["pid"])
            cluster.silt("start", leader["name"])
            until(lambda: all(node["state"] == "up" for node in cluster.nodes("log")))
            if happens(lambda: named(cluster, "query-1")["state"] == "starting", 1.5):
                break
        state = named(cluster, "query-1")["state"]
        for statement in "UPDATE t SET v = 2", "CHECKPOINT", "CREATE SNAPSHOT s", *["UPDATE t SET v = v + 1"] * 8:
            writer.execute(statement)
            time.sleep(1)
        got = outcome(reader, "SELECT * FROM t")
        assert (state, got) == ("up", [(1, 1)]), f"query-1, which ran throughout, is {state}, and its repeatable read gave {got}"


@case
def a_namesake_that_stands_by_does_not_displace_a_live_node_at_an_election():
    """A-274"""
    check_snapshot_through_elections(has_namesake=True, elections=15)


@case
def elections_without_a_namesake_control():
    check_snapshot_through_elections(has_namesake=False, elections=15)


@case
def a_namesake_without_an_election_control():
    check_snapshot_through_elections(has_namesake=True, elections=0)


def check_new_table_beside_joiners(reach_the_store):
    with Cluster(*SMALL, "--store", "emulator", "--calm") as cluster:
        db, port = cluster.connect(), cluster.options[1]
        db.execute("CREATE TABLE old AS SELECT 1 AS k")
        db.execute("CREATE SNAPSHOT for_a_checkpoint")
        endpoint = cluster.status()["emulator"]["url"] if reach_the_store else f"http://127.0.0.1:{port + 899}"
        os.environ.update(AWS_ENDPOINT_URL=endpoint, AWS_ACCESS_KEY_ID="silt", AWS_SECRET_ACCESS_KEY="silt", AWS_REGION="us-east-1")
        join = ",".join(f"127.0.0.1:{port + 500 + 2 * i}" for i in (1, 2, 3))
        for i in 3, 4:
            line = f"node --role delta --name delta-{i} --data-dir {cluster.dir}/joiner-{i} --store s3://silt --join {join} --memory 1GiB"
            background(*line.split(), "--listen", f"127.0.0.1:{port + 800 + i}", "--http-listen", f"127.0.0.1:{port + 810 + i}")
        until(lambda: outcome(db, "SELECT count(*) FROM silt.nodes WHERE role = 'delta'") == [(4,)])
        db.execute("CREATE TABLE new AS SELECT 1 AS k")
        db.execute("SET statement_timeout = '20s'")
        is_read = happens(lambda: outcome(db, "SELECT k FROM new") == [(1,)], 90)
        holders, saved = outcome(db, "SELECT node FROM silt.tablets AS it (name, tablet, node) WHERE name = 'new'"), outcome(db, "CREATE SNAPSHOT s")
        assert is_read, f"with two delta nodes up, a new table could not be read for 90 s. It is on {holders}, and CREATE SNAPSHOT gave {saved}"


@case
def a_new_table_is_not_stranded_on_joiners_that_never_came_up():
    """A-276"""
    check_new_table_beside_joiners(reach_the_store=False)


@case
def a_new_table_beside_joiners_control():
    check_new_table_beside_joiners(reach_the_store=True)
