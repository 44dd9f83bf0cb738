"""Kafka mirrors that `1cfe6aed` made. `old-topics.tar.gz` has that cluster and its broker's data, as `make_fixture` leaves them."""

import contextlib
import itertools
import json
import shutil
import tarfile
from pathlib import Path

from confluent_kafka import Consumer, TopicPartition
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource, NewTopic

from harness import Cluster, case, happens, outcome, until
from kafka import Broker
from source_kafka import change, create, expect_ids
from sources import state
from topic_answers import expect_held, expect_to_stay_held

FIXTURE, TOPIC = Path(__file__).with_name("old-topics.tar.gz"), "db.public.t"
OLD_RECORDS = 300  # More than an upgraded source samples at either end.
FIFTY_YEARS_MS = 50 * 365 * 86_400_000  # Longer than the fixture's age, and shorter than the time since 1970.


def record(id, lsn, code):
    fields = [{"type": "int32", "field": "id"}, {"type": "string" if isinstance(code, str) else "int32", "field": "code", "optional": True}]
    key, value = (json.loads(part) for part in change(id, "u", lsn, code=code).values())
    schemas = {"type": "struct", "fields": fields[:1]}, {"type": "struct", "fields": [{"type": "struct", "field": "after", "fields": fields}]}
    return {"key": json.dumps({"schema": schemas[0], "payload": key}), "value": json.dumps({"schema": schemas[1], "payload": value})}


def small_cluster():
    cluster = Cluster("--query-nodes", 1, "--query-memory", "1GiB", "--delta-memory", "1GiB")
    cluster.options[:2] = "--port", 18000
    return cluster


def archive_both(broker, cluster, fixture):
    with tarfile.open(fixture, "w:gz") as archive:
        cluster.connect().execute("CHECKPOINT")
        cluster.silt("down")
        broker.process.terminate()
        broker.process.wait()
        for path in Path(cluster.dir).iterdir():
            archive.add(path, path.name, filter=lambda it: None if it.name.startswith(("query-", "delta-")) or it.name.endswith(".log") else it)
        archive.add(broker.dir / "data", "kafka")


def make_fixture():
    """Run it with `SILT` naming that release. The column `code` is a number in the first record, and a text in the rest."""
    with Broker() as broker, small_cluster() as cluster:
        broker.manage("create_topics", NewTopic(TOPIC, 1, 1, config={"retention.ms": -1, "delete.retention.ms": FIFTY_YEARS_MS}))
        broker.send(TOPIC, record(1, 1, 1))
        db = cluster.connect()
        db.execute(create(broker.address))
        expect_ids(db, 1)
        broker.send(TOPIC, *(record(1, lsn, "1") for lsn in range(2, OLD_RECORDS)), record(2, OLD_RECORDS, "2"))
        expect_ids(db, 1, 2)
        archive_both(broker, cluster, FIXTURE)


@contextlib.contextmanager
def before_the_upgrade(fixture=FIXTURE):
    """The broker runs, and the cluster has yet to start."""
    broker, cluster = Broker(), small_cluster()
    with tarfile.open(fixture) as archive:
        archive.extractall(cluster.dir)
    shutil.rmtree(broker.dir / "data")
    shutil.move(f"{cluster.dir}/kafka", broker.dir / "data")
    with broker:
        yield broker, cluster


def first_offset_from(broker, offset):
    with contextlib.closing(Consumer({"bootstrap.servers": broker.address, "group.id": "test", "enable.auto.commit": False, "log_level": 0})) as reader:
        reader.assign([TopicPartition(TOPIC, 0, offset)])
        message = reader.poll(20)
        return offset if message is None or message.error() else message.offset()


@case
def a_topic_that_is_compacted_during_the_upgrade_is_followed():
    """A-396"""
    with before_the_upgrade() as (broker, cluster):
        settings = {"cleanup.policy": "compact", "segment.ms": "100", "min.cleanable.dirty.ratio": "0"}
        entries = [ConfigEntry(name, value, incremental_operation=AlterConfigOpType.SET) for name, value in settings.items()]
        broker.manage("incremental_alter_configs", ConfigResource("topic", TOPIC, incremental_configs=entries))
        lsns = itertools.count(OLD_RECORDS + 1)
        is_compacted = lambda: broker.send(TOPIC, record(3, next(lsns), 3)) or first_offset_from(broker, OLD_RECORDS) > OLD_RECORDS
        until(is_compacted, 180, "compaction")
        with cluster:
            expect_ids(cluster.connect(), 1, 2, 3)


@case
def a_column_that_became_a_text_before_the_upgrade_is_not_taken_for_a_users_number():
    """A-397"""
    with before_the_upgrade() as (broker, cluster), cluster:
        db, query = cluster.connect(), "SELECT code FROM t WHERE id = 3"
        broker.send(TOPIC, record(3, OLD_RECORDS + 1, "007"))
        assert happens(lambda: outcome(db, query) or state(db)[0] == "failed", 90), f"it is {state(db)}"
        got = outcome(db, query), state(db)
        assert not got[0] and "code" in got[1][1] and "snapshot" in got[1][1], f"the text '007' led to {got}"


def release_by_one_row(is_copied_again):
    def changed(id, lsn, op="u", has_code=True):
        value = json.loads((sent := record(id, OLD_RECORDS + lsn, 7))["value"])
        value["payload"]["op"] = op
        if not has_code:
            del value["payload"]["after"]["code"], value["schema"]["fields"][0]["fields"][1]
        return sent | {"value": json.dumps(value)}

    with before_the_upgrade() as (broker, cluster), cluster:
        db = cluster.connect()
        if is_copied_again:
            until(lambda: outcome(db, "ALTER SOURCE s RECOPY TABLE t") == "ALTER SOURCE")
        broker.send(TOPIC, changed(3, 1), changed(3, 2, has_code=False), changed(3, 3))
        expect_held(db, "t.code")
        broker.send(TOPIC, changed(1, 4, "r"), changed(4, 5))
        expect_ids(db, 1, 2, 3, 4)
        expect_to_stay_held(db, "t.code")
        broker.send(TOPIC, changed(2, 6, "r"))
        assert happens(lambda: outcome(db, "SELECT DISTINCT code::text FROM t") == [("7",)], 90), f"it is {state(db)}"


@case
def a_snapshot_of_one_row_does_not_release_the_column_of_an_upgraded_mirror():
    """A-760"""
    release_by_one_row(False)


@case
def a_snapshot_of_one_row_does_not_release_the_column_of_an_upgraded_mirror_control():
    release_by_one_row(True)
