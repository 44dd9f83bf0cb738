"""Which objects a load takes from a folder, and what the operator's commands make of the files that they find."""

import io
import os
import signal
import subprocess
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import SILT, Cluster, case, happens, outcome, until
from storage import ALLOW, Bucket, SlowPuts, parquet

PART = "part-00000{}-silt0123456789abcdef.parquet"


def load(connection, location, options="FORMAT parquet"):
    connection.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (g BIGINT PRIMARY KEY)")
    return outcome(connection, f"COPY t FROM 's3://data/{location}' ({options})")


# W-154


@case
def half_an_export_is_not_loaded():
    """The second part is held up, and then the exporting node is killed."""
    export = "COPY (SELECT g FROM generate_series(1, 500000) g) TO 's3://data/all/out/'"
    with Bucket() as bucket, SlowPuts() as store, Cluster(*ALLOW, "--set", "load.export_object_bytes=1MiB") as cluster:
        handler = store.server.RequestHandlerClass
        handler.do_PUT = lambda request: store.release.wait(60) if "part-000001" in request.path else request.forward()
        c = cluster.connect(1)
        ThreadPoolExecutor().submit(outcome, cluster.connect(), export)
        until(lambda: bucket.keys("all/out/part-000000"))
        running = load(c, "all/out/")
        cluster.kill(cluster.nodes("query")[0])
        results = [running, load(c, "all/out/"), load(c, "all")]
        assert results == ["55000"] * 3, f"of 500000 rows, the loads took {results}"
        assert load(c, bucket.keys("all/out/part-000000")[0]).startswith("COPY"), "a part cannot be loaded by its name"


@case
def an_export_whose_claim_was_left_is_loaded_once_that_is_deleted():
    with Bucket() as bucket, Cluster(*ALLOW) as cluster:
        c = cluster.connect()
        c.execute("COPY (SELECT g FROM generate_series(1, 10) g) TO 's3://data/out/'")
        assert load(c, "out/") == "COPY 10", "a complete export is not loaded"
        bucket.put("out/_EXPORTING", b"")
        assert load(c, "out/") == "55000", "a folder that is claimed was loaded"
        bucket.s3.delete_object(Bucket="data", Key="out/_EXPORTING")
        assert load(c, "out/") == "COPY 10", "the export is still refused"


@case
def an_export_that_ends_after_the_listing_is_not_loaded_in_part():
    with Bucket() as bucket, SlowPuts() as store, Cluster(*ALLOW) as cluster:
        bucket.put("out/_EXPORTING", b"")
        bucket.put("out/" + PART.format(0), parquet({"g": [1]}))

        def end_the_export_first(request):
            if request.path.endswith("_EXPORTING"):
                bucket.put("out/" + PART.format(1), parquet({"g": [2]}))
                bucket.s3.delete_object(Bucket="data", Key="out/_EXPORTING")
            request.forward()

        store.server.RequestHandlerClass.do_HEAD = end_the_export_first
        result = load(cluster.connect(), "out/")
        assert result in ("40001", "COPY 2"), result


# W-155


@case
def a_folder_does_not_include_the_object_of_its_name():
    with Bucket() as bucket, Cluster(*ALLOW) as cluster:
        for key, g in [("x", 1), ("x/a", 2), ("y", 3)]:
            bucket.put(key, parquet({"g": [g]}))
        c = cluster.connect()
        results = [load(c, location) for location in ("x/", "y/", "y", "")]
        assert results == ["COPY 1", "58P01", "COPY 1", "COPY 3"], results
        cluster.silt("load", "u", "s3://data/x/", "--create")
        assert outcome(c, "SELECT * FROM u") == [(2,)], "`silt load` took the object x"


# W-158


@case
def the_file_of_the_first_password_may_be_deleted():
    path = tempfile.mkdtemp() + "/password"
    with open(path, "w") as file:
        file.write("secret\n")
    with Cluster("--query-nodes", 1, "--admin-password-file", path) as cluster:
        os.remove(path)
        cluster.silt("down")
        for command in (["up"], ["scale", "2"]):
            done = subprocess.run([SILT, *command, "--dir", cluster.dir], capture_output=True, text=True)
            assert done.returncode == 0, f"`silt {command[0]}` failed: {done.stderr[-200:]}"
        c = cluster.connect(1, password="secret")

        # Without a password, the file is needed again.
        c.execute("ALTER ROLE silt PASSWORD NULL")
        done = subprocess.run([SILT, "scale", "3", "--dir", cluster.dir], capture_output=True, text=True)
        assert done.returncode and path in done.stderr, f"a node started with no password: {done.stderr[-200:]}"


