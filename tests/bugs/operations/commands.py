"""The commands that run a cluster on one machine, beside another cluster and after an interruption."""

import os
import signal
import subprocess
from pathlib import Path

from harness import SILT, Cluster, case, happens, outcome, until

TABLE = "CREATE TABLE t (k INT PRIMARY KEY, whose TEXT); INSERT INTO t VALUES (1, '{}')"


def silt(*arguments, **variables):
    return subprocess.run([SILT, *arguments], capture_output=True, text=True, timeout=60, env=os.environ | variables)


@case
def the_folder_of_a_stopped_cluster_does_not_lead_to_another():
    """Both are given one port, as they are by default if the first is down when the second is made."""
    with Cluster("--query-nodes", 1) as first:
        first.connect().execute(TABLE.format("first"))
        assert "first" in silt("sql", "--dir", first.dir, "SELECT whose FROM t").stdout
        first.silt("down")
        second = Cluster("--query-nodes", 1)
        second.options[:2] = first.options[:2]
        with second:
            second.connect().execute(TABLE.format("second"))
            read = silt("sql", "--csv", "--dir", first.dir, "SELECT whose FROM t")
            with open(f"{first.dir}/rows.csv", "w") as file:
                file.write("k,whose\n1,meant for the first\n")
            load = silt("load", "--dir", first.dir, "t", file.name)
            rows = outcome(second.connect(), "SELECT whose FROM t")
            assert read.returncode and load.returncode, f"the stopped cluster answered {read.stdout!r} and {load.stdout!r}, and the other has {rows}"
            assert silt("settings", "--dir", first.dir).returncode, "the stopped cluster showed the other's settings"


@case
def a_folder_that_is_given_outranks_a_variable():
    with Cluster("--query-nodes", 1) as first, Cluster("--query-nodes", 1) as second:
        first.connect().execute(TABLE.format("first"))
        second.connect().execute(TABLE.format("second"))
        read = silt("sql", "--csv", "--dir", first.dir, "SELECT whose FROM t", SILT_URL=f"postgresql://{second.nodes('query')[0]['sql']}")
        assert "first" in read.stdout, "--dir was ignored, and the cluster of SILT_URL answered"
        assert "second" in silt("sql", "SELECT whose FROM t", SILT_DIR=second.dir).stdout, "SILT_DIR was ignored"
        url = f"postgresql://{first.nodes('query')[0]['sql']}"
        assert "first" in silt("sql", "SELECT whose FROM t", SILT_DIR=second.dir, SILT_URL=url).stdout, "SILT_URL was ignored"


def state(cluster, name):
    return next(node["state"] for node in cluster.nodes() if node["name"] == name)


def interrupt(cluster, leaver, verb, *arguments):
    command = subprocess.Popen([SILT, verb, "--dir", cluster.dir, *map(str, arguments)])
    until(lambda: state(cluster, leaver) == "draining")
    command.send_signal(signal.SIGINT)
    command.wait()


def scale_after(*interrupted):
    with Cluster("--query-nodes", 2) as cluster:
        client = cluster.connect(1)
        client.execute("BEGIN; SELECT 1")
        interrupt(cluster, "query-2", *interrupted)
        again = subprocess.Popen([SILT, "scale", "--dir", cluster.dir, "2"])
        happens(lambda: again.poll() is not None, 3)
        client.close()
        assert again.wait() == 0
        assert not happens(lambda: state(cluster, "query-2") != "up", 6), "`silt scale 2` succeeded, but query-2 is leaving or gone"


@case
def scale_after_an_interrupted_up_gives_the_nodes_that_it_reports():
    scale_after("up", "--query-nodes", 1)


@case
def an_interrupted_up_can_be_repeated():
    with Cluster("--query-nodes", 1, "--delta-nodes", 3) as cluster:
        reader = cluster.connect()
        reader.execute("CREATE TABLE t (k INT PRIMARY KEY) WITH (tablets = 6); INSERT INTO t SELECT generate_series(1, 1000)")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM t")
        interrupt(cluster, "delta-3", "up", "--delta-nodes", 2)
        again = subprocess.Popen([SILT, "up", "--dir", cluster.dir, "--delta-nodes", "2"], stderr=subprocess.PIPE, text=True)
        happens(lambda: again.poll() is not None, 2)
        reader.close()
        said = again.communicate()[1]
        assert again.returncode == 0, f"the repeated `silt up` failed: {said[:60]}"


@case
def scale_after_an_interrupted_up_brings_a_delta_node_back():
    with Cluster("--query-nodes", 1, "--delta-nodes", 3) as cluster:
        reader = cluster.connect()
        reader.execute("CREATE TABLE t (k INT PRIMARY KEY) WITH (tablets = 6); INSERT INTO t SELECT generate_series(1, 1000)")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM t")
        interrupt(cluster, "delta-3", "up", "--delta-nodes", 2)
        again = subprocess.Popen([SILT, "scale", "--dir", cluster.dir, "--role", "delta", "3"])
        happens(lambda: again.poll() is not None, 2)
        reader.close()
        assert again.wait() == 0
        assert state(cluster, "delta-3") == "up", "`silt scale` succeeded, but delta-3 is leaving or gone"


def processes_in(folder):
    def is_there(pid):
        try:
            return f"--data-dir={folder}/".encode() in Path(f"/proc/{pid}/cmdline").read_bytes()
        except OSError:
            return False

    return [int(pid) for pid in os.listdir("/proc") if pid.isdigit() and is_there(pid)]


@case
def down_stops_a_node_that_was_started_during_a_scale():
    with Cluster("--query-nodes", 3) as cluster:
        client = cluster.connect(1)
        client.execute("BEGIN; SELECT 1")
        scale = subprocess.Popen([SILT, "scale", "--dir", cluster.dir, "1"])
        until(lambda: cluster.nodes("query")[2]["pid"] is None, what="query-3 to leave")
        silt("start", "--dir", cluster.dir, "query-3")
        client.close()
        assert scale.wait() == 0
        cluster.silt("down")
        assert happens(lambda: not processes_in(cluster.dir), 5), "`silt down` left a node running"
