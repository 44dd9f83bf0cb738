"""An interrupted copy that the log cannot mend must start over, and one that goes on must lose no row."""

import psycopg

from harness import Cluster, case, happens, until
from resumed_copies import ROWS_OF_U, Cutter
from source_history import RestorableOrigin
from sources import rows, state


def come_and_go(value):
    with RestorableOrigin() as origin, Cutter(origin.port) as cutter, Cluster("--query-nodes", 1) as cluster:
        origin.ask("CREATE DATABASE old ENCODING 'SQL_ASCII' LOCALE 'C' TEMPLATE template0 OWNER feeder")
        url = origin.url.replace("/postgres", "/old")
        owner, client = psycopg.connect(url, autocommit=True, client_encoding="utf8"), cluster.connect()
        owner.execute("CREATE TABLE t (id int PRIMARY KEY, b text); CREATE TABLE u (id int PRIMARY KEY); INSERT INTO t VALUES (1, 'a')")
        with cutter.interrupting(ROWS_OF_U, lambda: client.execute(f"CREATE SOURCE s FROM POSTGRES '{cutter.url(url)}' FOR TABLES (t, u)")):
            owner.execute("INSERT INTO t VALUES (2, convert_from(%s, 'SQL_ASCII'))", [value])
            owner.execute("DELETE FROM t WHERE id = 2")
        is_same = lambda: rows(client, "t") == rows(owner, "t")
        has_ended, said = happens(is_same, 90), state(client)
        client.execute("ALTER SOURCE s RECOPY TABLE t")
        assert happens(is_same, 30)
        assert has_ended, f"the copy never ends, because of a row that is gone: {said}"


@case
def a_deleted_row_that_postgres_cannot_send_stalls_no_copy():
    come_and_go(b"\xff")


@case
def a_deleted_row_that_postgres_cannot_send_stalls_no_copy_control():
    come_and_go(b"x")


@case
def a_resumed_copy_keeps_a_key_with_a_null_element():
    """A-724"""
    with RestorableOrigin() as origin, Cutter(origin.port) as cutter, Cluster("--query-nodes", 1) as cluster:
        owner, client = origin.owner(), cluster.connect()
        owner.execute("CREATE TABLE t (path text[] PRIMARY KEY, n int); CREATE TABLE u (id int PRIMARY KEY)")
        owner.execute("INSERT INTO t VALUES ('{a,NULL}', 0), ('{a,b}', 0)")
        origin.ask("ALTER DATABASE postgres SET array_nulls = off")
        with cutter.interrupting(ROWS_OF_U, lambda: client.execute(f"CREATE SOURCE s FROM POSTGRES '{cutter.url(origin.url)}' FOR TABLES (t, u)")):
            owner.execute("UPDATE t SET n = 1")
        until(lambda: state(client) == ("following", None), 120)
        assert rows(client, "t") == rows(owner, "t"), f"the mirror has only {rows(client, 't')}"
