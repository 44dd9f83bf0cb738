"""What becomes of a node's word that it does not see an object, and of the errors that a copy or damage causes (L)."""

import contextlib
import pathlib
import re
import signal
import time
import types

import disks
import network
from absent_objects import check_folds_with, table_in_a_store_with_a_hook, wait_for_checkpoints
from harness import case, happens, outcome, until
from stores import StoreProxy, attempt, check_whole, running_copy_of_the_store

NO_SUCH_KEY = 404, {}, b"<Error><Code>NoSuchKey</Code></Error>"


def comes_to_lead(cluster, node):
    """Whether it leads. If not, the leader is paused until there is another."""
    until(lambda: all(other.is_up() for other in cluster.of("log")), what="the log nodes")
    if (leader := cluster.leader()) is not node:
        leader.signal(signal.SIGSTOP)
        cluster.leader()
        leader.signal(signal.SIGCONT)
        time.sleep(2)
    return leader is node


@contextlib.contextmanager
def one_silent_node_on_the_original(role):
    """Gives the cluster and that node, which leads if it is a log node. It has disagreed with the others, and has then lost its store."""
    with network.Cluster(queries=1, settings=["fold.checkpoint_interval=2s"]) as cluster:
        sound = cluster.of(role)[-1]
        proxy = StoreProxy(cluster, *(node for node in cluster.nodes if node is not sound))
        until(lambda: role != "log" or comes_to_lead(cluster, sound), 180, "its turn to lead")
        until(lambda: attempt(cluster, "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)") == [])
        until(lambda: attempt(cluster, "CHECKPOINT") == [] and all(node.is_up() for node in cluster.nodes))
        time.sleep(8)
        proxy.move_to_a_fresh_copy()
        until(lambda: attempt(cluster, "INSERT INTO t SELECT generate_series(2, 1000)") == [])
        said = lambda: "".join((cluster.dir / f"{node}.log").read_text() for node in cluster.of("log"))
        objection = f"what {sound} puts" if role == "log" else f"what log-. puts in the object store is not seen by {sound}"
        until(lambda: re.search(objection, said()), what="the objection")
        # It must be repeated after three seconds, and then reach the catalog.
        time.sleep(15)
        with cluster.rules_in_force(network.both_ways([sound], [cluster.store])):
            yield cluster, sound
            found = attempt(cluster, "CHECKPOINT", 25)
        assert found != [], "rows were folded into the copy"
        proxy.target = cluster.store.ip
        for node in cluster.nodes:
            node.start()
        check_folds_with(cluster, cluster.nodes)
        check_whole(cluster, "s3://silt")


@case
def a_new_leader_keeps_to_an_objection_that_it_has_not_heard():
    """L-150."""
    with one_silent_node_on_the_original("delta") as (cluster, _):
        cluster.leader().kill()
        cluster.leader()


@case
def a_new_leader_keeps_to_the_word_of_the_last_which_alone_had_the_original():
    """L-150. That one hands over, since it cannot write."""
    with one_silent_node_on_the_original("log") as (cluster, sound):
        until(lambda: cluster.leader() is not sound, 120, "another leader")


@case
def an_objection_outlasts_its_node_although_that_has_long_been_silent():
    """L-150. The minute counts from when it stops."""
    with one_silent_node_on_the_original("delta") as (_, sound):
        time.sleep(55)
        sound.kill()


def objections_logged(node):
    """How many entries of its log set the objectors to a delta node and a log node. No table or metric shows them."""
    segments = (path for path in node.dir.rglob("*") if path.is_file() and "wal" in str(path.relative_to(node.dir)))
    return sum(len(re.findall(rb"\x1b\x02\x07delta-.\x05log-.", path.read_bytes())) for path in segments)


