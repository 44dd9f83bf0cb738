"""A snapshot may have only some of a table's rows. It releases a column only in those, and a later one stops the source unless it is incremental."""

import json
import time

from harness import Cluster, case, happens, outcome, until
from kafka import Broker
from source_debezium import LARGE_TEXT
from source_kafka import UNAVAILABLE
from source_kafka_order import TOPIC, Followed, expect_answer, sent
from source_kafka_unsent import TABLE, following, snapshot
from source_mysql import PORT
from sources import PASSWORD, rows, state
from topic_alarms import alter, expect_right_or_held, following_mariadb
from topic_answers import attend, expect_held, expect_question, expect_to_stay_held, recopy_at_the_snapshot


def delete_after_a_snapshot(count):
    """The second snapshot lacks rows 0 and 1."""
    with Broker() as broker, Cluster() as cluster:
        it, second = Followed(broker, cluster), list(snapshot(20, range(2, count)))
        it.take(*snapshot(10, range(5)))
        for first in range(0, len(second), 20_000):
            broker.send(TOPIC, *second[first : first + 20_000])
        recopy_at_the_snapshot(it.client)
        expect_answer(it.client, "SELECT count(*), min(id) FROM t", (count - 2, 2))
        it.take(sent(1, 0, 0, "d"), sent(2, 0, 2, "d"), sent(3, 1, 3, "d"), sent(4, 0, 4), sent(5, 1, -1, "c"))
        it.alter("RESUME")
        it.take(sent(6, 1, 1, "d"))
        expect_answer(it.client, "SELECT count(*), min(id) FILTER (WHERE id >= 0) FROM t", (count - 3, 4))


@case
def a_copy_from_a_snapshot_has_only_its_rows_and_the_later_changes():
    """A-427"""
    delete_after_a_snapshot(10)


@case
def a_copy_from_a_large_snapshot_has_only_its_rows_and_the_later_changes():
    """A-427"""
    delete_after_a_snapshot(101_000)


def mend_some_rows(kind):
    with following(TABLE) as it:
        it.run("SELECT", alter("DROP a"), alter("ADD a int"))
        expect_held(it.client, "t.a")
        [(before,)] = outcome(it.client, "SELECT sequence FROM silt.sources")
        it.ask(kind, "id <> 2")
        assert it.happens(lambda: outcome(it.client, "SELECT sequence FROM silt.sources") >= [(before + 4,)], 120)
        expect_to_stay_held(it.client, "t.a")
        it.ask(kind)
        it.expect_right("id, a")


@case
def a_blocking_snapshot_of_some_rows_does_not_release_a_column():
    """Y-61"""
    mend_some_rows("blocking")


@case
def an_incremental_snapshot_of_some_rows_does_not_release_a_column():
    """Y-61"""
    mend_some_rows("incremental")


@case
def rows_of_mariadb_that_go_before_a_repeated_snapshot_go_at_a_copy():
    """Y-63"""
    with following_mariadb(**{"offset.flush.interval.ms": 3_600_000}) as (run, origin, connect, client):
        run("SELECT 1")
        connect.kill()
        origin.ask("DELETE FROM t WHERE id = 1")
        connect.start()
        connect.capture_mariadb(PORT, PASSWORD, "m")
        recopy_at_the_snapshot(client)
        run("SELECT 1", answers=["STILL"])
        origin.expect_mirror(client, "t")


@case
def rows_that_go_before_a_snapshot_at_every_start_go_at_a_copy():
    """Y-63"""
    with following(TABLE, {"snapshot.mode": "always"}) as it:
        it.run("SELECT", "SELECT")
        it.connect.ask("PUT", "connectors/db/stop")
        until(lambda: not rows(it.owner, "pg_stat_replication"), 120)
        it.owner.execute("DELETE FROM t WHERE id = 1")
        it.connect.ask("PUT", "connectors/db/resume")
        recopy_at_the_snapshot(it.client)
        it.run("SELECT")
        it.expect_right("id")


