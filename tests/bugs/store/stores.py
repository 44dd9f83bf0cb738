"""What is left of the ways to give a node the wrong store, or none (L)."""

import contextlib
import os
import signal
import socket
import subprocess
import threading
import time

import disks
import network
from harness import SILT, Cluster, case, happens, outcome, until


def fold_beside_a_node_on_a_copy(*options, is_mirrored=False):
    with Cluster("--query-memory", "1GiB", "--delta-memory", "1GiB", "--set=history.retention=0s", *options) as cluster:
        db, port = cluster.connect(), cluster.options[1] + 900
        db.execute("CREATE TABLE t (id INT PRIMARY KEY)")
        time.sleep(5)
        subprocess.run(["cp", "-a", f"{cluster.dir}/store", f"{cluster.dir}/copy"])
        line = [SILT, "node", "--role", "delta", "--name", "added", "--memory", "1GiB", "--data-dir", f"{cluster.dir}/added"]
        line += ["--join", ",".join(node["rpc"] for node in cluster.nodes("log")), "--store", f"{cluster.dir}/copy"]
        line += ["--listen", f"127.0.0.1:{port}", "--http-listen", f"127.0.0.1:{port + 1}"]
        added = subprocess.Popen(line, stderr=subprocess.DEVNULL)
        if is_mirrored:
            subprocess.Popen(["sh", "-c", f"while [ -d {cluster.dir}/store ]; do cp -aln {cluster.dir}/store/. {cluster.dir}/copy; sleep 0.1; done"])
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


@case
def a_node_on_a_mirror_of_the_store_takes_no_rows_with_it():
    """L-50. All that is put in the store soon appears in the mirror, as with a replicated bucket. So do the leader's marks."""
    fold_beside_a_node_on_a_copy(is_mirrored=True)


@case
def a_shared_folder_that_is_unmounted_for_a_while_loses_no_row():
    """L-58. An empty folder is in its place meanwhile, as a mount point is."""
    with disks.cluster("--query-nodes=1", "--set", disks.HURRIED) as cluster:
        db = cluster.connect()
        disks.run(db, "CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)", "CHECKPOINT")
        with disks.small_disk(f"{cluster.dir}/store", "100m") as empty:
            disks.run(db, "INSERT INTO t SELECT generate_series(2, 1000)", "SET statement_timeout = '10s'")
            outcome(db, "CHECKPOINT")
            time.sleep(5)
            strays = os.listdir(empty)
        until(lambda: strays or outcome(db, "CHECKPOINT") == "CHECKPOINT", what="a fold")
        cluster.silt("down", "--now")
        total = disks.comes_up(cluster) and disks.answer(cluster, "SELECT sum(id) FROM t")
        assert (strays, total) == ([], [(500500,)]), f"{strays} were put in the mount point, and the table gives {total}"


def cluster_that_has_folded():
    cluster = network.Cluster(queries=1, settings=["fold.checkpoint_interval=2s"])
    network.ask(cluster.of("query")[0].ip, "CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)")
    network.ask(cluster.of("query")[0].ip, "CHECKPOINT")
    time.sleep(8)
    return cluster


def restart_on_a_copy(cluster, nodes, leave_out=()):
    for node in nodes:
        node.kill()
    cluster.s3.create_bucket(Bucket="copy")
    while not any(name.startswith("line/") for name in cluster.objects("copy")):
        for name in sorted(set(cluster.objects()) - set(leave_out)):
            with contextlib.suppress(cluster.s3.exceptions.NoSuchKey):
                cluster.s3.put_object(Bucket="copy", Key=name, Body=cluster.s3.get_object(Bucket="silt", Key=name)["Body"].read())
    for node in nodes:
        node.store = "s3://copy"
        node.start()


def attempt(cluster, statement, patience=40):
    try:
        return network.ask(cluster.of("query")[0].ip, statement, patience)
    except network.Failed as error:
        return error.code


def write_and_fold(cluster):
    until(lambda: attempt(cluster, "INSERT INTO t SELECT generate_series(2, 1000)") == [])
    attempt(cluster, "CHECKPOINT")
    time.sleep(8)


