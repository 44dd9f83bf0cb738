"""Nodes that have, or have had, another store than the rest of their cluster (A)."""

import time

import network
from harness import case, happens, until
from stores import StoreProxy, attempt, running_copy_of_the_store


@case
def a_worker_on_a_fresh_copy_does_not_make_other_nodes_call_a_file_lost():
    """A-200. It has started on that copy, and only reads. The file is newer than the copy, and no cache can lend it."""
    with network.Cluster(queries=2, settings=["cache.memory_bytes=0", "cache.disk_bytes=0"]) as cluster:
        until(lambda: attempt(cluster, "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY) WITH (tablets = 16)") == [])
        until(lambda: attempt(cluster, "CHECKPOINT") == [])
        stray = cluster.of("query")[1]
        stray.kill()
        stray.endpoint = running_copy_of_the_store(cluster)
        stray.start()
        until(lambda: stray.is_up() or not stray.is_running(), what="the stray node")
        until(lambda: attempt(cluster, "INSERT INTO t SELECT generate_series(1, 1000)") == [])
        until(lambda: attempt(cluster, "CHECKPOINT") == [])
        answers = []

        def is_called_lost():
            answers.append(attempt(cluster, "SET silt.distribute = always; SET silt.reuse_aggregates = off; SELECT sum(id) FROM t"))
            return answers[-1] not in ([["500500"]], "40001")

        assert not happens(is_called_lost, 20), f"a node with the right store gave {answers[-1]}"


@case
def a_leader_that_has_been_on_a_copy_leaves_no_old_marks_in_the_original():
    """A-201. It has deleted them in the copy."""
    with network.Cluster(queries=1, settings=["fold.lease_interval=500ms"]) as cluster:
        proxy = StoreProxy(cluster, *cluster.of("log"))
        until(lambda: attempt(cluster, "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY)") == [])
        until(lambda: attempt(cluster, "CHECKPOINT") == [])
        for visit in range(3):
            time.sleep(2)
            for target in [proxy.move_to_a_fresh_copy(f"copy-{visit}").ip, cluster.store.ip]:
                proxy.target = target
                for _ in range(30):
                    attempt(cluster, "INSERT INTO t VALUES (1)")
                    time.sleep(0.1)
        until(lambda: attempt(cluster, "CHECKPOINT") == [])

        def line():
            return [name for name in cluster.objects() if name.startswith("line/")]

        assert happens(lambda: len(line()) <= 2, 20), f"the line still has {line()}"
