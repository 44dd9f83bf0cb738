#!/usr/bin/env python3
"""Times analysts' everyday queries on Silt and on DuckDB.

    taskset -c 0-11 make everyday OPTIONS="--query-nodes 4"

Both engines get the same rows, in the same order, and the cores that this process may use. They never run a query at the
same time. A time is the median of --runs runs, after one that is not timed. Every answer is checked against DuckDB's, and a
wrong one or an error makes it exit with 1.
"""

import argparse
import concurrent.futures
import contextlib
import decimal
import functools
import math
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import duckdb
import psycopg

from sales import CLIFFS, COLD, EXPORT, ORDINARY, SCHEMA, generators

Rows = Sequence[Sequence[Any]]
Duck = duckdb.DuckDBPyConnection
LOADED_AT_ONCE = 10**6


@dataclass
class Timing:
    name: str
    ours: list[float]
    theirs: list[float]
    is_right: bool

    @property
    def ratio(self) -> float:
        return statistics.median(self.ours) / statistics.median(self.theirs)

    def __str__(self) -> str:
        ours, worst, theirs = statistics.median(self.ours) * 1e3, max(self.ours) * 1e3, statistics.median(self.theirs) * 1e3
        return f"{self.name:<24}{ours:>10.0f}{worst:>8.0f}{theirs:>12.0f}{self.ratio:>8.2f}  {'right' if self.is_right else 'WRONG'}"


@dataclass
class Silt:
    options: argparse.Namespace
    folder: Path

    def command(self, verb: str, *words: object) -> None:
        subprocess.run([self.options.binary, verb, "--dir", self.folder, *map(str, words)], check=True, stdout=subprocess.DEVNULL)

    def up(self) -> None:
        nodes = self.options.query_nodes
        memory = ["--query-memory", f"{self.options.gibibytes * 1024 // nodes}MiB", "--delta-memory", "4GiB"]
        self.command("up", "--store", "emulator", "--port", self.options.port, "--query-nodes", nodes, *memory)

    def address(self) -> str:
        return f"host=127.0.0.1 port={self.options.port} user=silt dbname=silt"

    def connect(self) -> psycopg.Connection[Any]:
        connection = psycopg.connect(self.address(), autocommit=True, prepare_threshold=None)
        connection.execute("SET silt.reuse_aggregates = off; SET statement_timeout = '60s'")
        return connection

    def load(self, table: str, path: Path) -> None:
        statement = f"COPY {table} FROM STDIN (FORMAT csv)"
        with self.connect() as connection, connection.cursor().copy(statement) as copy, open(path, "rb") as file:
            while piece := file.read(1 << 20):
                copy.write(piece)

    def restart_with_empty_caches(self) -> None:
        self.command("down")
        for node in self.folder.glob("query-*"):
            shutil.rmtree(node)
        self.up()


def same(ours: Rows, theirs: Rows) -> bool:
    """Exact, except where DuckDB answers with a float, as it does for a quotient of decimals."""

    def equal(a: object, b: object) -> bool:
        if isinstance(b, float) and isinstance(a, (float, decimal.Decimal)):
            return math.isclose(a, b, rel_tol=1e-9)
        return a == b

    return len(ours) == len(theirs) and all(len(a) == len(b) and all(map(equal, a, b)) for a, b in zip(ours, theirs))


def rows_of(connection: Any, sql: str) -> Rows:
    return list(connection.execute(sql).fetchall())


def timed(work: Callable[[], Any]) -> tuple[float, Any]:
    began = time.perf_counter()
    result = work()
    return time.perf_counter() - began, result


def measure(work: Callable[[], Any], runs: int) -> tuple[list[float], list[Any]]:
    """The seconds of the runs that count, and the answers of all. A query that takes over ten seconds is run only once."""
    first = timed(work)
    counted = [first] if first[0] > 10 else [timed(work) for _ in range(runs)]
    return [seconds for seconds, _ in counted], [answer for _, answer in [first, *counted]]


def open_duckdb(folder: Path, options: argparse.Namespace) -> Duck:
    cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    duck = duckdb.connect(str(folder / "duck.db"), config={"threads": cores, "memory_limit": f"{options.gibibytes / 2}GiB"})
    duck.execute("SET enable_progress_bar = false")
    return duck


def load(silt: Silt, duck: Duck, folder: Path) -> None:
    def copy(table: str, first: int) -> None:
        path, rows = folder / f"{table}-{first}.csv", f"FROM {table} WHERE rowid >= {first} AND rowid < {first + LOADED_AT_ONCE}"
        duck.cursor().execute(f"COPY ({rows}) TO '{path}' (HEADER false)")
        silt.load(table, path)
        path.unlink()

    with silt.connect() as connection, concurrent.futures.ThreadPoolExecutor(4) as pool:
        for table, select in generators(silt.options.rows).items():
            duck.execute(f"CREATE TABLE {table} AS {select}")
            connection.execute(f"CREATE TABLE {table} {SCHEMA[table]}")
            count = rows_of(duck, f"SELECT count(*) FROM {table}")[0][0]
            list(pool.map(functools.partial(copy, table), range(0, count, LOADED_AT_ONCE)))
        connection.execute("SET statement_timeout = 0")
        connection.execute("CHECKPOINT")
        duck.execute("CHECKPOINT")


