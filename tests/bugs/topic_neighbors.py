"""Uses of a Kafka source that come close to those at which it must stop, with a real Debezium."""

import time

from harness import Cluster, case, happens, until
from kafka import Broker, Connect
from source_debezium import follow
from sources import Origin, rows, state


def expect_equal(client, owner, *tables):
    def is_equal():
        return all(rows(client, table) == rows(owner, table) for table in tables)

    happens(lambda: is_equal() or state(client)[0] == "failed", 90)
    assert is_equal() and not state(client)[1], f"it is {state(client)}, and has {[rows(client, table) for table in tables]}"


def two_connectors(prefixes, seconds):
    """Each has one table of the same database, with a slot and a publication of its own."""
    with Origin() as origin, Broker() as broker, Connect(broker) as connect, Cluster() as cluster:
        owner, slow, client = origin.connect(), origin.connect(), cluster.connect()
        for table, prefix in zip("tu", prefixes):
            owner.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, n int); INSERT INTO {table} VALUES (1, 0)")
            own = {"topic.prefix": prefix, "table.include.list": f"public.{table}", "publication.autocreate.mode": "filtered"}
            connect.capture(origin, table, own | {"custom.metric.tags": f"part={table}"})
        follow(client, broker, [f"{prefix}.public.{table}" for table, prefix in zip("tu", prefixes)])
        until(lambda: all(rows(client, table) == rows(owner, table) for table in "tu"), 120)
        for table in "tutu":
            owner.execute(f"UPDATE {table} SET n = n + 1")
        expect_equal(client, owner, "t", "u")
        with slow.transaction():
            slow.execute("UPDATE u SET n = n + 1")
            for _ in range(2):
                owner.execute("UPDATE t SET n = n + 1")
            expect_equal(client, owner, "t")
            time.sleep(seconds)
        expect_equal(client, owner, "t", "u")


@case
def a_long_transaction_stops_no_source_of_two_connectors():
    two_connectors(["db", "db"], 2)


@case
def a_long_transaction_stops_no_source_of_two_connectors_control():
    two_connectors(["db", "other"], 2)


def one_table(script, step, settings=(), shown="t", may_tell=False):
    with Origin() as origin, Broker() as broker, Connect(broker) as connect, Cluster() as cluster:
        owner, client = origin.connect(), cluster.connect()
        owner.execute(script)
        connect.capture(origin, "db", settings)
        follow(client, broker, ["db.public.t"])
        until(lambda: rows(client, shown) == rows(owner, shown), 120)
        owner.execute(step)
        if may_tell:
            is_right = happens(lambda: rows(client, shown) == rows(owner, shown) or state(client)[1], 30)
            assert is_right, f"it is {state(client)}, and has {rows(client, shown)}, not {rows(owner, shown)}"
        else:
            expect_equal(client, owner, shown)


def rough_interval(kind):
    script = f"CREATE TABLE t (id int PRIMARY KEY, term {kind}); INSERT INTO t VALUES (1, '01:00:00')"
    step = "ALTER TABLE t ALTER term TYPE interval USING term::interval; INSERT INTO t VALUES (2, '1 month')"
    one_table(script, step, {"interval.handling.mode": "numeric"}, may_tell=True)


@case
def a_rough_interval_is_told_of_in_a_column_that_was_text():
    rough_interval("text")


@case
def a_rough_interval_is_told_of_in_a_column_that_was_text_control():
    rough_interval("interval")


def clear_enums(count, before=""):
    labels = ", ".join(f"'can_edit_{at:02}'" for at in range(count))
    script = f"""CREATE TYPE permission AS ENUM ({labels}); CREATE TABLE t (id int PRIMARY KEY, rights permission[]);
        INSERT INTO t VALUES (1, enum_range(NULL::permission))"""
    one_table(script, f"{before} UPDATE t SET rights = NULL")


@case
def a_small_array_of_enums_can_become_null():
    clear_enums(20)


@case
def a_small_array_of_enums_can_become_null_in_the_transaction_that_wrote_it():
    clear_enums(20, "UPDATE t SET rights = NULL; UPDATE t SET rights = enum_range(NULL::permission);")


@case
def a_small_array_of_enums_can_become_null_control():
    clear_enums(5)
