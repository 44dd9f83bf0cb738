"""A source's connection, with libpq as the judge of each URL."""

import itertools
import os
import pathlib
import shutil
import socket
import ssl
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psycopg

from harness import SILT, Cluster, case, outcome
from source_mysql import MYSQLD, URL
from source_mysql_history import RestorableMysql
from sources import PASSWORD, Origin, expect_mirror, refusal

MODES = "disable", "allow", "prefer", "require", "verify-ca", "verify-full"


def libpq_connects(url):
    try:
        psycopg.connect(url).close()
    except psycopg.OperationalError:
        return False
    return True


@case
def each_sslmode_lets_in_what_libpq_does():
    """But a plain password goes only to a verified server."""
    with Origin() as origin, Cluster() as cluster:
        owner, client = origin.owner(), cluster.connect()
        owner.execute("CREATE TABLE t (id int PRIMARY KEY, body text); INSERT INTO t VALUES (0)")
        right, wrong = f"{cluster.dir}/right", f"{cluster.dir}/wrong"
        for folder in right, wrong:
            subprocess.run([SILT, "certs", "--dir", folder], check=True, capture_output=True)
        for setting, name in ("cert", "node.crt"), ("key", "node.key"), ("ca", "ca.crt"):
            shutil.chown(shutil.copy(f"{right}/node/{name}", origin.dir), "postgres")
            origin.ask(f"ALTER SYSTEM SET ssl_{setting}_file = '{name}'")
        # The certificate lacks the second address.
        origin.ask("ALTER SYSTEM SET listen_addresses = '127.0.0.1,127.0.0.2'")
        identity = f"&sslcert={right}/node/node.crt&sslkey={right}/node/node.key"
        extras = "", f"&sslrootcert={right}/ca.crt", f"&sslrootcert={wrong}/ca.crt", identity, f"{identity}&sslrootcert={right}/ca.crt"
        verdicts = set()
        for has_tls, rule in (
            ("off", "host all feeder all scram-sha-256"),
            ("on", "hostnossl all feeder all scram-sha-256"),
            ("on", "hostssl all feeder all password clientcert=verify-ca"),
            ("on", "hostssl all feeder all scram-sha-256"),
        ):
            origin.ask(f"ALTER SYSTEM SET ssl = {has_tls}")
            pathlib.Path(origin.dir, "pg_hba.conf").write_text(f"host all silt all trust\n{rule}\n")
            origin.restart("fast")
            for host, mode, extra in itertools.product(("127.0.0.1", "127.0.0.2"), MODES, extras):
                url = f"{origin.url.replace('127.0.0.1', host)}?sslmode={mode}{extra}"
                client.execute("BEGIN")
                said = outcome(client, f"CREATE SOURCE s FROM POSTGRES '{url}' FOR ALL TABLES")
                client.execute("ROLLBACK")
                verdicts.add(said)
                would_leak = " password " in rule and "sslrootcert" not in url
                assert (said == "CREATE SOURCE") == (libpq_connects(url) and not would_leak), f"with {rule}, {url} gave {said}"
        assert verdicts == {"CREATE SOURCE", "08001", "22023"}, verdicts

        client.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}?sslmode=verify-full{extras[1]}' FOR ALL TABLES")
        expect_mirror(client, origin.owner(), "t")
        origin.ask("INSERT INTO t SELECT i, repeat('x', 1000) FROM generate_series(1, 3000) i")
        expect_mirror(client, origin.owner(), "t")


