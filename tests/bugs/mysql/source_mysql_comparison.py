"""After a restart, a MySQL source compares its rows with the server's. MYSQLD works as in source_mysql.py."""

import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Cluster, case, happens, outcome, until
from lesser import upgraded
from source_mysql import KINDS, URL
from source_mysql_history import TABLE, RestorableMysql, mirrored, paused
from sources import copied, rows, state

ODD_KINDS = {
    "double(10, 2)": ["1.14", "-2.57", "1.36"],
    "float(7, 2)": ["1.14"],
    "double NULL": ["-0e0", "1e-320"],
    "float NULL": ["-0e0"],
    "json NULL": ["'[1e22, 1.5e-7, -0.0, 1e15, 123456789012345678901234, 0.1]'"],
}


def expect_no_copy(origin, client, key, before):
    """Once the source is idle and has no lag, it is no longer comparing."""
    origin.insert(key)
    until(lambda: outcome(client, f"SELECT id FROM t WHERE id = {key}") == [(key,)])
    [(seen_at,)] = outcome(client, "SELECT extract(epoch FROM now())")
    is_current = f"SELECT extract(epoch FROM now()) - lag_seconds > {seen_at} + 1 FROM silt.sources WHERE name = 's'"
    assert happens(lambda: outcome(client, is_current) == [(True,)] and state(client) == ("following", None), 90), state(client)
    assert copied(client) == before, "it was copied again"


@case
def rows_of_every_type_are_found_the_same():
    """Y-40: they have come by the copy, by the log, and not yet."""
    kinds = KINDS | ODD_KINDS
    inserts = [f"INSERT INTO t (c{at}) VALUES ({value})" for at, values in enumerate(kinds.values()) for value in values]
    script = ";".join(["SET sql_mode = '', time_zone = '+02:00'", *inserts])
    with RestorableMysql() as origin, Cluster() as cluster:
        client = cluster.connect()
        origin.ask(f"CREATE TABLE t (id int AUTO_INCREMENT PRIMARY KEY, {', '.join(f'c{at} {kind}' for at, kind in enumerate(kinds))}); {script}")
        client.execute(f"CREATE SOURCE s FROM MYSQL '{URL}' FOR ALL TABLES")
        origin.expect_mirror(client, "(SELECT id FROM t) v")
        origin.ask(script)
        expect_no_copy(origin, client, -1, len(inserts))
        client.execute("CHECKPOINT")
        with paused(client):
            origin.ask(f"{script}; UPDATE t SET id = 1000 WHERE id = 1; DELETE FROM t WHERE id = 2")
            origin.restart()
        expect_no_copy(origin, client, -2, len(inserts))


@case
def a_busy_shard_of_a_wider_table_is_found_the_same():
    """Y-40"""
    with RestorableMysql() as origin, Cluster() as cluster, ThreadPoolExecutor() as pool:
        client, is_done = cluster.connect(), threading.Event()
        origin.ask(f"{TABLE}; ALTER TABLE t ADD f float DEFAULT 0.1; CREATE DATABASE shop2; GRANT SELECT, LOCK TABLES ON shop2.* TO feeder")
        origin.ask("CREATE TABLE t (id int PRIMARY KEY, x text, f double, n decimal(20, 2)); INSERT INTO t VALUES (1, 'x', 1, 1)", "shop2")
        origin.insert(*range(100))
        for name, url in ("s", URL), ("other", f"{URL}2"):
            client.execute(f"CREATE SOURCE {name} FROM MYSQL '{url}' FOR ALL TABLES WITH (shard_column = 'db')")
            until(lambda name=name: outcome(client, f"SELECT id FROM t WHERE id = 1 AND db = '{name}'") == [(1,)])

        def write(first):
            while not is_done.is_set():
                origin.ask("".join(f"DELETE FROM t WHERE id = {id}; INSERT INTO t VALUES ({id}, rand() * 1e6, 0.3);" for id in range(first, 90, 3)))

        for key in -1, -2:
            is_done.clear()
            try:
                with paused(client):
                    origin.restart()
                    writers = [pool.submit(write, first) for first in range(3)]
                expect_no_copy(origin, client, key, 100)
            finally:
                is_done.set()
            for writer in writers:
                writer.result()


