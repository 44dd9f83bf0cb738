"""A refusal by a bucket's KMS key is reported as such. The store is a mock on loopback."""

import contextlib
import http.client
import http.server
import os
import threading

import psycopg

from harness import Cluster, case
from storage import ALLOW, SMALL, Bucket

DENIED = 403, "AccessDenied", "User: arn:aws:iam::1:user/u is not authorized to perform: kms:Decrypt on resource: arn:aws:kms:::key/k"


@contextlib.contextmanager
def mock(refusal, refuses):
    """As with Amazon, lists, HEADs and reads of absent objects need no key."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def answer(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if refuses(self):
                status, headers = refusal[0], []
                data = f"<Error><Code>{refusal[1]}</Code><Message>{refusal[2]}</Message></Error>".encode()
            else:
                store = http.client.HTTPConnection("127.0.0.1", Bucket.port)
                store.request(self.command, self.path, body, dict(self.headers))
                reply = store.getresponse()
                status, headers, data = reply.status, reply.getheaders(), reply.read()
            self.send_response_only(status)
            for name, value in headers:
                if name.lower() not in ("transfer-encoding", "connection"):
                    self.send_header(name, value)
            self.end_headers()
            self.wfile.write(data)

        do_GET = do_PUT = do_HEAD = do_POST = do_DELETE = answer

    with Bucket() as bucket:
        server = http.server.ThreadingHTTPServer(("127.0.0.1", 9001), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        os.environ["AWS_ENDPOINT_URL"] = "http://127.0.0.1:9001"
        yield bucket


@case
def a_load_says_that_the_key_is_denied():
    with mock(DENIED, lambda request: request.command == "GET" and request.path.endswith("/a.csv")) as bucket:
        bucket.s3.create_bucket(Bucket="own")
        bucket.put("a.csv", b"1\n")
        with Cluster("--store", "s3://own/c", "--query-nodes", 1, *SMALL, *ALLOW) as cluster:
            db, refusal = cluster.connect(), None
            db.execute("CREATE TABLE t (k INT PRIMARY KEY)")
            try:
                db.execute("COPY t FROM 's3://data/a.csv' (FORMAT csv)")
            except psycopg.Error as error:
                refusal = str(error)
            assert refusal
            assert "kms:Decrypt" in refusal, f"it gets: {refusal}"
