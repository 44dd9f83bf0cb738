"""A source's connection, with libpq as the judge of each URL."""

import itertools
import pathlib
import shutil
import subprocess

import psycopg

from harness import SILT, Cluster, case, outcome
from sources import Origin, expect_mirror

MODES = "disable", "allow", "prefer", "require", "verify-ca", "verify-full"


def libpq_connects(url):
    try:
        psycopg.connect(url).close()
    except psycopg.OperationalError:
        return False
    return True


@case
def each_sslmode_lets_in_what_libpq_does():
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
        extras = "", f"&sslrootcert={right}/ca.crt", f"&sslrootcert={wrong}/ca.crt", identity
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
                assert (said == "CREATE SOURCE") == libpq_connects(url), f"with {rule}, {url} gave {said}"
        assert verdicts == {"CREATE SOURCE", "08001", "22023"}, verdicts

        client.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}?sslmode=verify-full{extras[1]}' FOR ALL TABLES")
        expect_mirror(client, origin.owner(), "t")
        origin.ask("INSERT INTO t SELECT i, repeat('x', 1000) FROM generate_series(1, 3000) i")
        expect_mirror(client, origin.owner(), "t")
