"""Holds statements after they have taken their snapshots, so that others can write in the middle of them.

A statement that has `gate.condition` cannot go on while that gate is shut. In Silt it reads a table that only the store has, and
the store is out. In PostgreSQL it waits for an advisory lock.
"""

import contextlib
import itertools
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Self

import psycopg

from harness import Cluster, Postgres, outcome, until

later = ThreadPoolExecutor(64).submit


class GatedCluster(Cluster):
    """Only the first query node's statements are held. Nothing is folded, so nothing else needs the store."""

    def __init__(self, *options: object, gates: int = 1) -> None:
        # A node would otherwise soon copy the files of all small tables, and so open the gates.
        cold = "--store=emulator", "--calm", "--set=engine.warming.top_up_interval=4h"
        super().__init__("--query-nodes", 2, "--query-memory", "1GiB", "--delta-memory", "1GiB", *cold, *options)
        self.unused = [f"gate{number}" for number in range(gates)]

    def __enter__(self) -> Self:
        super().__enter__()
        self.watcher = self.connect(0)
        self.watcher.execute("; ".join(f"CREATE TABLE {gate} (g INT); INSERT INTO {gate} VALUES (1), (3)" for gate in self.unused))
        self.watcher.execute("CHECKPOINT")
        self.watcher.execute("ALTER SYSTEM SET folding = off")
        return self

    def gate(self) -> "SiltGate":
        return SiltGate(self, self.unused.pop())


def check_held(statements: list[Future]) -> None:
    if passed := [it.result() for it in statements if it.done()]:
        raise RuntimeError(f"{len(passed)} statements got past the gate, with {passed}")


class SiltGate:
    """It can be shut only once, since its rows are then cached."""

    def __init__(self, cluster: GatedCluster, table: str) -> None:
        self.cluster = cluster
        self.condition = f"(SELECT sum(g * g) FROM public.{table}) = 10"

    @contextlib.contextmanager
    def holding(self, statements: list[tuple[psycopg.Connection, str]]) -> Iterator[list[Future]]:
        self.cluster.store_faults(outage=True)
        try:
            held = [later(outcome, *statement) for statement in statements]
            pids = {connection.info.backend_pid for connection, _ in statements}

            def are_all_running() -> bool:
                check_held(held)
                return pids <= {pid for (pid,) in self.cluster.watcher.execute("SELECT connection FROM silt.queries")}

            until(are_all_running, what="the statements to reach the gate")
            yield held
            check_held(held)
        finally:
            self.cluster.store_faults()


class PostgresGate:
    numbers = itertools.count()

    def __init__(self, server: Postgres) -> None:
        self.keeper = server.connect()
        self.number = next(self.numbers)
        self.condition = f"(SELECT pg_advisory_xact_lock_shared({self.number})::text) = ''"

    @contextlib.contextmanager
    def holding(self, statements: list[tuple[psycopg.Connection, str]]) -> Iterator[list[Future]]:
        self.keeper.execute(f"SELECT pg_advisory_lock({self.number})")
        try:
            held = [later(outcome, *statement) for statement in statements]
            for (connection, _), running in zip(statements, held, strict=True):
                self.settle(connection.info.backend_pid, running)
            yield held
        finally:
            self.keeper.execute(f"SELECT pg_advisory_unlock({self.number})")

    def settle(self, pid: int, running: Future) -> None:
        """Returns once a session has finished, or waits for a lock."""
        while not running.done() and not self.keeper.execute(f"SELECT pg_blocking_pids({pid})").fetchall()[0][0]:
            with contextlib.suppress(TimeoutError):
                running.result(0.002)
