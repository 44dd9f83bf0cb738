"""Records that Kafka has deleted by the time they are counted, and records that reach it late."""

import json

from harness import Cluster, case, happens, outcome, until
from kafka import Broker
from source_kafka_order import TOPIC, Followed, sent
from sources import rows, state
from upgraded_warnings import change, expire, snapshot


@case
def a_warning_outlasts_the_record_that_raised_it():
    """Y-80"""
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, 1)
        it.take(change(1, 1, note=1), change(2, 2, note=2), change(3, 1), change(4, 1, note=None), change(5, 1, note=None))
        until(lambda: "t.note may be wrong" in (state(it.client)[1] or ""))
        expire(broker, TOPIC)
        it.take(*snapshot(10, 1, is_asked_for=True, note=None))
        until(lambda: "Snapshots so far lack" in (state(it.client)[1] or "") or not state(it.client)[1])
        assert state(it.client)[1], f"the warning has gone, and it has {rows(it.client, 't')}"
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
        assert state(it.client)[0] != "failed", f"it is {state(it.client)}"
        it.expect((3, None))


@case
def a_late_change_of_mysql_that_a_truncate_waited_for_is_dropped():
    """Y-81"""
    change_before_a_truncate(12)


@case
def a_late_change_of_mysql_that_a_truncate_waited_for_is_dropped_control():
    change_before_a_truncate(9)
