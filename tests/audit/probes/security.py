"""Probes of who gets in, what each role may do and see, and the limits on connections."""

import contextlib
import socket
import ssl
import struct
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from cluster import create_bucket, http, until

from .common import added_query_node, answer, expect, fill, probe

ENDLESS = "SELECT count(*) FROM t a, t b, t c WHERE a.k + b.k + c.k < a.k * b.k % 7"
# Each statement, and all that it needs. Without any one of those it must be refused.
NEEDS = {
    "SELECT * FROM t": ["SELECT"],
    "EXPLAIN SELECT * FROM t": ["SELECT"],
    "SELECT (SELECT max(x) FROM t)": ["SELECT"],
    "WITH w AS (SELECT * FROM t) SELECT 1 WHERE EXISTS (SELECT FROM w)": ["SELECT"],
    "INSERT INTO t VALUES (11, '')": ["INSERT"],
    "INSERT INTO t VALUES (12, '') RETURNING x": ["INSERT", "SELECT"],
    "INSERT INTO t SELECT k + 100, x FROM t": ["INSERT", "SELECT"],
    "INSERT INTO t VALUES (1, '') ON CONFLICT (k) DO UPDATE SET x = 'a'": ["INSERT", "UPDATE", "SELECT"],
    "UPDATE t SET x = 'a'": ["UPDATE"],
    "UPDATE t SET x = x || 'a'": ["UPDATE", "SELECT"],
    "DELETE FROM t WHERE x = 'b'": ["DELETE", "SELECT"],
    "MERGE INTO t USING (SELECT 1 AS k) s ON t.k = s.k WHEN MATCHED THEN DELETE": ["DELETE", "SELECT"],
    "TRUNCATE t": ["TRUNCATE"],
}
NEVER_ALLOWED = """CREATE TABLE u (k INT); CREATE TEMPORARY TABLE u (k INT); CREATE SCHEMA s; CREATE VIEW v AS SELECT 1; ALTER TABLE t ADD c INT;
    ALTER TABLE t RENAME TO u; ALTER TABLE t OWNER TO ann; DROP TABLE t; COMMENT ON TABLE t IS 'a'; GRANT SELECT ON t TO bob; CREATE ROLE r;
    ALTER ROLE ann SUPERUSER; ALTER ROLE bob PASSWORD 'a'; DROP ROLE bob; GRANT pg_read_all_data TO ann; SET ROLE silt; CHECKPOINT;
    ALTER SYSTEM SET folding = off; REASSIGN OWNED BY silt TO ann; COPY t TO 's3://audit/a/'; COPY t FROM 's3://audit/a/'""".split(";")


def log_in(cluster, user, i=0, **options):
    return psycopg.connect(f"postgresql://{user}@{cluster.nodes('query')[i]['sql']}/silt", autocommit=True, **options)


def refusal(cluster, user, **options):
    try:
        log_in(cluster, user, **options).close()
        return ""
    except psycopg.OperationalError as error:
        return str(error)


def connection_to(address):
    host, port = address.split(":")
    return socket.create_connection((host, int(port)), 20)


def is_closed(connection):
    """Whether the other end closes it before its time is up, whatever that says first."""
    with contextlib.suppress(ConnectionError, ssl.SSLError):
        while connection.recv(4096):
            pass
    return True


