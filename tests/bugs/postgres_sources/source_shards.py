"""Many sources feed one table."""

import contextlib
import select
import socket
import socketserver
import threading

import psycopg

from harness import Cluster, case, happens, outcome, until
from sources import Origin, rows, state

LARGE = "(SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 400))"


class Shards:
    """A database for each name, with a table `t`."""

    def __init__(self, origin, client, *names):
        self.client, self.urls, self.owners = client, {}, {}
        for name in names:
            origin.ask(f"CREATE DATABASE {name} OWNER feeder")
            self.urls[name] = origin.url.removesuffix("postgres") + name
            self.owners[name] = psycopg.connect(self.urls[name], autocommit=True)
            self.owners[name].execute(f"""CREATE TABLE t (n int, id int PRIMARY KEY, body text);
                INSERT INTO t SELECT 0, i, {LARGE} FROM generate_series(1, 3) i""")

    def create(self, name):
        return outcome(self.client, f"CREATE SOURCE {name} FROM POSTGRES '{self.urls[name]}' FOR ALL TABLES WITH (shard_column = 'db')")

    def expect(self, name, columns, theirs=None):
        def found():
            return rows(self.client, f"(SELECT {columns} FROM t WHERE db = '{name}') v")

        wanted = rows(self.owners[name], f"(SELECT {theirs or columns} FROM t) v")
        assert happens(lambda: found() == wanted, 90), f"{name} has {found()!s:.300}: {outcome(self.client, 'TABLE silt.sources')}"


@case
def a_shard_touches_only_its_own_rows():
    with Origin() as origin, Cluster() as cluster:
        client = cluster.connect()
        shards = Shards(origin, client, "a", "b", "odd")
        a, b, odd = shards.owners.values()
        shards.create("a")
        shards.expect("a", "n, id, body")
        client.execute("CREATE MATERIALIZED VIEW counts AS SELECT db, count(*) FROM t GROUP BY db")
        # A slot cannot be made while a transaction is open.
        with b.transaction():
            b.execute("UPDATE t SET n = 1")
            shards.create("b")
            assert outcome(client, "SELECT count(*) FROM t") == [(3,)], "a new shard has made the table unreadable"
        shards.expect("b", "n, id, body")
        odd.execute("ALTER TABLE t ALTER n TYPE text")
        assert shards.create("odd") == "42804", "a shard with another type was let in"

        for step in "UPDATE t SET id = id + 10, n = 2", "INSERT INTO t VALUES (1, 5); TRUNCATE t; INSERT INTO t VALUES (1, 1), (2, 2)":
            b.execute(step)
            shards.expect("b", "n, id, body")
        b.execute("ALTER TABLE t ADD x int DEFAULT 7, ALTER id TYPE bigint; INSERT INTO t VALUES (1, 1e12)")
        shards.expect("b", "n, id, body, x")
        shards.expect("a", "n, id, body, x", "n, id, body, NULL")
        a.execute("ALTER TABLE t DROP n")
        shards.expect("a", "n, id, body", "NULL, id, body")
        shards.expect("b", "n, id, body, x")
        b.execute("ALTER TABLE t DROP n")
        assert happens(lambda: outcome(client, "SELECT n FROM t") == "42703", 60), "a column that no shard has is still there"

        client.execute("DROP SOURCE a")
        assert outcome(client, "DELETE FROM t") == "55000", "the table is free while a shard feeds it"
        a.execute("DELETE FROM t WHERE id = 1")
        shards.create("a")
        shards.expect("a", "id, body")
        assert rows(client, "counts") == [[b"a", b"2"], [b"b", b"3"]], f"the view has {rows(client, 'counts')}"


@case
def shards_that_begin_and_migrate_together_agree():
    with Origin() as origin, Cluster() as cluster:
        shards = Shards(origin, cluster.connect(), "a", "b", "c", "d")
        for name in shards.owners:
            assert shards.create(name) == "CREATE SOURCE"
        for step, columns in (
            ("UPDATE t SET n = 1", "n, id, body"),
            ("ALTER TABLE t ADD x int; UPDATE t SET x = id", "n, id, body, x"),
            ("ALTER TABLE t ADD y text DEFAULT current_database(); UPDATE t SET n = 2 WHERE id = 1", "n, id, body, x, y"),
            ("ALTER TABLE t RENAME x TO z; UPDATE t SET n = 3 WHERE id = 1", "n, id, body, z, y"),
        ):
            for owner in shards.owners.values():
                owner.execute(step)
            for name in shards.owners:
                shards.expect(name, columns)


def hold_at(port, marker, released):
    """Gives the port of a relay, in which a connection that meets the marker waits for that event."""

    class Relay(socketserver.BaseRequestHandler):
        def handle(self):
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)) as far:
                others, recent = {self.request: far, far: self.request}, b""
                while data := (ready := select.select(list(others), [], [])[0][0]).recv(1 << 16):
                    if marker in (recent := recent[-len(marker) :] + data):
                        released.wait()
                    others[ready].sendall(data)

    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay)
    server.daemon_threads = True
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_address[1]


@case
def a_large_shard_appears_all_at_once():
    with Origin() as origin, Cluster("--set", "txn.max_transaction_bytes=4MiB") as cluster:
        client, old = cluster.connect(), cluster.connect(1)
        shards = Shards(origin, client, "a", "b")
        b = shards.owners["b"]
        # Its last row stops the copy.
        b.execute("""ALTER TABLE t ADD list int[]; INSERT INTO t SELECT 0, i, repeat('x', 1000) FROM generate_series(4, 9000) i;
            INSERT INTO t VALUES (0, 0, repeat('x', 1000), '{{1}}')""")
        shards.create("a")
        shards.expect("a", "n, id, body")
        client.execute("CREATE MATERIALIZED VIEW counts AS SELECT count(*) FROM t")
        queries = "TABLE counts", "SELECT count(*) FROM public.t", "SELECT count(*) FROM t WHERE db = 'b' AND t.id = 1"
        queries += ("SELECT count(*) FROM (SELECT body FROM t GROUP BY db, id) v",)

        def answers(connection):
            return [outcome(connection, query) for query in queries]

        before = [[(3,)], [(3,)], [(0,)], [(3,)]]
        assert all(answers(client) == before for _ in range(8))
        released = threading.Event()
        port = hold_at(origin.port, b"{{1}}", released)
        shards.urls["b"] = shards.urls["b"].replace(f":{origin.port}/", f":{port}/")
        shards.create("b")
        until(lambda: outcome(client, "SELECT live_rows > 8000 FROM silt.tables") == [(True,)])
        assert answers(client) == before, f"a part of the shard is shown: {answers(client)}"
        assert outcome(client, "CREATE TABLE twin CLONE t") == "55000", "a part of the shard was cloned"
        old.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT FROM t")

        def is_part_gone():
            assert answers(client) == before, f"a part of the failed shard is shown: {answers(client)}"
            return outcome(client, "SELECT live_rows FROM silt.tables") == [(3,)]

        released.set()
        until(lambda: state(client, "b")[0] == "failed")
        until(is_part_gone)
        b.execute("DELETE FROM t WHERE id % 2 = 0")
        client.execute("ALTER SOURCE b RESUME")
        shards.expect("b", "n, id, body, list")
        assert answers(client) == [[(4503,)], [(4503,)], [(1,)], [(4503,)]], f"it has {answers(client)}"
        assert answers(old) == before, f"an older snapshot has {answers(old)}"
        shards.expect("a", "n, id, body")
