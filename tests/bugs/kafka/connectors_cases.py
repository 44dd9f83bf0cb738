"""Sources from MySQL, MariaDB and Debezium. With MYSQLD set to the path of MySQL's server, the direct cases use that instead."""

import contextlib
import os
import shutil
import time

from confluent_kafka import TopicPartition
from confluent_kafka.admin import NewPartitions

from harness import Cluster, case, happens, outcome, until
from kafka import Broker, Connect
from source_debezium import LARGE_TEXT, follow
from source_kafka import create, with_schema
from source_mysql import PORT, URL, Mysql
from sources import Origin, refusal, rows, state
from topic_answers import expect_held, fill, held, keep


def expect_same_or_stopped(client, wanted, table="t", seconds=20):
    """A source that stops and says why has kept its promise too."""
    is_right = happens(lambda: rows(client, table) == wanted or state(client)[0] == "failed", seconds)
    got = rows(client, table)
    lacking, extra = [row for row in wanted if row not in got], [row for row in got if row not in wanted]
    assert is_right, f"it is {state(client)}, lacks {len(lacking)} rows {lacking!s:.200}, and has {len(extra)} others {extra!s:.200}"


@contextlib.contextmanager
def mirrored(script, *options):
    with Mysql(*options) as origin, Cluster() as cluster:
        client, origin.cluster = cluster.connect(), cluster
        origin.ask(script)
        if refusal(client, f"CREATE SOURCE s FROM MYSQL '{URL}' FOR ALL TABLES"):
            client = None
        else:
            until(lambda: rows(client, "t") == origin.ask("SELECT * FROM t"))
        yield origin, client


def inserts(first, count):
    return "".join(f"INSERT INTO t VALUES ({id}, 0);" for id in range(first, first + count))


PLAIN = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 10), (2, 20)"


def restart_and_write(is_restored):
    with mirrored(PLAIN) as (origin, client):

        def stop():
            origin.process.terminate()
            origin.process.wait()

        stop()
        shutil.copytree(f"{origin.dir}/data", f"{origin.dir}/backup")
        origin.start()
        origin.ask(inserts(100, 5))
        until(lambda: rows(client, "t") == origin.ask("SELECT * FROM t"))
        stop()
        if is_restored:
            shutil.rmtree(f"{origin.dir}/data")
            os.rename(f"{origin.dir}/backup", f"{origin.dir}/data")
        time.sleep(5)
        origin.start()
        origin.ask(inserts(200, 8))
        until(lambda: outcome(client, "SELECT n FROM t WHERE id = 207") or state(client)[0] == "failed", 90)
        expect_same_or_stopped(client, origin.ask("SELECT * FROM t"), seconds=10)


@case
def a_server_that_went_back_and_was_written_again_is_copied_again():
    restart_and_write(True)


@case
def a_server_that_went_back_and_was_written_again_is_copied_again_control():
    restart_and_write(False)


def move_to_another_server(server_id):
    other = Mysql(f"--port={PORT + 1}", f"--server-id={server_id}")
    with mirrored(PLAIN) as (_, client), other:
        other.ask(f"CREATE TABLE t (id int PRIMARY KEY, n int); {inserts(100, 4)}")
        if not refusal(client, f"ALTER SOURCE s CONNECTION '{URL.replace(str(PORT), str(PORT + 1))}'"):
            expect_same_or_stopped(client, other.ask("SELECT * FROM t"))


@case
def a_connection_to_another_mariadb_copies_from_there():
    move_to_another_server(1)


@case
def a_connection_to_another_mariadb_copies_from_there_control():
    move_to_another_server(2)


@case
def a_connection_to_another_database_of_the_server_copies_from_there():
    with mirrored(PLAIN) as (origin, client):
        origin.ask(f"CREATE DATABASE shop2; GRANT SELECT, LOCK TABLES ON shop2.* TO feeder; USE shop2; {PLAIN}; UPDATE t SET n = 0")
        if not refusal(client, f"ALTER SOURCE s CONNECTION '{URL}2'"):
            expect_same_or_stopped(client, origin.ask("SELECT * FROM shop2.t"))


MIGRATION = "ALTER TABLE shop.t ADD x int DEFAULT 7 AFTER id; UPDATE shop.t SET n = n + 1"


def migrate(statements, *options):
    with mirrored(PLAIN, *options) as (origin, client):
        if client:
            origin.ask(statements)
            expect_same_or_stopped(client, origin.ask("SELECT id, n FROM t"), "(SELECT id, n FROM t) v")


