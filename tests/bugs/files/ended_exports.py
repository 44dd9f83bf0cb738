"""An export that has ended without success leaves its folder to the next."""

import threading
from concurrent.futures import ThreadPoolExecutor

from folders import load
from harness import Cluster, case, happens, outcome, until
from operator_cases import SMALL
from storage import ALLOW, Bucket, SlowPuts

EXPORT = "COPY (SELECT g FROM generate_series(1, 50000) g) TO 's3://data/out/'"
later = ThreadPoolExecutor().submit


def cancel_at_the_claim(cluster, store, puts):
    """The first put of the claim waits for `store.release`. The event says that the store has answered it."""
    held, landed = threading.Event(), threading.Event()

    def put(request):
        puts.append(request.path)
        is_late = "out/_EXPORTING" in request.path and not held.is_set()
        if is_late:
            held.set()
            store.release.wait(240)
        request.forward()
        if is_late:
            landed.set()

    store.server.RequestHandlerClass.do_PUT = put
    exporter = cluster.connect()
    result = later(outcome, exporter, EXPORT)
    until(held.is_set, what="the put")
    exporter.cancel()
    assert result.result(60) == "57014"
    return landed


def note_deletes(store):
    deleted = threading.Event()

    def delete(request):
        request.forward()
        deleted.set()

    store.server.RequestHandlerClass.do_POST = store.server.RequestHandlerClass.do_DELETE = delete
    return deleted


@case
def a_late_claim_of_a_cancelled_export_spares_the_next_export():
    """CI-2"""
    with Bucket() as bucket, SlowPuts() as store, Cluster(*ALLOW, *SMALL) as cluster:
        deleted = note_deletes(store)
        landed = cancel_at_the_claim(cluster, store, [])
        until(lambda: deleted.is_set() and not bucket.keys("out/"), what="the clean-up")
        db = cluster.connect()
        assert outcome(db, EXPORT) == "COPY 50000"
        store.release.set()
        until(landed.is_set, what="the late put")
        assert bucket.keys("out/_EXPORTING")
        got = load(db, "out/")
        assert got == "COPY 50000", f"a finished export gets {got}, beside the claim of a cancelled one"


@case
def a_cancelled_export_begins_no_put():
    """CI-2"""
    with Bucket() as bucket, SlowPuts() as store, Cluster(*ALLOW, *SMALL) as cluster:
        deleted, puts = note_deletes(store), []
        cancel_at_the_claim(cluster, store, puts)
        store.release.set()
        until(lambda: deleted.is_set() and not bucket.keys("out/part"), what="the clean-up")
        assert not [it for it in puts if "out/part" in it], f"after its cancel, an export put {puts[1:]}"


def claim_beside_a_cancelled_export(answer):
    """The tries of a cancelled export's claim are held until the next export has the claim, and then get `answer`."""
    with Bucket() as bucket, SlowPuts() as store, Cluster(*ALLOW, *SMALL) as cluster:
        claims, has_next_claimed, has_looked = [], threading.Event(), threading.Event()

        def put(request):
            if "out/_EXPORTING" in request.path:
                claims.append(checksum := request.headers["x-amz-content-sha256"])
                if checksum == claims[0]:
                    has_next_claimed.wait(240)
                    return answer(request)
            request.forward()

        def look(request):
            request.forward()
            if "out/_EXPORTING" in request.path or request.command in ("POST", "DELETE"):
                has_looked.set()

        handler = store.server.RequestHandlerClass
        handler.do_PUT = put
        handler.do_GET = handler.do_HEAD = handler.do_POST = handler.do_DELETE = look
        first, second = cluster.connect(), cluster.connect()
        result = later(outcome, first, EXPORT)
        until(lambda: len(claims) > 1, what="the second try")
        first.cancel()
        assert result.result(60) == "57014"
        running = later(outcome, second, "COPY (SELECT count(*) FROM generate_series(1, 1000000000000)) TO 's3://data/out/'")
        until(lambda: bucket.keys("out/_EXPORTING"), what="the next claim")
        has_next_claimed.set()
        until(has_looked.is_set, what="the end of the cancelled export")
        is_lost = happens(lambda: not bucket.keys("out/_EXPORTING"), 2)
        assert not running.done()
        second.cancel()
        assert not is_lost, "the claim of a running export was deleted by one that had been cancelled"


@case
def a_cancelled_export_does_not_take_the_claim_of_the_next_for_its_own():
    """CI-2"""
    claim_beside_a_cancelled_export(lambda request: request.forward())


@case
def an_export_whose_claim_is_in_doubt_spares_that_of_the_next():
    """CI-2"""
    claim_beside_a_cancelled_export(lambda request: request.send_error(503))


@case
def an_export_whose_node_is_killed_deletes_its_objects():
    """KN-26"""
    with Bucket() as bucket, SlowPuts() as store, Cluster(*ALLOW, "--set", "load.export_object_bytes=100kB") as cluster:

        def put(request):
            if "out/part-" in request.path and "out/part-000000" not in request.path:
                store.release.wait(240)
            else:
                request.forward()

        store.server.RequestHandlerClass.do_PUT = put
        later(outcome, cluster.connect(1), "COPY (SELECT g FROM generate_series(1, 1000000) g) TO 's3://data/out/'")
        until(lambda: bucket.keys("out/part-"), what="the first part")
        cluster.kill(cluster.nodes("query")[1])
        assert happens(lambda: not bucket.keys("out/"), 30), f"30 s after its node was killed, an export still has {bucket.keys('out/')}"
