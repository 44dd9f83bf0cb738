"""A MySQL source proves its server's history at every connection, and copies only where that fails. MYSQLD works as in source_mysql.py."""

import contextlib
import shutil
import time

from harness import Cluster, case, happens, until
from source_mysql import MYSQLD, PORT, URL, Mysql
from sources import PASSWORD, copied, rows, state

TABLE = "CREATE TABLE t (id int PRIMARY KEY, n int)"


class RestorableMysql(Mysql):
    def stop(self):
        self.process.terminate()
        self.process.wait()

    def restart(self, *options):
        """The options hold until the next restart."""
        self.stop()
        line, self.line = self.line, [*self.line, *options]
        self.start()
        self.line = line

    def save_disk(self):
        self.stop()
        shutil.copytree(f"{self.dir}/data", f"{self.dir}/saved")
        self.start()

    def restore_disk(self):
        """It comes back where the source cannot reach it."""
        self.stop()
        shutil.rmtree(f"{self.dir}/data")
        shutil.move(f"{self.dir}/saved", f"{self.dir}/data")
        self.restart("--skip-networking")

    def purge(self):
        until(lambda: len(self.ask("DO sleep(1); PURGE BINARY LOGS BEFORE '2037-01-01'; SHOW BINARY LOGS")) == 1)

    def reset(self):
        self.ask("RESET BINARY LOGS AND GTIDS" if MYSQLD else "RESET MASTER")

    def replicate(self):
        login = f"@_host = '127.0.0.1', @_port = {PORT}, @_user = 'feeder', @_password = "
        if MYSQLD:
            self.ask(f"CHANGE REPLICATION SOURCE TO {login.replace('@', 'source')}'{PASSWORD}', source_auto_position = 1, get_source_public_key = 1")
        else:
            self.ask(f"CHANGE MASTER TO {login.replace('@', 'master')}'{PASSWORD}', master_use_gtid = slave_pos")
        self.ask("START REPLICA")

    def insert(self, *keys):
        self.ask("".join(f"INSERT INTO t (id) VALUES ({key});" for key in keys))


def follow(origin, cluster, url=URL):
    client = cluster.connect()
    origin.insert(1)
    client.execute(f"CREATE SOURCE s FROM MYSQL '{url}' FOR TABLES (t)")
    expect_no_copy(origin, client, 2)
    return client


@contextlib.contextmanager
def mirrored(*options, table=TABLE):
    with RestorableMysql(*options) as origin, Cluster() as cluster:
        origin.ask(table)
        yield origin, follow(origin, cluster)


@contextlib.contextmanager
def paused(client):
    client.execute("ALTER SOURCE s PAUSE")
    yield
    client.execute("ALTER SOURCE s RESUME")


def expect_no_copy(origin, client, key, rows_copied=1):
    until(lambda: copied(client) >= rows_copied)
    origin.insert(key)
    origin.expect_mirror(client, "t")
    assert happens(lambda: copied(client) == rows_copied, 10), f"it was copied again before row {key}"


@case
def restarts_and_purges_need_no_copy():
    with mirrored() as (origin, client):
        origin.restart()
        expect_no_copy(origin, client, 3)
        with paused(client):
            for key in 4, 5:
                origin.insert(key)
                origin.ask("FLUSH BINARY LOGS")
                origin.restart()
        expect_no_copy(origin, client, 6)
        with paused(client):
            origin.ask("FLUSH BINARY LOGS")
            origin.purge()
        # The last transaction is gone, and the idle source is given time to note the new file.
        until(lambda: state(client) == ("following", None))
        time.sleep(15)
        origin.restart()
        expect_no_copy(origin, client, 7)


@case
def a_crash_needs_a_copy_only_if_the_log_is_not_synced():
    with mirrored("--sync-binlog=1") as (origin, client):
        origin.kill()
        origin.start()
        expect_no_copy(origin, client, 4)
        origin.restart("--innodb-flush-log-at-trx-commit=2")
        expect_no_copy(origin, client, 5)
        origin.kill()
        origin.start()
        assert happens(lambda: copied(client) > 1, 90), f"the log may have more than the tables, but it is {state(client)}"