def check_whole(cluster, store):
    """Every row must be there once all nodes have this store, and the delta nodes have only what is in it."""
    for node in cluster.nodes:
        node.kill()
    for node in cluster.of("delta") + cluster.of("query"):
        node.wipe()
    for node in cluster.nodes:
        node.store = store
        node.start()
    total = lambda: attempt(cluster, "SELECT sum(id) FROM t", 10)
    is_whole = happens(lambda: total() == [["500500"]], 60)
    stopped = [node for node in cluster.nodes if not node.is_running()]
    assert is_whole and not stopped, f"with every node on {store}, the table gives {total()}, and {stopped} have stopped"


@case
def a_log_node_that_leads_on_a_fresh_copy_takes_no_checkpoint_with_it():
    """K-30. Every other node has the right store, and in the end that node is given it too."""
    with cluster_that_has_folded() as cluster:
        leader = cluster.leader()
        stray, other = (node for node in cluster.of("log") if node is not leader)
        restart_on_a_copy(cluster, [stray])
        until(stray.is_up)
        # The other follower misses an entry, so only the stray can be elected.
        cluster.set_rules("cut", network.both_ways([other], [leader, stray]))
        until(lambda: attempt(cluster, f"SELECT state FROM silt.nodes WHERE name = '{other}'") == [["down"]])
        cluster.set_rules("cut", network.both_ways([leader], [other, stray]))
        until(lambda: stray.status()["leader"], what="the stray to lead")
        cluster.set_rules("cut", [])
        write_and_fold(cluster)
        check_whole(cluster, "s3://silt")


@case
def log_nodes_that_all_restart_on_a_copy_take_nothing_from_the_delta_nodes():
    """K-30. They are the greater number, but the delta nodes have written to the original."""
    with cluster_that_has_folded() as cluster:
        restart_on_a_copy(cluster, cluster.of("log"))
        write_and_fold(cluster)
        check_whole(cluster, "s3://silt")


@case
def delta_nodes_that_slept_through_a_move_to_a_copy_fold_nothing_into_the_original():
    """K-30. Nobody who has the original answers, so the copy becomes the cluster's store."""
    with cluster_that_has_folded() as cluster:
        marks = lambda bucket: max(name for name in cluster.objects(bucket) if name.startswith("line/")).split("/")[-1][:16]
        for node in cluster.of("delta"):
            node.signal(signal.SIGSTOP)
        restart_on_a_copy(cluster, cluster.of("log"))
        until(lambda: int(marks("copy")) >= int(marks("silt")) + 2, what="the move")
        for node in cluster.of("delta"):
            node.signal(signal.SIGCONT)
        write_and_fold(cluster)
        check_whole(cluster, "s3://copy")


def written_to_the_copy(cluster, copied):
    return [name for name in cluster.objects("copy") if name not in copied and "probe" not in name]


@case
def two_nodes_on_a_copy_do_not_take_over_while_others_are_slow_to_start():
    """L-71. Of the three that are back after a power cut, they are the greater number. Of all five, they are not."""
    with cluster_that_has_folded() as cluster:
        sound, *strays = cluster.of("log")
        for node in cluster.nodes:
            node.kill()
        restart_on_a_copy(cluster, strays)
        copied = cluster.objects("copy")
        sound.start()
        cluster.leader()
        written = lambda: written_to_the_copy(cluster, copied)
        for node in cluster.of("delta"):
            is_harmed = happens(lambda: written() or not sound.is_running(), 25)
            assert not is_harmed, f"{written()} were put in the copy" if written() else f"{sound} has stopped"
            node.start()
        until(lambda: not all(node.is_running() for node in strays) or set(cluster.objects()) - set(copied), what="a verdict")
        assert not written(), f"{written()} were put in the copy"
        for node in strays:
            node.kill()
            node.store = "s3://silt"
        for node in cluster.nodes:
            node.start()
        write_and_fold(cluster)
        check_whole(cluster, "s3://silt")


@case
def a_copy_that_lacks_a_late_fold_does_not_become_the_store():
    """L-76. It was made beside the running cluster, with `line/` last. The delta nodes, which have the original, are silent."""
    with cluster_that_has_folded() as cluster:
        before = cluster.objects()
        write_and_fold(cluster)
        for node in cluster.of("delta"):
            node.signal(signal.SIGSTOP)
        for node in cluster.of("log"):
            node.kill()
        late = [name for name in cluster.objects() if name not in before and not name.startswith("line/")]
        restart_on_a_copy(cluster, cluster.of("log"), leave_out=late)
        copied = cluster.objects("copy")
        cluster.leader()
        assert not happens(lambda: written_to_the_copy(cluster, copied), 30), "the copy has become the store"
        check_whole(cluster, "s3://silt")


