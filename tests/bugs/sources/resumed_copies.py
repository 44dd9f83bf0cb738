"""C-26: an interrupted copy goes on from what it has read, whatever was written meanwhile, or else starts over.

    SILT=target/debug/silt unshare --net sh -c 'ip link set lo up; tests/bugs/python tests/bugs/sources/resumed_copies.py FIRST_SEED LAST_SEED ROUNDS'

A proxy cuts the connection that asks for certain rows. Odd seeds are for MariaDB. MYSQLD works as in source_mysql.py.
"""

import contextlib
import math
import pathlib
import random
import re
import select
import socket
import socketserver
import sys
import threading
import urllib.request

import source_mysql_random
import source_random
from harness import Cluster, case, happens, until
from source_history import RestorableOrigin
from source_mysql import PORT, URL
from source_mysql_history import RestorableMysql
from sources import copied, leftovers, rows, state

# A shard of over 256 kB is then copied in pieces.
ONE_NODE = "--query-nodes", 1, "--set", "txn.max_transaction_bytes=1MiB"
LARGE = "(SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 200))"
ROWS_OF_U = rb'FROM ONLY "public"."u" WHERE ctid|FROM `shop`.`u` FORCE INDEX'


class Cutter(socketserver.ThreadingTCPServer):
    """Stands before a server, and ends every connection over which a request passes that `is_cut`, or more of its reply than `reply_bytes`."""

    daemon_threads = True

    def __init__(self, port):
        super().__init__(("127.0.0.1", 0), None)
        self.target, self.cuts, self.is_cut = port, 0, lambda request: False
        self.reply_bytes = lambda request: math.inf
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def url(self, url):
        return url.replace(f":{self.target}/", f":{self.server_address[1]}/") + "?sslmode=disable"

    def finish_request(self, client, _):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.target)) as server:
            for side in client, server:
                side.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            left = math.inf
            while data := (side := select.select([client, server], [], [])[0][0]).recv(1 << 18):
                if side is client and self.is_cut(data):
                    self.cuts += 1
                    return
                if side is server and len(data) > left:
                    client.sendall(data[:left])
                    self.cuts += 1
                    return
                left = self.reply_bytes(data) if side is client else left - len(data)
                (server if side is client else client).sendall(data)

    @contextlib.contextmanager
    def interrupting(self, pattern, begin):
        """The copy that `begin` causes is cut short at that request, and has no connection until the end of the block."""
        cuts = self.cuts
        self.is_cut = lambda request: self.cuts > cuts or re.search(pattern, request)
        begin()
        until(lambda: self.cuts > cuts + 1, 180)
        yield
        self.is_cut = lambda request: False


def rows_read(cluster):
    with urllib.request.urlopen(f"http://{cluster.nodes('query')[0]['http']}/metrics", timeout=60) as metrics:
        return int(re.search(r"^silt_source_rows_copied_total (\d+)", metrics.read().decode(), re.MULTILINE)[1])


def expect_only(client, query, new):
    """Every read gives what the first does, until one gives the new rows."""
    old = rows(client, query)

    def is_new():
        seen = rows(client, query)
        assert seen in (old, new), f"{len(seen)} rows were shown, of which {[it for it in seen if it not in new]!s:.300} are wrong"
        return seen == new

    assert happens(is_new, 120) and happens(lambda: state(client) == ("following", None), 120), state(client)


CHANGES = [
    "UPDATE t SET n = n + 1 WHERE id % 7 = 0; DELETE FROM t WHERE id % 50 = 3",
    "UPDATE t SET id = id + 5000 WHERE id BETWEEN 1 AND 9; UPDATE t SET name = name || '''\\' WHERE id BETWEEN 5 AND 20",
    f"INSERT INTO t SELECT -id, name, n, {LARGE} FROM t WHERE id BETWEEN 1 AND 30; UPDATE t SET n = 0 WHERE id < 0",
    "CREATE TABLE gone PARTITION OF t FOR VALUES FROM (9000) TO (9999); INSERT INTO t VALUES (9000, 'a'); DROP TABLE gone",
]


@contextlib.contextmanager
def postgres():
    with RestorableOrigin() as origin, Cutter(origin.port) as cutter, Cluster(*ONE_NODE) as cluster:
        origin.owner().execute(f"""CREATE TABLE t (id int, name text, n int, body text, PRIMARY KEY (name, id)) PARTITION BY RANGE (id);
            CREATE TABLE low PARTITION OF t FOR VALUES FROM (MINVALUE) TO (2001); CREATE TABLE high PARTITION OF t FOR VALUES FROM (2001) TO (9000);
            INSERT INTO t SELECT i, 'é', 1, CASE WHEN i % 1000 < 20 THEN {LARGE} ELSE repeat('x', 100) END FROM generate_series(1, 2100) i;
            CREATE TABLE u (id int PRIMARY KEY)""")
        yield origin, cutter, cluster, cluster.connect()