def trade_keys(kind, is_copied=False):
    script = f"CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t SELECT id, id || {LARGE_TEXT} FROM generate_series(1000, 1999) id"
    with following(script) as it:
        it.run("SELECT")
        it.answers = () if is_copied else ["SKIP_SNAPSHOT"]
        it.ask(kind)
        for id in range(1000, 2000, 2):
            moves = (id, 0), (id + 1, id), (0, id + 1)
            it.owner.execute("".join(f"UPDATE t SET id = {new} WHERE id = {old};" for old, new in moves) + "SELECT pg_sleep(0.01)")
        if is_copied:
            # However late the snapshot has come, the copy needs a change from over a second after it.
            expect_question(it.client, "SKIP_SNAPSHOT")
            it.begin("SELECT pg_sleep(2)")
            recopy_at_the_snapshot(it.client)
        # The first row may come in the snapshot, and so before the changes.
        it.run("SELECT", "SELECT")
        if is_copied:
            expect_right_or_held(it, "id, left(note, 4)")
            it.ask("incremental")
        it.expect_right("id, left(note, 4)")


@case
def rows_that_trade_keys_during_a_skipped_snapshot_are_right():
    """A-522"""
    trade_keys("blocking")


@case
def rows_that_trade_keys_during_a_skipped_snapshot_are_right_control():
    trade_keys("incremental")


@case
def rows_that_trade_keys_during_a_copied_snapshot_are_right_or_held():
    """A-522"""
    trade_keys("blocking", is_copied=True)


def read_row(note, position, read_at):
    record = sent(position, 0, 1, "r", time=read_at, note=note)
    value = json.loads(record["value"])
    value["source"]["snapshot"] = "last"
    return record | {"value": json.dumps(value)}


@case
def a_row_does_not_go_back_after_a_blocking_snapshot():
    """A-522. Debezium gives this order if changes are made between the signal and the reading."""
    with Broker() as broker, Cluster() as cluster:
        it, producer = Followed(broker, cluster, 1, ["MERGE_SNAPSHOT"]), broker.producer()
        it.take(sent(1, 0, 1, note="a"), read_row("c", 2, read_at=10))
        broker.send(TOPIC, sent(3, 0, 1, note="b"), producer=producer)
        assert not happens(lambda: outcome(it.client, "SELECT note FROM t") == [("b",)], 2), "the row has gone back"
        expect_question(it.client, "STILL", "may be older than the snapshot", "RECOPY TABLE")
        broker.send(TOPIC, sent(4, 0, 1, note="c"), sent(5, 0, 2, note="not in the snapshot"), sent(6, 0, 3, "d", time=10**9))
        it.alter("RECOPY TABLE t")
        it.expect_of_a_copy_too((1, "c"), (2, "not in the snapshot"))


@case
def a_moved_row_whose_key_is_used_again_before_a_skipped_snapshot_is_right():
    """A-522"""
    with following(f"CREATE TABLE busy (id int PRIMARY KEY); CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (1, 'old' || {LARGE_TEXT})") as it:
        asked = json.dumps({"type": "blocking", "data-collections": ["public.t"]})
        it.answers = ["SKIP_SNAPSHOT"]
        it.run(f"""INSERT INTO signals VALUES ('1', 'execute-snapshot', '{asked}'); INSERT INTO busy SELECT generate_series(1, 20000);
            UPDATE t SET id = 2 WHERE id = 1; INSERT INTO t VALUES (1, 'new' || {LARGE_TEXT})""")
        it.run("SELECT")
        it.expect_right("id, left(note, 3)")


