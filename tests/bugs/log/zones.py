"""A zone that is away, with a third of the nodes."""

import concurrent.futures
import itertools
import shutil
import signal
import threading
import time

from harness import Cluster, case, happens, outcome, until
from known import SMALL
from overload import metric


def restart_the_others_on_any_disk(fault):
    with Cluster("--zones", 3, "--query-nodes", 3, *SMALL) as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        zone, nodes = cluster.leader()["zone"], cluster.nodes()
        away = [node for node in nodes if node["zone"] == zone]
        rest = [node for node in nodes if node["zone"] != zone and node["role"] == "log"]
        near = next(number for number, node in enumerate(cluster.nodes("query")) if node["zone"] != zone)
        reader, writer, acknowledged, over = cluster.connect(near), cluster.connect(near), [], threading.Event()
        writer.execute("CREATE TABLE t (id INT PRIMARY KEY)")

        def write():
            for key in itertools.takewhile(lambda _: not over.wait(0.01), itertools.count()):
                if outcome(writer, f"INSERT INTO t VALUES ({key})") == "INSERT 0 1":
                    acknowledged.append(key)

        for node in rest:
            cluster.pause(node)
            shutil.copytree(f"{node['dir']}/disk", f"{node['dir']}/old")
            cluster.signal(node, signal.SIGCONT)
        writing = pool.submit(write)
        try:
            for node in away:
                cluster.signal(node, fault)
            assert happens(lambda: all(metric(node, "silt_log_pledges_kept") for node in rest), 60), "no pledges within a minute"
            for disk, node in itertools.product(["own", "old", "empty"], rest):
                cluster.kill(next(now for now in cluster.nodes("log") if now["name"] == node["name"]))
                if disk != "own":
                    shutil.rmtree(f"{node['dir']}/disk")
                if disk == "old":
                    shutil.move(f"{node['dir']}/old", f"{node['dir']}/disk")
                began, due = time.monotonic(), len(acknowledged) + 2
                cluster.silt("start", node["name"])
                assert happens(lambda due=due: len(acknowledged) >= due, 30), f"no write after a restart on its {disk} disk"
                print(f"{node['name']} on its {disk} disk: writes resumed after {time.monotonic() - began:.1f} s")
                until(lambda: sum(node["state"] == "up" for node in cluster.nodes("log")) == 2, what="both log nodes")
        finally:
            over.set()
        writing.result()

        for node in away:
            cluster.signal(node, signal.SIGCONT if fault == signal.SIGSTOP else 0)
        cluster.up()
        until(lambda: not any(metric(node, "silt_log_pledges_kept") for node in rest), what="the end of the pledges")
        lost = set(acknowledged) - {key for (key,) in reader.execute("SELECT id FROM t")}
        assert not lost, f"{len(lost)} acknowledged writes were lost"


@case
def log_nodes_restart_while_a_zone_is_dead():
    """K-24."""
    restart_the_others_on_any_disk(signal.SIGKILL)


@case
def log_nodes_restart_while_a_zone_is_silent():
    """K-24."""
    restart_the_others_on_any_disk(signal.SIGSTOP)