@case
def a_copy_that_lacks_a_late_fold_does_not_become_the_store_although_every_node_is_given_it():
    """L-78. The fold's rows would then be only in the original, and later ones only in the copy."""
    with cluster_that_has_folded() as cluster:
        before = cluster.objects()
        write_and_fold(cluster)
        for node in cluster.nodes:
            node.kill()
        late = [name for name in cluster.objects() if name not in before and not name.startswith("line/")]
        restart_on_a_copy(cluster, cluster.nodes, leave_out=late)
        copied = cluster.objects("copy")
        assert not happens(lambda: written_to_the_copy(cluster, copied), 120), "the copy has become the store"


def check_folds_after_a_power_cut(cut):
    """A base file is lost meanwhile, and its table is dropped afterwards. `cut` gives the links that do not come back."""
    with cluster_that_has_folded() as cluster:
        for node in cluster.nodes:
            node.kill()
        cluster.s3.delete_object(Bucket="silt", Key=max(name for name in cluster.objects() if name.endswith(".parquet")))
        cluster.set_rules("cut", cut(cluster))
        for node in cluster.nodes:
            node.start()
        until(lambda: attempt(cluster, "DROP TABLE IF EXISTS t; CREATE TABLE IF NOT EXISTS other (id INT PRIMARY KEY)") == [])
        until(lambda: attempt(cluster, "INSERT INTO other VALUES (1)") == [])
        assert happens(lambda: attempt(cluster, "CHECKPOINT", 20) == [], 120), "a sound table was not folded in two minutes"


@case
def a_lost_object_stops_no_other_tables_folds_while_a_delta_node_is_absent():
    """L-85."""
    check_folds_after_a_power_cut(lambda cluster: network.both_ways(cluster.of("delta")[:1], cluster.everyone))


@case
def a_lost_object_stops_no_other_tables_folds_while_a_log_node_has_lost_the_store():
    """L-85."""
    check_folds_after_a_power_cut(lambda cluster: network.both_ways(cluster.of("log")[2:], [cluster.store]))


def restart_the_store(cluster, folder):
    cluster.store.kill()
    cluster.store.dir = folder
    cluster.store.start()
    cluster.store.wait_until_it_serves()


@case
def a_store_that_restarts_without_its_disk_for_a_while_loses_no_row():
    """L-77. It has an empty bucket of the same name meanwhile."""
    with cluster_that_has_folded() as cluster:
        disk = cluster.store.dir
        restart_the_store(cluster, disk.with_name("empty"))
        until(lambda: attempt(cluster, "INSERT INTO t SELECT generate_series(2, 1000)") == [])
        attempt(cluster, "CHECKPOINT", 15)
        time.sleep(8)
        restart_the_store(cluster, disk)
        check_whole(cluster, "s3://silt")


class StoreProxy:
    """Stands between some nodes and the store, on the bridge's own address. Its `target` and `delay` may be changed."""

    def __init__(self, cluster, *nodes):
        self.cluster, self.target, self.delay = cluster, cluster.store.ip, 0
        threading.Thread(target=self.serve, args=[socket.create_server(("10.77.0.1", 9000))], daemon=True).start()
        cluster.store.machine.ip = "10.77.0.1"
        for node in nodes:
            node.kill()
            node.start()
        cluster.store.machine.ip = self.target

    def move_to_a_fresh_copy(self, name="copy"):
        """Gives that copy. It has all that the store had acknowledged at the moment of the move, however long it took to make."""
        with self.cluster.store.paused():
            copy = running_copy_of_the_store(self.cluster, name)
            self.target = copy.ip
        return copy

    def serve(self, listener):
        while True:
            caller, target = listener.accept()[0], self.target
            try:
                store = socket.create_connection((target, 9000))
            except OSError:
                caller.close()
                continue
            for arguments in [(caller, store, target, False), (store, caller, target, True)]:
                threading.Thread(target=self.relay, args=arguments, daemon=True).start()

    def relay(self, source, sink, target, is_reply):
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 20)) and target == self.target:
                time.sleep(self.delay * is_reply)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)