@case
def a_log_that_is_reset_and_written_past_the_position_is_copied_again():
    with mirrored() as (origin, client):
        for first, pause in (100, contextlib.nullcontext()), (200, paused(client)):
            with pause:
                origin.ask("SET sql_log_bin = 0; DELETE FROM t")
                origin.reset()
                origin.insert(*range(first, first + first // 10))
            origin.expect_mirror(client, "t")


@case
def a_restored_server_whose_log_is_purged_up_to_the_position_is_copied_again():
    with mirrored() as (origin, client):
        origin.save_disk()
        expect_no_copy(origin, client, 3)
        origin.restore_disk()
        origin.insert(4)
        origin.ask("FLUSH BINARY LOGS")
        origin.purge()
        origin.insert(5)
        origin.restart()
        origin.expect_mirror(client, "t")


@case
def a_replica_that_takes_over_needs_no_copy():
    with RestorableMysql() as first, RestorableMysql("--server-id=2", "--log-slave-updates", f"--port={PORT + 1}") as second, Cluster() as cluster:
        for server in first, second:
            server.ask(TABLE)
            server.reset()
        second.replicate()
        client = follow(first, cluster)
        first.ask("BEGIN; UPDATE t SET n = 1; DO sleep(1.1); DELETE FROM t WHERE id = 2; DO sleep(1.1); COMMIT")
        client.execute("ALTER SOURCE s RECOPY TABLE t")
        until(lambda: copied(client) == 2 and state(client) == ("following", None) and second.ask("SELECT * FROM t") == rows(client, "t"))
        second.ask("STOP REPLICA; RESET REPLICA ALL")
        first.kill()
        second.restart(f"--port={PORT}")
        expect_no_copy(second, client, 3, 2)
        with paused(client):
            second.insert(4)
            second.ask("FLUSH BINARY LOGS")
            second.purge()
        second.expect_mirror(client, "t")


@case
def another_server_at_the_url_stops_the_source_until_it_is_given_again():
    for url, login in (URL, "DO 0"), (f"mysql://feeder@127.0.0.1:{PORT}/shop", "ALTER USER feeder IDENTIFIED BY ''"):
        with RestorableMysql() as first, RestorableMysql(f"--port={PORT + 1}") as other, Cluster() as cluster:
            for server in first, other:
                server.ask(f"{TABLE}; {login}")
            client = follow(first, cluster, url)
            kept = rows(client, "t")
            other.insert(5, 6, 7)
            first.kill()
            other.restart(f"--port={PORT}")
            assert happens(lambda client=client: state(client)[0] == "failed", 90), f"it is {state(client)}, and has {rows(client, 't')}"
            assert "another server" in state(client)[1] and rows(client, "t") == kept, state(client)
            client.execute(f"ALTER SOURCE s CONNECTION '{url}'")
            other.expect_mirror(client, "t")


@case
def a_source_moves_between_the_databases_of_a_server():
    with mirrored() as (origin, client):
        origin.ask(f"CREATE DATABASE shop2; GRANT SELECT, LOCK TABLES ON shop2.* TO feeder; USE shop2; {TABLE}; INSERT INTO t VALUES (7, 7)")
        client.execute(f"ALTER SOURCE s CONNECTION '{URL}2'")
        for key in 8, 9:
            until(lambda: state(client) == ("following", None))
            origin.ask(f"INSERT INTO t VALUES ({key}, 0)", "shop2")
            assert happens(lambda: rows(client, "t") == origin.ask("SELECT * FROM shop2.t"), 90), state(client)
            assert happens(lambda: copied(client) == 2, 10), "the same URL led to a copy"
            client.execute(f"ALTER SOURCE s CONNECTION '{URL}2'")
        client.execute(f"ALTER SOURCE s CONNECTION '{URL}'")
        origin.expect_mirror(client, "t")


@case
def ddl_that_is_not_logged_spoils_no_later_rows():
    hidden = "INDEX ((n + 1))" if MYSQLD else "UNIQUE (body)"
    with mirrored(table=f"CREATE TABLE t (id int PRIMARY KEY, body text, n int, {hidden})") as (origin, client):
        for change in "ADD x int DEFAULT 7 AFTER body", "MODIFY n decimal(9, 2)":
            origin.ask(f"SET sql_log_bin = 0; ALTER TABLE t {change}; SET sql_log_bin = 1; UPDATE t SET n = coalesce(n, 0) + 1.25")
            origin.expect_mirror(client, "t")


@case
def a_run_without_the_log_is_noticed_after_a_pause():
    with mirrored() as (origin, client):
        with paused(client):
            origin.restart("--skip-log-bin")
            origin.insert(3)
            origin.restart()
            origin.insert(4)
        until(lambda: [b"4", None] in rows(client, "t"))
        assert rows(client, "t") == origin.ask("SELECT * FROM t"), f"it is {state(client)}, and lacks row 3"


@case
def what_came_just_before_a_drop_is_in_the_mirror():
    """G-62. The restart shows that the position and its witness are those of the rows."""
    with mirrored(table=f"{TABLE}; CREATE TABLE u LIKE t") as (origin, client):
        client.execute("ALTER SOURCE s ADD TABLE u")
        origin.expect_mirror(client, "u")
        with paused(client):
            origin.ask("INSERT INTO u VALUES (1, 1); FLUSH BINARY LOGS; INSERT INTO u VALUES (2, 2); INSERT INTO t VALUES (3, 3); DROP TABLE u")
        until(lambda: state(client)[0] == "failed")
        assert rows(client, "u") == [[b"1", b"1"], [b"2", b"2"]], f"the dropped table has only {rows(client, 'u')}"
        client.execute("ALTER SOURCE s DROP TABLE u")
        origin.restart()
        client.execute("ALTER SOURCE s RESUME")
        expect_no_copy(origin, client, 4)