# W-159


@case
def the_demo_leaves_a_cluster_that_it_finds_alone():
    with Cluster("--store", "emulator", "--calm") as cluster:
        c = cluster.connect()
        c.execute("CREATE TABLE games (game_id INT PRIMARY KEY, title TEXT, genre TEXT, tag BIGINT)")
        c.execute("INSERT INTO games VALUES (1, 'mine', 'mine', 0)")
        demo = subprocess.Popen([SILT, "demo", "--dir", cluster.dir])
        title = lambda: outcome(c, "SELECT title FROM games WHERE game_id = 1")
        happens(lambda: demo.poll() is not None or title() != [("mine",)], 60)
        after = title()
        demo.send_signal(signal.SIGINT)
        demo.wait()
        assert after == [("mine",)], f"the row is now {after}"
        assert all(node["state"] == "up" for node in cluster.nodes()), "the demo stopped the cluster"


@case
def the_benchmark_overwrites_no_table_that_it_finds():
    with Cluster("--store", "emulator", "--calm") as cluster:
        c = cluster.connect()
        c.execute("CREATE TABLE games (game_id INT PRIMARY KEY, title TEXT, genre TEXT, tag BIGINT)")
        c.execute("INSERT INTO games VALUES (1, 'mine', 'mine', 0)")
        bench = subprocess.Popen([SILT, "bench", "--size=smoke", "--connect", cluster.nodes("query")[0]["sql"]])
        title = lambda: outcome(c, "SELECT title FROM games WHERE game_id = 1")
        happens(lambda: bench.poll() is not None or title() != [("mine",)], 60)
        bench.kill()
        assert title() == [("mine",)], f"the row is now {title()}"


# O-140


@case
def an_export_that_is_cancelled_as_it_releases_its_claim_is_not_loaded_in_part():
    """The store is slow to delete the claim, and then to delete the first part."""
    export = "COPY (SELECT g FROM generate_series(1, 1000000) g) TO 's3://data/out/'"
    with Bucket() as bucket, SlowPuts() as store, Cluster(*ALLOW, "--set", "load.export_object_bytes=1MiB") as cluster:
        releasing, cancelled, cleaning = threading.Event(), threading.Event(), threading.Event()

        def delete_slowly(request):
            body = request.rfile.read(int(request.headers["Content-Length"]))
            request.rfile = io.BytesIO(body)
            if b"_EXPORTING" in body:
                releasing.set()
                cancelled.wait(60)
            elif b"part-000000" in body:
                cleaning.set()
                store.release.wait(60)
            request.forward()

        store.server.RequestHandlerClass.do_POST = delete_slowly
        exporter = cluster.connect()
        result = ThreadPoolExecutor().submit(outcome, exporter, export)
        until(releasing.is_set, what="the release of the claim")
        exporter.cancel()
        happens(result.done, 20)
        cancelled.set()
        until(lambda: result.result() == "COPY 1000000" or cleaning.is_set(), what="the clean-up")
        found = load(cluster.connect(1), "out/")
        assert found in ("COPY 1000000", "55000", "58P01", "40001"), f"the export gave {result.result()}, and the load {found}"


# O-141


@case
def a_benchmark_that_is_refused_does_not_stop_the_cluster_that_it_found():
    with Cluster() as cluster:
        bench = subprocess.run([SILT, "bench", "--size=smoke", "--dir", cluster.dir], capture_output=True, text=True)
        assert bench.returncode
        states = {node["state"] for node in cluster.nodes()}
        assert states == {"up"}, f"the nodes are {states} after: {bench.stderr[-100:]}"


# O-142, O-143

EXPORT = "COPY (SELECT g FROM generate_series(1, 500000) g) TO 's3://data/out/'"