def running_copy_of_the_store(cluster, name="copy"):
    """It is of one moment. Otherwise it could lack every mark, since each is soon replaced."""
    copy = cluster.node("store", name)
    with cluster.store.paused():
        network.sh("cp", "-a", f"{cluster.store.dir}/.", copy.dir)
    copy.start()
    copy.wait_until_it_serves()
    return copy


@case
def a_node_whose_endpoint_comes_to_lead_to_a_fresh_copy_takes_no_rows_with_it():
    """L-78. It has written before, and the log makes few marks. Of so many tables, each delta node folds some."""
    with network.Cluster(queries=1, settings=["fold.lease_interval=1h"]) as cluster:
        proxy = StoreProxy(cluster, cluster.of("delta")[0])
        on_each = lambda statement: "; ".join(statement.format(f"t{number}") for number in range(12))
        until(lambda: attempt(cluster, "SELECT count(*) FROM silt.nodes WHERE role = 'delta' AND state = 'up'") == [["2"]])
        until(lambda: attempt(cluster, on_each("CREATE TABLE IF NOT EXISTS {0} (id INT PRIMARY KEY); INSERT INTO {0} VALUES (1)")) == [])
        until(lambda: attempt(cluster, "CHECKPOINT") == [])
        proxy.move_to_a_fresh_copy()
        until(lambda: attempt(cluster, on_each("INSERT INTO {} SELECT generate_series(2, 1000)")) == [])
        attempt(cluster, "CHECKPOINT", 15)
        assert attempt(cluster, on_each("SELECT sum(id) FROM {}"), 15) != "XX001", "rows were folded into the copy"


def last_mark(cluster):
    return max((int(name.split("/")[-1][:16]) for name in cluster.objects() if name.startswith("line/")), default=0)


def check_whole_after_endpoints_move(*roles):
    with network.Cluster(queries=1, settings=["fold.checkpoint_interval=2s"]) as cluster:
        proxy = StoreProxy(cluster, *(node for role in roles for node in cluster.of(role)))
        until(lambda: attempt(cluster, "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)") == [])
        until(lambda: attempt(cluster, "CHECKPOINT") == [])
        time.sleep(8)
        proxy.move_to_a_fresh_copy()
        write_and_fold(cluster)
        check_whole(cluster, "s3://silt")


@case
def a_leader_whose_endpoint_comes_to_lead_to_a_fresh_copy_takes_no_checkpoint_with_it():
    """L-78."""
    check_whole_after_endpoints_move("log")


@case
def all_who_need_a_folds_output_take_no_rows_with_them_to_a_fresh_copy():
    """L-78. Each of them can fetch that output, so only the leader can tell."""
    check_whole_after_endpoints_move("delta", "query")


@case
def a_cluster_whose_endpoint_comes_to_lead_to_an_old_copy_leaves_the_original_whole():
    """L-78. Every node moves at once, so no witness can tell. The leader must not put its mark there."""
    with network.Cluster(queries=1, settings=["fold.checkpoint_interval=2s"]) as cluster:
        proxy = StoreProxy(cluster, *cluster.of("log"), *cluster.of("delta"), *cluster.of("query"))
        until(lambda: attempt(cluster, "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY)") == [])
        until(lambda: last_mark(cluster), what="a mark")
        copy, copied = running_copy_of_the_store(cluster), last_mark(cluster)
        until(lambda: attempt(cluster, "INSERT INTO t VALUES (1)") == [] and last_mark(cluster) > copied + 2, what="later marks")
        until(lambda: attempt(cluster, "CHECKPOINT") == [])
        time.sleep(8)
        proxy.target = copy.ip
        write_and_fold(cluster)
        check_whole(cluster, "s3://silt")


@case
def a_store_that_is_without_its_disk_only_while_packs_are_put_loses_no_row():
    """L-78. It acknowledges them, and has its disk back before anyone checks that it holds the cluster."""
    with disks.Store() as store, disks.cluster("--query-nodes=1", "--store=s3://silt/own", "--set", disks.HURRIED) as cluster:
        db, swallowed = cluster.connect(), []

        def swallow_packs(request):
            if request.command == "PUT" and request.path.endswith(".pack"):
                swallowed.append(request.path)
                return 200, {"etag": '"0"'}, b""

        store.hook = swallow_packs
        disks.run(db, "CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 1000)")
        until(lambda: swallowed, what="a pack")
        time.sleep(10)
        cluster.silt("down", "--now")
        store.hook = None
        total = disks.comes_up(cluster) and disks.answer(cluster, "SELECT sum(id) FROM t")
        assert total == [(500500,)], f"after a restart, the table gives {total}"


