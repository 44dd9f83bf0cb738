"""A database whose log has gone back is noticed wherever any of a source's records show that (Y-54), and no new change is dropped."""

import json

from harness import Cluster, case, happens, outcome, until
from kafka import Broker
from source_kafka import expect_failure
from source_kafka_order import TOPIC, Followed, sent
from sources import state
from topic_answers import answer
from topic_snapshots import streamed


def change(at, partition, made_at, sent_at=None):
    """Its times are in seconds."""
    record = sent(at, partition, at, time=made_at * 10**6)
    return record | {"value": json.dumps(json.loads(record["value"]) | {"ts_us": (sent_at or made_at) * 10**6})}


def with_another_topic(broker, cluster):
    it = Followed(broker, cluster)
    broker.create("u")
    it.client.execute("CREATE TABLE u (id int PRIMARY KEY, note text)")
    it.alter("ADD TOPIC 'u'")
    it.take(change(1, 0, 1))
    broker.send("u", change(5, 0, 5))
    until(lambda: outcome(it.client, "SELECT id FROM u") == [(5,)])
    return it


@case
def a_restore_that_only_another_partition_shows_stops_the_source_once():
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster)
        it.take(change(1, 0, 1), change(5, 1, 5))
        it.alter("RESUME")
        broker.send(TOPIC, change(3, 0, 60), change(7, 1, 70))
        answer(it.client, "NO_LOSS", "gone back", "RESUME")
        it.expect_of_a_copy_too(*((id, None) for id in (1, 3, 5, 7)))


@case
def a_restore_that_only_another_topic_shows_stops_the_source_once():
    with Broker() as broker, Cluster() as cluster:
        it = with_another_topic(broker, cluster)
        broker.send(TOPIC, change(3, 0, 60))
        answer(it.client, "NO_LOSS", "gone back", "every table")
        it.expect_of_a_copy_too((1, None), (3, None))


@case
def a_restore_that_only_another_topic_shows_stops_the_source_once_control():
    """One change is read late, though the clock has been set back since. A crash has lost the other, and it is sent later."""
    with Broker() as broker, Cluster() as cluster:
        it = with_another_topic(broker, cluster)
        it.take(change(2, 1, 30, sent_at=2), change(3, 0, 5, sent_at=60))
        assert not happens(lambda: state(it.client)[1], 2), state(it.client)


def of_run(run, record):
    return record | {"headers": {"__debezium.context.runId": run}}


def two_runs(broker, cluster, *runs):
    """The runs are those of two changes to each table, in turn. Then one of `t` is behind, and later."""
    it = Followed(broker, cluster)
    broker.create("u")
    it.client.execute("CREATE TABLE u (id int PRIMARY KEY, note text)")
    it.alter("ADD TOPIC 'u'")
    for second, (run, at, table) in enumerate(zip(runs, (1, 2, 3, 9), "tutu"), 1):
        broker.send(TOPIC if table == "t" else "u", of_run(run, change(at, 0, second)))
        until(lambda table=table, at=at: outcome(it.client, f"SELECT id FROM {table} WHERE id = {at}") == [(at,)])
    it.alter("RESUME")
    broker.send(TOPIC, of_run("last", change(5, 0, 60)))
    return it


@case
def connectors_of_one_name_are_remembered_across_restarts():
    """A-820"""
    with Broker() as broker, Cluster() as cluster:
        two_runs(broker, cluster, *"abab").expect((1, None), (3, None), (5, None))


@case
def connectors_of_one_name_are_remembered_across_restarts_control():
    """One connector has started again, which hides no restore."""
    with Broker() as broker, Cluster() as cluster:
        expect_failure(two_runs(broker, cluster, *"aabb").client, "gone back")


@case
def connectors_of_one_name_go_on_after_an_answer_before_they_have_taken_turns():
    """A-820"""
    with Broker() as broker, Cluster() as cluster:
        it = with_another_topic(broker, cluster)
        broker.send("u", of_run("one", change(6, 0, 6)))
        until(lambda: outcome(it.client, "SELECT count(*) FROM u") == [(2,)])
        broker.send(TOPIC, of_run("other", change(3, 0, 60)))
        answer(it.client, "NO_LOSS", "gone back")
        it.expect_of_a_copy_too((1, None), (3, None))


def after_a_long_transaction(it, *commits):
    """That one ends at 900, and Debezium's first after it has no commit before it."""
    it.take(streamed(change(1, 0, 1), 100, 900, 10**6))
    for id, commit in enumerate(commits, 2):
        it.broker.send(TOPIC, streamed(change(id, 0, 60 + id), commit, 200 * id, (60 + id) * 10**6))


@case
def a_restore_that_undoes_only_the_last_transaction_stops_the_source():
    """A-825"""
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster)
        after_a_long_transaction(it, None, 450)
        answer(it.client, "NO_LOSS", "gone back")
        it.expect_of_a_copy_too((1, None), (2, None), (3, None))


@case
def a_restore_that_undoes_only_the_last_transaction_stops_the_source_control():
    """Both began before it, and a restart has left the first with the same commit before it."""
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster)
        after_a_long_transaction(it, 100, 950)
        it.expect((1, None), (2, None), (3, None))


@case
def the_first_transaction_after_a_move_is_whole_though_the_table_was_once_truncated():
    """A-824"""
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster)
        it.take(sent(4, 0, 0, "t"))
        it.take(sent(5, 1, 1, note="old"))
        it.take(*(streamed(sent(1, 1, 1, time=50, note=note), None, lsn, 60) for lsn, note in ((110, "brief"), (120, "new"))))
        it.expect((1, "new"))


@case
def the_first_transaction_on_a_server_with_lower_positions_is_taken_whole():
    """Y-68"""

    def first(lsn, id, note):
        return streamed(sent(1, id % 2, id, time=50, note=note), None, lsn, 60)

    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster)
        it.take(sent(5, 1, 1, note="old"), sent(6, 0, 2, note="old"))
        it.take(first(110, 1, "new"), first(120, 2, "brief"), first(130, 2, "new"))
        broker.send(TOPIC, sent(2, 1, 3, time=70))
        answer(it.client, "NO_LOSS", "gone back")
        it.expect((1, "new"), (2, "new"), (3, None))


@case
def a_second_restore_that_only_another_topic_shows_stops_the_source_too():
    """Y-82"""
    with Broker() as broker, Cluster() as cluster:
        it = with_another_topic(broker, cluster)
        broker.send(TOPIC, change(3, 0, 60))
        answer(it.client, "NO_LOSS", "gone back")
        broker.send("u", change(9, 0, 70))
        until(lambda: outcome(it.client, "SELECT id FROM u WHERE id = 9") == [(9,)])
        broker.send(TOPIC, change(7, 0, 120))
        happens(lambda: state(it.client)[0] == "failed" or outcome(it.client, "SELECT id FROM t WHERE id = 7") == [(7,)], 90)
        assert "gone back" in (state(it.client)[1] or ""), f"the second restore is missed: {state(it.client)}"
        answer(it.client, "NO_LOSS")
        it.expect_of_a_copy_too((1, None), (3, None), (7, None))