def cancel_an_export_at_its_end(cluster, store):
    """The store deletes the claim, and its reply waits for `store.release`."""
    released = threading.Event()

    def reply_slowly(request):
        def send_response(status):
            if not released.is_set():
                released.set()
                store.release.wait(60)
            type(request).send_response(request, status)

        request.send_response = send_response
        request.forward()

    store.server.RequestHandlerClass.do_POST = reply_slowly
    exporter = cluster.connect()
    result = ThreadPoolExecutor().submit(outcome, exporter, EXPORT)
    until(released.is_set, what="the release of the claim")
    exporter.cancel()
    assert result.result(20) == "57014"


@case
def a_cancelled_export_does_not_release_the_claim_of_the_next():
    """The user empties the folder and exports again. The second part of that export is held up."""
    with Bucket() as bucket, SlowPuts() as store, Cluster(*ALLOW, "--set", "load.export_object_bytes=1MiB") as cluster:
        cancel_an_export_at_its_end(cluster, store)
        for key in bucket.keys("out/"):
            bucket.s3.delete_object(Bucket="data", Key=key)
        handler = store.server.RequestHandlerClass
        handler.do_PUT = lambda request: threading.Event().wait(60) if "part-000001" in request.path else request.forward()
        ThreadPoolExecutor().submit(outcome, cluster.connect(1), EXPORT)
        until(lambda: bucket.keys("out/part-000000"))
        store.release.set()
        happens(lambda: not bucket.keys("out/_EXPORTING"), 8)
        found = load(cluster.connect(), "out/")
        assert found == "55000", f"an export of 500000 rows was still running, and the load gave {found}"


@case
def a_cancelled_export_deletes_its_parts_from_a_store_that_takes_no_more_objects():
    with Bucket() as bucket, SlowPuts() as store, Cluster(*ALLOW) as cluster:
        cancel_an_export_at_its_end(cluster, store)
        store.server.RequestHandlerClass.do_PUT = lambda request: request.send_error(403)
        store.release.set()
        assert happens(lambda: not bucket.keys("out/"), 10), f"the export was cancelled, and left {bucket.keys('out/')}"


@case
def a_cancelled_export_is_not_loaded_in_part_when_a_rival_releases_its_claim():
    """The rival finds the folder empty, and its claim lands just after the other export has released its own."""
    with Bucket() as bucket, SlowPuts() as store, Cluster(*ALLOW, "--set", "load.export_object_bytes=1MiB") as cluster:
        asked, may_land, claimed, cleaning, loaded = (threading.Event() for _ in range(5))

        def claim_slowly(request):
            def send_response(status):
                claimed.set()
                cleaning.wait(60)
                type(request).send_response(request, status)

            if "_EXPORTING" in request.path and not asked.is_set():
                asked.set()
                may_land.wait(60)
                request.send_response = send_response
            request.forward()

        def delete_slowly(request):
            body = request.rfile.read(int(request.headers["Content-Length"]))
            request.rfile = io.BytesIO(body)
            if b"part-000000" in body:
                cleaning.set()
                loaded.wait(60)
            request.forward()

        handler = store.server.RequestHandlerClass
        handler.do_PUT = claim_slowly
        rival = ThreadPoolExecutor().submit(outcome, cluster.connect(1), EXPORT)
        until(asked.is_set, what="the rival's claim")
        cancel_an_export_at_its_end(cluster, store)
        handler.do_POST = delete_slowly
        may_land.set()
        until(claimed.is_set, what="the rival's claim")
        store.release.set()
        assert rival.result(60) == "58P02"
        until(lambda: len(bucket.keys("out/part-")) == 1, what="the clean-up")
        found = load(cluster.connect(), "out/")
        loaded.set()
        assert found in ("55000", "58P01", "40001"), f"both exports of 500000 rows failed, and the load gave {found}"


@case
def a_benchmark_that_is_refused_does_not_shrink_the_cluster_that_it_found():
    with Cluster("--store", "emulator", "--query-nodes", "3") as cluster:
        cluster.connect().execute("CREATE TABLE games (k INT PRIMARY KEY)")
        bench = subprocess.run([SILT, "bench", "--size=smoke", "--dir", cluster.dir], capture_output=True, text=True)
        assert "games" in bench.stderr
        states = [node["state"] for node in cluster.nodes("query")]
        assert states == ["up"] * 3, f"of three query nodes there are now {states}"