@case
def a_row_does_not_go_back_after_a_blocking_snapshot_though_debezium_stalls():
    """A-522"""
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, 1, ["MERGE_SNAPSHOT"])
        it.take(sent(1, 0, 1, note="a"), read_row("c", 2, read_at=10))
        broker.send(TOPIC, sent(3, 0, 1, note="b"))
        assert not happens(lambda: outcome(it.client, "SELECT note FROM t") == [("b",)], 40), "the row has gone back"
        expect_question(it.client, "STILL")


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
        is_right = happens(lambda: attend(it.client, *["MERGE_SNAPSHOT", "STILL"] * bool(commit)) or outcome(it.client, "TABLE t ORDER BY id") == wanted, 40)
        assert is_right, f"it is {state(it.client)}, and has {rows(it.client, 't')}"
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
def a_key_that_moves_while_a_snapshot_stalls_is_asked_about():
    """A-522. The rows are read five seconds after their time, and the first key had been used again by then."""
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, 3, ["MERGE_SNAPSHOT"])
        it.take(sent(1, 1, 1, "c", note="old"))
        it.take(*read_rows([1, 2], 200, 200, 10, sent_at=5_000_000))
        broker.send(TOPIC, *moved(1, 2, 200, 300, 3_000_000))
        expect_question(it.client, "STILL", "may be older than the snapshot")
        broker.send(TOPIC, streamed(sent(1, 0, 3, "d", 10**9), 400, 400, 10**9))
        it.alter("RECOPY TABLE t")
        until(lambda: state(it.client)[0] == "following")
        expect_held(it.client, "t.note")


@case
def a_key_that_moves_while_a_snapshot_reads_another_table_keeps_its_value():
    """A-827"""
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, 3, ["MERGE_SNAPSHOT", "STILL"])
        broker.create("u")
        it.client.execute("CREATE TABLE u (id int PRIMARY KEY, note text)")
        it.alter("ADD TOPIC 'u'")
        it.take(sent(1, 1, 1, "c", note="1"))
        broker.send("u", streamed(sent(1, 0, 1, "r", 10), 200, 200, 20, snapshot="first"))
        until(lambda: outcome(it.client, "SELECT id FROM u") == [(1,)])
        it.take(*read_rows([1], 200, 200, 10, sent_at=5_000_000))
        it.take(*moved(1, 2, 200, 300, 3_000_000))
        it.expect_of_a_copy_too((2, "1"))


def declared(at, id, op="u", columns=("id", "note")):
    record = sent(at, 0, id, op, time=at * 1000)
    row = {"type": "struct", "field": "after", "fields": [{"type": "int32" if name == "id" else "string", "field": name} for name in columns]}
    payload = json.loads(record["value"]) | {"after": dict.fromkeys(columns) | {"id": id}}
    return record | {"value": json.dumps({"schema": {"fields": [row]}, "payload": payload}, separators=",:")}


def mend_with_a_break(later_run):
    """An incremental snapshot stands still for 100 s before its last rows."""

    def read(at, id, run):
        return declared(at, id, "r") | {"headers": {"__debezium.context.runId": run}}

    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, 1)
        it.take(declared(1, -1), declared(1, 0), declared(2, 1, columns=["id"]), declared(3, 1))
        expect_held(it.client, "t.note")
        for first in range(1, 101_000, 20_200):
            it.take(*(read(10, id, "first") for id in range(first, first + 20_200)))
        expect_held(it.client, "t.note")
        it.take(read(100_000, -1, later_run), read(100_000, 0, later_run))
        expect_answer(it.client, "SELECT count(*), count(note) FROM t", (101_002, 0))


@case
def a_large_incremental_snapshot_releases_a_column_though_connect_was_down():
    """A-826"""
    mend_with_a_break("second")


@case
def a_large_incremental_snapshot_releases_a_column_though_it_was_paused():
    """A-826"""
    mend_with_a_break("first")


@case
def very_many_changes_and_a_snapshot_of_some_rows_do_not_release_a_column():
    """Y-66"""
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, 1)
        it.take(declared(1, 1), declared(2, 2), declared(3, 1, columns=["id"]))
        for first in range(4, 101_000, 20_200):
            it.take(*(declared(at, 1) for at in range(first, first + 20_200)))
        expect_held(it.client, "t.note")
        it.take(declared(200_000, 1, "r"))
        expect_to_stay_held(it.client, "t.note")
        it.take(declared(300_000, 1, "r"), declared(300_000, 2, "r"))
        it.expect((1, None), (2, None))


