"""A log node that restarts soon after another has gone (K-24)."""

import signal
import time

from harness import Cluster, case, happens, outcome
from operator_cases import SMALL


def restart_after(lose):
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)")
        away, restarted, _ = cluster.nodes("log")
        lose(cluster, away, restarted)
        cluster.kill(restarted, *[node for node in cluster.nodes("log")[:1] if node["pid"]])
        cluster.silt("start", restarted["name"])
        assert happens(lambda: outcome(db, "INSERT INTO t VALUES (2)") == "INSERT 0 1", 20), "no write succeeded in 20 s"
        assert (got := outcome(db, "SELECT sum(id) FROM t")) == [(3,)], f"the sum is {got}"


def seconds_after(sent):
    def lose(cluster, away, _):
        cluster.signal(away, sent)
        time.sleep(8)

    return lose


@case
def a_log_node_restarts_a_few_seconds_after_another_has_died():
    restart_after(seconds_after(signal.SIGKILL))


@case
def a_log_node_restarts_a_few_seconds_after_another_has_fallen_silent():
    restart_after(seconds_after(signal.SIGSTOP))


@case
def one_of_two_log_nodes_that_died_together_comes_back_alone():
    """It is paused first, so that it cannot notice the other's death."""
    restart_after(lambda cluster, _, restarted: cluster.signal(restarted, signal.SIGSTOP))
