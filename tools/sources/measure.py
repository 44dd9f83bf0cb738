"""Times sources against a PostgreSQL that it starts, and checks their rows.

    .venv/bin/python tools/sources/measure.py target/release/silt copy|delay|rate|many

copy    copies a table of two integers, and then follows one transaction that updates a tenth of it
delay   times single rows from PostgreSQL's commit until a query of Silt sees them, under pgbench
rate    times Silt and pg_recvlogical over the same backlog, one after the other
many    follows many sources at once, and reports what they cost
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import psycopg

BALANCES = "SELECT count(*), sum(abalance), sum(aid::bigint * abalance) FROM pgbench_accounts"
Connection = psycopg.Connection[tuple[Any, ...]]


def run(*line: object, user: str | None = None) -> str:
    return subprocess.run([str(word) for word in line], check=True, stdout=subprocess.PIPE, text=True, user=user, cwd="/").stdout


def row(connection: Connection, sql: str) -> tuple[Any, ...]:
    return connection.execute(sql).fetchall()[0]


class Rig:
    def __init__(self, options: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        self.options, self.stack = options, stack
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        shutil.chown(self.folder, "postgres")
        self.url = self.start_postgres(0, "512MB")
        stack.callback(run, options.silt, "down", "--now", "--dir", self.folder / "silt")
        run(options.silt, "up", "--dir", self.folder / "silt", "--port", options.port, "--query-memory=2GiB", "--delta-memory=2GiB")
        self.origin = psycopg.connect(self.url, autocommit=True)
        self.silt = psycopg.connect(f"postgres://silt@127.0.0.1:{options.port}/silt", autocommit=True)

    def start_postgres(self, number: int, buffers: str, segment_mib: int = 16) -> str:
        port, data = self.options.port + 999 - number, self.folder / f"postgres-{number}"
        settings = f"-p {port} -k '' -c wal_level=logical -c fsync=off -c shared_buffers={buffers}"
        settings += f" -c max_replication_slots={2 * self.options.per_server} -c max_wal_senders={2 * self.options.per_server}"
        control = self.options.postgres / "pg_ctl", "-D", data, "-l", data / "log", "-o", settings, "-m", "immediate"
        run(self.options.postgres / "initdb", "-D", data, "-A", "trust", "--no-sync", f"--wal-segsize={segment_mib}", user="postgres")
        run(*control, "start", user="postgres")
        self.stack.callback(run, *control, "stop", user="postgres")
        return f"postgres://postgres@127.0.0.1:{port}/postgres"

    def pgbench(self, *arguments: object, url: str = "") -> subprocess.Popen[bytes]:
        return subprocess.Popen([self.options.postgres / "pgbench", *map(str, arguments), url or self.url], stdout=subprocess.DEVNULL)

    def fill(self, accounts: int) -> None:
        run(self.options.postgres / "pgbench", "-iq", "-s", accounts // 100_000, self.url)
        self.origin.execute("ALTER TABLE pgbench_history ADD id bigserial PRIMARY KEY; CREATE TABLE probe (id int PRIMARY KEY)")

    def seconds_until(self, condition: str, pause: float = 0.02) -> float:
        began = time.monotonic()
        while not row(self.silt, condition)[0]:
            if time.monotonic() > began + self.options.patience:
                raise TimeoutError(self.silt.execute("SELECT state, error, count(*) FROM silt.sources GROUP BY 1, 2").fetchmany(9))
            time.sleep(pause)
        return time.monotonic() - began

    def mirror(self, *sources: tuple[str, str]) -> float:
        began = time.monotonic()
        for at, (url, tables) in enumerate([(self.url, "ALL TABLES"), *sources]):
            self.silt.execute(f"CREATE SOURCE s{at} FROM POSTGRES '{url}' FOR {tables} WITH (unlimited_wal = true)")
        self.seconds_until("SELECT bool_and(state = 'following') FROM silt.sources", 0.1)
        return time.monotonic() - began

    def probe(self) -> str:
        """Commits a row, and returns the query that looks for it."""
        [number] = row(self.origin, "INSERT INTO probe SELECT coalesce(max(id), 0) + 1 FROM probe RETURNING id")
        return f"SELECT count(*) FROM probe WHERE id = {number}"

    def delays(self, load: subprocess.Popen[bytes], probe: Callable[[], str]) -> str:
        found = []
        while load.poll() is None:
            found.append(1000 * self.seconds_until(probe(), 0.001))
            time.sleep(random.random() / 20)
        found.sort()
        return f"delay p50 {found[len(found) // 2]:.0f} ms, p99 {found[len(found) * 99 // 100]:.0f} ms, worst {found[-1]:.0f} ms, of {len(found)}"

    def check(self, query: str) -> None:
        self.seconds_until(self.probe())
        if row(self.silt, query) != row(self.origin, query):
            raise SystemExit(f"{query} gives {row(self.silt, query)}, and not {row(self.origin, query)}")

    def nodes(self) -> list[dict[str, Any]]:
        return list(json.loads(run(self.options.silt, "status", "--json", "--dir", self.folder / "silt"))["nodes"])

    @contextlib.contextmanager
    def cost(self) -> Iterator[None]:
        def cpu_seconds(pid: int) -> float:
            return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")

        nodes = self.nodes()
        before = {node["pid"]: cpu_seconds(node["pid"]) for node in nodes}
        postmasters = {file.read_text().split()[0] for file in self.folder.glob("postgres-*/postmaster.pid")}

        def servers_cpu_seconds() -> float:
            total = 0.0
            for pid in run("ps", "-o", "pid=", "--ppid", ",".join(postmasters)).split():
                with contextlib.suppress(OSError):
                    total += cpu_seconds(int(pid))
            return total

        servers_before = servers_cpu_seconds()
        yield
        print(f"  PostgreSQL's lasting processes: {servers_cpu_seconds() - servers_before:.1f} CPU s")
        for role in "query", "log", "delta":
            pids = [node["pid"] for node in nodes if node["role"] == role]
            peak = max(int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) for pid in pids)
            print(f"  {role} nodes: {sum(cpu_seconds(pid) - before[pid] for pid in pids):.1f} CPU s, at most {peak >> 10} MiB each")


def copy(rig: Rig) -> None:
    rig.origin.execute(f"""CREATE TABLE pgbench_accounts AS SELECT generate_series(1, {rig.options.rows}) AS aid, 0 AS abalance;
        ALTER TABLE pgbench_accounts ADD PRIMARY KEY (aid); CREATE TABLE probe (id int PRIMARY KEY)""")
    rig.origin.execute("ANALYZE")
    with rig.cost():
        print(f"copied {rig.options.rows} rows in {rig.mirror():.1f} s")
    rig.check(BALANCES)
    rig.origin.execute(f"UPDATE pgbench_accounts SET abalance = aid % 97 WHERE aid <= {rig.options.rows // 10}")
    with rig.cost():
        print(f"followed a transaction of {rig.options.rows // 10} rows in {rig.seconds_until(rig.probe()):.1f} s")
    rig.check(BALANCES)
    print("rows copied in all:", *row(rig.silt, "SELECT rows_copied FROM silt.sources"))


def delay(rig: Rig) -> None:
    rig.fill(1_000_000)
    rig.mirror()
    for _ in range(3):
        print(rig.delays(rig.pgbench("-n", "-c4", "-Mprepared", "-R1000", "-T20"), rig.probe))
    rig.check(BALANCES)


def rate(rig: Rig) -> None:
    rig.fill(1_000_000)
    rig.mirror()
    [publication] = row(rig.origin, "SELECT pubname FROM pg_publication")
    for kind in ["pgbench", "updates of 1,000 rows"] * 3:
        rig.silt.execute("ALTER SOURCE s0 PAUSE")
        [start] = row(rig.silt, "SELECT sequence FROM silt.sources")
        if kind == "pgbench":
            rig.pgbench("-n", "-c4", "-j4", "-Mprepared", "-t25000").wait()
        else:
            for first in range(1, 500_000, 1000):
                rig.origin.execute(f"UPDATE pgbench_accounts SET abalance = abalance + 1 WHERE aid BETWEEN {first} AND {first + 999}")
        arrived = rig.probe()
        # A copy of the slot has the same log to read before it has anything to send.
        sql = "SELECT pg_current_wal_lsn(), pg_copy_logical_replication_slot(slot_name, 'peer') FROM pg_replication_slots"
        end, _ = row(rig.origin, sql)
        positions = f"--startpos={start >> 32:X}/{start & 0xFFFFFFFF:X}", f"--endpos={end}"
        plugin = "-o", "proto_version=1", "-o", f"publication_names={publication}"
        began = time.monotonic()
        run(rig.options.postgres / "pg_recvlogical", "-d", rig.url, "--start", "-Speer", "-f/dev/null", "-F0", *positions, *plugin)
        peer_seconds = time.monotonic() - began
        rig.origin.execute("SELECT pg_drop_replication_slot('peer')")
        with rig.cost():
            rig.silt.execute("ALTER SOURCE s0 RESUME")
            print(f"{kind}: pg_recvlogical {peer_seconds:.2f} s, Silt {rig.seconds_until(arrived):.2f} s")
    rig.check(BALANCES)


def many(rig: Rig) -> None:
    """Each source of a server decodes all of its log, so the sources are spread over many."""
    # Their 1,600 processes would crowd Silt off any core that they shared with it.
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[len(cores) // 4 :])
    seconds, urls = 20, [rig.start_postgres(1 + at, "4MB", 1) for at in range(rig.options.sources // rig.options.per_server)]
    os.sched_setaffinity(0, cores)
    rig.origin.execute("CREATE TABLE probe (id int PRIMARY KEY)")
    servers = {url: psycopg.connect(url, autocommit=True) for url in urls}
    tables = [(url, f"t{server}_{at}") for server, url in enumerate(urls) for at in range(rig.options.per_server)]
    for url, table in tables:
        servers[url].execute(f"CREATE TABLE {table} (id int PRIMARY KEY, n int); INSERT INTO {table} SELECT generate_series(0, 999), 0")
    with rig.cost():
        print(f"{len(tables)} sources were made and copied in {rig.mirror(*((url, f'TABLES ({name})') for url, name in tables)):.1f} s")
    with rig.cost():
        time.sleep(seconds)
        print(f"idle for {seconds} s")
    script = rig.folder / "script.sql"
    script.write_text(f"""\\set t random_exponential(0, {rig.options.per_server - 1}, 3)
        \\set at random_exponential(0, 990, 3)
        UPDATE :prefix:t SET n = n + 1 WHERE id BETWEEN :at AND :at + 9""")
    marks = itertools.count(-1, -1)

    def probe() -> str:
        (url, table), mark = random.choice(tables), next(marks)
        servers[url].execute(f"INSERT INTO {table} VALUES ({mark}, 0)")
        return f"SELECT count(*) FROM {table} WHERE id = {mark}"

    earlier_changes = 0
    for _ in range(3):
        with rig.cost():
            options = "-n", "-f", script, "-R", rig.options.changes / 10 / len(urls), "-T", seconds
            loads = [rig.pgbench(*options, f"-Dprefix=t{server}_", url=url) for server, url in enumerate(urls)]
            print(rig.delays(loads[-1], probe))
            for load in loads:
                load.wait()
        changes = 0
        for url, table in tables:
            total, weighted = row(servers[url], f"SELECT sum(n), sum(n * id) FROM {table}")
            rig.seconds_until(f"SELECT sum(n * id) = {weighted} FROM {table}")
            changes += total
        print(f"that was {(changes - earlier_changes) // seconds} changes a second for {seconds} s")
        earlier_changes = changes


def main() -> None:
    runs = {function.__name__: function for function in (copy, delay, rate, many)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("silt", type=os.path.abspath)
    parser.add_argument("run", choices=runs)
    parser.add_argument("--postgres", type=Path, default=Path("/usr/lib/postgresql/15/bin"), help="the folder of its programs")
    parser.add_argument("--port", type=int, default=16000, help="the first of 1,000")
    parser.add_argument("--rows", type=int, default=50_000_000, help="for copy")
    parser.add_argument("--sources", type=int, default=800, help="for many")
    parser.add_argument("--per-server", type=int, default=8, help="sources of each PostgreSQL, for many")
    parser.add_argument("--changes", type=int, default=40_000, help="a second, for many")
    parser.add_argument("--patience", type=int, default=600, help="in seconds, for each step")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        runs[options.run](Rig(options, stack))


if __name__ == "__main__":
    main()
