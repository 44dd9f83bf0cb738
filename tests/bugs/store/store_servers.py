"""What real servers, and the gateways before them, do that the emulator does not (B)."""

import contextlib
import os
import socket
import subprocess
import tempfile
import threading

import boto3
import psycopg

import disks
from harness import SILT, at_the_end, case, happens, outcome, until

ON_S3 = ["--query-nodes=1", "--store=s3://silt/own", "--allow-location=s3://silt/input"]
MINIO = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../../.venv/minio/bin/minio")


def refusal_to_start(cluster):
    try:
        cluster.up()
    except RuntimeError as error:
        return str(error)
    cluster.silt("down", "--now")
    return "it started"


def error_of(db, statement):
    try:
        db.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate, str(error)
    return "no error", ""


def s3_error(status, code):
    return status, {}, f"<Error><Code>{code}</Code><Message>Refused.</Message></Error>".encode()


def ignore_conditions(store):
    """The condition is signed, so it cannot simply be taken out of the request."""

    def hook(request):
        if "if-none-match" in request.headers:
            put = store.s3.put_object(Bucket="silt", Key=request.path.removeprefix("/silt/"), Body=request.body)
            return 200, {"etag": put["ETag"]}, b""

    store.hook = hook


@case
def a_store_that_ignores_conditional_puts_is_refused():
    """B-1. Nor does a second cluster replace the record of the first, which goes on once the store is mended."""
    with disks.Store() as store:
        ignore_conditions(store)
        said = refusal_to_start(disks.cluster("--query-nodes=1", "--store=s3://silt/new"))
        assert "no conditional puts" in said, f"of a new cluster, `silt up` said: {said}"

        store.hook = None
        with disks.cluster(*ON_S3) as first:
            disks.run(first.connect(), "CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (7)", "CHECKPOINT")
            first.silt("down")
            ignore_conditions(store)
            said = refusal_to_start(disks.cluster(*ON_S3))
            assert "no conditional puts" in said or "already holds a cluster" in said, f"of a second cluster, `silt up` said: {said}"
            with contextlib.suppress(RuntimeError):
                first.up()
            refusals = lambda: subprocess.run(["grep", "-rq", "--include=node.log", "no conditional puts", first.dir], check=False)
            assert happens(lambda: refusals().returncode == 0, 30), "the first cluster runs on that store"
            first.silt("down", "--now")
            store.hook = None
            first.up()
            assert outcome(first.connect(), "SELECT id FROM t") == [(7,)], "the first cluster has lost its row"


@case
def a_store_that_refuses_conditional_puts_is_refused():
    """B-1."""
    with disks.Store() as store:
        store.hook = lambda request: "if-none-match" in request.headers and s3_error(501, "NotImplemented")
        said = refusal_to_start(disks.cluster(*ON_S3))
        assert "no conditional puts" in said, f"`silt up` said: {said}"


@case
def a_gateways_404_is_an_outage_and_not_a_lost_object():
    """B-2. It ends after two seconds, so a query and a load wait for it. The load's location is an object and a folder."""
    with disks.Store() as store, disks.cluster(*ON_S3) as cluster:
        disks.run(cluster.connect(), "CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)", "CHECKPOINT")
        store.s3.put_object(Bucket="silt", Key="input/rows", Body="101\n")
        store.s3.put_object(Bucket="silt", Key="input/rows/more", Body="102\n")

        def lose_the_route(is_lost):
            store.hook = lambda request: is_lost(request) and (404, {}, b"" if request.command == "HEAD" else b"404 page not found")
            threading.Timer(2, lambda: setattr(store, "hook", None)).start()

        lose_the_route(lambda request: "/input/rows" in request.path)
        loaded = outcome(cluster.connect(), "COPY t FROM 's3://silt/input/rows' (FORMAT csv)")
        assert loaded == "COPY 2", f"the load gave {loaded}"

        until(lambda: store.hook is None)
        cluster.kill(*cluster.nodes("query"))
        store.hook = lambda request: request.path.endswith(".parquet") and (404, {}, b"404 page not found")
        cluster.up()
        lose_the_route(lambda request: request.path.endswith(".parquet"))
        total = outcome(cluster.connect(), "SELECT sum(id)::INT FROM t")
        assert total == [(5253,)], f"the query gave {total}"


@case
def a_load_names_an_expired_token_and_an_archived_object():
    """B-3."""
    with disks.Store() as store, disks.cluster(*ON_S3) as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE t (id INT PRIMARY KEY)")
        store.s3.put_object(Bucket="silt", Key="input/rows.csv", Body="1\n")
        for status, code, head, expected in [(400, "ExpiredToken", (400, {}, b""), "42501"), (403, "InvalidObjectState", None, "55000")]:
            reply = {"GET": s3_error(status, code), "HEAD": head}
            store.hook = lambda request, reply=reply: "/input/rows.csv" in request.path and reply[request.command]
            sqlstate, message = error_of(db, "COPY t FROM 's3://silt/input/rows.csv' (FORMAT csv)")
            assert sqlstate == expected and code in message, f"{code} gave {sqlstate}: {message}"


