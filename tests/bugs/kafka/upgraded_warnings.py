"""A Kafka mirror that `1cfe6aed` made must hold a column, or stop, where a new one does. `old-snapshots.tar.gz` is as `make_fixture` leaves it."""

import contextlib
import json
from pathlib import Path

from confluent_kafka import OFFSET_END, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

from harness import Cluster, case, happens, outcome, until
from kafka import Broker
from source_kafka import create, expect_ids
from sources import state
from topic_answers import answer, attend, expect_held, expect_to_stay_held, fill, held, recopy_at_the_snapshot
from upgraded_topics import archive_both, before_the_upgrade, small_cluster

FIXTURE = Path(__file__).with_name("old-snapshots.tar.gz")


def record(source, id, op, run=None, **values):
    fields = [{"type": "int32", "field": name, "optional": name != "id"} for name in ("id", *values)]
    payload = {"before": None, "after": None if op == "t" else {"id": id, **values}, "source": {"name": "db", **source}, "op": op}
    key = {"schema": {"type": "struct", "fields": fields[:1]}, "payload": {"id": id}}
    value = {"schema": {"type": "struct", "fields": [{"type": "struct", "field": "after", "fields": fields}]}, "payload": payload}
    return {"key": None if op == "t" else json.dumps(key), "value": json.dumps(value), "headers": {"__debezium.context.runId": run} if run else {}}


def change(at, id, op="u", table="t", **more):
    return record({"table": table, "sequence": json.dumps([str(at)] * 2), "lsn": at, "txId": at, "ts_us": at}, id, op, **more)


def snapshot(at, *ids, is_asked_for=False, **more):
    source = {"table": "t", "sequence": json.dumps([str(at) if is_asked_for else None, str(at)]), "lsn": at, "ts_us": at}
    return [record(source | {"snapshot": "last" if id == ids[-1] else "true"}, id, "r", **more) for id in ids]


OLD_RECORDS = {
    "fresh": snapshot(10, 1, 2, 3, a=1),
    "busy": [change(10 + id, id, run="first", a=1) for id in (1, 2, 3)],
    "narrowed": [change(11, 1, a=1), change(12, 2, a=1), change(13, 3)],
    "shared": [change(10 + id, id, table=f"part{id}", a=1) for id in (1, 2, 3)],
    "filled": [change(13, 3, a=1)],
}


def make_fixture():
    """Run it with `SILT` naming that release."""
    with Broker() as broker, small_cluster() as cluster:
        for table, records in OLD_RECORDS.items():
            broker.manage("create_topics", NewTopic(f"db.public.{table}", 1, 1, config={"retention.ms": -1}))
            broker.send(f"db.public.{table}", *records)
        db = cluster.connect()
        db.execute("CREATE TABLE filled (id int PRIMARY KEY, a int); INSERT INTO filled VALUES (1, 1), (2, 1)")
        db.execute(create(broker.address, ", ".join(f"'db.public.{table}'" for table in OLD_RECORDS)))
        for table in OLD_RECORDS:
            expect_ids(db, 1, 2, 3, table=table)
        until(lambda: state(db) == ("following", None))
        archive_both(broker, cluster, FIXTURE)


class Upgraded:
    def __init__(self, broker, db):
        self.broker, self.db = broker, db

    def send(self, table, *records):
        self.broker.send(f"db.public.{table}", *records)

    def take(self, table, *records, answers=()):
        """The last record must be of a new row."""
        self.send(table, *records)
        id = json.loads(records[-1]["key"])["payload"]["id"]
        is_taken = lambda: attend(self.db, *answers, table=table) or outcome(self.db, f"SELECT id FROM {table} WHERE id = {id}") == [(id,)]
        assert happens(is_taken, 90), f"it is {state(self.db)}"

    def expect_calm(self):
        is_calm = happens(lambda: state(self.db) == ("following", None) and not held(self.db), 45)
        assert is_calm, f"it is {state(self.db)}, and holds {held(self.db)}"


def expire(broker, topic):
    admin = AdminClient({"bootstrap.servers": broker.address, "log_level": 0})
    until(lambda: not any(it.exception() for it in admin.delete_records([TopicPartition(topic, 0, OFFSET_END)]).values()))


