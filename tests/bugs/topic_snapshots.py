"""A snapshot may have only some of a table's rows. A source's `error` must tell of just those that no record accounts for."""

import json
import time

from harness import Cluster, case, happens, outcome, until
from kafka import Broker
from source_debezium import LARGE_TEXT
from source_kafka import UNAVAILABLE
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
        # The first row may come in the snapshot, and so before the changes.
        it.run("SELECT", "SELECT")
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


def streamed(record, commit, lsn, sent_at, **source):
    """The record as one of the transaction after that commit."""
    value = json.loads(record["value"])
    value["source"] |= {"sequence": json.dumps([commit and str(commit), str(lsn)]), "lsn": lsn, **source}
    return record | {"value": json.dumps(value | {"ts_us": sent_at})}


def moved(old, new, commit, lsn, made_at):
    """Each key is in the partition of its remainder."""
    halves = sent(1, old % 3, old, "d", made_at, "newkey"), sent(1, new % 3, new, "c", made_at, "oldkey", note=UNAVAILABLE)
    return [streamed(half, commit, lsn, made_at + lsn) for half in halves]


def read_rows(ids, commit, lsn, made_at, sent_at=None):
    read = (sent(1, id % 3, id, "r", made_at, note=str(id)) for id in ids)
    return [streamed(row, commit, lsn, sent_at or made_at, snapshot="last" if id == ids[-1] else "true") for id, row in zip(ids, read, strict=True)]


def take_together(it, *records):
    it.alter("PAUSE")
    until(lambda: state(it.client)[0] == "paused")
    it.broker.send(TOPIC, *(record | {"timestamp": int(time.time()) * 1000 + at} for at, record in enumerate(records)))
    it.alter("RESUME")


def move_keys_behind_a_snapshot(commit, lsn):
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, 3)
        take_together(it, *read_rows([2, 3, 1], commit, lsn, 10), *moved(1, 5, commit, 300, 5), *moved(3, 6, commit, 400, 5))
        wanted = [(2, "2"), (5, "1"), (6, "3")]
        assert happens(lambda: outcome(it.client, "TABLE t ORDER BY id") == wanted, 40), f"it is {state(it.client)}, and has {rows(it.client, 't')}"
        if not commit:
            assert not happens(lambda: state(it.client)[1], 3), f"the rows are right, but it is {state(it.client)}"


@case
def a_snapshot_amid_a_transaction_that_changes_keys_does_not_hang_the_source():
    """Y-64"""
    move_keys_behind_a_snapshot(100, 200)


@case
def a_first_snapshot_that_changes_of_keys_overtake_neither_hangs_nor_is_doubted():
    """Y-64. Their transaction began before the snapshot's position."""
    move_keys_behind_a_snapshot(None, 500)


@case
def a_key_that_moves_while_a_snapshot_stalls_is_told_of():
    """A-522. The rows are read five seconds after their time, and the first key had been used again by then."""
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, 3)
        it.take(sent(1, 1, 1, "c", note="old"))
        it.take(*read_rows([1, 2], 200, 200, 10, sent_at=5_000_000))
        it.take(*moved(1, 2, 200, 300, 3_000_000))
        assert happens(lambda: "note may be wrong" in (state(it.client)[1] or ""), 30), f"it is {state(it.client)}, and has {rows(it.client, 't')}"


@case
def a_key_that_moves_while_a_snapshot_reads_another_table_is_not_doubted():
    """A-827"""
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, 3)
        broker.create("u")
        it.client.execute("CREATE TABLE u (id int PRIMARY KEY, note text)")
        it.alter("ADD TOPIC 'u'")
        it.take(sent(1, 1, 1, "c", note="1"))
        broker.send("u", streamed(sent(1, 0, 1, "r", 10), 200, 200, 20, snapshot="first"))
        until(lambda: outcome(it.client, "SELECT id FROM u") == [(1,)])
        it.take(*read_rows([1], 200, 200, 10, sent_at=5_000_000))
        it.take(*moved(1, 2, 200, 300, 3_000_000))
        assert not happens(lambda: state(it.client)[1], 30), state(it.client)


def declared(at, id, op="u", columns=("id", "note")):
    record = sent(at, 0, id, op, time=at * 1000)
    row = {"type": "struct", "field": "after", "fields": [{"type": "int32" if name == "id" else "string", "field": name} for name in columns]}
    return record | {"value": json.dumps({"schema": {"fields": [row]}, "payload": json.loads(record["value"])}, separators=",:")}