@case
def a_part_size_that_s3_refuses_is_refused_at_the_start():
    """B-4."""
    said = refusal_to_start(disks.cluster("--set=store.upload_part_bytes=1MiB"))
    assert "at least 5MiB" in said, f"`silt up` said: {said}"


@case
def a_web_identity_is_not_sent_over_plain_http():
    """B-5."""
    with disks.Store(), socket.create_server(("127.0.0.1", 9002)) as sts, tempfile.NamedTemporaryFile("w") as token:
        token.write("a secret")
        token.flush()
        del os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"]
        os.environ.update(AWS_WEB_IDENTITY_TOKEN_FILE=token.name, AWS_ROLE_ARN="arn:aws:iam::1:role/silt")
        os.environ.update(AWS_ENDPOINT_URL_STS="http://127.0.0.1:9002", AWS_METADATA_ENDPOINT="http://127.0.0.1:9002")
        line = [SILT, "node", "--role=log", "--store=s3://silt/own", "--join=127.0.0.1:5500", f"--data-dir={tempfile.mkdtemp()}"]
        node = subprocess.Popen(line, stderr=subprocess.PIPE, text=True)
        happens(lambda: node.poll() is not None, 20)
        node.kill()
        sts.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            assert not sts.accept(), "the node has connected to the token service without TLS"
        said = node.stderr.read()
        assert "only over HTTPS" in said, f"the node said: {said}"


def start_minio():
    keys = {"AWS_ACCESS_KEY_ID": "silt", "AWS_SECRET_ACCESS_KEY": "silt-secret"}
    os.environ.update(keys, AWS_ENDPOINT_URL="http://127.0.0.1:9000", AWS_REGION="us-east-1")
    folder = at_the_end.enter_context(tempfile.TemporaryDirectory())
    settings = {"MINIO_ROOT_USER": "silt", "MINIO_ROOT_PASSWORD": "silt-secret", "MINIO_BROWSER": "off", "MINIO_UPDATE": "off", "HOME": folder}
    subprocess.Popen([MINIO, "server", "--quiet", "--address=127.0.0.1:9000", f"{folder}/data"], env=settings)
    s3 = boto3.client("s3", endpoint_url="http://127.0.0.1:9000", region_name="us-east-1")

    def has_bucket():
        with contextlib.suppress(Exception):
            return s3.create_bucket(Bucket="silt")

    until(has_bucket, what="MinIO")
    return s3


def live_a_life_on_minio(is_versioned):
    """Folds in several parts, updates, deletes, loses every disk but the log's, exports and loads. Returns the nodes' logs."""
    s3 = start_minio()
    if is_versioned:
        s3.put_bucket_versioning(Bucket="silt", VersioningConfiguration={"Status": "Enabled"})
    with disks.cluster(*ON_S3, "--set=store.upload_part_bytes=5MiB") as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT, noise BYTEA) WITH (tablets = 1)")
        model = {key: (0, os.urandom(1000)) for key in range(12_000)}
        with db.cursor().copy("COPY t FROM STDIN") as copy:
            for key, (n, noise) in model.items():
                copy.write_row((key, n, noise))
        disks.run(db, "CHECKPOINT", "UPDATE t SET n = id WHERE id % 7 = 0", "CHECKPOINT", "DELETE FROM t WHERE id % 11 = 0")
        expected = [(key, key if key % 7 == 0 else 0, noise) for key, (_, noise) in model.items() if key % 11]
        objects = s3.list_objects_v2(Bucket="silt", Prefix="own/")["Contents"]
        assert any("-" in it["ETag"] for it in objects), "no object was uploaded in parts"

        lost = cluster.nodes("delta") + cluster.nodes("query")
        cluster.kill(*lost)
        subprocess.run(["rm", "-rf", *(node["dir"] for node in lost)], check=True)
        cluster.up()
        db = cluster.connect()
        disks.run(db, "COPY t TO 's3://silt/input/t' (FORMAT parquet)", "CREATE TABLE u (LIKE t)", "COPY u FROM 's3://silt/input/t' (FORMAT parquet)")
        for table in "tu":
            assert outcome(db, f"SELECT * FROM {table} ORDER BY id") == expected, f"{table} has other rows than were written"
        assert not s3.list_multipart_uploads(Bucket="silt").get("Uploads"), "an upload was left unfinished"

        cluster.silt("down")
        said = refusal_to_start(disks.cluster(*ON_S3))
        assert "already holds a cluster" in said, f"of a second cluster, `silt up` said: {said}"
        return subprocess.run(["grep", "-rh", "--include=node.log", "versions", cluster.dir], capture_output=True, text=True, check=False).stdout


@case
def a_cluster_works_on_minio():
    said = live_a_life_on_minio(is_versioned=False)
    assert "keeps versions" not in said, f"a plain bucket drew this warning: {said}"


@case
def a_cluster_works_on_a_versioned_bucket_of_minio_and_warns_of_it():
    """B-6."""
    assert "keeps versions" in live_a_life_on_minio(is_versioned=True), "no node has warned of the versions"