def go_on_in_postgres(options):
    with postgres() as (origin, cutter, cluster, client):
        create = f"CREATE SOURCE s FROM POSTGRES '{cutter.url(origin.url)}' FOR TABLES (t, u) {options}"
        query = "(SELECT id, name, n, body FROM t) v"
        with cutter.interrupting(rb'"high" WHERE ctid', lambda: client.execute(create)):
            origin.restart("immediate")
            # These move from the unread partition to the one that has been read, and the log lacks their large values.
            for change in *CHANGES, "UPDATE t SET id = -id WHERE id BETWEEN 2001 AND 2010":
                origin.owner().execute(change)
        expect_only(client, query, rows(origin.owner(), query))
        assert rows_read(cluster) == copied(client) < 2200, f"it has read {rows_read(cluster)} rows, and tells of {copied(client)}"
        assert len(leftovers(origin)) == 2, leftovers(origin)

        with cutter.interrupting(rb'"high" WHERE ctid', lambda: client.execute("ALTER SOURCE s RECOPY TABLE t")):
            cluster.kill(*cluster.nodes())
            cluster.up()
            origin.owner().execute(f"{CHANGES[0]}; DELETE FROM t WHERE id < -5; INSERT INTO u VALUES (1)")
        query = "(SELECT id, name, n, body, (SELECT count(*) FROM u) FROM t) v"
        expect_only(cluster.connect(), query, rows(origin.owner(), query))
        assert rows_read(cluster) < 200, f"it has read {rows_read(cluster)} rows since the crash"


@case
def a_copy_goes_on_after_writes_and_crashes_of_both_sides():
    go_on_in_postgres("")


@case
def a_shards_copy_goes_on_after_writes_and_crashes_of_both_sides():
    go_on_in_postgres("WITH (shard_column = 'db')")


def start_over_in_postgres(options):
    def lose_the_slot():
        until(lambda: origin.ask("SELECT count(pg_drop_replication_slot(slot_name)) FROM pg_replication_slots") == [(0,)])

    def restore():
        origin.restore_disk()
        with origin.unseen():
            pass

    def run(script):
        return lambda: [origin.owner().execute(it) for it in script.format(origin.ask("SELECT pubname FROM pg_publication")[0][0]).split(";")]

    causes = {
        "a restore": restore,
        "a lost slot": lambda: (lose_the_slot(), run("DELETE FROM t WHERE id = 100")()),
        "a rewrite": run("ALTER TABLE t ALTER n TYPE int USING n + 1"),
        "a truncation": run("CREATE TABLE kept AS TABLE low; TRUNCATE low; INSERT INTO low SELECT * FROM kept WHERE id <> 101"),
        "a publication": run("""ALTER PUBLICATION {0} SET (publish = ''); DELETE FROM t WHERE id = 102;
            ALTER PUBLICATION {0} SET (publish = 'insert, update, delete, truncate')"""),
        "an identity": run("""CREATE UNIQUE INDEX other ON low (id); ALTER TABLE low REPLICA IDENTITY USING INDEX other;
            UPDATE t SET name = 'b' WHERE id = 104; ALTER TABLE low REPLICA IDENTITY DEFAULT"""),
    }
    with postgres() as (origin, cutter, _, client):
        query = "(SELECT id, name, n, body FROM t) v"
        client.execute(f"CREATE SOURCE s FROM POSTGRES '{cutter.url(origin.url)}' FOR TABLES (t) {options}")
        expect_only(client, query, rows(origin.owner(), query))
        origin.save_disk()
        for name, cause in causes.items():
            print(name)
            client.execute("ALTER SOURCE s PAUSE; ALTER SOURCE s RECOPY TABLE t")
            origin.owner().execute("UPDATE t SET n = n + 1 WHERE id = 1")
            with cutter.interrupting(rb'"high" WHERE ctid', lambda: client.execute("ALTER SOURCE s RESUME")):
                cause()
            expect_only(client, query, rows(origin.owner(), query))
            assert rows(client, query) == rows(origin.owner(), query), f"the mirror differs after {name}"


@case
def a_copy_starts_over_if_the_log_cannot_mend_it():
    start_over_in_postgres("")


@case
def a_shards_copy_starts_over_if_the_log_cannot_mend_it():
    start_over_in_postgres("WITH (shard_column = 'db')")


NUMBERS = "(WITH RECURSIVE d (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM d WHERE i < 49) SELECT 50 * a.i + b.i AS i FROM d a, d b) numbers"


