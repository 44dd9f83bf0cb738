"""A column that a topic stops sending is null from then on, so its source stops if a policy uses it."""

from confluent_kafka import OFFSET_END, TopicPartition

from harness import case, outcome, until
from source_kafka_order import TOPIC
from sources import state
from topic_answers import fill
from topic_holds import changed, expect_rows, mirror

IDS = "SELECT id FROM t ORDER BY 1"


def row(at, id, **values):
    return changed(at, id, n=1, types=dict.fromkeys(values, "string"), **values)


def viewer_of(it, table, condition):
    it.db.execute(f"CREATE USER viewer; GRANT SELECT ON ALL TABLES IN SCHEMA public TO viewer; ALTER TABLE {table} ENABLE ROW LEVEL SECURITY")
    it.db.execute(f"CREATE POLICY own ON {table} FOR SELECT USING ({condition})")
    return it.cluster.connect(user="viewer")


def expect_stop(it, viewer, query, shown, is_in):
    until(lambda: state(it.db)[0] == "failed" or is_in(), 120, "the records")
    got = outcome(viewer, query)
    assert got == shown, f"the viewer reads {got}, and the source is {state(it.db)}"
    assert 'policy "own"' in state(it.db)[1], state(it.db)


@case
def a_rename_of_a_policys_column_stops_the_source_until_the_policy_is_altered():
    with mirror(row(1, 1, only_for=None), row(2, 2, only_for="boss")) as it:
        viewer = viewer_of(it, "t", "only_for IS NULL OR only_for = current_user")
        it.send(row(3, 3, only_for=None), row(4, 2, only_to="boss"), row(5, 4, only_to="boss"))
        expect_stop(it, viewer, IDS, [(1,), (3,)], lambda: (4,) in outcome(it.db, IDS))
        it.db.execute("ALTER POLICY own ON t USING (false)")
        it.db.execute("ALTER SOURCE s RESUME")
        expect_rows(it.db, IDS, (1,), (2,), (3,), (4,))
        fill(it.db, "t.only_to", "COLUMN only_for")
        it.db.execute("ALTER POLICY own ON t USING (only_to IS NULL OR only_to = current_user)")
        expect_rows(viewer, IDS, (1,), (3,))


@case
def a_drop_stops_the_source_only_if_a_policys_subquery_uses_the_column():
    with mirror(row(1, 1, blocked="viewer", note="a")) as it:
        it.db.execute("CREATE TABLE secrets AS SELECT 1 AS id; CREATE VIEW blocks AS SELECT id, blocked FROM t")
        viewer = viewer_of(it, "secrets", "NOT EXISTS (SELECT FROM blocks WHERE blocks.id = secrets.id AND blocked = current_user)")
        it.take(row(2, 2, blocked="other"))
        it.send(row(3, 1), row(4, 3))
        expect_stop(it, viewer, "SELECT id FROM secrets", [], lambda: (3,) in outcome(it.db, IDS))


@case
def a_new_copy_that_lacks_a_policys_column_is_not_shown():
    with mirror(row(1, 1, only_for=None), row(2, 2, only_for="boss")) as it:
        viewer = viewer_of(it, "t", "only_for IS NULL OR only_for = current_user")
        it.db.execute("ALTER SOURCE s PAUSE")
        it.broker.manage("delete_records", TopicPartition(TOPIC, 0, OFFSET_END))
        it.send(row(3, 1), row(4, 2), row(5, 3))
        it.db.execute("ALTER SOURCE s RECOPY TABLE t")
        it.db.execute("ALTER SOURCE s RESUME")
        expect_stop(it, viewer, IDS, [(1,)], lambda: (3,) in outcome(it.db, IDS))
        it.db.execute("DROP POLICY own ON t")
        it.db.execute("ALTER SOURCE s RESUME")
        expect_rows(it.db, IDS, (1,), (2,), (3,))


@case
def a_topic_that_is_added_again_does_not_null_a_policys_column():
    with mirror(row(1, 1, only_for=None), row(2, 2, only_for="boss")) as it:
        viewer = viewer_of(it, "t", "only_for IS NULL OR only_for = current_user")
        it.db.execute("ALTER SOURCE s DROP TABLE t")
        it.broker.manage("delete_records", TopicPartition(TOPIC, 0, OFFSET_END))
        it.send(row(3, 2, only_to="boss"), row(4, 3, only_to="boss"))
        it.db.execute(f"ALTER SOURCE s ADD TOPIC '{TOPIC}'")
        expect_stop(it, viewer, IDS, [(1,)], lambda: outcome(it.db, IDS)[-1] == (3,))
