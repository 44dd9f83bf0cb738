"""Snapshots of busy tables and of shared topics, and rows that PostgreSQL compresses, with a real Debezium."""

import threading

from debezium_cases import after, captured
from harness import case, happens, outcome, until
from source_debezium import LARGE_TEXT
from source_kafka_unsent import TABLE, following
from sources import rows, state
from topic_alarms import alter, expect_right_or_held, restart_task
from topic_answers import answer, expect_held, expect_to_stay_held, held


def mend_incrementally(is_busy):
    script = f"CREATE TABLE t (id int PRIMARY KEY, body text, n int); INSERT INTO t SELECT id, 'old' || {LARGE_TEXT}, 0 FROM generate_series(1, 5) id"
    with following(script) as it:
        it.run("SELECT", alter("ADD body2 text") + f"; UPDATE t SET body2 = 'new' || {LARGE_TEXT}", alter("DROP body", "RENAME body2 TO body"))
        expect_held(it.client, "t.body")
        stop = threading.Event()

        def write():
            with it.origin.connect() as writer:
                while is_busy and not stop.wait(0.002):
                    writer.execute("UPDATE t SET n = n + 1 WHERE id = 1")

        (thread := threading.Thread(target=write)).start()
        try:
            it.ask("incremental")
            until(lambda: len(rows(it.owner, "signals WHERE type = 'snapshot-window-close'")) > 1, 60, "the snapshot")
        finally:
            stop.set()
            thread.join()
        it.run("SELECT")
        happens(lambda: not held(it.client), 6)
        expect_right_or_held(it, "id, left(body, 3)")
        it.ask("incremental")
        it.expect_right("id, left(body, 3)")


@case
def an_update_that_lacks_a_held_value_does_not_release_it():
    mend_incrementally(True)


@case
def an_update_that_lacks_a_held_value_does_not_release_it_control():
    mend_incrementally(False)


def snapshot_row_1(it):
    before = outcome(it.client, "SELECT sequence FROM silt.sources")
    it.ask("incremental", "id = 1")
    assert it.happens(lambda: outcome(it.client, "SELECT sequence FROM silt.sources") != before, 120)


def return_in_a_snapshot(*between):
    with following(TABLE) as it:
        it.run("SELECT", alter("DROP a"))
        it.owner.execute(alter("ADD a int"))
        it.run(*between)
        snapshot_row_1(it)
        it.run("SELECT")
        expect_to_stay_held(it.client, "t.a")
        it.fill(a="NULL")
        it.expect_right("id, a")


@case
def a_column_that_returns_in_a_snapshot_of_some_rows_is_held():
    return_in_a_snapshot()


@case
def a_column_that_returns_in_a_snapshot_of_some_rows_is_held_control():
    return_in_a_snapshot("SELECT")


ROUTED = {"transforms": "r", "transforms.r.type": "org.apache.kafka.connect.transforms.RegexRouter", "transforms.r.regex": r"db\.public\.t\d", "transforms.r.replacement": "db.public.t"}


def expect_both_shards(it):
    assert rows(it.client, "t") == rows(it.owner, "(TABLE t UNION ALL TABLE t2) v"), f"it has {rows(it.client, 't')}"
    assert not happens(lambda: state(it.client)[1] or held(it.client), 4), f"it is {state(it.client)}, and holds {held(it.client)}"


def add_one_by_one(first_row):
    with following(f"{TABLE}; CREATE TABLE t2 (LIKE t INCLUDING ALL)", ROUTED) as it:
        it.run(first_row, alter("ADD x int"), "INSERT INTO t2 (id) VALUES (1001)", "ALTER TABLE t2 ADD x int; INSERT INTO t2 (id) VALUES (1002)")
        it.fill(x="NULL")
        expect_both_shards(it)


@case
def a_column_that_is_added_to_shards_one_by_one_raises_no_alarm():
    add_one_by_one("SELECT")


@case
def a_column_that_is_added_to_shards_one_by_one_raises_no_alarm_control():
    add_one_by_one("INSERT INTO t2 (id) VALUES (1000)")


def array_beside_texts(repeats):
    """Each text is compressed to some 500 bytes, so PostgreSQL moves out the array of 600."""
    every = ", ".join(f"'{a}{b}'" for a in "ABCDEFGHIJKLMNOP" for b in "ABCDEFGHIJKLMNOP")
    some = "(SELECT array_agg(c) FROM (SELECT c FROM unnest(enum_range(NULL::country)) c ORDER BY md5(c::text) LIMIT 150) v)"
    text = f"(SELECT repeat(string_agg(md5(x::text), ''), {repeats}) FROM generate_series(1, 15) x)"
    script = f"""CREATE TYPE country AS ENUM ({every}); CREATE TABLE t (id int PRIMARY KEY, n int, ships_to country[], a text, b text, c text);
        INSERT INTO t SELECT 1, 0, {some}, {text}, {text}, {text}"""
    with captured(script) as (owner, client, _):
        after("UPDATE t SET n = 1", owner, client, "(SELECT n, cardinality(ships_to) FROM t) v")


@case
def an_update_keeps_an_array_beside_compressed_texts():
    array_beside_texts(4)


@case
def an_update_keeps_an_array_beside_compressed_texts_control():
    array_beside_texts(1)


def snapshot_one_shard(is_restarted):
    with following(f"{TABLE}; CREATE TABLE t2 (LIKE t INCLUDING ALL)", ROUTED) as it:
        it.run("INSERT INTO t2 (id) SELECT generate_series(1001, 1050)")
        if is_restarted:
            restart_task(it)
        it.ask("blocking")
        answer(it.client, "MERGE_SNAPSHOT")
        it.run("SELECT")
        expect_both_shards(it)


@case
def a_whole_snapshot_of_one_shard_can_be_merged():
    snapshot_one_shard(True)


@case
def a_whole_snapshot_of_one_shard_can_be_merged_control():
    snapshot_one_shard(False)


def return_between_snapshots(*after_the_drop):
    with following(TABLE) as it:
        it.run("SELECT")
        it.owner.execute(alter("DROP a"))
        it.run(*after_the_drop)
        snapshot_row_1(it)
        it.run("SELECT")
        it.owner.execute(alter("ADD a int"))
        snapshot_row_1(it)
        it.run("SELECT")
        expect_held(it.client, "t.a")
        it.mend("id, a")


@case
def a_column_that_returns_between_two_snapshots_of_some_rows_is_held():
    """A-721"""
    return_between_snapshots("SELECT")


@case
def a_column_that_goes_and_returns_in_snapshots_of_some_rows_is_held():
    """A-721"""
    return_between_snapshots()