@case
def a_value_that_changed_without_the_log_is_noticed_after_ddl_and_a_backlog():
    """Y-40"""
    with mirrored() as (origin, client):
        origin.ask("CREATE TABLE u (id int PRIMARY KEY, body longtext); CREATE TABLE v LIKE t")
        client.execute("ALTER SOURCE s ADD TABLE u; ALTER SOURCE s ADD TABLE v")
        origin.ask("INSERT INTO v VALUES (1, 1), (2, 2)")
        origin.expect_mirror(client, "v")
        for backlog in "ALTER TABLE t ADD x int", "REPLACE INTO u VALUES (1, repeat(uuid(), 10000));" * 50:
            with paused(client):
                origin.restart("--skip-log-bin")
                origin.ask("UPDATE v SET n = 3 - n")
                origin.restart()
                origin.ask(backlog)
            origin.expect_mirror(client, "t", "u", "v")
            until(lambda: state(client) == ("following", None))


@case
def ddl_that_a_filter_hid_in_a_pause_is_noticed():
    """Y-40"""
    with mirrored() as (origin, client):
        for ddl in "ALTER TABLE shop.t ADD x int DEFAULT 7", "TRUNCATE shop.t":
            with paused(client):
                origin.restart("--binlog-ignore-db=mysql")
                origin.ask(ddl, "mysql")
                origin.restart()
            origin.expect_mirror(client, "t")
        assert rows(client, "t") == []


def hold_up_reads(origin, pool, seconds):
    pool.submit(origin.ask, f"LOCK TABLES t WRITE; DO sleep({seconds})")
    until(lambda: origin.ask("SHOW OPEN TABLES FROM shop WHERE in_use"))


@case
def no_new_change_is_shown_before_a_comparison_that_is_held_up():
    """G-51: a lock stands for a large table."""
    with ThreadPoolExecutor() as pool, mirrored() as (origin, client):
        with paused(client):
            origin.restart("--skip-log-bin")
            origin.insert(3)
            origin.restart()
            origin.insert(4)
            hold_up_reads(origin, pool, 300)
        assert not happens(lambda: [b"4", None] in rows(client, "t"), 60), f"it is {state(client)}, and has row 4 without row 3"


def expect_old_or_new(client, old, new):
    """Every read of t has the old rows or the new, until it has the new."""

    def is_new():
        seen = rows(client, "t")
        assert seen in (old, new), f"it is {state(client)}, and has {seen!s:.200}, which the server never had"
        return seen == new

    assert happens(lambda: any(is_new() for _ in range(50)), 90), state(client)


@case
def no_backlog_is_shown_before_a_comparison():
    """G-51: it is too long to be held in memory, and its end overwrites the row that the log has missed."""
    with mirrored() as (origin, client):
        origin.ask("ALTER TABLE t ADD body longtext")
        origin.expect_mirror(client, "t")
        old = rows(client, "t")
        with paused(client):
            origin.restart("--skip-log-bin")
            origin.ask("UPDATE t SET n = 1 WHERE id = 2")
            origin.restart()
            origin.ask("UPDATE t SET body = repeat(uuid(), 10000) WHERE id = 1;" * 60 + "UPDATE t SET n = 2, body = NULL")
        expect_old_or_new(client, old, origin.ask("SELECT * FROM t"))


@case
def the_copy_of_one_table_shows_no_change_of_another_before_its_comparison():
    """G-51"""
    with ThreadPoolExecutor() as pool, mirrored() as (origin, client):
        origin.ask("CREATE TABLE u (id int PRIMARY KEY)")
        old = rows(client, "t")
        with paused(client):
            client.execute("ALTER SOURCE s ADD TABLE u")
            origin.restart("--skip-log-bin")
            origin.insert(3)
            origin.restart()
            origin.insert(4)
            new = origin.ask("SELECT * FROM t")
            hold_up_reads(origin, pool, 10)
        expect_old_or_new(client, old, new)


def upgrade_beside_a_restart(unlogged):
    """`1cfe6aed` copied t from a MariaDB that had run these same statements, so MYSQLD will not do. Returns how many rows have been copied in all."""
    with RestorableMysql() as origin:
        origin.ask(f"{TABLE}; ALTER USER feeder IDENTIFIED BY ''; INSERT INTO t VALUES (1, 1)")
        origin.restart("--skip-log-bin")
        origin.ask(unlogged)
        origin.restart()
        origin.insert(2)
        with upgraded(Path(__file__).with_name("old-mysql-source.tar.gz")) as client:
            origin.expect_mirror(client, "t")
            until(lambda: state(client) == ("following", None))
            return copied(client)


@case
def a_source_of_the_release_is_compared_after_the_upgrade():
    """G-60"""
    assert upgrade_beside_a_restart("UPDATE t SET n = 7") > 1


@case
def a_source_of_the_release_is_compared_after_the_upgrade_control():
    """G-60"""
    assert upgrade_beside_a_restart("DO 0") == 1, "the upgrade has caused a copy"
