"""A copy from a blocking snapshot, whose replay reaches one partition late. An open transaction of Kafka's holds it back."""

import contextlib
import time

from harness import Cluster, case, happens, outcome, until
from kafka import Broker
from source_kafka import UNAVAILABLE
from source_kafka_order import TOPIC, Followed, sent
from sources import state
from topic_answers import expect_question, recopy_at_the_snapshot
from topic_snapshots import read_rows, streamed

# It is ahead of the clock, so that the records have only just been sent, however slow the machine is.
READ_AT = int((time.time() + 86_400) * 10**6)


def change(at, id, note, seconds):
    """It is made so many seconds after the snapshot is read. That has the position of transaction 4."""
    sent_at = READ_AT + at + (60 if at > 4 else -60) * 10**6
    return streamed(sent(at, id % 3, id, time=READ_AT + int(seconds * 10**6), note=note), 100 * at, 100 * at, sent_at)


REPLAY = change(5, 1, "older", -2), change(6, 1, "1", -1)
LATER = {id: change(10 + id, id, "later", 10 + id) for id in (1, 2, 3)}


@contextlib.contextmanager
def after_a_snapshot():
    """Each row is alone in its partition."""
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, 3)
        it.take(*(change(id, id, "old", id - 100) for id in (1, 2, 3)))
        broker.send(TOPIC, *read_rows([1, 2, 3], 400, 400, READ_AT))
        yield it


@contextlib.contextmanager
def held_back(it, *records):
    """They come once the copy has been shown, or has waited for longer than it would for a silent partition."""
    producer = it.broker.producer(**{"transactional.id": "slow", "transaction.timeout.ms": 600_000})
    producer.init_transactions(90)
    producer.begin_transaction()
    it.broker.send(TOPIC, *records, producer=producer)
    yield
    happens(lambda: outcome(it.client, "SELECT note FROM t WHERE id = 1") != [("old",)], 15)
    producer.commit_transaction(90)


@case
def a_copy_waits_for_a_replay_that_a_later_change_has_overtaken():
    """Y-41"""
    with after_a_snapshot() as it:
        it.broker.send(TOPIC, LATER[2], LATER[3])
        with held_back(it, *REPLAY, LATER[1]):
            recopy_at_the_snapshot(it.client)
        it.expect((1, "later"), (2, "later"), (3, "later"))


@case
def a_copy_that_is_interrupted_still_waits_for_its_replay():
    """Y-41"""
    with after_a_snapshot() as it:
        with held_back(it, *REPLAY, *LATER.values()):
            recopy_at_the_snapshot(it.client)
            until(lambda: outcome(it.client, "SELECT rows_copied >= 3 FROM silt.sources") == [(True,)], 90)
            it.alter("RESUME")
        it.expect((1, "later"), (2, "later"), (3, "later"))


@case
def a_change_that_is_logged_after_a_later_one_is_no_replay():
    """Y-41"""
    with after_a_snapshot() as it:
        it.broker.send(TOPIC, *LATER.values())
        recopy_at_the_snapshot(it.client)
        it.expect((1, "later"), (2, "later"), (3, "later"))
        it.broker.send(TOPIC, change(20, 1, "slow", 0.5), change(21, 1, "slower", 0.4))
        it.expect_of_a_copy_too((1, "slower"), (2, "later"), (3, "later"))


@case
def a_replay_that_comes_after_a_long_silence_stops_the_copied_table():
    """Y-41. Until it comes, the topic is that of a table whose first row has not changed, and that one's copy must be shown."""
    with after_a_snapshot() as it:
        it.broker.send(TOPIC, LATER[2], LATER[3])
        recopy_at_the_snapshot(it.client)
        it.expect((1, "1"), (2, "later"), (3, "later"))
        it.broker.send(TOPIC, *REPLAY)
        expect_question(it.client, "STILL", "partition 1", "may be older than the snapshot", "RECOPY TABLE")
        assert (found := outcome(it.client, "SELECT note FROM t WHERE id = 1")) == [("1",)], f"the row has gone back to {found}: {state(it.client)}"
        it.broker.send(TOPIC, change(20, 1, "last", 20))
        it.alter("RECOPY TABLE t")
        it.expect((1, "last"), (2, "later"), (3, "later"))


@case
def a_replayed_update_that_is_taken_before_the_snapshot_does_not_stop_the_copy():
    """Y-41. The snapshot comes amid a transaction that updates row 1, truncates, and adds row 2. So it has no row in 1's partition."""
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, 3)
        it.take(*(change(id, id, "old", id - 100) for id in (1, 2)))
        broker.send(TOPIC, *read_rows([2], 300, 400, READ_AT))
        expect_question(it.client, "SKIP_SNAPSHOT")
        changes = (1, "u", UNAVAILABLE), (1, "t", None), (2, "c", "2")
        replay = (streamed(sent(5, id, id, op, READ_AT - 1, note=note), 300, lsn, READ_AT + lsn) for lsn, (id, op, note) in enumerate(changes, 500))
        broker.send(TOPIC, *replay, *LATER.values())
        recopy_at_the_snapshot(it.client)
        it.expect((1, "later"), (2, "later"), (3, "later"))