def compare_cold(silt: Silt, duck: Duck) -> Timing:
    """It comes before any other query, because a node that starts loads the columns that queries have been reading.

    Silt reads the emulator, which has S3's latency. DuckDB opens a local file that the kernel has cached, so it is favoured.
    """
    silt.restart_with_empty_caches()
    with silt.connect() as connection:
        ours, answer = timed(lambda: rows_of(connection, COLD))
    theirs, expected = timed(lambda: rows_of(duck, COLD))
    return Timing("cold_scan", [ours], [theirs], same(answer, expected))


def compare_warm(silt: Silt, duck: Duck, name: str, sql: str) -> Timing:
    theirs, expected = measure(lambda: rows_of(duck, sql), silt.options.runs)
    try:
        with silt.connect() as connection:
            ours, answers = measure(lambda: rows_of(connection, sql), silt.options.runs)
    except psycopg.Error as error:
        print(f"{name}: {error}", file=sys.stderr)
        return Timing(name, [math.inf], theirs, False)
    return Timing(name, ours, theirs, all(same(answer, expected[0]) for answer in answers))


def compare_export(silt: Silt, duck: Duck, folder: Path) -> Timing:
    """Each writes a CSV file. psql is the client, because Python would spend longer on a million messages than Silt does."""
    files = folder / "silt.csv", folder / "duckdb.csv"
    psql = ["psql", "-Xq", silt.address(), "-o", str(files[0]), "-c", f"COPY ({EXPORT}) TO STDOUT (FORMAT csv)"]
    ours, _ = measure(lambda: subprocess.run(psql, check=True), silt.options.runs)
    theirs, _ = measure(lambda: duck.execute(f"COPY ({EXPORT}) TO '{files[1]}' (HEADER false)"), silt.options.runs)
    our_lines, their_lines = (sorted(file.read_bytes().splitlines()) for file in files)
    for file in files:
        file.unlink()
    return Timing("export_million", ours, theirs, our_lines == their_lines)


def compare(silt: Silt, duck: Duck, folder: Path, is_new: bool) -> Iterator[Timing]:
    def is_wanted(name: str) -> bool:
        return not silt.options.only or name in silt.options.only or (name in CLIFFS and "cliffs" in silt.options.only)

    if is_new and is_wanted("cold_scan"):
        yield compare_cold(silt, duck)
    yield from (compare_warm(silt, duck, name, sql) for name, sql in (ORDINARY | CLIFFS).items() if is_wanted(name))
    if is_wanted("export_million"):
        yield compare_export(silt, duck, folder)


def summarise(title: str, timings: list[Timing]) -> None:
    if timings:
        worst, mean = max(timings, key=lambda it: it.ratio), statistics.geometric_mean(it.ratio for it in timings)
        print(f"{title}: geometric mean {mean:.2f}, worst {worst.ratio:.2f} ({worst.name})")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--rows", type=int, default=10_000_000, help="of the largest table")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--port", type=int, default=18000, help="the first of a thousand")
    parser.add_argument("--query-nodes", type=int, default=1)
    parser.add_argument("--gibibytes", type=int, default=16, help="of memory, for all the query nodes together; DuckDB's queries get half")
    names = [*ORDINARY, *CLIFFS, "cliffs", "cold_scan", "export_million"]
    parser.add_argument("--only", nargs="+", choices=names, metavar="QUERY", help="names from sales.py, or `cliffs` for all of those")
    parser.add_argument("--keep", type=Path, metavar="FOLDER", help="keep the data here for later runs, which have no cold scan")
    options = parser.parse_args()

    timings = []
    with contextlib.ExitStack() as stack:
        folder = Path(options.keep or stack.enter_context(tempfile.TemporaryDirectory())).resolve()
        folder.mkdir(parents=True, exist_ok=True)
        silt = Silt(options, folder / "cluster")
        is_new = not silt.folder.exists()
        stack.callback(silt.command, "down")
        silt.up()
        if is_new:
            with open_duckdb(folder, options) as duck:
                load(silt, duck, folder)
        print(f"{'query':<24}{'Silt, ms':>10}{'worst':>8}{'DuckDB, ms':>12}{'ratio':>8}  answer")
        for timing in compare(silt, stack.enter_context(open_duckdb(folder, options)), folder, is_new):
            print(timing, flush=True)
            timings.append(timing)
    summarise("ordinary warm queries", [it for it in timings if it.name not in CLIFFS and it.name != "cold_scan"])
    summarise("cliffs", [it for it in timings if it.name in CLIFFS])
    return 0 if all(it.is_right for it in timings) else 1


if __name__ == "__main__":
    sys.exit(main())