@probe("--allow-location", "s3://audit")
def each_statement_needs_its_privileges(cluster):
    create_bucket(cluster.status()["emulator"]["url"], "audit")
    db = cluster.connect()
    fill(db, 3)
    db.execute("CREATE USER ann; CREATE USER bob CREATEROLE; CREATE ROLE boss SUPERUSER")
    ann, bob = log_in(cluster, "ann", 1), log_in(cluster, "bob", 1)
    for sql, needs in NEEDS.items():
        db.execute(f"REVOKE ALL ON t FROM ann; GRANT {', '.join(needs)} ON t TO ann")
        expect(answer(ann, sql), "")
        for lacking in needs:
            db.execute(f"GRANT ALL ON t TO ann; REVOKE {lacking} ON t FROM ann")
            expect(answer(ann, sql), "!42501")
    db.execute("GRANT ALL ON t TO ann")
    for sql in NEVER_ALLOWED:
        expect(answer(ann, sql), "!42501")
    for sql in ["CREATE ROLE r SUPERUSER", "ALTER ROLE bob SUPERUSER", "GRANT boss TO bob", "ALTER ROLE silt PASSWORD 'a'", "DROP ROLE boss"]:
        expect(answer(bob, sql), "!42501")
    for place in ["'/etc/passwd'", "PROGRAM 'id'", "'file:///etc/passwd'", "'http://127.0.0.1:1/a'", "'s3://silt/a'", "'s3://auditor/a'"]:
        for way in ("FROM", "TO"):
            expect(answer(db, f"COPY t {way} {place}"), "!42|0A")
    for sql in ["SELECT * FROM '/etc/passwd'", "SELECT pg_read_file('/etc/passwd')", "CREATE EXTERNAL TABLE e STORED AS CSV LOCATION '/etc/passwd'"]:
        expect(answer(db, sql), "!42|0A")


@probe()
def roles_keep_their_secrets(cluster):
    db = cluster.connect()
    fill(db)
    db.execute("CREATE TABLE confidential (k INT PRIMARY KEY); CHECKPOINT")
    db.execute("CREATE USER annabel PASSWORD 'swordfish'; GRANT INSERT ON t TO annabel")
    ann = log_in(cluster, "annabel", password="swordfish")
    for session in (db, ann):
        session.execute(f"BEGIN; SET LOCAL silt.source = 's'; SET LOCAL silt.sequence = 1; INSERT INTO t VALUES ({-1 - (session is ann)}); COMMIT")
    expect(answer(db, "SELECT count(*) FROM t WHERE k < 0"), "[(2,)]")
    expect(answer(ann, "SELECT count(*) FROM silt.sources"), "[(1,)]")
    for table in ("tables", "tablets", "files"):
        expect(answer(ann, f"SELECT count(*) FROM silt.{table}"), "[(0,)]")
    with ThreadPoolExecutor() as pool:
        endless = pool.submit(answer, victim := cluster.connect(), ENDLESS)
        until(lambda: "a.k * b.k" in answer(db, "SELECT query FROM silt.queries"))
        assert "a.k * b.k" not in answer(ann, "SELECT query FROM silt.queries") + answer(ann, "SELECT query FROM pg_stat_activity")
        answer(ann, f"SELECT pg_cancel_backend({victim.info.backend_pid})")
        for secret in range(50):
            with connection_to(cluster.nodes("query")[0]["sql"]) as guess:
                guess.sendall(struct.pack("!iiii", 16, 80877102, victim.info.backend_pid, secret))
        time.sleep(1)
        assert not endless.done(), endless.result()
        victim.cancel()
        expect(endless.result(5), "!57014")
    shown = [answer(db, f"SELECT * FROM {name}") for name in ["silt.roles", "pg_roles", "pg_user", "pg_authid", "pg_shadow", "silt.queries"]]
    shown += [answer(db, sql) for sql in ["CREATE ROLE r PASSWORD 'swordfish' NONSENSE", "CREATE ROLE annabel PASSWORD 'swordfish'"]]
    assert "swordfish" not in "".join(line for text in shown for line in text.splitlines() if not line.startswith("LINE")), shown
    for node in cluster.nodes():
        pages = "".join(http(f"http://{node['http']}/{path}") for path in ("status", "metrics", "healthz", "readyz"))
        assert not any(word in pages for word in ["confidential", "annabel", "swordfish", "a.k * b.k"]), node
    assert not [file for file in Path(cluster.folder).rglob("*") if file.is_file() and b"swordfish" in file.read_bytes()]
    wrong, unknown = refusal(cluster, "annabel", password="a"), refusal(cluster, "stranger", password="a")
    assert wrong and wrong.replace("annabel", "stranger") == unknown, (wrong, unknown)
    db.execute("CREATE USER bare; ALTER ROLE silt PASSWORD 'p'")
    assert all(refusal(cluster, user, i=i) for user in ("bare", "silt", "annabel") for i in (0, 1))