def go_on_in_mysql(options):
    with RestorableMysql() as origin, Cutter(PORT) as cutter, Cluster(*ONE_NODE) as cluster:
        client, query = cluster.connect(), "(SELECT id, n, body FROM t) v"
        origin.ask(f"""CREATE TABLE t (id int PRIMARY KEY, n int, body text); CREATE TABLE u (id int PRIMARY KEY);
            INSERT INTO t SELECT i, 1, repeat('x', 150) FROM {NUMBERS}; ANALYZE TABLE t""")
        with cutter.interrupting(ROWS_OF_U, lambda: client.execute(f"CREATE SOURCE s FROM MYSQL '{cutter.url(URL)}' FOR TABLES (t, u) {options}")):
            origin.ask(f"{CHANGES[0]}; UPDATE t SET id = -id WHERE id < 10; INSERT INTO t VALUES (3, 3, 'again'); FLUSH BINARY LOGS; {CHANGES[0]}")
        expect_only(client, query, origin.ask("SELECT * FROM t"))
        assert rows_read(cluster) == 2500, f"it has read {rows_read(cluster)} rows"

        def run_unlogged():
            origin.restart("--skip-log-bin")
            origin.ask("DELETE FROM t WHERE id = 100")
            origin.restart()

        for cause in (
            run_unlogged,
            lambda: origin.ask("SET binlog_format = STATEMENT; DELETE FROM t WHERE id = 101"),
            lambda: (origin.ask("DELETE FROM t WHERE id = 102; FLUSH BINARY LOGS"), origin.purge()),
            lambda: origin.ask("TRUNCATE t; INSERT INTO t VALUES (1, 1, 'only')"),
        ):
            with cutter.interrupting(ROWS_OF_U, lambda: client.execute("ALTER SOURCE s RECOPY TABLE t; ALTER SOURCE s RECOPY TABLE u")):
                cause()
            expect_only(client, query, origin.ask("SELECT * FROM t"))


@case
def a_copy_from_mysql_goes_on_only_if_the_log_can_mend_it():
    go_on_in_mysql("")


@case
def a_shards_copy_from_mysql_goes_on_only_if_the_log_can_mend_it():
    go_on_in_mysql("WITH (shard_column = 'db')")


def interrupt_a_large_table_of_mysql(kind, key="id"):
    """With two connections, one reads all the ranges in turn. Its last row stops the copy."""
    with RestorableMysql() as origin, Cluster("--query-nodes", 1) as cluster:
        client = cluster.connect()
        origin.ask(f"""CREATE TABLE t (id {kind}, n int, body text, PRIMARY KEY ({key})); ALTER USER feeder WITH MAX_USER_CONNECTIONS 2;
            INSERT INTO t SELECT 1000 + i, 1, repeat(if(i < 2499, 'x', char(0)), 15000) FROM {NUMBERS}; ANALYZE TABLE t""")
        client.execute(f"CREATE SOURCE s FROM MYSQL '{URL}' FOR TABLES (t)")
        until(lambda: state(client)[0] == "failed", 180)
        before = rows_read(cluster)
        origin.ask("DELETE FROM t WHERE id IN ('1001', '3499'); UPDATE t SET id = 1001 WHERE id = '3000'; UPDATE t SET id = 3000 WHERE id = '1002'")
        client.execute("ALTER SOURCE s RESUME")
        query = "(SELECT id, n, length(body) FROM t) v"
        expect_only(client, query, origin.ask(f"SELECT * FROM {query}"))
        assert rows_read(cluster) - before < 2000, f"it has read {rows_read(cluster) - before} of 2500 rows again"


@case
def a_copy_from_mysql_goes_on_within_a_table():
    interrupt_a_large_table_of_mysql("int")


@case
def a_copy_from_mysql_goes_on_within_a_table_whose_key_is_text():
    interrupt_a_large_table_of_mysql("varchar(10)")


@case
def a_copy_from_mysql_goes_on_within_a_table_whose_key_is_a_prefix():
    interrupt_a_large_table_of_mysql("varchar(10)", "id(8)")


def play(seed, rounds, is_mysql):
    """The usual random test, in which a third of a copy's requests are cut."""
    draw = random.Random(seed)
    # A source rests for up to ten seconds after each cut, and a table may have dozens of partitions.
    source_random.SETTLING_SECONDS = 600
    with contextlib.ExitStack() as stack:

        def detour(url):
            cutter = stack.enter_context(Cutter(int(re.search(r":(\d+)/", url)[1])))
            cutter.is_cut = lambda request: re.search(rb"WHERE ctid >=| WHERE true( |$)", request) and draw.random() < 0.3
            return cutter.url(url)

        def count_resumptions(cluster):
            logs = "".join(log.read_text() for log in pathlib.Path(cluster.dir).glob("*/node.log"))
            print(f"{logs.count('an interrupted copy goes on')} copies went on, and {logs.count('an interrupted copy starts over')} started over")

        (source_mysql_random if is_mysql else source_random).play(seed, rounds, detour, count_resumptions)


if __name__ == "__main__":
    first, last, count = map(int, sys.argv[1:])
    for each in range(first, last + 1):
        play(each // 2 * 2, count, is_mysql=each % 2)
