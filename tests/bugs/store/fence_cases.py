"""Every node's endpoint moves to an old copy of the store, as in a failover. R-2 needs a busy cluster, and shows in about one run of seven."""

import contextlib
import socket
import threading
import time
import types

import network
from absent_objects import check_folds_with
from harness import case, happens, until
from stores import StoreProxy, attempt, check_whole, last_mark, running_copy_of_the_store


def check_whole_after(moves):
    with network.Cluster(queries=1, settings=["fold.checkpoint_interval=2s"]) as cluster:
        proxy = StoreProxy(cluster, *cluster.of("log"), *cluster.of("delta"), *cluster.of("query"))
        until(lambda: attempt(cluster, "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY)") == [])
        until(lambda: last_mark(cluster), what="a mark")
        copy, copied = running_copy_of_the_store(cluster), last_mark(cluster)
        until(lambda: attempt(cluster, "INSERT INTO t VALUES (0)") == [] and last_mark(cluster) > copied + 5, what="later marks")
        until(lambda: attempt(cluster, "CHECKPOINT") == [])

        acknowledged, done = {0}, threading.Event()

        def write():
            key = 0
            while not done.is_set():
                key += 1
                if attempt(cluster, f"INSERT INTO t VALUES ({key})", 3) == []:
                    acknowledged.add(key)
                attempt(cluster, "CHECKPOINT", 3)

        writer = threading.Thread(target=write)
        writer.start()
        time.sleep(8)
        if moves:
            proxy.target = copy.ip
        time.sleep(10)
        done.set()
        writer.join()

        for node in cluster.nodes:
            node.kill()
        for node in cluster.of("delta") + cluster.of("query"):
            node.wipe()
        for node in cluster.nodes:
            node.start()
        keys = lambda: attempt(cluster, "SELECT id FROM t", 10)
        is_whole = lambda rows: isinstance(rows, list) and acknowledged <= {int(key) for [key] in rows}
        assert happens(lambda: is_whole(keys()), 60), f"back on the original store, {len(acknowledged)} acknowledged rows read as {str(keys())[:80]}"


@case
def a_busy_cluster_that_meets_an_old_copy_leaves_the_original_whole():
    check_whole_after(moves=True)


@case
def a_busy_cluster_that_meets_an_old_copy_control():
    check_whole_after(moves=False)


class ProxyThatMovesAtAMark(StoreProxy):
    """It drops the next put of a mark, and leads to `later` from then on. So that put is sent again, and lands there."""

    later = None

    def relay(self, source, sink, target, is_reply):
        def send(data):
            if self.later and data.startswith(b"PUT /silt/line/"):
                self.target, self.later = self.later, None
                return source.shutdown(socket.SHUT_RDWR)
            sink.sendall(data)

        super().relay(source, types.SimpleNamespace(sendall=send, shutdown=sink.shutdown), target, is_reply)


@contextlib.contextmanager
def cluster_that_meets_an_old_copy(has_a_stray_mark, meanwhile=lambda in_copy: None):
    """The copy lacks the file of `u`. Gives the cluster, once it has failed to fold `t` there, with its proxy and the copy's client."""
    with network.Cluster(queries=1, settings=["fold.checkpoint_interval=2s"]) as cluster:
        proxy = ProxyThatMovesAtAMark(cluster, *cluster.nodes)
        until(lambda: attempt(cluster, "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY); CREATE TABLE IF NOT EXISTS u (id INT PRIMARY KEY)") == [])
        until(lambda: attempt(cluster, "CHECKPOINT") == [])
        copy = running_copy_of_the_store(cluster)
        in_copy = network.client_of(copy)
        for listed in in_copy.list_objects_v2(Bucket="silt", Prefix="line/")["Contents"]:
            in_copy.delete_object(Bucket="silt", Key=listed["Key"])
        # The log could make the file of a fold again, but not that of a bulk load.
        cluster.s3.put_object(Bucket="audit", Key="rows.csv", Body="1\n")
        until(lambda: attempt(cluster, "COPY u FROM 's3://audit/rows.csv' (FORMAT csv)") == [])
        if has_a_stray_mark:
            proxy.later = copy.ip
            until(lambda: proxy.target == copy.ip, what="a mark")
        else:
            proxy.target = copy.ip
        meanwhile(in_copy)
        until(lambda: attempt(cluster, "INSERT INTO t SELECT generate_series(1, 1000)") == [])
        assert attempt(cluster, "CHECKPOINT", 15) != [], "rows were folded into the copy"
        yield cluster, proxy, in_copy


@case
def a_running_cluster_does_not_take_an_old_copy_that_has_no_marks():
    """R-5. It comes back to the original by itself."""
    with cluster_that_meets_an_old_copy(False) as (cluster, proxy, _):
        proxy.target = cluster.store.ip
        check_folds_with(cluster, cluster.nodes)
        check_whole(cluster, "s3://silt")


@case
def a_running_cluster_does_not_take_an_old_copy_with_two_stray_marks():
    """R-5. The second is what a later renewal of the same mark would have left."""

    def add_a_stray(in_copy):
        [first] = until(lambda: in_copy.list_objects_v2(Bucket="silt", Prefix="line/").get("Contents"), what="the first")
        mark, _, renewal = first["Key"].rpartition("-")
        body = in_copy.get_object(Bucket="silt", Key=first["Key"])["Body"].read()
        in_copy.put_object(Bucket="silt", Key=f"{mark}-{int(renewal) + 2:012}", Body=body)

    with cluster_that_meets_an_old_copy(True, add_a_stray) as (cluster, proxy, _):
        proxy.target = cluster.store.ip
        check_folds_with(cluster, cluster.nodes)
        check_whole(cluster, "s3://silt")


@case
def a_running_cluster_takes_an_old_copy_with_one_stray_mark_only_once_it_is_whole():
    """R-5."""
    with cluster_that_meets_an_old_copy(True) as (cluster, _, in_copy):
        for name in cluster.objects():
            if not name.startswith("line/"):
                with contextlib.suppress(cluster.s3.exceptions.NoSuchKey):
                    in_copy.put_object(Bucket="silt", Key=name, Body=cluster.s3.get_object(Bucket="silt", Key=name)["Body"].read())
        check_folds_with(cluster, cluster.nodes)
        until(lambda: attempt(cluster, "SELECT sum(id) FROM (TABLE t UNION ALL TABLE u) both_tables") == [["500501"]], what="every row")