@case
def ddl_behind_a_comment_of_several_lines_is_seen():
    migrate(f"/*\n * Optimize the report by region.\n */\n{MIGRATION}")


@case
def ddl_behind_a_comment_of_several_lines_is_seen_control():
    migrate(f"/* Optimize the report by region. */\n{MIGRATION}")


@case
def ddl_that_a_filter_keeps_from_the_log_shifts_no_columns():
    migrate(f"USE mysql; {MIGRATION}", "--binlog-do-db=shop")


@case
def ddl_that_a_filter_keeps_from_the_log_shifts_no_columns_control():
    migrate(f"USE mysql; {MIGRATION}")


@case
def a_key_that_goes_by_drop_index_stops_the_source():
    migrate("DROP INDEX `PRIMARY` ON t; INSERT INTO t VALUES (1, 11), (2, 21); DELETE FROM t WHERE n = 21")


@case
def a_key_that_goes_by_drop_index_stops_the_source_control():
    migrate("ALTER TABLE t DROP PRIMARY KEY; INSERT INTO t VALUES (1, 11), (2, 21); DELETE FROM t WHERE n = 21")


def commit_xa(is_after_the_copy):
    prepare = f"{PLAIN}; XA START 'x'; INSERT INTO t VALUES (3, 30); UPDATE t SET n = 0 WHERE id = 1; XA END 'x'; XA PREPARE 'x'"
    with Mysql() as origin, Cluster() as cluster:
        client = cluster.connect()
        origin.ask(prepare if is_after_the_copy else f"{prepare}; XA COMMIT 'x'")
        if refusal(client, f"CREATE SOURCE s FROM MYSQL '{URL}' FOR ALL TABLES"):
            return
        happens(lambda: state(client)[0] == "following", 15)
        origin.ask("XA COMMIT 'x';" * is_after_the_copy + "INSERT INTO t VALUES (4, 40)")
        until(lambda: outcome(client, "SELECT n FROM t WHERE id = 4") == [(40,)] or state(client)[0] == "failed")
        expect_same_or_stopped(client, origin.ask("SELECT * FROM t"), seconds=10)


@case
def an_xa_transaction_that_was_prepared_before_the_copy_is_not_lost():
    commit_xa(True)


@case
def an_xa_transaction_that_was_prepared_before_the_copy_is_not_lost_control():
    commit_xa(False)


TOPIC = "a.public.t"


class Captured(contextlib.ExitStack):
    """PostgreSQL's table t, followed through a real Debezium and a topic of three partitions."""

    def __init__(self, script, shown="t"):
        super().__init__()
        self.origin, self.broker = self.enter_context(Origin()), self.enter_context(Broker())
        self.connect = self.enter_context(Connect(self.broker))
        self.owner, self.client, self.shown = self.origin.owner(), self.enter_context(Cluster()).connect(), shown
        self.owner.execute(script)
        self.connect.capture(self.origin, "a")
        follow(self.client, self.broker, [TOPIC])
        self.step("SELECT")

    def step(self, statements):
        self.owner.execute(statements)
        until(lambda: rows(self.client, self.shown) == rows(self.owner, self.shown) or state(self.client)[0] == "failed")

    def wait_until_idle(self):
        def is_idle():
            before = outcome(self.client, "SELECT sequence FROM silt.sources")
            time.sleep(4)
            return before == outcome(self.client, "SELECT sequence FROM silt.sources") and state(self.client)[0] != "copying"

        until(is_idle)

    def expect_same_or_stopped(self):
        self.wait_until_idle()
        expect_same_or_stopped(self.client, rows(self.owner, self.shown), self.shown, 10)


MANY = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 100), 0"


def move_keys(how):
    with Captured(MANY) as it:
        if how == "partitions":
            it.broker.manage("create_partitions", NewPartitions(TOPIC, 6))
            # Its producer would take up to five minutes to see them.
            it.connect.ask("POST", "connectors/a/tasks/0/restart")
        elif how == "bigint":
            it.owner.execute("ALTER TABLE t ALTER id TYPE bigint")
        it.step("UPDATE t SET n = 1; DELETE FROM t WHERE id > 80")
        it.client.execute("ALTER SOURCE s RECOPY TABLE t")
        it.expect_same_or_stopped()


