"""Times a large result on its way to each client, from PostgreSQL and from each build of Silt in turn, and compares the rows.

    .venv/bin/python tools/results/measure.py target/release/silt [ANOTHER_BUILD]…

ADBC is left out unless adbc-driver-postgresql is installed. A client whose own CPU time is near the wait is the limit.
"""

import argparse
import contextlib
import functools
import importlib.util
import os
import resource
import shutil
import socket
import statistics
import struct
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import psycopg

TABLE = """CREATE TABLE sales (sale_id bigint PRIMARY KEY, customer_id bigint, region text, sold_at timestamp, quantity int,
    price numeric(12, 2), url text)"""
FILL = """INSERT INTO sales SELECT i, 1e6 * random() ^ 4, 'region-' || floor(50 * random() ^ 2), timestamp '2025-01-01' + random() * interval '1 year',
    1 + 9 * random(), 500 * random(), 'https://shop.example/c' || i % 100 || '/' || md5(random()::text) FROM generate_series(1, {}) i"""
QUERY = "SELECT * FROM sales"
# A client returns what gives its rows, so that they are compared outside its time.
Rows = Callable[[], Iterable[Any]]


def url(port: int) -> str:
    return f"postgresql://silt@127.0.0.1:{port}/silt"


def run(*line: object, user: str | None = None) -> None:
    subprocess.run([str(word) for word in line], check=True, stdout=subprocess.DEVNULL, user=user, cwd="/")


def bare_socket(port: int) -> Rows:
    """It parses nothing, and so shows the server's own limit."""
    buffer = bytearray(1 << 20)
    with socket.create_connection(("127.0.0.1", port)) as server:
        for tag, body in (b"", b"\0\3\0\0user\0silt\0database\0silt\0\0"), (b"Q", QUERY.encode() + b"\0"):
            server.sendall(tag + struct.pack("!i", len(body) + 4) + body)
            last = b""
            while not last.endswith(b"Z\0\0\0\5I"):
                if not (count := server.recv_into(buffer)):
                    raise ConnectionError("the server has gone")
                last = last[-6:] + buffer[max(0, count - 6) : count]
    return list


def psql(file: Path, sql: str, port: int) -> Rows:
    run("psql", "-XqAt", url(port), "-o", file, "-c", sql)
    return lambda: file.read_bytes().splitlines()


def with_psycopg(port: int, binary: bool, makes_tuples: bool) -> Rows:
    with psycopg.connect(url(port), autocommit=True) as connection:
        cursor = connection.execute(QUERY, binary=binary)
        rows = cursor.fetchall() if makes_tuples else []
    return lambda: rows


def adbc(port: int) -> Rows:
    with importlib.import_module("adbc_driver_postgresql.dbapi").connect(url(port)) as connection, connection.cursor() as cursor:
        cursor.execute(QUERY)
        table = cursor.fetch_arrow_table()
    return lambda: zip(*table.to_pydict().values(), strict=True)


def start(options: argparse.Namespace, stack: contextlib.ExitStack, folder: Path) -> dict[str, int]:
    """Returns each server's port, once they all have the same rows."""
    shutil.chown(folder, "postgres")
    data, ports = folder / "postgres", {"PostgreSQL": options.port + 999}
    control = options.postgres / "pg_ctl", "-D", data, "-l", data / "log", "-m", "immediate"
    run(options.postgres / "initdb", "-D", data, "-U", "silt", "-A", "trust", "--no-sync", user="postgres")
    run(*control, "-o", f"-p {ports['PostgreSQL']} -k '' -c fsync=off -c shared_buffers=1GB", "start", user="postgres")
    stack.callback(run, *control, "stop", user="postgres")
    run(options.postgres / "createdb", "-h", "127.0.0.1", "-p", ports["PostgreSQL"], "-U", "silt", "silt")
    steps = TABLE, FILL.format(options.rows), "VACUUM ANALYZE", f"\\copy sales TO {folder}/rows"
    run("psql", "-X", url(ports["PostgreSQL"]), *(f"--command={step}" for step in steps))
    for at, silt in enumerate(options.silt):
        port = ports[silt] = options.port + 1000 * at
        stack.callback(run, silt, "down", "--now", "--dir", folder / str(at))
        run(silt, "up", "--dir", folder / str(at), "--port", port, "--query-memory=2GiB", "--delta-memory=1GiB")
        run("psql", "-X", url(port), "-c", TABLE, "-c", f"\\copy sales FROM {folder}/rows", "-c", "CHECKPOINT")
    return ports


def cpu_seconds() -> float:
    return sum(sum(resource.getrusage(who)[:2]) for who in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))


def compare(name: str, client: Callable[[int], Rows], ports: dict[str, int], runs: int) -> None:
    if len({sum(map(hash, client(port)())) for port in ports.values()}) > 1:
        raise SystemExit(f"{name} gets different rows")
    times: dict[str, list[tuple[float, float]]] = {server: [] for server in ports}
    for server, port in list(ports.items()) * runs:
        began, cpu_before = time.monotonic(), cpu_seconds()
        rows = client(port)
        times[server].append((1000 * (time.monotonic() - began), 1000 * (cpu_seconds() - cpu_before)))
        del rows
    print(name)
    for server, pairs in times.items():
        waits, cpus = zip(*pairs, strict=True)
        spread = f"{statistics.median(waits):6.1f} ms ({min(waits):.1f} to {max(waits):.1f})"
        print(f"  {spread}, the client's CPU {statistics.median(cpus):.0f} ms: {server}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("silt", type=os.path.abspath, nargs="+")
    parser.add_argument("--postgres", type=Path, default=Path("/usr/lib/postgresql/15/bin"), help="the folder of its programs")
    parser.add_argument("--port", type=int, default=16000, help="the first of 1,000 for each build")
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--only", default="", help="time only the clients that have this in their names")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        clients: dict[str, Callable[[int], Rows]] = {"a bare socket": bare_socket}
        for sql in QUERY, f"COPY ({QUERY}) TO STDOUT", f"COPY ({QUERY}) TO STDOUT (FORMAT csv)":
            clients[f"psql, {sql}"] = functools.partial(psql, folder / "output", sql)
        for call in "execute", "fetchall":
            for form in "text", "binary":
                clients[f"psycopg's {call}, in {form}"] = functools.partial(with_psycopg, binary=form == "binary", makes_tuples=call == "fetchall")
        if importlib.util.find_spec("adbc_driver_postgresql"):
            clients["ADBC"] = adbc
        ports = start(options, stack, folder)
        for name, client in clients.items():
            if options.only in name:
                compare(name, client, ports, options.runs)


if __name__ == "__main__":
    main()