@probe("--set", "postgres.max_connections=10,postgres.login_timeout=2s,postgres.max_message_bytes=1MiB")
def limits_on_connections_hold(cluster):
    db, address = cluster.connect(), cluster.nodes("query")[0]["sql"]
    fill(db)
    db.execute("CREATE USER ann; CREATE USER bob CONNECTION LIMIT 1; GRANT SELECT ON t TO bob")
    db.execute("ALTER ROLE bob SET silt.max_statement_timeout = '1s'")
    assert is_closed(connection_to(address))
    (long := connection_to(address)).sendall(struct.pack("!ii", 20_000, 196608))
    assert is_closed(long)
    expect(answer(cluster.connect(1), f"SELECT '{'x' * 2**21}'"), "!")
    bob = log_in(cluster, "bob")
    assert refusal(cluster, "bob")
    answer(bob, "SET statement_timeout = 0")
    expect(answer(bob, ENDLESS), "!57014")
    held = [log_in(cluster, "ann") for _ in range(5)]
    assert refusal(cluster, "ann")
    held += [log_in(cluster, "silt") for _ in range(3)]
    assert refusal(cluster, "silt")


@probe()
def nodes_accept_only_their_own_authority(cluster):
    with tempfile.TemporaryDirectory() as folder:
        line = [cluster.binary, "node", "--role", "query", "--join", "127.0.0.1:1", "--listen", "0.0.0.0:1", "--advertise", "127.0.0.1"]
        done = subprocess.run([*line, "--data-dir", folder, "--store", "s3://a"], capture_output=True, text=True, timeout=60)
        assert done.returncode and "--insecure" in done.stderr, done
        for name in ("ours", "theirs"):
            subprocess.run([cluster.binary, "certs", "--dir", f"{folder}/{name}"], check=True, capture_output=True)
        cluster.silt("down")
        cluster.silt("up", "--certs", f"{folder}/ours/node")
        expect(answer(log_in(cluster, "silt", sslmode="verify-ca", sslrootcert=f"{folder}/ours/ca.crt"), "SELECT 1"), "[(1,)]")

        def speaks_http2(node, authority):
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
            context.set_alpn_protocols(["h2"])
            if authority in ("ours", "theirs"):
                context.load_cert_chain(f"{folder}/{authority}/node/node.crt", f"{folder}/{authority}/node/node.key")
            with contextlib.suppress(OSError), connection_to(node["rpc"]) as plain:
                connection = context.wrap_socket(plain) if authority else plain
                connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0")
                return connection.recv(9)[3:4] == b"\4"
            return False

        for node in cluster.nodes():
            assert [speaks_http2(node, it) for it in ("ours", "theirs", "none", None)] == [True, False, False, False], node


@probe()
def a_remote_client_needs_tls(cluster):
    """It needs an address beyond loopback, and does nothing on a machine that has none."""
    if not (addresses := subprocess.check_output(["hostname", "-I"], text=True).split()):
        return print("        this machine has only loopback")
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run([cluster.binary, "certs", "--dir", folder], check=True, capture_output=True)
        cluster.connect().execute("CREATE USER ann PASSWORD 'swordfish'; CREATE USER bare")
        cluster.silt("down")
        cluster.silt("up", "--certs", f"{folder}/node")
        port = int(cluster.nodes("query")[0]["sql"].split(":")[1]) + 990
        with added_query_node(cluster, "--certs", f"{folder}/node", "--sql-listen", f"0.0.0.0:{port}"):

            def gets_in(host, user, sslmode):
                with contextlib.suppress(psycopg.OperationalError):
                    return not psycopg.connect(host=host, port=port, dbname="silt", user=user, password="swordfish", sslmode=sslmode).close()
                return False

            until(lambda: gets_in("127.0.0.1", "ann", "disable"))
            admitted = [(user, mode) for user in ("ann", "bare", "silt") for mode in ("disable", "require") if gets_in(addresses[0], user, mode)]
            assert admitted == [("ann", "require")], admitted
