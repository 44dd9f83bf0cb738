"""A store that lacks objects which it, or its original, has acknowledged (L)."""

import base64
import contextlib
import glob
import itertools
import os
import pathlib
import shutil
import signal
import time
import types

import disks
import network
from harness import Cluster, case, happens, outcome, until
from stores import StoreProxy, attempt, check_whole, cluster_that_has_folded, last_mark, restart_on_a_copy, restart_the_store, running_copy_of_the_store


@contextlib.contextmanager
def table_in_a_store_with_a_hook(*more_options):
    options = ["--query-nodes=1", "--store=s3://silt/own", "--allow-location=s3://silt/input", "--set", disks.HURRIED]
    with disks.Store() as store, disks.cluster(*options, *more_options) as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE t (id INT PRIMARY KEY)")
        yield store, cluster, db


def swallow_first_file(store):
    """The store acknowledges each put of that file, and does not keep it."""
    files = []

    def hook(request):
        if request.command == "PUT" and request.path.endswith(".parquet"):
            files.append(request.path)
            return request.path == files[0] and (200, {"etag": '"0"'}, b"")

    store.hook = hook


@case
def a_fold_whose_file_the_store_has_not_kept_is_done_again():
    """L-78."""
    with table_in_a_store_with_a_hook() as (store, cluster, db):
        swallow_first_file(store)
        db.execute("INSERT INTO t SELECT generate_series(1, 1000)")
        until(lambda: outcome(db, "CHECKPOINT") == "CHECKPOINT", what="a fold")
        total = disks.answer(cluster, "SELECT sum(id) FROM t")
        assert total == [(500500,)], f"the table gives {total}"


@case
def a_bulk_load_whose_file_the_store_has_not_kept_is_not_acknowledged():
    """L-78."""
    with table_in_a_store_with_a_hook() as (store, cluster, db):
        store.s3.put_object(Bucket="silt", Key="input/rows.csv", Body="".join(f"{k}\n" for k in range(1, 1001)))
        swallow_first_file(store)
        found = outcome(db, "COPY t FROM 's3://silt/input/rows.csv' (FORMAT csv)"), disks.answer(cluster, "SELECT sum(id) FROM t")
        assert found in [("40001", [(None,)]), ("COPY 1000", [(500500,)])], f"the load and a sum gave {found}"


@case
def nothing_is_dropped_for_a_file_that_is_gone_before_the_next_checkpoint():
    """L-78. So it is if every endpoint moves at once, to a copy from just before that fold."""
    with table_in_a_store_with_a_hook() as (store, cluster, db):
        files = lambda: {key for key in store.keys("own/") if key.endswith(".parquet")}
        store.hook = lambda request: request.command == "PUT" and request.path.endswith(".manifest") and (500, {}, b"")
        disks.run(db, "INSERT INTO t VALUES (1)")
        until(lambda: outcome(db, "CHECKPOINT") == "CHECKPOINT", what="a fold")
        old = files()
        disks.run(db, "INSERT INTO t SELECT generate_series(2, 1000)")
        until(lambda: outcome(db, "CHECKPOINT") == "CHECKPOINT", what="a fold")
        new = {key: store.s3.get_object(Bucket="silt", Key=key)["Body"].read() for key in files() - old}
        old &= files()
        for key in new:
            store.s3.delete_object(Bucket="silt", Key=key)
        swallow_first_file(store)  # Or the log would make it again.
        assert not happens(lambda: not old & files(), 30), "the file that it replaced has been deleted"
        total = disks.answer(cluster, "SELECT sum(id) FROM t")
        assert total in ["XX001", [(500500,)]], f"the table gives {total}"
        for key, body in new.items():
            store.s3.put_object(Bucket="silt", Key=key, Body=body)
        assert happens(lambda: not old & files(), 120), "nothing is collected although the file is back"
        assert disks.answer(cluster, "SELECT sum(id) FROM t") == [(500500,)]


