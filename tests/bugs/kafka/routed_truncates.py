"""A mirror that had rows before its source, or was upgraded, follows a `TRUNCATE` of all that its topic has."""

from confluent_kafka.admin import NewPartitions

from harness import Cluster, case, happens, outcome, until
from kafka import Broker
from source_kafka import create, expect_ids
from sources import state
from topic_answers import answer
from topic_holds import changed, mirror
from upgraded_gaps import edited
from upgraded_warnings import change, expire, upgraded


def expect_only(db, table, id):
    ids = lambda: outcome(db, f"SELECT id FROM {table} ORDER BY id")
    until(lambda: (id,) in ids())
    assert ids() == [(id,)], f"after the TRUNCATE it has {ids()}, and the source is {state(db)}"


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
        if topic == "orders":
            answer(db, "REMOVE_ROWS", "unknown senders", table="orders")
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
        answer(it.db, "REMOVE_ROWS", "unknown senders", table="shared")
        expect_only(it.db, "shared", 4)


@case
def an_upgraded_mirror_follows_a_truncate_of_all_partitions_if_the_first_is_the_busy_one():
    """A-948"""
    truncate_all_partitions(1)


@case
def an_upgraded_mirror_follows_a_truncate_of_all_partitions_if_the_first_is_the_busy_one_control():
    truncate_all_partitions(3)


def truncate_partitions(*order):
    """One statement truncates three partitions. Their records and those of the rows after it are taken in this order."""
    records = {f"t{n}": changed(5, 0, f"t{n}", "t") | {"partition": n} for n in range(3)}
    records |= {f"row{n}": changed(6 + n, 10 + n, f"t{n}", a=1) | {"partition": 3} for n in range(3)}
    with mirror(*(changed(1 + n, n, f"t{n}", a=0) for n in range(3))) as it:
        it.broker.manage("create_partitions", NewPartitions("db.public.t", 4))
        for name in order:
            before = outcome(it.db, "SELECT sequence FROM silt.sources")
            it.send(records[name])
            until(lambda before=before: outcome(it.db, "SELECT sequence FROM silt.sources") != before)
        found = lambda: (state(it.db), outcome(it.db, "SELECT id FROM t ORDER BY id"))
        assert happens(lambda: found() == (("following", None), [(10,), (11,), (12,)]), 30), f"it is {found()}"


@case
def late_truncates_of_partitions_end_in_the_right_rows():
    truncate_partitions("row0", "row1", "row2", "t0", "t1", "t2")


@case
def the_late_truncate_of_the_last_partition_ends_in_the_right_rows():
    truncate_partitions("t0", "t1", "row0", "row1", "row2", "t2")


@case
def truncates_amid_the_rows_of_other_partitions_end_in_the_right_rows():
    truncate_partitions("t0", "row0", "t2", "t1", "row1", "row2")


@case
def the_late_truncate_of_the_only_partition_with_rows_ends_in_the_right_rows():
    truncate_partitions("t1", "t2", "row0", "t0", "row1", "row2")