@case
def a_delta_node_whose_link_to_the_store_is_slow_still_folds():
    """L-70. The leader makes several marks while each reply to that node is on its way."""
    with network.Cluster(deltas=1, queries=1, settings=["fold.lease_interval=200ms"]) as cluster:
        proxy = StoreProxy(cluster, *cluster.of("delta"))
        until(lambda: attempt(cluster, "CREATE TABLE IF NOT EXISTS t (k INT PRIMARY KEY); INSERT INTO t VALUES (0)") == [])
        until(lambda: attempt(cluster, "CHECKPOINT") == [])
        proxy.delay = 2

        def keep_writing():
            while attempt(cluster, "INSERT INTO t VALUES (1)") != "broken":
                time.sleep(0.05)

        threading.Thread(target=keep_writing, daemon=True).start()
        time.sleep(3)
        assert happens(lambda: attempt(cluster, "CHECKPOINT") == [], 100), "nothing was folded in 100 seconds"


def manifests(cluster):
    return {name for name in cluster.objects() if "manifest" in name}


def check_that_a_checkpoint_finishes(cluster, cut):
    ip = cluster.of("query")[0].ip
    network.ask(ip, "CREATE TABLE t (k INT PRIMARY KEY)")
    until(lambda: manifests(cluster), what="a checkpoint")
    cluster.set_rules("cut", cut())
    time.sleep(1)
    before = manifests(cluster)
    network.ask(ip, "INSERT INTO t VALUES (1)")
    assert happens(lambda: manifests(cluster) - before, 120), "no checkpoint finished in two minutes"


@case
def a_checkpoint_finishes_although_the_leader_has_lost_the_store():
    """L-35. Every other node can reach it."""
    with network.Cluster(queries=1, settings=["fold.checkpoint_interval=2s"]) as cluster:
        check_that_a_checkpoint_finishes(cluster, lambda: network.both_ways([cluster.leader()], [cluster.store]))


@case
def a_checkpoint_finishes_although_two_log_nodes_have_lost_the_store():
    """L-51. Of two followers that are level, the last is the heir. So those two would hand over to each other."""
    with network.Cluster(queries=1, settings=["fold.checkpoint_interval=2s"]) as cluster:
        first, *others = cluster.of("log")
        with cluster.rules_in_force(network.both_ways([first], others)):
            until(lambda: any(node.status()["leader"] for node in others))
        until(lambda: first.is_up() and cluster.leader() in others)
        check_that_a_checkpoint_finishes(cluster, lambda: network.both_ways(others, [cluster.store]))


@case
def a_checkpoint_finishes_although_the_leader_can_only_read_the_store():
    """L-52. Its puts are lost on the way, which the filter tells by the first bytes after the TCP header."""
    puts = "tcp dport 9000 @ih,0,32 0x50555420"
    with network.Cluster(queries=1, settings=["fold.checkpoint_interval=2s"]) as cluster:
        check_that_a_checkpoint_finishes(cluster, lambda: network.one_way([cluster.leader()], [cluster.store], puts))


def load_with_delta_nodes_cut_off(how_many):
    """Returns the load's outcome, and the rows that the table then has."""
    with network.Cluster(queries=1, settings=["store.request_timeout=5s"]) as cluster:
        cluster.s3.put_object(Bucket="audit", Key="rows.csv", Body="".join(f"{k}\n" for k in range(1000)))
        attempt(cluster, "CREATE TABLE t (k INT PRIMARY KEY)")
        cluster.set_rules("cut", network.both_ways(cluster.of("delta")[:how_many], [cluster.store]))
        loaded = attempt(cluster, "COPY t FROM 's3://audit/rows.csv' (FORMAT csv)", 150)
        return loaded, attempt(cluster, "SELECT count(*) FROM t")


