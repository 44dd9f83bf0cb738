"""A snapshot may have only some of a table's rows. A source's `error` must tell of just those that no record accounts for."""

import json

from harness import Cluster, case, happens, outcome, until
from kafka import Broker
from source_debezium import LARGE_TEXT
from source_kafka_order import TOPIC, Followed, sent
from source_kafka_unsent import TABLE, following, snapshot
from source_mysql import PORT
from sources import PASSWORD, rows, state
from topic_alarms import alter, expect_right_or_told, following_mariadb


def delete_after_a_snapshot(count):
    """The second snapshot lacks rows 0 and 1."""
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster)

        def expect_lack(rows):
            assert happens(lambda: f"lacks {rows} of" in (state(it.client)[1] or ""), 150), f"it is {state(it.client)}, and lacks {rows}"

        it.take(*snapshot(10, range(5)))
        second = list(snapshot(20, range(2, count)))
        for first in range(0, len(second), 20_000):
            it.take(*second[first : first + 20_000])
        expect_lack(2)
        it.take(sent(1, 0, 0, "d"), sent(2, 0, 2, "d"), sent(3, 1, 3, "d"), sent(4, 0, 4), sent(5, 1, -1, "c"))
        it.alter("RESUME")
        expect_lack(1)
        it.take(sent(6, 1, 1, "d"))
        it.alter("RESUME")
        assert not happens(lambda: state(it.client)[1], 8), f"the rows are right, but it is {state(it.client)}"


@case
def only_their_own_deletes_account_for_the_rows_that_a_snapshot_lacks():
    """A-427"""
    delete_after_a_snapshot(10)


@case
def only_their_own_deletes_account_for_the_rows_that_a_large_snapshot_lacks():
    """A-427"""
    delete_after_a_snapshot(101_000)


def mend_some_rows(kind):
    with following(TABLE) as it:

        def ask(**more):
            asked = {"type": kind, "data-collections": ["public.t"], **more}
            it.owner.execute("INSERT INTO signals VALUES (random(), 'execute-snapshot', %s)", [json.dumps(asked)])

        it.run("SELECT", alter("DROP a"), alter("ADD a int"))
        it.expect_told("t.a")
        ask(**{"additional-conditions": [{"data-collection": "public.t", "filter": "SELECT * FROM t WHERE " * (kind == "blocking") + "id <> 2"}]})
        until(lambda: outcome(it.client, "SELECT a FROM t WHERE id = 1") == [(None,)], 120, "the snapshot")
        assert not happens(lambda: not state(it.client)[1], 8), f"the warning has gone, and it has {rows(it.client, 't')}"
        ask()
        it.expect_right("id, a")


@case
def a_blocking_snapshot_of_some_rows_does_not_end_a_warning():
    """Y-61"""
    mend_some_rows("blocking")


@case
def an_incremental_snapshot_of_some_rows_does_not_end_a_warning():
    """Y-61"""
    mend_some_rows("incremental")


@case
def rows_of_mariadb_that_go_before_a_repeated_snapshot_are_told_of():
    """Y-63"""
    with following_mariadb(**{"offset.flush.interval.ms": 3_600_000}) as (run, origin, connect, client):
        run("SELECT 1")
        connect.kill()
        origin.ask("DELETE FROM t WHERE id = 1")
        connect.start()
        connect.capture_mariadb(PORT, PASSWORD, "m")
        run("SELECT 1")
        assert happens(lambda: "lacks 1 of" in (state(client)[1] or ""), 30), f"it is {state(client)}, and has {rows(client, 't')}"


@case
def rows_that_go_before_a_snapshot_at_every_start_are_right_or_told_of_control():
    """Y-63"""
    with following(TABLE, {"snapshot.mode": "always"}) as it:
        it.run("SELECT", "SELECT")
        it.connect.ask("PUT", "connectors/db/stop")
        until(lambda: not rows(it.owner, "pg_stat_replication"), 120)
        it.owner.execute("DELETE FROM t WHERE id = 1")
        it.connect.ask("PUT", "connectors/db/resume")
        it.run("SELECT")
        happens(lambda: state(it.client)[1], 30)
        expect_right_or_told(it, "id")


def trade_keys(kind):
    script = f"CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t SELECT id, id || {LARGE_TEXT} FROM generate_series(1000, 1999) id"
    with following(script) as it:
        it.run("SELECT")
        it.owner.execute("INSERT INTO signals VALUES ('1', 'execute-snapshot', %s)", [json.dumps({"type": kind, "data-collections": ["public.t"]})])
        for id in range(1000, 2000, 2):
            moves = (id, 0), (id + 1, id), (0, id + 1)
            it.owner.execute("".join(f"UPDATE t SET id = {new} WHERE id = {old};" for old, new in moves) + "SELECT pg_sleep(0.01)")
        it.run("SELECT")
        expect_right_or_told(it, "id, left(note, 4)")
        return state(it.client)[1]


@case
def rows_that_trade_keys_during_a_snapshot_are_right_or_told_of():
    """A-522"""
    trade_keys("blocking")


@case
def rows_that_trade_keys_during_a_snapshot_are_right_or_told_of_control():
    assert not (error := trade_keys("incremental")), error


def read_row(note, position, read_at):
    record = sent(position, 0, 1, "r", time=read_at, note=note)
    value = json.loads(record["value"])
    value["source"]["snapshot"] = "last"
    return record | {"value": json.dumps(value)}


@case
def a_row_does_not_go_back_after_a_blocking_snapshot():
    """A-522. Debezium gives this order if changes are made between the signal and the reading."""
    with Broker() as broker, Cluster() as cluster:
        it, producer = Followed(broker, cluster, 1), broker.producer()
        it.take(sent(1, 0, 1, note="a"), read_row("c", 2, read_at=10))
        broker.send(TOPIC, sent(3, 0, 1, note="b"), producer=producer)
        assert not happens(lambda: outcome(it.client, "SELECT note FROM t") == [("b",)], 2), "the row has gone back"
        it.take(sent(4, 0, 1, note="c"), sent(5, 0, 2, note="not in the snapshot"))
        it.expect_of_a_copy_too((1, "c"), (2, "not in the snapshot"))


@case
def a_moved_row_whose_key_is_used_again_before_a_snapshot_is_right_or_told_of():
    """A-522"""
    with following(f"CREATE TABLE busy (id int PRIMARY KEY); CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (1, 'old' || {LARGE_TEXT})") as it:
        asked = json.dumps({"type": "blocking", "data-collections": ["public.t"]})
        it.run(f"""INSERT INTO signals VALUES ('1', 'execute-snapshot', '{asked}'); INSERT INTO busy SELECT generate_series(1, 20000);
            UPDATE t SET id = 2 WHERE id = 1; INSERT INTO t VALUES (1, 'new' || {LARGE_TEXT})""")
        it.run("SELECT")
        expect_right_or_told(it, "id, left(note, 3)")
        it.mend("id, left(note, 3)")


@case
def a_row_does_not_go_back_after_a_blocking_snapshot_though_debezium_stalls():
    """A-522"""
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, 1)
        it.take(sent(1, 0, 1, note="a"), read_row("c", 2, read_at=10))
        broker.send(TOPIC, sent(3, 0, 1, note="b"))
        assert not happens(lambda: outcome(it.client, "SELECT note FROM t") == [("b",)], 40), "the row has gone back"
