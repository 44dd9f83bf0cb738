"""Uses of a Kafka source that come close to those at which it must stop, with a real Debezium."""

import time

from debezium_cases import captured
from harness import Cluster, case, happens, until
from kafka import Broker, Connect
from source_debezium import LARGE, follow
from sources import Origin, rows, state
from topic_answers import answer, attend


def expect_equal(client, owner, *tables, answers=()):
    def is_equal():
        return all(rows(client, table) == rows(owner, table) for table in tables)

    happens(lambda: attend(client, *answers) or is_equal() and not state(client)[1], 90)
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
            expect_equal(client, owner, shown, answers=["TRUE_NULL"])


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
    # The mirror may show each of several updates in turn, so only a last row tells that it has had them all.
    last = "; INSERT INTO t VALUES (2, NULL)" if before else ""
    one_table(script, f"{before} UPDATE t SET rights = NULL{last}")


@case
def a_small_array_of_enums_can_become_null():
    clear_enums(20)


@case
def a_small_array_of_enums_can_become_null_in_the_transaction_that_wrote_it():
    clear_enums(20, "UPDATE t SET rights = NULL; UPDATE t SET rights = enum_range(NULL::permission);")


@case
def a_small_array_of_enums_can_become_null_control():
    clear_enums(5)


@case
def one_answer_serves_for_all_the_nulls_of_an_array_of_texts():
    """A-822. Debezium has a placeholder for that type, but its schema is also that of addresses."""
    script = f"CREATE TABLE t (id int PRIMARY KEY, n int, tags text[]); INSERT INTO t SELECT id, 0, {LARGE.format('array_agg(md5(x::text))')}"
    with captured(f"{script} FROM generate_series(1, 3) id") as (owner, client, _):
        owner.execute("UPDATE t SET tags = NULL WHERE id = 1")
        answer(client, "ALWAYS_NULL", "t.tags")
        owner.execute("UPDATE t SET tags = NULL WHERE id = 2; UPDATE t SET n = 1")
        expect_equal(client, owner, "t")
