"""What a Kafka mirror cannot learn from its topic's last records. `old-shapes.tar.gz` is as `make_fixture` leaves it."""

import contextlib
import json
from pathlib import Path

from confluent_kafka.admin import NewTopic

from harness import Cluster, case, happens, outcome, until
from kafka import Broker
from source_kafka import create, expect_ids
from sources import state
from topic_answers import answer, expect_held, expect_to_stay_held, held, keep, recopy_at_the_snapshot
from upgraded_topics import archive_both, small_cluster
from upgraded_warnings import OLD_RECORDS, Upgraded, change, expire, snapshot, upgraded

FIXTURE = Path(__file__).with_name("old-shapes.tar.gz")


def edited(sent, type=None, **source):
    envelope = json.loads(sent["value"])
    envelope["payload"]["source"] |= source
    if type:
        envelope["schema"]["fields"][0]["fields"][1]["type"] = type
    return sent | {"value": json.dumps(envelope)}


def make_fixture():
    """Run it with `SILT` naming `1cfe6aed`."""
    topics = {
        "shards": [change(11, 1, table="s2", a=1), change(12, 2, table="s1", a=1, b=1), *(change(13 + n, 1, table="s2", a=1) for n in range(210))],
        "reread": [change(11, 1, a=1, z=1), *snapshot(15, 1, 2, is_asked_for=True, a=1, z=1)],
        "floats": [edited(change(10 + id, id, a=1.5), "double") for id in (1, 2)],
    }
    with Broker() as broker, small_cluster() as cluster:
        for table, records in topics.items():
            broker.manage("create_topics", NewTopic(f"db.public.{table}", 1, 1, config={"retention.ms": -1}))
            broker.send(f"db.public.{table}", *records)
        db = cluster.connect()
        db.execute(create(broker.address, ", ".join(f"'db.public.{table}'" for table in topics)))
        until(lambda: state(db) == ("following", None))
        for table in topics:
            expect_ids(db, 1, 2, table=table)
        archive_both(broker, cluster, FIXTURE)


@contextlib.contextmanager
def new_mirror(table, records):
    with Broker() as broker, Cluster("--query-nodes", 1) as cluster:
        it = Upgraded(broker, cluster.connect())
        broker.create(f"db.public.{table}")
        broker.send(f"db.public.{table}", *records)
        until(lambda: outcome(it.db, create(broker.address, f"'db.public.{table}'")) == "CREATE SOURCE")
        until(lambda: state(it.db)[0] == "following")
        yield it


def truncate_one_table(it, *before):
    """Row 1 is of that table, but only a record can tell that."""
    it.send("shared", *before, change(20, 0, "t", table="part1", a=1), change(21, 4, table="part1", a=1))
    answer(it.db, "KEEP_ROWS", "unknown senders", table="shared")
    expect_ids(it.db, *[1] * (not before), 2, 3, 4, table="shared")


@case
def a_truncate_of_one_table_does_not_empty_an_upgraded_mirror_whose_topic_has_expired():
    """A-860"""
    with upgraded(expired="shared") as it:
        truncate_one_table(it, change(19, 1, table="part1", a=2))


@case
def a_truncate_of_one_table_does_not_remove_the_rows_that_a_new_mirror_had_before():
    """A-860"""
    with new_mirror("shared", OLD_RECORDS["shared"]) as it:
        it.db.execute("DROP SOURCE s")
        expire(it.broker, "db.public.shared")
        until(lambda: outcome(it.db, create(it.broker.address, "'db.public.shared'")) == "CREATE SOURCE")
        truncate_one_table(it)


@case
def an_upgraded_mirror_follows_a_truncate_of_all_its_tables_control():
    with upgraded(expired="busy") as it:
        it.take("busy", edited(change(20, 0, "t", table="busy"), schema="public"), edited(change(21, 4, table="busy", a=1), schema="public"))
        it.take("shared", *(edited(change(20 + n, 0, "t", table=f"part{n}"), ts_us=20) for n in (1, 2, 3)), change(30, 4, table="part1", a=1), answers=["REMOVE_ROWS"])
        expect_ids(it.db, 4, table="busy")
        expect_ids(it.db, 4, table="shared")
        it.expect_calm()


@case
def a_truncate_of_the_only_known_shard_does_not_empty_an_upgraded_mirror():
    """A-860"""
    with upgraded(expired="shared") as it:
        records = change(19, 1, a=2), change(20, 0, "t"), change(21, 4, a=1)
        it.take("shared", *(edited(record, schema="east", table="shared") for record in records), answers=["KEEP_ROWS"])
        assert outcome(it.db, "SELECT id FROM shared WHERE id = 2") == [(2,)], "the rows of the other tables are gone"