@contextlib.contextmanager
def cluster_moved_without_its_file():
    """Gives the cluster, whose one table has failed as it should, and the name of the file that the copy lacks."""
    with cluster_that_has_folded() as cluster:
        for node in cluster.nodes:
            node.kill()
        file = max(name for name in cluster.objects() if name.endswith(".parquet"))
        restart_on_a_copy(cluster, cluster.nodes, leave_out=[file])
        until(lambda: attempt(cluster, "CREATE TABLE IF NOT EXISTS other (id INT PRIMARY KEY); INSERT INTO other VALUES (1)") == [])
        found = attempt(cluster, "SELECT sum(id) FROM t")
        assert isinstance(found, str), f"the table gives {found}"
        assert attempt(cluster, "SET statement_timeout = '25s'; CHECKPOINT") != [], "a table was folded into the copy"
        yield cluster, file


@case
def a_copy_becomes_the_store_once_it_is_whole():
    """L-78. No node has to be restarted."""
    with cluster_moved_without_its_file() as (cluster, file):
        cluster.s3.put_object(Bucket="copy", Key=file, Body=cluster.s3.get_object(Bucket="silt", Key=file)["Body"].read())
        until(lambda: attempt(cluster, "INSERT INTO t SELECT generate_series(2, 1000)") == [])
        assert happens(lambda: attempt(cluster, "CHECKPOINT", 20) == [], 120), "nothing was folded in two minutes"
        check_whole(cluster, "s3://copy")


@case
def removing_the_line_consents_to_a_copy_that_lacks_an_object():
    """L-78. These are the steps of docs/deploy.md."""
    with cluster_moved_without_its_file() as (cluster, _):
        for node in cluster.nodes:
            node.kill()
        for name in cluster.objects("copy"):
            if name.startswith("line/"):
                cluster.s3.delete_object(Bucket="copy", Key=name)
        cluster.s3.put_object(Bucket="copy", Key="line/incomplete", Body=b"")
        for node in cluster.nodes:
            node.start()
        until(lambda: attempt(cluster, "DROP TABLE IF EXISTS t") == [])
        assert happens(lambda: attempt(cluster, "CHECKPOINT", 20) == [], 120), "a sound table was not folded in two minutes"


@case
def a_copy_that_lacks_a_file_is_told_by_its_endpoint_whichever_variable_gives_that():
    """L-110. The two stores have the same bucket, and `AWS_ENDPOINT_URL_S3` takes precedence over `AWS_ENDPOINT_URL`."""
    with cluster_that_has_folded() as cluster:
        for node in cluster.nodes:
            node.kill()
        # The original stands for the copy, which needs only another address.
        cluster.s3.delete_object(Bucket="silt", Key=max(name for name in cluster.objects() if name.endswith(".parquet")))
        StoreProxy(cluster)
        os.environ["AWS_ENDPOINT_URL_S3"] = "http://10.77.0.1:9000"
        for node in cluster.nodes:
            node.start()
        until(lambda: attempt(cluster, "CREATE TABLE IF NOT EXISTS other (id INT PRIMARY KEY); INSERT INTO other VALUES (1)") == [])
        assert attempt(cluster, "SET statement_timeout = '25s'; CHECKPOINT") != [], "a table was folded into the copy"


