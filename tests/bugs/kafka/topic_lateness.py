"""Records that Kafka deletes while a column is held, and records that reach it late."""

import json

from harness import Cluster, case, happens, outcome
from kafka import Broker
from source_kafka_order import TOPIC, Followed, sent
from sources import state
from topic_answers import expect_held, expect_question, expect_to_stay_held
from upgraded_warnings import change, expire, snapshot


@case
def a_hold_outlasts_the_record_that_caused_it():
    """Y-80"""
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, 1, ["MERGE_SNAPSHOT"])
        it.take(change(1, 1, note=1), change(2, 2, note=2), change(3, 1), change(4, 1, note=None), change(5, 1, note=None))
        expect_held(it.client, "t.note")
        expire(broker, TOPIC)
        it.take(*snapshot(10, 1, is_asked_for=True, note=None))
        expect_to_stay_held(it.client, "t.note")
        it.take(*snapshot(20, 1, 2, is_asked_for=True, note=None))
        it.expect((1, None), (2, None))


def change_before_a_truncate(second):
    """A statement of MySQL has the time at which it began, so a `TRUNCATE` that waits for a lock is older than what it waits for."""

    def logged(number, partition, id, op, second):
        source = {"name": "db", "file": "binlog.000001", "pos": 100 * number, "row": 0, "gtid": f"0-1-{number}", "ts_ms": 1000 * second}
        record = sent(number, partition, id, op)
        return record | {"value": json.dumps(json.loads(record["value"]) | {"source": source, "ts_ms": 20_000 + number})}

    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster)
        it.take(logged(1, 1, 1, "c", 1))
        it.take(logged(3, 0, 0, "t", 10))
        broker.send(TOPIC, logged(2, 1, 2, "c", second), logged(4, 1, 3, "c", 15))
        happens(lambda: state(it.client)[0] == "failed" or outcome(it.client, "SELECT id FROM t WHERE id = 3") == [(3,)], 90)
        if second > 10:
            expect_question(it.client, "NO_LOSS", "partition 1, offset 1", "SKIP TABLE")
            it.alter("SKIP TABLE t PARTITION 1 OFFSET 1")
        it.expect_of_a_copy_too((3, None))


@case
def a_late_change_of_mysql_that_a_truncate_waited_for_can_be_skipped():
    """Y-81"""
    change_before_a_truncate(12)


@case
def a_late_change_of_mysql_that_a_truncate_waited_for_can_be_skipped_control():
    change_before_a_truncate(9)


@case
def a_copy_of_only_a_blocking_snapshot_of_mysql_does_not_end_in_its_replay():
    """A-522. No question comes before the snapshot, since Kafka has deleted all that was before it."""

    def logged(place, op, second, sent_at, note):
        source = {"name": "db", "file": "binlog.000001", "pos": place, "row": 0, "ts_ms": 1000 * second, "snapshot": "last" if op == "r" else "false"}
        record = sent(1, 0, 1, op, note=note)
        payload = {name: value for name, value in json.loads(record["value"]).items() if name != "ts_us"}
        return record | {"value": json.dumps(payload | {"source": source, "ts_ms": 1000 * sent_at})}

    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, 1)
        it.take(logged(100, "c", 1, 1, "a"))
        it.alter("PAUSE")
        expire(broker, TOPIC)
        broker.send(TOPIC, logged(300, "r", 10, 10, "c"), logged(200, "u", 5, 11, "b"))
        it.alter("RECOPY TABLE t")
        it.alter("RESUME")
        expect_question(it.client, "STILL", "may be older than the snapshot")
        assert (found := outcome(it.client, "SELECT note FROM t")) == [("a",)], f"it serves {found}"
        broker.send(TOPIC, logged(300, "u", 6, 12, "c"), logged(400, "u", 900, 900, "d"))
        it.alter("RECOPY TABLE t")
        it.expect((1, "d"))
