"""A mirror that had rows before its source, or was upgraded, follows a `TRUNCATE` of all that its topic has."""

from harness import Cluster, case, happens, outcome, until
from kafka import Broker
from source_kafka import create, expect_ids
from sources import state
from upgraded_gaps import edited
from upgraded_warnings import change, expire, upgraded


def expect_only(db, table, id):
    ids = lambda: outcome(db, f"SELECT id FROM {table} ORDER BY id")
    until(lambda: (id,) in ids())
    assert happens(lambda: ids() == [(id,)], 3), f"after the TRUNCATE it has {ids()}, and the source is {state(db)}"


def reload_orders(topic):
    """The source has been made again, and Kafka has deleted last week's load. The table is the only sender."""
    sent = lambda *arguments: edited(change(*arguments, table="orders", a=1), schema="public")
    with Broker() as broker, Cluster("--query-nodes", 1) as cluster:
        db = cluster.connect()
        broker.create(topic)
        broker.send(topic, sent(11, 1, "c"), sent(12, 2, "c"))
        until(lambda: outcome(db, create(broker.address, f"'{topic}'")) == "CREATE SOURCE")
        expect_ids(db, 1, 2, table="orders")
        db.execute("DROP SOURCE s")
        expire(broker, topic)
        until(lambda: outcome(db, create(broker.address, f"'{topic}'")) == "CREATE SOURCE")
        until(lambda: state(db)[0] == "following")
        broker.send(topic, sent(20, 0, "t"), sent(21, 4, "c"))
        expect_only(db, "orders", 4)


@case
def a_reload_of_a_lone_table_whose_topic_has_only_its_name_is_followed():
    """A-947"""
    reload_orders("orders")


@case
def a_reload_of_a_lone_table_whose_topic_has_only_its_name_is_followed_control():
    reload_orders("db.public.orders")


def truncate_all_partitions(busy):
    """Only one partition has sent a record that Kafka still has."""
    with upgraded(expired="shared") as it:
        truncates = (edited(change(20 + n, 0, "t", table=f"part{n}"), ts_us=20) for n in (1, 2, 3))
        it.broker.send("db.public.shared", change(19, busy, table=f"part{busy}", a=2), *truncates, change(30, 4, table="part1", a=1))
        expect_only(it.db, "shared", 4)


@case
def an_upgraded_mirror_follows_a_truncate_of_all_partitions_if_the_first_is_the_busy_one():
    """A-948"""
    truncate_all_partitions(1)


@case
def an_upgraded_mirror_follows_a_truncate_of_all_partitions_if_the_first_is_the_busy_one_control():
    truncate_all_partitions(3)
