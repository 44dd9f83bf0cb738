"""Kafka mirrors that `89f9c351` made, with and without its warnings. `old-warnings.tar.gz` is as `make_fixture` leaves them."""

from pathlib import Path

from confluent_kafka.admin import NewTopic

from harness import case, happens, outcome, until
from kafka import Broker
from source_kafka import create, expect_ids
from sources import state
from topic_answers import expect_held, expect_to_stay_held, fill, held
from topic_holds import changed, expect_rows, read
from upgraded_topics import archive_both, small_cluster
from upgraded_warnings import change, snapshot, upgraded

FIXTURE = Path(__file__).with_name("old-warnings.tar.gz")
# Each has a source of its name. With its records come the words of its warning, and its ids.
MIRRORS = {
    "plain": ([changed(1, 1, "plain", a=1), changed(2, 2, "plain", a=2, x=5, defaults={"x": 7})], None, (1, 2)),
    "returned": ([changed(1, 1, "returned", a=1), changed(2, 2, "returned"), changed(3, 3, "returned", a=3)], "returned.a", (1, 2, 3)),
    "renamed": ([changed(1, 1, "renamed", a=1), changed(2, 2, "renamed", b=2)], "renamed.b", (1, 2)),
    "generated": ([*snapshot(10, 1, 2, a=1), change(20, 2)], "generated.a", (1, 2)),
    "repeated": ([*snapshot(10, 1, 2, 3, a=1), *snapshot(20, 2, 3, 4, a=1)], "lacks 1 of", (1, 2, 3, 4)),
    "truncated": ([change(11, 1, table="part1"), change(12, 2, table="part2"), change(13, 0, "t", table="part1")], "was truncated", (1, 2)),
}
SHARDS = "SELECT db, id, a FROM t ORDER BY 1, 2"


def make_fixture():
    """Run it with `SILT` naming that release."""
    with Broker() as broker, small_cluster() as cluster:
        db = cluster.connect()

        def follow(name, topic, records, options=""):
            broker.manage("create_topics", NewTopic(topic, 1, 1, config={"retention.ms": -1}))
            broker.send(topic, *records)
            db.execute(f"{create(broker.address, repr(topic), name)} {options}")

        for name, (records, warning, ids) in MIRRORS.items():
            follow(name, f"db.public.{name}", records)
            expect_ids(db, *ids, table=name)
            until(lambda name=name, warning=warning: warning in (state(db, name)[1] or "") if warning else state(db, name) == ("following", None))
        for a, name in enumerate(("east", "west")):
            follow(name, f"{name}.public.t", [changed(1, 1, connector=name, a=a)], "WITH (shard_column = 'db')")
        expect_rows(db, SHARDS, ("east", 1, 0), ("west", 1, 1))
        db.execute("CREATE MATERIALIZED VIEW totals AS SELECT count(*), sum(x) FROM plain; CREATE VIEW whole AS SELECT * FROM plain")
        db.execute("CREATE MATERIALIZED VIEW doubtful AS SELECT sum(a) FROM returned")
        archive_both(broker, cluster, FIXTURE)


@case
def mirrors_of_the_release_open_whole_and_go_on():
    with upgraded(fixture=FIXTURE) as it:
        for name, (_, _, ids) in MIRRORS.items():
            expect_ids(it.db, *ids, table=name)
        it.send("plain", changed(3, 3, "plain", a=3, x=1))
        for table in "plain", "whole":
            expect_rows(it.db, f"TABLE {table} ORDER BY id", (1, 1, 7), (2, 2, 5), (3, 3, 1))
        expect_rows(it.db, "TABLE totals", (3, 13))
        it.send("plain", changed(4, 4, "plain", a=4, x=1, y=4))
        expect_held(it.db, "plain.y", "plain")
        fill(it.db, "plain.y", "0", "plain")
        for _ in "first", "copy":
            expect_rows(it.db, "TABLE plain ORDER BY id", (1, 1, 7, 0), (2, 2, 5, 0), (3, 3, 1, 0), (4, 4, 1, 4))
            it.db.execute("ALTER SOURCE plain RECOPY TABLE plain")
            until(lambda: state(it.db, "plain")[0] != "copying")
            if "plain.x" in held(it.db, "plain"):
                fill(it.db, "plain.x", "DEFAULT", "plain")
        assert state(it.db, "plain") == ("following", None), state(it.db, "plain")


@case
def a_truncate_of_an_upgraded_shard_leaves_the_others():
    with upgraded(fixture=FIXTURE) as it:
        expect_rows(it.db, SHARDS, ("east", 1, 0), ("west", 1, 1))
        it.broker.send("east.public.t", changed(2, 0, op="t", connector="east"), changed(3, 2, connector="east", a=2))
        expect_rows(it.db, SHARDS, ("east", 2, 2), ("west", 1, 1))


@case
def a_column_under_a_warning_is_held_after_the_upgrade_until_a_snapshot():
    with upgraded(fixture=FIXTURE) as it:
        for name, column in ("returned", "a"), ("renamed", "b"), ("generated", "a"):
            expect_held(it.db, f"{name}.{column}", name)
        assert (found := outcome(it.db, "TABLE doubtful")) == "55000", f"its materialized view gives {found}"
        assert (found := outcome(it.db, "ALTER SOURCE returned FILL returned.a WITH NULL")) == "55000", f"a FILL over row 3 gets {found}"
        it.send("returned", read(10, 1, "returned", a=None), changed(11, 4, "returned", a=4))
        expect_ids(it.db, 1, 2, 3, 4, table="returned")
        expect_to_stay_held(it.db, "returned.a", "returned")
        it.send("returned", read(12, 2, "returned", a=None), read(12, 3, "returned", a=3))
        expect_rows(it.db, "TABLE returned ORDER BY id", (1, None), (2, None), (3, 3), (4, 4))
        expect_rows(it.db, "TABLE doubtful", (7,))
        fill(it.db, "renamed.b", "COLUMN a", "renamed")
        it.send("renamed", changed(3, 3, "renamed", b=3))
        expect_rows(it.db, "SELECT id, b FROM renamed ORDER BY id", (1, 1), (2, 2), (3, 3))


def expect_remedy(name, *ids):
    with upgraded(fixture=FIXTURE) as it:
        is_right = lambda: outcome(it.db, f"SELECT id FROM {name} ORDER BY id") == [(id,) for id in ids]
        assert happens(lambda: is_right() or state(it.db, name)[0] == "failed", 30), f"it keeps rows that were in doubt: {state(it.db, name)}"
        it.db.execute(f"ALTER SOURCE {name} RECOPY TABLE {name}")
        if happens(lambda: "another snapshot" in (state(it.db, name)[1] or "") or is_right(), 60) and not is_right():
            it.db.execute(f"ALTER SOURCE {name} RECOPY TABLE {name}")
        expect_ids(it.db, *ids, table=name)


@case
def the_upgrade_does_not_hide_the_rows_that_a_repeated_snapshot_lacked():
    expect_remedy("repeated", 2, 3, 4)


@case
def the_upgrade_does_not_hide_a_truncate_that_was_not_followed():
    expect_remedy("truncated", 2)