@case
def a_deposed_leader_does_not_strike_off_the_objections_of_its_successor():
    """O-138. It has settled an objection of its own. Its client must hear of the successor before its Raft does, which is a race."""
    with network.Cluster(queries=1, settings=["fold.checkpoint_interval=2s", "fold.scheduler_interval=20ms"]) as cluster:
        proxy = StoreProxy(cluster, cluster.of("delta")[-1])
        until(lambda: attempt(cluster, "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)") == [])

        def cause_an_objection(leader):
            until(lambda: attempt(cluster, "CHECKPOINT") == [])
            time.sleep(8)
            before = objections_logged(leader)
            proxy.move_to_a_fresh_copy(f"copy-for-{leader}")
            until(lambda: attempt(cluster, "INSERT INTO t VALUES (2)") == [])
            # A successor may have inherited the first objection. That lapses a minute after the old leader is down.
            until(lambda: objections_logged(leader) > before, what="an objection")

        until(lambda: all(node.is_up() for node in cluster.nodes))
        cause_an_objection(deposed := cluster.leader())
        proxy.target = cluster.store.ip
        until(lambda: attempt(cluster, "CHECKPOINT") == [])
        time.sleep(1)
        others = [node for node in cluster.nodes if node is not deposed]
        successors = lambda: [node for node in others if node.role == "log" and node.status()["leader"]]
        cluster.set_rules("store", network.both_ways([deposed], [cluster.store]))
        cluster.set_rules("nodes", network.both_ways([deposed], others))
        until(successors, what="a successor")
        cause_an_objection(successor := successors()[0])
        time.sleep(3)
        before = objections_logged(successor)
        cluster.set_rules("nodes", network.one_way(others, [deposed], "tcp dport 5500"))
        until(lambda: not deposed.status()["leader"], what="the old leader to step down")
        time.sleep(1)
        again = objections_logged(successor) - before
        assert again == 0, f"the leader had to put its objections back {again} times"


class ProxyThatCollectsAFile(StoreProxy):
    """It deletes the first Parquet file that its node looks for, just before that."""

    def __init__(self, cluster, node):
        self.s3, self.files = cluster.s3, []
        super().__init__(cluster, node)

    def relay(self, source, sink, target, is_reply):
        def send(data):
            if not self.files and (found := re.match(rb"GET /silt/(\S+\.parquet)", data)):
                self.s3.delete_object(Bucket="silt", Key=found[1].decode())
                self.files.append(found[1])
            sink.sendall(data)

        super().relay(source, types.SimpleNamespace(sendall=send, shutdown=sink.shutdown), target, is_reply)


@case
def a_node_that_missed_a_deleted_object_holds_up_nothing_once_it_has_lost_the_store():
    """L-151. There is only one store. The file goes between the two looks for it, as that of an aborted load may."""
    with network.Cluster(queries=1) as cluster:
        until(lambda: attempt(cluster, "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY)") == [])
        follower = next(node for node in cluster.of("log") if not node.status()["leader"])
        proxy, marks = ProxyThatCollectsAFile(cluster, follower), set()
        until(lambda: attempt(cluster, "SELECT count(*) FROM silt.nodes WHERE state <> 'up'") == [["0"]] and follower.is_up())
        # Its word counts once it has seen the line move.
        until(lambda: marks.update(name for name in cluster.objects() if name.startswith("line/")) or len(marks) > 4, what="renewals")
        cluster.s3.put_object(Bucket="audit", Key="rows.csv", Body="1\n")
        load = lambda: attempt(cluster, "COPY t FROM 's3://audit/rows.csv' (FORMAT csv)", 90)
        found = load()
        assert found == "40001" and proxy.files
        proxy.delay = 3600
        assert happens(lambda: load() == [], 90), "no load succeeds while one log node lacks the store"


def caller(request):
    """The process that has sent it to the store."""
    found = re.search(r"pid=(\d+)", network.sh("ss", "-tnp", f"sport = :{request.client_address[1]}"))
    return found and int(found[1])


