"""A source whose node falls silent leaves no lock and no snapshot in its server."""

import contextlib
import re
import signal
import threading

from harness import Cluster, case, happens, outcome, until
from resumed_copies import Cutter
from source_mysql import PORT, URL, Mysql
from sources import Origin, expect_mirror, state

ONE_NODE = "--query-nodes", 1, "--query-memory", "1GiB", "--delta-memory", "1GiB"
HELD_IN_POSTGRES = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'silt' AND backend_xmin IS NOT NULL"


class Gate:
    """Keeps each request that has the pattern from the server, until it is opened."""

    def __init__(self, pattern, *proxies):
        self.pattern, self.held, self.opened = pattern, [], threading.Event()
        for proxy in proxies:
            proxy.is_cut = self.hold

    def hold(self, request):
        if re.search(self.pattern, request) and not self.opened.is_set():
            self.held.append(request)
            self.opened.wait(300)
        return False

    def open_on_a_paused_node(self, cluster, requests=1):
        """The server then obeys a node that will never read its answer. Returns that node."""
        node = cluster.nodes("query")[0]
        until(lambda: len(self.held) >= requests, 120, "the requests")
        cluster.pause(node)
        self.opened.set()
        return node


def works(mysql, statement):
    with contextlib.suppress(RuntimeError):
        return mysql.ask(f"SET lock_wait_timeout = 1; {statement}; SELECT 1")


@case
def a_paused_node_does_not_keep_the_writers_of_mysql_out():
    with Mysql() as mysql, Cutter(PORT) as proxy, Cluster(*ONE_NODE) as cluster:
        mysql.ask("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)")
        gate, db = Gate(b"UNLOCK TABLES", proxy), cluster.connect()
        db.execute(f"CREATE SOURCE s FROM MYSQL '{proxy.url(URL)}' FOR ALL TABLES")
        until(lambda: gate.held, 120, "the lock")
        node = cluster.nodes("query")[0]
        cluster.pause(node)
        assert happens(lambda: works(mysql, "UPDATE t SET n = 2"), 30), "the table's writers still wait for the source's lock"
        gate.opened.set()
        cluster.signal(node, signal.SIGCONT)
        mysql.expect_mirror(db, "t")


@case
def a_paused_node_does_not_keep_its_copies_locks_or_snapshots():
    """In each server, one copy is left idle and one has rows that do not fit in the sockets. No other node takes over."""
    with Mysql() as mysql, Origin() as postgres, Cutter(PORT) as to_mysql, Cutter(postgres.port) as to_postgres, Cluster(*ONE_NODE) as cluster:
        owner, db = postgres.owner(), cluster.connect()
        gate = Gate(rb"WHERE ctid|FORCE INDEX", to_mysql, to_postgres)
        for size, count in ("small", 1), ("large", 280):
            owner.execute(f"""CREATE TABLE p_{size} (id int PRIMARY KEY, s text);
                INSERT INTO p_{size} SELECT g, repeat('x', 100000) FROM generate_series(1, {count}) g""")
            mysql.ask(f"""CREATE TABLE m_{size} (id int PRIMARY KEY, s mediumtext);
                INSERT INTO m_{size} SELECT seq, repeat('x', 100000) FROM seq_1_to_{count}""")
            db.execute(f"CREATE SOURCE p_{size} FROM POSTGRES '{to_postgres.url(postgres.url)}' FOR TABLES (p_{size})")
            db.execute(f"CREATE SOURCE m_{size} FROM MYSQL '{to_mysql.url(URL)}' FOR TABLES (m_{size})")
        node = gate.open_on_a_paused_node(cluster, 4)
        owner.execute("SET lock_timeout = '1s'")

        def still_held():
            held = [f"m_{it}" for it in ("small", "large") if not works(mysql, f"LOCK TABLES m_{it} WRITE")]
            held += [f"p_{it}" for it in ("small", "large") if outcome(owner, f"DO 'BEGIN LOCK TABLE p_{it}; END'") != "DO"]
            return held + ["a snapshot"] * postgres.ask(HELD_IN_POSTGRES)[0][0]

        happens(lambda: not still_held(), 150)
        assert not still_held(), f"a paused node still holds {still_held()}"
        cluster.signal(node, signal.SIGCONT)
        expect_mirror(db, owner, "p_small", "p_large")
        mysql.expect_mirror(db, "m_small", "m_large")


@case
def a_copy_that_is_busy_elsewhere_renews_its_snapshot():
    with Mysql() as mysql, Cutter(PORT) as proxy, Cluster(*ONE_NODE) as cluster:
        mysql.ask("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
        db, begun, renewed = cluster.connect(), threading.Event(), threading.Event()

        def hold_the_rest_until_a_renewal(request):
            if b"DO 0" in request and begun.is_set():
                renewed.set()
            elif b"WHERE false" in request:
                begun.set()
            elif begun.is_set():
                renewed.wait(50)
            return False

        proxy.is_cut = hold_the_rest_until_a_renewal
        db.execute(f"CREATE SOURCE s FROM MYSQL '{proxy.url(URL)}' FOR ALL TABLES")
        until(begun.is_set, 120, "the snapshot")
        assert renewed.wait(50), f"nothing keeps the server from ending the idle reader: {state(db)}"
        mysql.expect_mirror(db, "t")
