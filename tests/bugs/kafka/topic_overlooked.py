"""DDL that the records do show, but only in one that is skipped or late, or only by the unit of a type."""

import json

from confluent_kafka.admin import NewPartitions

from harness import case, outcome
from source_kafka_order import TOPIC
from source_kafka_unsent import TABLE, following
from topic_answers import answer, expect_held, fill
from topic_holds import OLD, changed, expect_rows, mirror, read


@case
def a_column_that_only_a_skipped_snapshot_lacks_is_held_when_it_returns():
    value = json.loads((row := changed(3, 1, op="r"))["value"])
    value["payload"]["source"]["snapshot"] = "last"
    with mirror(*OLD) as it:
        it.send(row | {"value": json.dumps(value)})
        answer(it.db, "SKIP_SNAPSHOT")
        it.take(changed(4, 4, a=4))
        expect_held(it.db, "t.a", seconds=20)
        fill(it.db, "t.a", "NULL")
        expect_rows(it.db, "TABLE t ORDER BY id", (1, None), (2, None), (4, 4))


def mend_by_a_snapshot(it, newer, *older):
    """The row from after the DDL has the same mark as the older ones, so a `FILL` would overwrite its value."""
    expect_held(it.db, "t.a", seconds=20)
    assert (found := outcome(it.db, "ALTER SOURCE s FILL t.a WITH NULL")) == "55000", f"a FILL gets {found}"
    it.send(*(read(9, id, a=a) | {"partition": 1} for id, a in (newer, *((id, None) for id in older))))
    expect_rows(it.db, "TABLE t ORDER BY id", *((id, None) for id in older), newer)


@case
def a_column_that_only_a_late_record_lacks_is_held_though_no_other_follows():
    with mirror(*OLD) as it:
        it.broker.manage("create_partitions", NewPartitions(TOPIC, 2))
        it.take(changed(4, 4, a=4) | {"partition": 0})
        it.take(changed(3, 3) | {"partition": 1})
        mend_by_a_snapshot(it, (4, 4), 1, 2, 3)


@case
def a_column_that_only_an_outdated_record_lacks_is_held():
    """Key 2 has moved to another partition, so its change without the column is dropped."""
    with mirror(*OLD) as it:
        it.broker.manage("create_partitions", NewPartitions(TOPIC, 2))
        it.take(changed(4, 2, a=None) | {"partition": 1}, changed(5, 5, a=5) | {"partition": 1})
        it.send(changed(3, 2) | {"partition": 0})
        mend_by_a_snapshot(it, (5, 5), 1, 2)


@case
def a_time_that_loses_its_decimal_places_is_held():
    with following(f"{TABLE}; ALTER TABLE t ADD at timestamp DEFAULT '2020-01-02 03:04:05.678901', ADD opens time DEFAULT '03:04:05.678901'") as it:
        it.run("SELECT", "ALTER TABLE t ALTER at TYPE timestamp(0), ALTER opens TYPE time(3)")
        for column in "t.at", "t.opens":
            expect_held(it.client, column, seconds=20)
        it.ask("incremental")
        it.expect_right("id, at, opens")