@case
def a_bulk_load_fails_in_time_if_no_delta_node_reaches_the_store():
    """L-53."""
    found = load_with_delta_nodes_cut_off(2)
    assert found == ("40001", [["0"]]), f"the load and a count gave {found}"


@case
def a_bulk_load_succeeds_if_one_delta_node_reaches_the_store():
    """L-53."""
    found = load_with_delta_nodes_cut_off(1)
    assert found == ([], [["1000"]]), f"the load and a count gave {found}"


@contextlib.contextmanager
def load_that_uploads_in_parts():
    """Gives the store, a connection and the statement."""
    options = ["--store=s3://silt/own", "--allow-location=s3://silt/input", "--set=store.upload_part_bytes=5MiB,load.max_task_attempts=2"]
    with disks.Store() as store, disks.cluster("--query-nodes=1", *options) as cluster:
        store.s3.put_object(Bucket="silt", Key="input/rows.csv", Body="".join(f"{k},{os.urandom(500).hex()}\n" for k in range(24_000)))
        db = cluster.connect()
        db.execute("CREATE TABLE t (k INT PRIMARY KEY, s TEXT)")
        yield store, db, "COPY t FROM 's3://silt/input/rows.csv' (FORMAT csv)"


@case
def an_upload_that_the_store_has_forgotten_is_no_damage():
    """L-55. A store forgets uploads when a rule expires them, or when a gateway restarts."""
    with load_that_uploads_in_parts() as (store, db, load):
        store.hook = lambda request: "uploadId" in request.path and (404, {}, b"<Error><Code>NoSuchUpload</Code></Error>")
        failure = outcome(db, load)
        store.hook = None
        assert outcome(db, load) == "COPY 24000"
        assert failure == "40001", f"the load gave {failure}"


@case
def a_cancelled_upload_leaves_no_parts_in_the_store():
    """L-56. No listing of objects shows them, so the collector never would."""
    with load_that_uploads_in_parts() as (store, db, load):
        is_cancelled = threading.Event()

        def cancel_at_a_part(request):
            if "partNumber" in request.path:
                if not is_cancelled.is_set():
                    db.cancel()
                is_cancelled.wait(60)
                return 503, {}, b""

        store.hook = cancel_at_a_part
        assert outcome(db, load) == "57014"
        is_cancelled.set()
        unfinished = lambda: [upload["Key"] for upload in store.s3.list_multipart_uploads(Bucket="silt").get("Uploads", [])]
        assert happens(lambda: not unfinished(), 15), f"these uploads are still open: {unfinished()}"


# The count of an upsert, on a query node that cannot reach the delta nodes.


@contextlib.contextmanager
def writer_cut_off_from_the_delta():
    """Gives the cluster and a session."""
    with network.Cluster(queries=1) as cluster:
        session = network.Session(cluster.of("query")[0].ip)
        session.run("CREATE TABLE t (k INT PRIMARY KEY, v INT) WITH (version_column = 'v'); INSERT INTO t VALUES (1, 5)")
        cluster.set_rules("cut", network.both_ways(cluster.of("query"), cluster.of("delta")))
        yield cluster, session


@case
def an_upsert_does_not_time_out_for_the_sake_of_its_count():
    """L-72."""
    with writer_cut_off_from_the_delta() as (cluster, _):
        found = attempt(cluster, "SET statement_timeout = '1900ms'; INSERT INTO t VALUES (2, 5)")
        assert found == [], f"the upsert gave {found}"


@case
def upserts_do_not_each_wait_for_delta_nodes_that_are_silent():
    """L-72. `RETURNING` tells which changes won once those answer."""
    with writer_cut_off_from_the_delta() as (cluster, session):
        began = time.monotonic()
        for k in range(2, 32):
            session.run(f"INSERT INTO t VALUES ({k}, 5)")
        assert time.monotonic() < began + 30, f"30 upserts took {time.monotonic() - began:.0f} seconds"
        cluster.set_rules("cut", [])
        is_exact = lambda: attempt(cluster, "INSERT INTO t VALUES (1, 4), (2, 6) RETURNING k") == [["2"]]
        assert happens(is_exact, 60), "an outranked upsert is returned, or one that won is not"
        assert session.run("INSERT INTO t VALUES (1, 4)") == [] and session.tags == ["INSERT 0 1"], f"the count was {session.tags}"
