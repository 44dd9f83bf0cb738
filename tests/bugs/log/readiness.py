"""`/readyz` and `/status` say whether a node is caught up now."""

import urllib.error

import network
from harness import case, happens, until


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