@contextlib.contextmanager
def upgraded(expired=None, fixture=FIXTURE):
    with before_the_upgrade(fixture) as (broker, cluster):
        if expired:
            expire(broker, f"db.public.{expired}")
        with cluster:
            yield Upgraded(broker, cluster.connect())


@case
def an_upgraded_mirror_stops_at_a_repeated_snapshot():
    """A-760"""
    with upgraded() as it:
        it.send("fresh", *snapshot(20, 2, 3, 4, a=1))
        answer(it.db, "MERGE_SNAPSHOT", table="fresh")
        expect_ids(it.db, 1, 2, 3, 4, table="fresh")


@case
def an_upgraded_mirror_stops_at_the_snapshot_of_a_new_run():
    """A-760"""
    with upgraded() as it:
        it.send("busy", *snapshot(20, 3, 4, run="second", a=1))
        recopy_at_the_snapshot(it.db, "busy")
        expect_ids(it.db, 3, 4, table="busy")


@case
def only_a_whole_snapshot_releases_an_upgraded_mirrors_column():
    """A-760"""
    with upgraded() as it:
        it.take("busy", change(20, 4), change(21, 5, a=None))
        expect_held(it.db, "busy.a")
        it.take("busy", *snapshot(30, 1, 6, is_asked_for=True, a=None), answers=["MERGE_SNAPSHOT"])
        expect_to_stay_held(it.db, "busy.a")
        it.take("busy", *snapshot(40, *range(1, 8), is_asked_for=True, a=None), answers=["MERGE_SNAPSHOT"])
        it.expect_calm()


@case
def a_column_that_was_dropped_before_the_upgrade_is_held_when_it_returns():
    """A-760"""
    with upgraded() as it:
        it.take("narrowed", change(20, 4, a=None))
        expect_held(it.db, "narrowed.a")


@case
def a_column_that_returns_is_held_though_the_topic_was_empty_at_the_upgrade():
    """A-760"""
    with upgraded(expired="busy") as it:
        it.take("busy", change(20, 4), change(21, 5, a=None))
        expect_held(it.db, "busy.a")


@case
def a_truncate_of_one_table_of_a_shared_topic_does_not_empty_an_upgraded_mirror():
    """A-760"""
    with upgraded() as it:
        it.send("shared", change(20, 0, "t", table="part1", a=1), change(21, 4, table="part1", a=1))
        answer(it.db, "KEEP_ROWS", "unknown senders", "REMOVE_ROWS", table="shared")
        expect_ids(it.db, 1, 2, 3, 4, table="shared")
        it.db.execute("ALTER SOURCE s RECOPY TABLE shared")
        expect_ids(it.db, 2, 3, 4, table="shared")


@case
def the_upgrade_alone_brings_no_warning_and_removes_no_row_control():
    with upgraded(expired="busy") as it:
        it.take("fresh", change(20, 4, a=1))
        it.take("busy", change(20, 4, a=1, b=1))
        fill(it.db, "busy.b", "NULL")
        it.take("narrowed", change(20, 4))
        it.take("shared", change(20, 4, table="part2", a=1))
        it.take("filled", *snapshot(20, 3, 4, is_asked_for=True, a=1), answers=["MERGE_SNAPSHOT"])
        it.db.execute("ALTER SOURCE s RESUME")
        it.expect_calm()
        assert not happens(lambda: state(it.db)[1], 8), f"it is {state(it.db)}"
        for table in OLD_RECORDS:
            expect_ids(it.db, 1, 2, 3, 4, table=table)


@case
def rows_that_a_table_is_known_to_have_had_before_its_source_bring_no_warning_control():
    with Broker() as broker, Cluster() as cluster:
        it = Upgraded(broker, cluster.connect())
        broker.manage("create_topics", NewTopic("db.public.t", 1, 1))
        it.db.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
        until(lambda: outcome(it.db, create(broker.address)) == "CREATE SOURCE")
        it.take("t", *snapshot(10, 2))
        it.db.execute("ALTER SOURCE s RESUME")
        it.take("t", *snapshot(20, 2, 3), answers=["MERGE_SNAPSHOT"])
        it.expect_calm()
        assert not happens(lambda: state(it.db)[1], 12), f"it is {state(it.db)}"
        expect_ids(it.db, 1, 2, 3)
