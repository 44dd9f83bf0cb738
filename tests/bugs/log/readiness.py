"""`/readyz` and `/status` say whether a node is caught up now."""

import os
import subprocess
import urllib.error

import network
from harness import MissedTrigger, case, happens, until


def is_ready(node):
    try:
        return node.get("/readyz") is not None
    except urllib.error.HTTPError:
        return False
    except OSError:
        return None


@case
def a_node_is_not_ready_while_it_is_cut_off_from_the_log():
    with network.Cluster(deltas=2, queries=2) as cluster:
        cut_off = [cluster.leader(), cluster.of("delta")[0], cluster.of("query")[0]]
        rest = [node for node in cluster.nodes if node not in cut_off]
        with cluster.rules_in_force(network.both_ways(cut_off, rest)):
            for node in cut_off:
                is_told = happens(lambda it=node: is_ready(it) is False and it.status()["state"] == "starting", 60)
                assert is_told, f"{node} has been cut off from two log nodes for a minute, and says that it is ready"
            until(lambda: all(map(is_ready, rest)), what="the others to be ready")
        assert happens(lambda: all(map(is_ready, cluster.nodes)), 120), "a node stayed unready after the cut"


def a_follower(cluster):
    leader = cluster.leader()
    return next(node for node in cluster.of("log") if node is not leader)


def write(cluster, sql):
    try:
        network.ask(cluster.of("query")[0].ip, sql)
    except network.Failed as error:
        raise MissedTrigger(f"an election has failed the write: {error}") if error.code in ("40001", "40003") else error from None


@case
def a_log_node_is_not_ready_while_its_disk_hangs():
    with network.Cluster(deltas=2, queries=1) as cluster:
        node = a_follower(cluster)
        hang = ["strace", "-f", "-o", "/dev/null", "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=600s"]
        tracer = subprocess.Popen([*hang, "-p", str(node.process.pid)], stderr=subprocess.PIPE)
        try:
            assert b"attached" in tracer.stderr.readline()
            write(cluster, "CREATE TABLE t (k INT PRIMARY KEY)")
            assert happens(lambda: is_ready(node) is False, 60), f"{node} has synced nothing for a minute, and is ready"
        finally:
            tracer.kill()


@case
def a_query_node_is_not_ready_while_it_cannot_get_the_catalog():
    with network.Cluster(deltas=2, queries=2) as cluster:
        node = cluster.of("query")[1]
        with cluster.rules_in_force(network.one_way(cluster.of("log"), [node], "meta length gt 1000")):
            write(cluster, f"CREATE VIEW large AS SELECT '{os.urandom(200_000).hex()}' AS x")
            assert happens(lambda: is_ready(node) is False, 60), f"{node} has lacked the catalog for a minute, and is ready"


@case
def sql_does_not_show_a_node_as_up_while_it_is_far_behind():
    with network.Cluster(deltas=2, queries=1) as cluster:
        node = a_follower(cluster)
        others = [it for it in cluster.of("log") if it is not node]
        with cluster.rules_in_force(network.one_way(others, [node], "meta length gt 1000")):
            write(cluster, f"CREATE VIEW large AS SELECT '{os.urandom(20_000).hex()}' AS x")
            until(lambda: is_ready(node) is False, what="the node to say that it is behind")
            state = f"SELECT state FROM silt.nodes WHERE name = '{node.name}'"
            is_told = happens(lambda: network.ask(cluster.of("query")[0].ip, state) != [["up"]], 3)
            assert is_told, f"{node} says that it is behind, and silt.nodes has it as up"
