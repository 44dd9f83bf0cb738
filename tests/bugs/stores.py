"""What is left of the ways to give a node the wrong store, or none (L)."""

import shutil
import signal
import subprocess
import time
from pathlib import Path

import network
from harness import SILT, Cluster, case, happens, outcome, until


def fold_beside_a_node_on_a_copy(*options):
    with Cluster("--query-memory", "1GiB", "--delta-memory", "1GiB", *options) as cluster:
        db, port = cluster.connect(), cluster.options[1] + 900
        db.execute("CREATE TABLE t (id INT PRIMARY KEY)")
        time.sleep(5)
        subprocess.run(["cp", "-a", f"{cluster.dir}/store", f"{cluster.dir}/copy"])
        line = [SILT, "node", "--role", "delta", "--name", "added", "--memory", "1GiB", "--data-dir", f"{cluster.dir}/added"]
        line += ["--join", ",".join(node["rpc"] for node in cluster.nodes("log")), "--store", f"{cluster.dir}/copy"]
        line += ["--listen", f"127.0.0.1:{port}", "--http-listen", f"127.0.0.1:{port + 1}"]
        added = subprocess.Popen(line, stderr=subprocess.DEVNULL)
        try:
            happens(lambda: outcome(db, "SELECT 1 FROM silt.nodes WHERE name = 'added' AND state = 'up'"), 10)
            db.execute("INSERT INTO t SELECT generate_series(1, 1000)")
            db.execute("SET statement_timeout = '40s'")
            outcome(db, "CHECKPOINT")
            total = outcome(db, "SELECT sum(id) FROM t")
            assert total == [(500500,)], f"after a fold, the table gives {total}"
        finally:
            added.kill()


@case
def a_node_on_a_copy_of_an_idle_clusters_store_takes_no_rows_with_it():
    """L-22. The log makes only one mark between the copy and the node's first fold."""
    fold_beside_a_node_on_a_copy()


@case
def a_node_on_a_copy_takes_no_rows_with_it_although_the_lease_is_rarely_renewed():
    """L-37."""
    fold_beside_a_node_on_a_copy("--set", "fold.lease_interval=1h")


def lead_on_a_fresh_copy(cluster):
    """Restarts a follower on a copy of the store, and pauses the leader, until that node wins. Returns its process."""
    stray = next(node for node in cluster.nodes("log") if not node["leader"])
    line = Path(f"/proc/{stray['pid']}/cmdline").read_text().split("\0")[:-1]
    line = [f"--store={cluster.dir}/copy" if word.startswith("--store=") else word for word in line]
    cluster.kill(stray)
    for _ in range(12):
        shutil.rmtree(f"{cluster.dir}/copy", ignore_errors=True)
        subprocess.run(["cp", "-a", f"{cluster.dir}/store", f"{cluster.dir}/copy"])
        process = subprocess.Popen(line, stderr=subprocess.DEVNULL)
        time.sleep(2)
        if (leader := cluster.leader())["name"] != stray["name"]:
            cluster.signal(leader, signal.SIGSTOP)
            time.sleep(3)
            cluster.signal(leader, signal.SIGCONT)
            time.sleep(1)
        if process.poll() is not None or cluster.leader()["name"] == stray["name"]:
            return process
        process.kill()
        process.wait()
    raise TimeoutError("that node never came to lead")


@case
def a_log_node_that_leads_on_a_fresh_copy_takes_no_checkpoint_with_it():
    """K-30. Every other node has the right store, and in the end that node is given it too."""
    with Cluster("--query-memory", "1GiB", "--delta-memory", "1GiB", "--set", "fold.checkpoint_interval=2s") as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)")
        db.execute("CHECKPOINT")
        time.sleep(8)
        stray = lead_on_a_fresh_copy(cluster)
        until(lambda: outcome(db, "INSERT INTO t SELECT generate_series(2, 1000)") == "INSERT 0 999")
        db.execute("SET statement_timeout = '40s'")
        outcome(db, "CHECKPOINT")
        time.sleep(8)
        stray.kill()
        cluster.silt("down", "--now")
        try:
            cluster.up()
            total = outcome(cluster.connect(), "SELECT sum(id) FROM t")
        except RuntimeError as error:
            total = error
        assert total == [(500500,)], f"with every node on the right store, the table gives: {total}"


@case
def a_checkpoint_finishes_although_the_leader_has_lost_the_store():
    """L-35. Every other node can reach it."""
    with network.Cluster(queries=1, settings=["fold.checkpoint_interval=2s"]) as cluster:
        ip = cluster.of("query")[0].ip
        network.ask(ip, "CREATE TABLE t (k INT PRIMARY KEY)")
        manifests = lambda: {name for name in cluster.objects() if "manifest" in name}
        until(manifests, what="a checkpoint")
        cluster.set_rules("cut", network.both_ways([cluster.leader()], [cluster.store]))
        time.sleep(1)
        before = manifests()
        network.ask(ip, "INSERT INTO t VALUES (1)")
        assert happens(lambda: manifests() - before, 120), "no checkpoint finished in two minutes"
