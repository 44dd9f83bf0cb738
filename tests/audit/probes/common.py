"""How a probe is declared, and how it asks a question and judges the answer."""

import contextlib
import itertools
import os
import re
import subprocess

import psycopg

PROBES = []


def probe(*options):
    return lambda function: PROBES.append((function, options))


def answer(db, sql, data=None):
    """Rows, a command tag, or `!` and the error."""
    try:
        cursor = db.cursor()
        if data is None:
            cursor.execute(sql, prepare=False)
        else:
            with cursor.copy(sql) as copy:
                copy.write(data)
        return repr(cursor.fetchall()) if cursor.description and data is None else cursor.statusmessage
    except psycopg.Error as error:
        return f"!{error.sqlstate} {error}"


def expect(got, wanted):
    matches = re.match(f"!({wanted[1:]})", got) if wanted.startswith("!") else got == wanted
    assert matches if wanted else not got.startswith("!"), f"wanted {wanted or 'success'}, got {got}"


def fill(db, rows=100_000):
    db.execute("CREATE TABLE t (k BIGINT PRIMARY KEY, x TEXT)")
    db.execute(f"INSERT INTO t SELECT k, md5(k::text) FROM generate_series(1, {rows}) k")


@contextlib.contextmanager
def added_query_node(cluster, *options, **environment):
    """Runs `silt node` beside the cluster's own nodes. It yields the process and its SQL port."""
    port = int(cluster.nodes("query")[0]["sql"].split(":")[1]) + 990
    line = {"--role": "query", "--name": "added", "--memory": "1GiB", "--store": "s3://silt", "--data-dir": f"{cluster.folder}/added"}
    line |= {"--listen": f"127.0.0.1:{port + 1}", "--http-listen": f"127.0.0.1:{port + 2}", "--sql-listen": f"127.0.0.1:{port}"}
    line |= {"--join": ",".join(node["rpc"] for node in cluster.nodes("log")), **dict(zip(options[::2], options[1::2]))}
    keys = {"AWS_ACCESS_KEY_ID": "silt", "AWS_SECRET_ACCESS_KEY": "silt", "AWS_REGION": "us-east-1"}
    environment = os.environ | keys | {"AWS_ENDPOINT_URL": cluster.status()["emulator"]["url"]} | environment
    with subprocess.Popen([cluster.binary, "node", *itertools.chain(*line.items())], env=environment, stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process, port
        finally:
            process.kill()