@case
def a_keys_changes_keep_their_order_when_partitions_are_added():
    move_keys("partitions")


@case
def a_keys_changes_keep_their_order_when_the_key_is_widened():
    move_keys("bigint")


@case
def a_keys_changes_keep_their_order_control():
    move_keys(None)


def change_types(first_types):
    shown = "(SELECT id, code::text, rate::float8 FROM t) v"
    with Captured("CREATE TABLE t (id int PRIMARY KEY, code {}, rate {}); INSERT INTO t VALUES (1, '7', 1.5)".format(*first_types), shown) as it:
        it.owner.execute("ALTER TABLE t ALTER code TYPE text, ALTER rate TYPE float8; INSERT INTO t VALUES (2, '00501', 0.0049)")
        it.wait_until_idle()
        keep(it.client, *held(it.client))
        it.expect_same_or_stopped()


@case
def a_column_that_becomes_a_text_or_a_float_keeps_its_values():
    change_types(["int", "numeric(9, 2)"])


@case
def a_column_that_becomes_a_text_or_a_float_keeps_its_values_control():
    change_types(["text", "float8"])


def swap_keys(is_killed):
    script = "CREATE TABLE t (id int PRIMARY KEY, name text, body text);"
    script += "".join(f"INSERT INTO t SELECT {id}, '{name}', '{name}' || {LARGE_TEXT};" for id, name in ((1, "one"), (2, "two")))
    with Captured(script, "(SELECT id, name, left(body, 3) FROM t) v") as it:
        it.step("INSERT INTO t VALUES (8, '', '')")
        # Connect saves its position now, and otherwise once a minute.
        it.connect.ask("POST", "connectors/a/tasks/0/restart")
        it.step("INSERT INTO t VALUES (9, '', '')")
        it.step("UPDATE t SET id = 0 WHERE id = 1; UPDATE t SET id = 1 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 0")
        if is_killed:
            it.connect.kill()
            it.connect.start()
            it.connect.capture(it.origin, "a")
        it.owner.execute("INSERT INTO t VALUES (10, '', '')")
        until(lambda: outcome(it.client, "SELECT id FROM t WHERE id = 10") or state(it.client)[0] == "failed")
        it.expect_same_or_stopped()


@case
def rows_that_traded_keys_keep_their_large_values_when_connect_crashes():
    swap_keys(True)


@case
def rows_that_traded_keys_keep_their_large_values_when_connect_crashes_control():
    swap_keys(False)


def read_again(*alterations):
    with Captured(MANY) as it:
        it.owner.execute("ALTER TABLE t ADD stock int NOT NULL DEFAULT 7; INSERT INTO t VALUES (101, 0, 1)")
        fill(it.client, "t.stock", "DEFAULT")
        it.step("SELECT")
        for alteration in alterations:
            it.client.execute(f"ALTER SOURCE s {alteration}")
        if "DROP TABLE t" in alterations:
            expect_held(it.client, "t.stock")
            fill(it.client, "t.stock", "DEFAULT")
        it.expect_same_or_stopped()


@case
def older_rows_keep_a_new_columns_default_when_the_table_is_added_again():
    read_again("DROP TABLE t", f"ADD TOPIC '{TOPIC}'")


@case
def older_rows_keep_a_new_columns_default_when_the_table_is_added_again_control():
    read_again("RECOPY TABLE t")


def lose_first_records(has_table):
    with Broker() as broker, Cluster() as cluster:
        client = cluster.connect()
        broker.create("db.public.t")
        client.execute("CREATE TABLE t (id int PRIMARY KEY);" * has_table + create(broker.address))
        until(lambda: state(client)[0] == "following")
        client.execute("ALTER SOURCE s PAUSE")
        until(lambda: state(client)[0] == "paused")
        time.sleep(3)
        broker.send("db.public.t", *map(with_schema, range(6)))
        broker.manage("delete_records", TopicPartition("db.public.t", 0, 4))
        client.execute("ALTER SOURCE s RESUME")
        until(lambda: outcome(client, "SELECT max(id) FROM t") == [(5,)] or state(client)[0] == "failed")
        assert happens(lambda: state(client)[1], 10), f"it is {state(client)}, and has only {rows(client, 't')} of 6 rows"


@case
def a_gap_in_an_awaited_topic_is_told():
    lose_first_records(False)


@case
def a_gap_in_an_awaited_topic_is_told_control():
    lose_first_records(True)
