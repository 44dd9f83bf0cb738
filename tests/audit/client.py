"""A client that writes down everything it does. Each is one process, and picks a node at random for each operation."""

import contextlib
import json
import random
import signal
import time

import psycopg

from history import Op

PATIENCE_S = 120


class Hung(Exception):
    pass


def give_up(*_):
    raise Hung(f"no answer in {PATIENCE_S} s")


def connect(address):
    host, port = address.rsplit(":", 1)
    # Keepalives tell a machine that lost power from a node that does not answer.
    return psycopg.connect(
        host=host,
        port=port,
        user="silt",
        dbname="silt",
        autocommit=True,
        connect_timeout=3,
        keepalives_idle=2,
        keepalives_interval=1,
        keepalives_count=10,
    )


class Client:
    def __init__(self, name, options, deadline):
        self.name, self.options, self.deadline = name, options, deadline
        self.random = random.Random(f"{options.seed} {name}")
        self.file = open(options.record / f"{name}.jsonl", "a", buffering=1)
        self.connections = {}
        signal.signal(signal.SIGALRM, give_up)

    def rounds(self, pause_s=0.0):
        """Counts from 1 until the deadline. There is always a first round, so a late reader reads once."""
        n = 1
        yield n
        while time.monotonic() < self.deadline:
            time.sleep(pause_s + self.options.pause)
            n += 1
            yield n

    def pick(self):
        while True:
            address = self.random.choice(self.options.nodes)
            try:
                if address not in self.connections:
                    self.connections[address] = connect(address)
                return address
            except psycopg.OperationalError:
                if time.monotonic() > self.deadline + PATIENCE_S:
                    raise
                time.sleep(0.05)

    @contextlib.contextmanager
    def operation(self, kind, node=None, **fields):
        """Records the block as one operation. A failure ends the block, and is its outcome."""
        node = node or self.pick()
        self.db, self.at_stake = self.connections[node], False
        op = Op(kind=kind, client=self.name, node=node, outcome="ok", code=None, start=time.monotonic(), **fields)
        signal.alarm(PATIENCE_S)
        try:
            yield op
        except (psycopg.Error, Hung) as error:
            broken = "hung" if isinstance(error, Hung) else "broken"
            op.code, op.message = getattr(error, "sqlstate", None) or broken, str(error)[:300]
            unknown = op.code in ("40003", broken) or self.db.broken
            op.outcome = "unknown" if unknown and self.at_stake else "refused"
        signal.alarm(0)
        op.end = time.monotonic()
        self.file.write(json.dumps(vars(op), default=int) + "\n")
        if op.outcome != "ok":
            self.connections.pop(node).close()
            time.sleep(0.05)

    def run(self, sql, values=None):
        return self.db.execute(sql, values).rowcount

    def query(self, sql, values=None):
        return self.db.execute(sql, values, binary=self.random.random() < 0.5).fetchall()

    def copy(self, target, rows):
        with self.db.cursor().copy(f"COPY {target} FROM STDIN") as copy:
            for row in rows:
                copy.write_row(row)

    def commit(self, sql="COMMIT", values=None):
        """Sends the statement that may make the operation take effect."""
        self.at_stake = True
        return self.run(sql, values)