def mend_with_a_break(later_run, seconds):
    """An incremental snapshot stands still for 100 s before its last rows."""

    def read(at, id, run):
        return declared(at, id, "r") | {"headers": {"__debezium.context.runId": run}}

    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, 1)
        it.take(declared(1, -1), declared(1, 0), declared(2, 1, columns=["id"]), declared(3, 1))
        until(lambda: "t.note may be wrong" in (state(it.client)[1] or ""))
        for first in range(1, 101_000, 20_200):
            it.take(*(read(10, id, "first") for id in range(first, first + 20_200)))
        assert state(it.client)[1], "the warning has gone"
        it.take(read(100_000, -1, later_run), read(100_000, 0, later_run))
        assert happens(lambda: not state(it.client)[1], seconds), state(it.client)


@case
def a_large_incremental_snapshot_ends_a_warning_though_connect_was_down():
    """A-826"""
    mend_with_a_break("second", 120)


@case
def a_large_incremental_snapshot_ends_a_warning_though_it_was_paused():
    """A-826"""
    mend_with_a_break("first", 20)


@case
def very_many_changes_and_a_snapshot_of_some_rows_do_not_end_a_warning():
    """Y-66"""
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, 1)
        it.take(declared(1, 1), declared(2, 2), declared(3, 1, columns=["id"]))
        for first in range(4, 101_000, 20_200):
            it.take(*(declared(at, 1) for at in range(first, first + 20_200)))
        until(lambda: "t.note may be wrong" in (state(it.client)[1] or ""))
        it.take(declared(200_000, 1, "r"))
        assert not happens(lambda: not state(it.client)[1], 8), "the warning has gone"
        it.take(declared(300_000, 1, "r"), declared(300_000, 2, "r"))
        it.expect((1, None), (2, None))


@case
def a_key_that_changes_just_before_a_blocking_snapshot_does_not_stop_the_source():
    """Y-67"""
    with following(f"CREATE TABLE busy (id int PRIMARY KEY); {TABLE}; {alter('REPLICA IDENTITY FULL')}") as it:
        asked = json.dumps({"type": "blocking", "data-collections": ["public.t"]})
        signal = f"INSERT INTO signals VALUES ('1', 'execute-snapshot', '{asked}'); INSERT INTO busy SELECT generate_series(1, 20000)"
        it.run("SELECT", f"{signal}; UPDATE t SET id = 3 WHERE id = 1", "SELECT")
        it.expect_right("id, a")


def resend_behind_a_snapshot(it, *before_the_snapshot):
    """A crash loses the new half of key 1. That comes again in partition 0, behind a row of an incremental snapshot."""
    it.take(sent(1, 1, 1, "c"), sent(2, 0, 3, "c", note="1"), sent(3, 1, 4, "c"))
    halves = sent(10, 2, 1, "d", half="newkey"), sent(10, 0, 2, "c", half="oldkey")
    take_together(it, *before_the_snapshot, sent(20, 0, 3, "r", note="3"), sent(15, 1, 4, note="later"), *halves)
    is_taken = happens(lambda: outcome(it.client, "SELECT note FROM t WHERE id = 4") == [("later",)], 60)
    assert is_taken, f"it is {state(it.client)}, and has {rows(it.client, 't')}"


@case
def a_change_of_key_that_comes_again_behind_a_snapshot_does_not_hang_the_source():
    """A-725"""
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, 3)
        resend_behind_a_snapshot(it, sent(16, 0, 3, note="3"))
        it.take(sent(16, 0, 3, note="3"), sent(21, 1, 4, note="last"))
        it.expect_of_a_copy_too((2, None), (3, "3"), (4, "last"))


@case
def a_change_of_key_that_comes_again_behind_the_snapshot_of_a_quiet_table_does_not_hang_the_source():
    """A-823"""
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, 3)
        resend_behind_a_snapshot(it)
        it.take(sent(21, 1, 4, note="last"))
        it.expect_of_a_copy_too((2, None), (3, "3"), (4, "last"))


@case
def changes_that_were_put_off_do_not_take_a_row_back_from_a_snapshot():
    """A-725"""
    with Broker() as broker, Cluster() as cluster:
        it, changes = Followed(broker, cluster, 3), [sent(16, 0, 3, note="2"), sent(17, 0, 3, note="3")]
        resend_behind_a_snapshot(it, *changes)
        broker.send(TOPIC, changes[0])
        assert not happens(lambda: outcome(it.client, "SELECT note FROM t WHERE id = 3") == [("2",)], 2), "the row has gone back"
        it.broker.send(TOPIC, changes[1], sent(21, 1, 4, note="last"))
        it.expect((2, None), (3, "3"), (4, "last"))