@case
def checkpoints_finish_in_a_store_that_is_slow_to_show_new_packs():
    """L-111. Only a checkpoint that has the new row, in a pack, lets the dropped table's file go."""
    with table_in_a_store_with_a_hook() as (store, cluster, db):
        files, put_at = lambda: [key for key in store.keys("own/") if key.endswith(".parquet")], {}

        def hide_new_packs(request):
            if request.command == "PUT" and request.path.endswith(".pack"):
                put_at.setdefault(request.path, time.monotonic())
            elif request.path in put_at and time.monotonic() < put_at[request.path] + 2.5:
                return 404, {}, b"<Error><Code>NoSuchKey</Code></Error>"

        disks.run(db, "CREATE TABLE other (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
        until(lambda: outcome(db, "CHECKPOINT") == "CHECKPOINT", what="a fold")
        assert files()
        store.hook = hide_new_packs
        disks.run(db, "ALTER SYSTEM SET folding = off", "INSERT INTO other VALUES (1)", "DROP TABLE t")
        assert happens(lambda: not files(), 90), f"no checkpoint finished, though {len(put_at)} packs were put"


@case
def a_leader_that_moves_does_not_leave_behind_delta_nodes_that_have_yet_to_write():
    """L-112. They have restarted in an idle cluster, so they have put no probe."""
    with network.Cluster(queries=1, settings=["fold.checkpoint_interval=1h"]) as cluster:
        proxy, marks = StoreProxy(cluster, *cluster.of("log")), set()
        until(lambda: attempt(cluster, "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)") == [])
        until(lambda: attempt(cluster, "CHECKPOINT") == [])
        for node in cluster.of("delta"):
            node.kill()
            node.start()
        until(lambda: all(node.is_up() for node in cluster.of("delta")), what="the restart")
        until(lambda: marks.update(name for name in cluster.objects() if name.startswith("line/")) or len(marks) > 6, what="renewals")
        proxy.move_to_a_fresh_copy()
        until(lambda: attempt(cluster, "INSERT INTO t SELECT generate_series(2, 1000)") == [])
        for _ in range(10):
            attempt(cluster, "INSERT INTO t VALUES (1)")
            time.sleep(1)
        check_back_on_the_original(cluster)


@contextlib.contextmanager
def leader_on_a_copy_while_the_delta_nodes_are_down(checkpoint_interval):
    """Gives the cluster, its proxy, and a function that says whether the copy gets some marks ahead of the original."""
    with network.Cluster(queries=1, settings=[f"fold.checkpoint_interval={checkpoint_interval}"]) as cluster:
        proxy, numbers = StoreProxy(cluster, *cluster.of("log")), itertools.count()
        until(lambda: attempt(cluster, "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 1000)") == [])
        until(lambda: attempt(cluster, "CHECKPOINT") == [])
        for node in cluster.of("delta"):
            node.kill()
        copy = proxy.move_to_a_fresh_copy()
        in_copy = network.client_of(copy)

        def is_ahead(marks):
            attempt(cluster, f"CREATE ROLE r{next(numbers)}")
            newest = in_copy.list_objects_v2(Bucket="silt", Prefix="line/")["Contents"][-1]["Key"]
            return int(newest.split("/")[-1][:16]) > last_mark(cluster) + marks

        yield cluster, proxy, lambda marks: happens(lambda: is_ahead(marks), 60)


@case
def a_leader_that_moves_while_the_delta_nodes_are_down_does_not_leave_the_original_behind():
    """L-113."""
    with leader_on_a_copy_while_the_delta_nodes_are_down("1h") as (cluster, _, gets_ahead):
        gets_ahead(2)
        check_back_on_the_original(cluster)


@case
def a_new_leader_on_the_copy_goes_on_marking_and_comes_back_to_the_original_by_itself():
    """L-113. Checkpoints are due meanwhile. Without the marks, nothing would show a log that has gone back over those writes."""
    with leader_on_a_copy_while_the_delta_nodes_are_down("2s") as (cluster, proxy, gets_ahead):
        assert gets_ahead(2), "no marks are made while the delta nodes are down"
        cluster.leader().kill()
        assert gets_ahead(8), "the new leader makes no marks"
        proxy.target = cluster.store.ip
        for node in cluster.of("delta"):
            node.start()
        check_folds_with(cluster, cluster.of("delta"))
        check_back_on_the_original(cluster)


@case
def a_new_leader_that_spells_the_stores_address_in_another_way_does_not_leave_the_original_behind():
    """L-130."""
    with leader_on_a_copy_while_the_delta_nodes_are_down("1h") as (cluster, _, gets_ahead):
        leader = cluster.leader()
        for node in set(cluster.of("log")) - {leader}:
            node.kill()
            node.endpoint = types.SimpleNamespace(ip="10.77.0.01")
            node.start()
            until(node.is_up, what="the restart")
            node.endpoint = None
        gets_ahead(2)
        leader.kill()
        gets_ahead(8)
        check_back_on_the_original(cluster)


@case
def a_leader_that_moves_with_one_delta_node_does_not_leave_the_other_behind():
    """L-130. The other is up, and says that it does not see the marks."""
    with network.Cluster(queries=1, settings=["fold.checkpoint_interval=1h"]) as cluster:
        proxy = StoreProxy(cluster, *cluster.of("log"), cluster.of("delta")[0])
        until(lambda: attempt(cluster, "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 1000)") == [])
        until(lambda: attempt(cluster, "CHECKPOINT") == [])
        proxy.move_to_a_fresh_copy()
        for number in range(15):
            attempt(cluster, f"CREATE ROLE r{number}")
            time.sleep(1)
        check_back_on_the_original(cluster)


def check_that_one_node_holds_up_a_copy(role):
    """Every other node's endpoint comes to lead there. A delta node then falls silent, and restarts. Folds go on once they are back."""
    with network.Cluster(queries=1, settings=["fold.checkpoint_interval=2s"]) as cluster:
        sound = cluster.of(role)[-1]
        others = [node for node in cluster.nodes if node is not sound]
        proxy = StoreProxy(cluster, *others)
        until(lambda: attempt(cluster, "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)") == [])
        until(lambda: attempt(cluster, "CHECKPOINT") == [] and all(node.is_up() for node in cluster.nodes))
        said = lambda: "".join((cluster.dir / f"{node}.log").read_text() for node in cluster.of("log"))
        time.sleep(8)
        proxy.move_to_a_fresh_copy()
        until(lambda: attempt(cluster, "INSERT INTO t SELECT generate_series(2, 1000)") == [])
        is_named = happens(lambda: f"is not seen by {sound}" in said() or f"what {sound} puts" in said(), 60)
        attempt(cluster, "CHECKPOINT", 10)
        if role == "delta":
            with cluster.rules_in_force(network.both_ways([sound], [cluster.store])):
                attempt(cluster, "CHECKPOINT", 15)
            sound.kill()
            attempt(cluster, "CHECKPOINT", 10)
            sound.start()
        assert is_named, f"no leader names {sound}"
        proxy.target = cluster.store.ip
        check_folds_with(cluster, cluster.nodes)
        check_whole(cluster, "s3://silt")


@case
def one_delta_node_on_the_original_keeps_rows_from_being_folded_into_a_copy():
    """L-130."""
    check_that_one_node_holds_up_a_copy("delta")


@case
def one_log_node_on_the_original_keeps_rows_from_being_folded_into_a_copy():
    """L-130."""
    check_that_one_node_holds_up_a_copy("log")


@case
def nodes_that_restart_on_the_original_do_not_stop_for_one_whose_endpoint_has_moved():
    """L-131. It is then the only one that has written."""
    with network.Cluster(queries=1) as cluster:
        stray, other = cluster.of("delta")
        proxy, others = StoreProxy(cluster, stray), set(cluster.nodes) - {stray}
        until(stray.is_up, what="the restart")
        other.kill()
        until(lambda: attempt(cluster, "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)") == [])
        until(lambda: attempt(cluster, "CHECKPOINT") == [])
        proxy.move_to_a_fresh_copy()
        for node in others:
            node.kill()
        for node in others:
            node.start()
        stopped = lambda: [node for node in others if not node.is_running()]
        assert not happens(stopped, 40), f"{stopped()} stopped, although it has the original"
        proxy.target = cluster.store.ip
        check_folds_with(cluster, others)


@case
def a_runner_that_moves_while_the_log_nodes_have_lost_the_store_takes_no_rows_with_it():
    """L-120. So nobody can say whether the fold's output is in the original."""
    with network.Cluster(queries=1, settings=["fold.checkpoint_interval=1h"]) as cluster:
        proxy = StoreProxy(cluster, *cluster.of("delta"), *cluster.of("query"))
        until(lambda: attempt(cluster, "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)") == [])
        until(lambda: attempt(cluster, "CHECKPOINT") == [])
        with cluster.rules_in_force(network.both_ways(cluster.of("log"), [cluster.store])):
            proxy.move_to_a_fresh_copy()
            until(lambda: attempt(cluster, "INSERT INTO t SELECT generate_series(2, 1000)") == [])
            attempt(cluster, "CHECKPOINT", 20)
        check_whole(cluster, "s3://silt")


@case
def a_file_that_is_lost_before_its_first_checkpoint_does_not_stop_the_writes_of_other_tables():
    """L-121. They come to three times the log's budget."""
    with table_in_a_store_with_a_hook("--set=log.budget_bytes=8MiB") as (store, cluster, db):
        store.hook = lambda request: request.command == "PUT" and request.path.endswith(".manifest") and (500, {}, b"")
        disks.run(db, "CREATE TABLE other (id INT PRIMARY KEY, s TEXT)", "INSERT INTO t VALUES (1)")
        until(lambda: outcome(db, "CHECKPOINT") == "CHECKPOINT", what="a fold")
        for key in store.keys("own/"):
            if key.endswith(".parquet"):
                store.s3.delete_object(Bucket="silt", Key=key)
        store.hook = None
        for id in range(48):
            write = f"INSERT INTO other VALUES ({id}, '{base64.b64encode(os.urandom(500_000)).decode()}')"
            assert happens(lambda: outcome(db, write) == "INSERT 0 1", 90), f"write {id} gives {outcome(db, write)}"
        found = disks.answer(cluster, "SELECT sum(id) FROM t")
        assert found in ["XX001", [(1,)]], f"the damaged table gives {found}"


def check_marks_that_land_in_an_empty_store(how_many):
    """They are put there by hand, as puts that the leader had begun just before the store lost its disk would be."""
    with cluster_that_has_folded() as cluster:
        until(lambda: attempt(cluster, "INSERT INTO t SELECT generate_series(2, 1000)") == attempt(cluster, "CHECKPOINT") == [])
        for node in cluster.of("log"):
            node.signal(signal.SIGSTOP)
        disk, names = cluster.store.dir, sorted(name for name in cluster.objects() if name.startswith("line/"))[-how_many:]
        marks = {name: cluster.s3.get_object(Bucket="silt", Key=name)["Body"].read() for name in names}
        restart_the_store(cluster, disk.with_name("empty"))
        for name, mark in marks.items():
            cluster.s3.put_object(Bucket="silt", Key=name, Body=mark)
        for node in cluster.of("log"):
            node.signal(signal.SIGCONT)
        for _ in range(15):
            attempt(cluster, "INSERT INTO t VALUES (1)")
            time.sleep(1)
        restart_the_store(cluster, disk)
        check_back_on_the_original(cluster)


@case
def a_mark_that_lands_in_an_empty_store_does_not_make_it_the_clusters():
    """L-122."""
    check_marks_that_land_in_an_empty_store(1)


@case
def two_marks_that_land_in_an_empty_store_do_not_make_it_the_clusters():
    """L-140."""
    check_marks_that_land_in_an_empty_store(2)


@case
def a_store_that_has_lost_its_object_cluster_is_still_the_clusters():
    """L-140. The last manifest vouches for it."""
    with cluster_that_has_folded() as cluster:
        until(lambda: attempt(cluster, "INSERT INTO t SELECT generate_series(2, 1000)") == attempt(cluster, "CHECKPOINT") == [])
        cluster.s3.delete_object(Bucket="silt", Key="cluster")
        check_back_on_the_original(cluster)


@case
def a_load_can_be_retried_if_another_nodes_endpoint_leads_to_a_copy_without_its_input():
    """L-141. There are enough objects for each query node to be given some."""
    with network.Cluster(queries=2) as cluster:
        proxy = StoreProxy(cluster, cluster.of("query")[1])
        until(lambda: attempt(cluster, "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY)") == [])
        until(lambda: cluster.of("query")[1].is_up() and attempt(cluster, "SELECT count(*) FROM silt.nodes WHERE state <> 'up'") == [["0"]])
        proxy.move_to_a_fresh_copy()
        for id in range(100):
            cluster.s3.put_object(Bucket="audit", Key=f"rows/{id}.csv", Body=f"{id}\n")
        load = lambda: attempt(cluster, "COPY t FROM 's3://audit/rows' (FORMAT csv)", 150)
        found = load()
        assert found in ["40001", []], f"the load gave {found}"
        proxy.target = cluster.store.ip
        until(lambda: load() == [], what="the load")
        until(lambda: attempt(cluster, "SELECT sum(id) FROM t") == [["4950"]], what="its rows")


class ProxyThatMovesAfterAListing(StoreProxy):
    """Once it has passed on a listing of `rows/`, it leads to `later`."""

    later = None

    def relay(self, source, sink, target, is_reply):
        def send(data):
            if self.later and is_reply and b"<Key>rows/" in data:
                self.target, self.later = self.later, None
            sink.sendall(data)

        super().relay(source, types.SimpleNamespace(sendall=send, shutdown=sink.shutdown), target, is_reply)


@case
def a_load_can_be_retried_if_its_own_nodes_endpoint_comes_to_lead_to_a_copy_without_its_input():
    """L-141. The node has written before. It rightly stops if the log makes two more marks meanwhile."""
    with network.Cluster(queries=1, settings=["fold.lease_interval=1h"]) as cluster:
        proxy = ProxyThatMovesAfterAListing(cluster, *cluster.of("query"))
        until(lambda: attempt(cluster, "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY)") == [])
        cluster.s3.put_object(Bucket="audit", Key="first.csv", Body="0\n")
        until(lambda: attempt(cluster, "COPY t FROM 's3://audit/first.csv' (FORMAT csv)") == [])
        proxy.later = running_copy_of_the_store(cluster).ip
        cluster.s3.put_object(Bucket="audit", Key="rows/1.csv", Body="1\n")
        found = attempt(cluster, "COPY t FROM 's3://audit/rows' (FORMAT csv)", 150)
        assert found in ["40001", "broken"], f"the load gave {found}"


@case
def a_table_answers_as_soon_as_its_damaged_bitmap_has_been_put_back():
    """L-142. Its rebuild has been tried so often by then that the next try is far off."""
    with Cluster("--query-nodes", 1, "--set=fold.small_tablet_bytes=0,fold.checkpoint_interval=200ms") as cluster:
        objects, db = lambda kind: sorted(glob.glob(f"{cluster.dir}/store/**/*.{kind}", recursive=True)), cluster.connect()
        disks.run(db, "CREATE TABLE t (k INT PRIMARY KEY) WITH (tablets = 1)", "INSERT INTO t SELECT generate_series(1, 1000)", "CHECKPOINT")
        disks.run(db, "DELETE FROM t WHERE k <= 100", "CHECKPOINT")
        wait_for_checkpoints(db, objects)
        cluster.silt("down")
        sound = {path: pathlib.Path(path).read_bytes() for path in objects("bitmaps")}
        for path in sound:
            os.truncate(path, 1)
        cluster.silt("up")
        count = lambda: disks.answer(cluster, "SELECT count(*) FROM t")
        until(lambda: count() == "XX001", what="the damage to show")
        time.sleep(17)
        for path, body in sound.items():
            pathlib.Path(path).write_bytes(body)
        found = count()
        assert found == [(900,)], f"the table gave {found}"


def check_back_on_the_original(cluster):
    """Its nodes may answer for a moment, before they find that the store is behind the log."""
    check_whole(cluster, "s3://silt")
    check_folds_with(cluster, cluster.nodes)


def check_folds_with(cluster, nodes):
    has_stopped = lambda: not all(node.is_running() for node in nodes)
    until(lambda: has_stopped() or attempt(cluster, "INSERT INTO t VALUES (1)") == attempt(cluster, "CHECKPOINT", 20) == [], 120, "a fold")
    assert not has_stopped(), "nodes have refused the original"


def wait_for_checkpoints(db, objects):
    for number in range(3):
        last = objects("manifest")[-1:]
        db.execute(f"CREATE TABLE news_{number} (k INT PRIMARY KEY)")
        until(lambda: objects("manifest")[-1:] > last, what="a checkpoint")
    # A manifest is stored before its checkpoint ends, and one that is open at a stop is taken again at the next start.
    db.execute("BEGIN; SET LOCAL silt.source = 'news'; SET LOCAL silt.sequence = 1; INSERT INTO news_0 VALUES (1); COMMIT")
    until(lambda: outcome(db, "SELECT checkpointed_sequence FROM silt.sources") == [(1,)], what="the end of the last checkpoint")


def check_restart_without_replaced(kind, small_tablet_bytes):
    """The last checkpoint names objects of this kind, which a job then replaces. They are damaged while the cluster is down."""
    options = f"fold.small_tablet_bytes={small_tablet_bytes},fold.scheduler_interval=50ms,fold.horizon_lag=100ms"
    with Cluster("--query-nodes", 1, f"--set={options},fold.checkpoint_interval=200ms") as cluster:
        objects, db = lambda kind: sorted(glob.glob(f"{cluster.dir}/store/**/*.{kind}", recursive=True)), cluster.connect()
        disks.run(db, "CREATE TABLE t (k INT PRIMARY KEY) WITH (tablets = 1)", "INSERT INTO t SELECT generate_series(1, 1000)", "CHECKPOINT")
        disks.run(db, "DELETE FROM t WHERE k <= 100", "CHECKPOINT")
        wait_for_checkpoints(db, objects)
        cluster.silt("down")
        old, last = objects(kind), objects("manifest")[-1]
        cluster.silt("up", f"--set={options},fold.checkpoint_interval=3600s")
        disks.run(cluster.connect(), "DELETE FROM t WHERE k <= 200; INSERT INTO t VALUES (0)", "CHECKPOINT")
        cluster.silt("down")
        assert old and objects("manifest")[-1] == last, f"the set-up has {old}, and went from {last} to {objects('manifest')[-1]}"
        for path in filter(os.path.exists, old):
            os.truncate(path, 1)
        for node in cluster.nodes("delta"):
            shutil.rmtree(f"{cluster.dir}/{node['name']}/disk")
        cluster.silt("up")
        found = disks.answer(cluster, "SELECT count(*) FROM t")
        assert found == [(801,)], f"the table gave {found}"


@case
def a_restart_does_without_a_replaced_bitmap_although_more_rows_have_died():
    """L-114."""
    check_restart_without_replaced("bitmaps", 0)


@case
def a_restart_does_without_the_key_index_of_a_file_that_has_been_rewritten():
    """L-114."""
    check_restart_without_replaced("index", "16MiB")


@case
def key_indexes_that_are_made_again_find_the_same_rows_and_versions():
    """L-114. The files have several blocks, which are not in the order of their keys. One of them is from after the checkpoint."""
    options = "--set=fold.scheduler_interval=50ms,fold.horizon_lag=100ms,fold.checkpoint_interval="
    with Cluster("--query-nodes", 1, options + "200ms") as cluster:
        objects, db = lambda kind: sorted(glob.glob(f"{cluster.dir}/store/**/*.{kind}", recursive=True)), cluster.connect()
        db.execute("CREATE TABLE t (s TEXT, k INT, v INT, x INT, PRIMARY KEY (s, k)) WITH (tablets = 1, order_by = 'x', version_column = 'v')")
        write = "INSERT INTO t SELECT 'key ' || k % 7, k, {}, k * 7919 % 1000 + {} FROM generate_series(1, 140000, {}) AS g (k)".format
        disks.run(db, write("k % 10", 0, 1), "CHECKPOINT")
        wait_for_checkpoints(db, objects)
        cluster.silt("down")
        last = objects("manifest")[-1]
        cluster.silt("up", options + "3600s")
        disks.run(cluster.connect(), write(5, 1000, 3), "CHECKPOINT")
        old = objects("index")
        disks.run(cluster.connect(), write(7, 2000, 2), "CHECKPOINT", write(8, 3000, 11))
        query = "SELECT count(*), sum(v), sum(x::bigint * k) FROM t"
        expected = disks.answer(cluster, query)
        cluster.silt("down")
        assert len(old) > 1 and objects("manifest")[-1] == last and expected[0][0] == 140000
        for path in old:
            os.truncate(path, 1)
        for node in cluster.nodes("delta"):
            shutil.rmtree(f"{cluster.dir}/{node['name']}/disk")
        cluster.silt("up")
        found = disks.answer(cluster, query)
        assert found == expected, f"the table gave {found}, and not {expected}"