@case
def folds_go_on_while_the_other_nodes_have_yet_to_see_the_newest_mark():
    """L-154. There is only one store, which shows them each mark too late. A checkpoint would have them agree, so none is due."""
    with table_in_a_store_with_a_hook("--set=fold.checkpoint_interval=1h") as (store, cluster, db):
        disks.run(db, "INSERT INTO t VALUES (0)", "CHECKPOINT")
        is_look = lambda request: "/line/" in request.path and request.headers["range"] == "bytes=0-0"
        leader = cluster.leader()["pid"]
        store.hook = lambda request: is_look(request) and caller(request) != leader and NO_SUCH_KEY
        said = lambda: "".join(path.read_text(errors="replace") for path in pathlib.Path(cluster.dir).rglob("*.log"))
        until(lambda: outcome(db, "INSERT INTO t VALUES (1)") and "is not seen by" in said(), what="an objection")
        disks.run(db, "INSERT INTO t VALUES (2)", "SET statement_timeout = '20s'")
        assert happens(lambda: outcome(db, "CHECKPOINT") == "CHECKPOINT", 60), "nothing is folded"


@case
def a_load_that_begins_on_a_copy_without_its_input_can_be_retried():
    """L-152. The node has written before. It rightly stops if the log makes two more marks meanwhile."""
    with network.Cluster(queries=1, settings=["fold.lease_interval=1h"]) as cluster:
        proxy = StoreProxy(cluster, *cluster.of("query"))
        load = lambda key: attempt(cluster, f"COPY t FROM 's3://audit/{key}' (FORMAT csv)", 150)
        until(lambda: attempt(cluster, "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY)") == [])
        assert happens(lambda: load("nothing.csv") == "58P01", 60), "a wrong name is not refused"
        cluster.s3.put_object(Bucket="audit", Key="first.csv", Body="0\n")
        until(lambda: load("first.csv") == [])
        proxy.move_to_a_fresh_copy()
        cluster.s3.put_object(Bucket="audit", Key="second.csv", Body="1\n")
        found = load("second.csv")
        assert found in ["40001", "broken"], f"the load gave {found}"


def export(cluster, folder):
    return attempt(cluster, f"COPY (SELECT 1 AS id) TO 's3://audit/{folder}/'", 150)


def check_export_is_stored_or_fails(cluster):
    found = export(cluster, "second")
    is_stored = any(name.startswith("second/part-") for name in cluster.objects("audit"))
    assert is_stored or found in ["40001", "broken"], f"the export gave {found}, and the store has none of it"


@case
def an_export_that_goes_to_a_copy_of_the_store_is_not_acknowledged():
    """A-110. The node has written before. It rightly stops if the log makes two more marks meanwhile."""
    with network.Cluster(queries=1, settings=["fold.lease_interval=1h"]) as cluster:
        proxy = StoreProxy(cluster, *cluster.of("query"))
        until(lambda: export(cluster, time.monotonic_ns()) == [], what="an export")
        proxy.move_to_a_fresh_copy()
        check_export_is_stored_or_fails(cluster)


class ProxyThatMovesAfterAPart(StoreProxy):
    """Once the store has taken a part of an export, it leads to `later`."""

    later = putter = None

    def relay(self, source, sink, target, is_reply):
        def send(data):
            if self.later and re.match(rb"PUT /audit/\w+/part-", data):
                self.putter = source
            elif self.later and sink is self.putter:
                self.target, self.later = self.later, None
            sink.sendall(data)

        super().relay(source, types.SimpleNamespace(sendall=send, shutdown=sink.shutdown), target, is_reply)


@case
def an_export_whose_endpoint_comes_back_from_a_copy_is_not_acknowledged():
    """A-110. The probe is in the right store, and the part is not."""
    with network.Cluster(queries=1, settings=["fold.lease_interval=1h"]) as cluster:
        proxy = ProxyThatMovesAfterAPart(cluster, *cluster.of("query"))
        until(lambda: export(cluster, time.monotonic_ns()) == [], what="an export")
        proxy.target, proxy.later = running_copy_of_the_store(cluster).ip, cluster.store.ip
        check_export_is_stored_or_fails(cluster)


