"""A comparison of a MySQL mirror that is right must end, and copy nothing."""

import re
import threading
import time

from harness import Cluster, case, happens, until
from resumed_copies import Cutter
from source_mysql import PORT, URL
from source_mysql_history import TABLE, RestorableMysql, expect_no_copy, follow, paused
from sources import copied, rows, state


@case
def a_server_that_ends_idle_transactions_is_followed_after_a_restart():
    """A-620: the delay stands for a long backlog."""
    with RestorableMysql() as origin, Cutter(PORT) as cutter, Cluster("--query-nodes", 1) as cluster:
        origin.ask(TABLE)
        client = follow(origin, cluster, cutter.url(URL))
        cutter.is_cut = lambda request: b"`t` WHERE true" in request and time.sleep(3)
        origin.restart("--idle-transaction-timeout=1")
        expect_no_copy(origin, client, 3)


def once_at(cutter, pattern, action):
    """The first request that matches is held until the action is done, or for five seconds."""
    def hold(request):
        if re.search(pattern, request):
            cutter.is_cut = lambda request: False
            thread = threading.Thread(target=action)
            thread.start()
            thread.join(5)

    cutter.is_cut = hold


@case
def another_shards_new_column_spoils_no_comparison():
    """A-622"""
    with RestorableMysql() as origin, Cutter(PORT) as cutter, Cluster("--query-nodes", 1) as cluster:
        client = cluster.connect()
        origin.ask("CREATE DATABASE other; GRANT SELECT, LOCK TABLES ON other.* TO feeder")
        for name, database, url in ("s", "shop", cutter.url(URL)), ("o", "other", URL.replace("shop", "other")):
            origin.ask("CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE u LIKE t; CREATE TABLE v LIKE t", database)
            origin.ask("".join(f"INSERT INTO {it} VALUES (1, 1), (2, 2);" for it in "tuv"), database)
            client.execute(f"CREATE SOURCE {name} FROM MYSQL '{url}' FOR TABLES (t, u, v) WITH (shard_column = 'db')")
            until(lambda name=name: state(client, name) == ("following", None))
        with paused(client):
            origin.restart()
            origin.ask("UPDATE u SET n = 7 WHERE id = 1; UPDATE other.u SET n = 8")
            until(lambda: rows(client, "u WHERE n = 8"))

            def action():
                origin.ask("ALTER TABLE u ADD extra int; UPDATE u SET n = 9", "other")
                until(lambda: rows(cluster.connect(), "u WHERE n = 9"))

            once_at(cutter, rb"FROM `shop`.`t` WHERE true", action)
        until(lambda: rows(client, "u WHERE n = 7") and rows(client, "u WHERE n = 9"))
        assert not happens(lambda: copied(client) > 6, 10), f"{copied(client) - 6} rows of a shard that was right were copied again"


@case
def other_servers_comparisons_hold_up_no_source():
    """A-621: two other sources ask for their rows and get no answer, as from a server that is frozen or cut off, or has a very large table."""
    with RestorableMysql() as origin, Cutter(PORT) as cutter, Cluster("--query-nodes", 1) as cluster:
        client, asked = cluster.connect(), []
        origin.ask("".join(f"CREATE TABLE {it} (id int PRIMARY KEY);" for it in "tuvw"))
        for name, url in ("a", cutter.url(URL)), ("b", cutter.url(URL)), ("s", URL):
            client.execute(f"CREATE SCHEMA {name}; CREATE SOURCE {name} FROM MYSQL '{url}' FOR ALL TABLES WITH (schema = '{name}')")
            until(lambda name=name: state(client, name) == ("following", None))
        cutter.is_cut = lambda request: b"`t` WHERE true" in request and (asked.append(1) or time.sleep(300))
        with paused(client):
            origin.restart()
            origin.ask("INSERT INTO t VALUES (1)")
            until(lambda: len(asked) >= 2)
        assert happens(lambda: rows(client, "s.t"), 50), f"50 s after a restart, four tiny tables still wait: {state(client)}"