@case
def an_upgraded_mirror_whose_topic_has_expired_stops_at_a_snapshot():
    """A-861"""
    with upgraded(expired="fresh") as it:
        it.send("fresh", *snapshot(20, 2, 3, 4, run="second", a=1))
        recopy_at_the_snapshot(it.db, "fresh")
        expect_ids(it.db, 2, 3, 4, table="fresh")


@case
def a_column_from_before_the_upgrade_that_returns_in_a_filtered_snapshot_is_held():
    """A-862"""
    with upgraded() as it:
        it.take("narrowed", *snapshot(20, 2, is_asked_for=True, a=None), change(21, 4, a=None), answers=["MERGE_SNAPSHOT", "STILL"])
        expect_to_stay_held(it.db, "narrowed.a")


@case
def shards_that_are_altered_one_before_the_upgrade_and_one_after_keep_their_values():
    """A-863"""
    with upgraded(fixture=FIXTURE) as it:
        it.take("shards", change(300, 3, table="s2", a=1, b=2))
        keep(it.db, *held(it.db))
        it.expect_calm()
        assert (found := outcome(it.db, "SELECT b FROM shards ORDER BY id")) == [(None,), (1,), (2,)], f"it has {found}"


@case
def a_dropped_column_that_changes_had_before_the_upgrade_is_not_taken_for_a_generated_one():
    """A-863"""
    with upgraded(fixture=FIXTURE) as it:
        it.take("reread", change(20, 3, z=1), answers=["DROPPED"])
        it.expect_calm()
        assert not happens(lambda: state(it.db)[1] or held(it.db), 6), f"it is {state(it.db)}, and holds {held(it.db)}"


DOUBT = [change(11, 1, a=1), change(12, 2, a=2), change(13, 3, a=3), change(14, 1), change(15, 4, a=None)]


@contextlib.contextmanager
def doubted():
    with new_mirror("t", DOUBT) as it:
        expect_held(it.db, "t.a")
        yield it


def mend_by_a_trimmed_snapshot(**source):
    with doubted() as it:
        records = [edited(row, **source) for row in snapshot(20, 1, 2, 5, 3, 4, 6, is_asked_for=True, a=None)]
        it.take("t", *records[:3], answers=["MERGE_SNAPSHOT"])
        expire(it.broker, "db.public.t")
        it.take("t", *records[3:])
        it.expect_calm()
        assert (found := outcome(it.db, "SELECT count(*), count(a) FROM t")) == [(6, 0)], f"it has {found}"


@case
def a_whole_snapshot_releases_a_column_though_kafka_deletes_its_first_rows_once_read():
    """A-864"""
    mend_by_a_trimmed_snapshot()


@case
def an_incremental_snapshot_releases_a_column_though_kafka_deletes_its_first_rows_once_read():
    """A-864"""
    mend_by_a_trimmed_snapshot(snapshot="incremental")


@case
def repeats_from_before_a_doubt_do_not_count_as_mended_rows():
    """A-865"""
    with doubted() as it:
        it.take("t", *DOUBT, *(change(16 + n, 1, a=None) for n in range(4)), change(20, 5, a=None))
        it.take("t", *snapshot(30, 6, is_asked_for=True, a=None), answers=["MERGE_SNAPSHOT"])
        expect_to_stay_held(it.db, "t.a")


def become_a_text(it, table):
    it.broker.send(f"db.public.{table}", edited(change(20, 4, a="007"), "string"))
    found = lambda: outcome(it.db, f"SELECT a::text FROM {table} WHERE id = 4")
    until(lambda: found() in ([("7",)], [("007",)]) or state(it.db)[0] == "failed", 90)
    assert found() == [] and f"{table}.a" in state(it.db)[1], f"the text '007' is {found()}, and it is {state(it.db)}"
    it.db.execute(f"ALTER SOURCE s RECOPY TABLE {table}")
    assert happens(lambda: found() == [("007",)], 90), f"after the copy it is {found()}: {state(it.db)}"


@case
def an_integer_that_becomes_a_text_stops_its_source_though_the_topic_was_empty_at_the_upgrade():
    """A-866"""
    with upgraded(expired="busy") as it:
        become_a_text(it, "busy")


@case
def a_float_that_becomes_a_text_stops_its_source_though_the_topic_was_empty_at_the_upgrade():
    """A-866"""
    with upgraded(expired="floats", fixture=FIXTURE) as it:
        become_a_text(it, "floats")


@case
def a_text_for_a_chosen_float_is_converted_once_that_is_said():
    """A-866"""
    with upgraded(expired="floats", fixture=FIXTURE) as it:
        it.send("floats", edited(change(20, 4, a="2.5"), "string"))
        answer(it.db, "CHOSEN_TYPE", "floats.a", "RECOPY TABLE", table="floats")
        expect_ids(it.db, 1, 2, 4, table="floats")
        assert (found := outcome(it.db, "SELECT a FROM floats ORDER BY id")) == [(1.5,), (1.5,), (2.5,)], f"it has {found}"
