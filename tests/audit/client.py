"""A client that writes down everything it does. Each is one process, and picks a node at random for each operation."""

import contextlib
import json
import os
import random
import signal
import socket
import struct
import time

import psycopg

from history import Op

PATIENCE_S = 120
# A machine whose kernel acknowledges nothing for this long is gone. The keepalives below take as long to say so.
VANISHED_AFTER_S = 12


class Hung(Exception):
    pass


def has_vanished(connection):
    """Whether the other machine has stopped acknowledging what is sent to it.

    Keepalives are not sent while there are unacknowledged bytes, so they miss a request to a machine that is gone.
    `tcp_user_timeout` would catch that, but it also breaks the connection to a live node that has stopped reading a large
    request, and would so hide a hang. The kernel of such a node, or of a paused one, goes on answering every probe.
    """
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 60)
    retransmissions, unanswered_probes, since_last_ack_ms = struct.unpack("=2xBB52xI", info)
    return since_last_ack_ms > VANISHED_AFTER_S * 1000 and max(retransmissions, unanswered_probes) >= 2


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
        signal.signal(signal.SIGALRM, self.watch)

    def watch(self, *_):
        """Runs each second during an operation. It gives up on a hang, and breaks the connection to a lost machine."""
        if time.monotonic() >= self.give_up_at:
            signal.setitimer(signal.ITIMER_REAL, 0)
            raise Hung(f"no answer in {PATIENCE_S} s")
        with contextlib.suppress(OSError, psycopg.OperationalError):
            with socket.socket(fileno=os.dup(self.db.fileno())) as connection:
                if has_vanished(connection):
                    connection.shutdown(socket.SHUT_RDWR)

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
        self.give_up_at = op.start + PATIENCE_S
        signal.setitimer(signal.ITIMER_REAL, 1, 1)
        try:
            yield op
        except (psycopg.Error, Hung) as error:
            broken = "hung" if isinstance(error, Hung) else "broken"
            op.code, op.message = getattr(error, "sqlstate", None) or broken, str(error)[:300]
            # An error that closes the connection, such as 57P01, still says that nothing was written.
            op.outcome = "unknown" if op.code in ("40003", broken) and self.at_stake else "refused"
        signal.setitimer(signal.ITIMER_REAL, 0)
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