@case
def mysqls_whole_password_goes_only_to_a_verified_server():
    """C-32: the address is the case's own, in its namespace. MariaDB never asks for the whole password, so a mock does."""
    host = "192.0.2.1"
    subprocess.run(["ip", "address", "add", f"{host}/32", "dev", "lo"], check=True)
    url = URL.replace("127.0.0.1", host)

    def ask_for_the_password(listener, certs):
        def exchange(sequence, body):
            if body:
                peer.sendall(len(body).to_bytes(3, "little") + bytes([sequence]) + body)
            take = lambda count: b"".join(peer.recv(1) for _ in range(count))
            return take(int.from_bytes(take(4)[:3], "little"))

        with ExitStack() as stack:
            peer = stack.enter_context(listener.accept()[0])
            exchange(0, b"\x0a9.0.0\0" + bytes(14) + bytes([8 if certs else 0]) + bytes(16) + b"123456789012\0")
            if certs:
                context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
                context.load_cert_chain(f"{certs}/node/node.crt", f"{certs}/node/node.key")
                peer = stack.enter_context(context.wrap_socket(peer, server_side=True))
                exchange(0, None)
            return exchange(3 if certs else 2, b"\x01\x04")

    known, unknown = tempfile.mkdtemp(), tempfile.mkdtemp()
    for certs in known, unknown:
        subprocess.run([SILT, "certs", "--dir", certs, "--hosts", host], check=True, capture_output=True)
    os.environ["SSL_CERT_FILE"] = f"{known}/ca.crt"
    nothing, request_for_key, whole = b"", b"\x02", PASSWORD.encode() + b"\0"
    with Cluster() as cluster:
        client = cluster.connect()
        with socket.create_server((host, 3306)) as listener, ThreadPoolExecutor() as pool:
            listener.settimeout(60)
            for certs, options, expected in (
                (unknown, "", nothing),
                (None, "", nothing),
                (None, f"?sslmode=prefer&sslrootcert={unknown}/ca.crt", nothing),
                (None, "?sslmode=disable", request_for_key),
                (unknown, "?sslmode=require", whole),
                (known, "", whole),
            ):
                answer = pool.submit(ask_for_the_password, listener, certs)
                said = refusal(client, f"CREATE SOURCE s FROM MYSQL '{url}{options}' FOR ALL TABLES")
                assert answer.result() == expected and PASSWORD not in said, (certs, options, answer.result(), said)
                assert expected or ("sslrootcert" in said and "sslmode=require" in said), said
        if not MYSQLD:
            return
        with RestorableMysql(f"--bind-address={host}") as origin:
            origin.ask("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
            assert "sslrootcert" in refusal(client, f"CREATE SOURCE s FROM MYSQL '{url}' FOR ALL TABLES")
            client.execute(f"CREATE SOURCE s FROM MYSQL '{url}?sslmode=verify-ca&sslrootcert={origin.dir}/data/ca.pem' FOR ALL TABLES")
            origin.expect_mirror(client, "t")
            assert "once it restarts" in refusal(client, f"CREATE SOURCE other FROM MYSQL '{url}' FOR ALL TABLES")
            origin.restart("--tls-version=")
            client.execute(f"ALTER SOURCE s CONNECTION '{url}?sslmode=disable'")
            assert "once it restarts" in refusal(client, f"CREATE SOURCE other FROM MYSQL '{url}' FOR ALL TABLES")


@case
def a_plain_password_goes_to_a_server_that_the_system_trusts():
    """C-32: the certificate lacks the second address."""
    with tempfile.TemporaryDirectory() as certs:
        subprocess.run([SILT, "certs", "--dir", certs], check=True, capture_output=True)
        os.environ["SSL_CERT_FILE"] = f"{certs}/ca.crt"
        with Origin() as origin, Cluster() as cluster:
            origin.owner().execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (0)")
            for setting, name in ("cert", "node.crt"), ("key", "node.key"):
                shutil.chown(shutil.copy(f"{certs}/node/{name}", origin.dir), "postgres")
                origin.ask(f"ALTER SYSTEM SET ssl_{setting}_file = '{name}'")
            origin.ask("ALTER SYSTEM SET ssl = on")
            origin.ask("ALTER SYSTEM SET listen_addresses = '127.0.0.1,127.0.0.2'")
            pathlib.Path(origin.dir, "pg_hba.conf").write_text("host all silt all trust\nhostssl all feeder all password\n")
            origin.restart("fast")
            client, create = cluster.connect(), f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR ALL TABLES"
            assert "sslrootcert" in refusal(client, create.replace("127.0.0.1", "127.0.0.2")), "the password went to another name"
            said = refusal(client, create)
            assert not said, said
            expect_mirror(client, origin.owner(), "t")