@case
def a_key_that_changes_just_before_a_blocking_snapshot_is_not_taken_for_a_deferrable_one():
    """Y-67"""
    with following(f"CREATE TABLE busy (id int PRIMARY KEY); {TABLE}; {alter('REPLICA IDENTITY FULL')}") as it:
        asked = json.dumps({"type": "blocking", "data-collections": ["public.t"]})
        signal = f"INSERT INTO signals VALUES ('1', 'execute-snapshot', '{asked}'); INSERT INTO busy SELECT generate_series(1, 20000)"
        it.run("SELECT")
        it.answers = ()
        it.begin(f"{signal}; UPDATE t SET id = 3 WHERE id = 1")
        expect_question(it.client, "SKIP_SNAPSHOT")
        it.begin("SELECT pg_sleep(2)")
        recopy_at_the_snapshot(it.client)
        it.run("SELECT")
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


def overtake_by_an_incremental_snapshot(*alterations):
    """Key 1 has moved to a new partition, which has no backlog. So its row arrives before the changes that Debezium sent earlier."""

    def numbered(at, partition, id, op, note, **source):
        return streamed(sent(at, partition, id, op, note=note), 100 * at, 100 * at, at * 10**6, **source)

    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster)
        it.take(numbered(1, 0, 1, "c", "a"))
        it.take(numbered(5, 1, 1, "r", "c", snapshot="incremental"))
        for how in alterations:
            it.alter(how)
        broker.send(TOPIC, numbered(2, 0, 1, "u", "b"), numbered(3, 0, 2, "c", "late"))
        until(lambda: outcome(it.client, "SELECT id FROM t WHERE id = 2") == [(2,)])
        assert (found := outcome(it.client, "SELECT note FROM t WHERE id = 1")) == [("c",)], f"the row has gone back to {found}"
        it.take(numbered(4, 0, 1, "u", "c"), numbered(6, 1, 1, "u", "d"))
        it.expect_of_a_copy_too((1, "d"), (2, "late"))


@case
def a_late_change_of_a_moved_key_does_not_take_its_row_back_from_an_incremental_snapshot():
    """Y-83"""
    overtake_by_an_incremental_snapshot()


@case
def a_late_change_of_a_moved_key_does_not_take_its_row_back_after_a_restart():
    """Y-83"""
    overtake_by_an_incremental_snapshot("RESUME")


@case
def a_copy_is_not_shown_before_its_snapshot_has_ended():
    """Y-53"""
    with Broker() as broker, Cluster() as cluster:
        it, second = Followed(broker, cluster), list(snapshot(20, range(2, 10)))
        it.take(*snapshot(10, range(10)))
        broker.send(TOPIC, *second[:4])
        recopy_at_the_snapshot(it.client)
        assert not happens(lambda: outcome(it.client, "SELECT id FROM t WHERE id = 8") == [], 6), f"it has only {rows(it.client, 't')}"
        broker.send(TOPIC, *second[4:])
        it.expect(*((id, None) for id in range(2, 10)))


@case
def a_copy_from_a_blocking_snapshot_passes_the_replayed_updates_of_rows_that_have_gone():
    """A-522. Row 1 is updated and deleted, and row 3 moves twice and is deleted, before the snapshot is read."""
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, 3)
        it.take(*(streamed(sent(1, id % 3, id, "c", note=str(id)), 100, 100 + id, 1) for id in (1, 2, 3)))
        update, delete = (streamed(sent(1, 1, 1, op, 5, note=UNAVAILABLE), 200, lsn, 20 + lsn) for op, lsn in (("u", 300), ("d", 400)))
        moves = *moved(3, 4, 200, 500, 5), *moved(4, 5, 200, 600, 5), streamed(sent(1, 2, 5, "d", 5), 200, 700, 800)
        take_together(it, *read_rows([2], 200, 200, 10), update, delete, *moves, streamed(sent(1, 0, 6, "c", 10**9), 900, 900, 10**9))
        recopy_at_the_snapshot(it.client)
        it.expect((2, "2"), (6, None))