@case
def a_load_of_the_part_of_its_input_that_a_copy_has_is_not_acknowledged():
    """O-137. The table has a row, so the load goes through the log. The node rightly stops if the log makes two more marks meanwhile."""
    with network.Cluster(queries=1, settings=["fold.lease_interval=1h"]) as cluster:
        proxy = StoreProxy(cluster, *cluster.of("query"))
        load = lambda: attempt(cluster, "COPY t FROM 's3://audit/rows' (FORMAT csv)", 150)
        until(lambda: attempt(cluster, "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY); INSERT INTO t VALUES (0)") == [])
        cluster.s3.put_object(Bucket="audit", Key="rows/1.csv", Body="1\n")
        until(lambda: load() == [], what="a load")
        proxy.move_to_a_fresh_copy()
        cluster.s3.put_object(Bucket="audit", Key="rows/2.csv", Body="2\n")
        found = load()
        assert found in ["40001", "broken"], f"the load gave {found}, and the rows are {attempt(cluster, 'SELECT id FROM t')}"


@case
def a_load_whose_part_of_the_input_in_a_copy_has_no_rows_is_not_acknowledged():
    """O-139. One table is empty, and so is loaded in bulk. The node rightly stops if the log makes two more marks meanwhile."""
    with network.Cluster(queries=1, settings=["fold.lease_interval=1h"]) as cluster:
        proxy = StoreProxy(cluster, *cluster.of("query"))
        load = lambda table: attempt(cluster, f"COPY {table} FROM 's3://audit/rows' (FORMAT csv, HEADER)", 150)
        for table in ("empty", "t"):
            until(lambda: attempt(cluster, f"CREATE TABLE IF NOT EXISTS {table} (id INT PRIMARY KEY)") == [])
        until(lambda: attempt(cluster, "INSERT INTO t VALUES (0)") == [])
        cluster.s3.put_object(Bucket="audit", Key="rows/1.csv", Body="id\n")
        cluster.s3.put_object(Bucket="audit", Key="first.csv", Body="1\n")
        until(lambda: attempt(cluster, "COPY t FROM 's3://audit/first.csv' (FORMAT csv)", 150) == [], what="a load")
        until(lambda: load("empty") == load("t") == [], what="loads of no rows")
        proxy.move_to_a_fresh_copy()
        cluster.s3.put_object(Bucket="audit", Key="rows/2.csv", Body="id\n2\n")
        found = [load("empty"), load("t")]
        assert all(code in ["40001", "broken"] for code in found), f"the loads gave {found}"


@case
def a_table_whose_rebuild_is_slow_does_not_name_damage_that_has_been_mended():
    """L-153. The store holds the mended bitmap back until the query has ended."""
    with table_in_a_store_with_a_hook("--set=fold.small_tablet_bytes=0") as (store, cluster, db):
        objects = lambda kind: [key for key in store.keys("own/") if key.endswith(kind)]
        disks.run(db, "INSERT INTO t SELECT generate_series(1, 1000)", "CHECKPOINT", "DELETE FROM t WHERE id <= 100", "CHECKPOINT")
        wait_for_checkpoints(db, objects)
        cluster.silt("down")
        is_bitmap, asked = lambda request: request.path.endswith(".bitmaps"), []
        store.hook = lambda request: is_bitmap(request) and NO_SUCH_KEY
        cluster.silt("up")
        count = lambda: outcome(cluster.connect(), "SELECT count(*) FROM t")
        until(lambda: count() == "XX001", 120, "the damage to show")
        store.hook = lambda request: is_bitmap(request) and (asked.append(request) or (503, {}, b""))
        # A try that has met the damage may still be under way.
        assert happens(lambda: count() == "40001", 60) and asked, "the table still names its damage"
        store.hook = None
        assert happens(lambda: count() == [(900,)], 120), f"the table gives {count()}"
