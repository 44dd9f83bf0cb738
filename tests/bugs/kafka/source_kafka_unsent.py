"""What Debezium sends nothing for. A column is held, or the source stops, until a snapshot or the operator has told the rest."""

import contextlib
import json

from debezium_cases import begin
from harness import Cluster, case, happens, outcome, until
from kafka import Broker, Connect
from source_debezium import LARGE_TEXT
from source_kafka_order import TOPIC, Followed, sent
from source_mysql import PORT, Mysql
from sources import PASSWORD, Origin, rows, state
from topic_answers import attend, expect_held, fill, recopy_at_the_snapshot

SIGNALS = "CREATE TABLE signals (id text PRIMARY KEY, type text, data text)"
TABLE = "CREATE TABLE t (id int PRIMARY KEY, a int, b int DEFAULT 5, z int); INSERT INTO t VALUES (1, 1, 10, 0), (2, 2, 20, 0)"


class Captured:
    """While it waits, it gives any of the `answers` that the source asks for. They are true unless a case says otherwise."""

    def __init__(self, origin, connect, client):
        self.origin, self.connect, self.client, self.owner, self.last_id = origin, connect, client, origin.connect(), 100
        self.answers = "DROPPED", "MERGE_SNAPSHOT", "STILL"

    def configure(self, settings):
        self.connect.capture(self.origin, "db", {"signal.data.collection": "public.signals", **settings})

    def happens(self, condition, seconds=90):
        return happens(lambda: attend(self.client, *self.answers) or condition(), seconds)

    def begin(self, step):
        self.last_id += 1
        self.owner.execute(f"{step}; INSERT INTO t (id) VALUES ({self.last_id})")

    def run(self, *steps):
        """Each is followed by a new row, which Silt must get."""
        for step in steps:
            self.begin(step)
            assert self.happens(lambda: outcome(self.client, f"SELECT id FROM t WHERE id = {self.last_id}") == [(self.last_id,)]), state(self.client)

    def fill(self, **values):
        """Each column must be held until then."""
        for column, value in values.items():
            expect_held(self.client, f"t.{column}")
            fill(self.client, f"t.{column}", value)

    def expect_right(self, columns):
        def found():
            return state(self.client), rows(self.client, f"(SELECT {columns} FROM t) v")

        wanted = rows(self.owner, f"(SELECT {columns} FROM t) v")
        assert self.happens(lambda: found() == (("following", None), wanted)), f"{found()!s:.900}, not {wanted!s:.600}"

    def ask(self, kind, only=None):
        asked = {"type": kind, "data-collections": ["public.t"]}
        if only:
            asked["additional-conditions"] = [{"data-collection": "public.t", "filter": "SELECT * FROM t WHERE " * (kind == "blocking") + only}]
        self.owner.execute("INSERT INTO signals VALUES (random(), 'execute-snapshot', %s)", [json.dumps(asked)])

    def mend(self, columns):
        self.ask("blocking")
        self.expect_right(columns)


@contextlib.contextmanager
def following(script, settings=()):
    with Origin() as origin, Broker() as broker, Connect(broker) as connect, Cluster() as cluster:
        it = Captured(origin, connect, cluster.connect())
        it.owner.execute(f"{SIGNALS}; {script}")
        it.configure(dict(settings))
        begin(it.client, broker)
        it.expect_right("id")
        yield it


@case
def everyday_changes_of_columns_give_the_right_rows_and_no_error():
    with following(f"{TABLE}; ALTER TABLE t ADD note text, ADD last int; UPDATE t SET note = {LARGE_TEXT}") as it:
        it.run("ALTER TABLE t RENAME note TO body; UPDATE t SET z = 1", "ALTER TABLE t DROP a", "ALTER TABLE t REPLICA IDENTITY FULL")
        it.run("ALTER TABLE t ADD x int DEFAULT 7, ADD y real", "UPDATE t SET x = id, y = 0.1")
        it.client.execute("ALTER SOURCE s RESUME")
        it.run("UPDATE t SET x = x + 1", "ALTER TABLE t RENAME b TO c")
        it.fill(c="COLUMN b")
        for _ in "first", "copy":
            it.expect_right("id, c, z, md5(body), x, y")
            it.client.execute("ALTER SOURCE s RECOPY TABLE t")


@case
def a_column_that_debezium_begins_to_send_is_held_until_a_snapshot():
    with following(TABLE, {"column.exclude.list": "public.t.b"}) as it:
        it.run("SELECT")
        it.configure({})
        until(lambda: it.run("SELECT") or outcome(it.client, "SELECT b FROM t") != "42703", 120, "the column")
        expect_held(it.client, "t.b")
        it.mend("id, b")


@case
def a_column_that_is_dropped_and_added_again_is_held_until_a_snapshot():
    with following(TABLE) as it:
        it.run("SELECT", "ALTER TABLE t DROP a", "ALTER TABLE t ADD a int")
        expect_held(it.client, "t.a")
        it.client.execute("ALTER SOURCE s RESUME")
        it.run("SELECT")
        expect_held(it.client, "t.a")
        it.mend("id, a")


@case
def a_last_column_that_gets_a_new_name_and_a_new_default_is_held_until_a_snapshot():
    with following(TABLE) as it:
        it.run("ALTER TABLE t RENAME z TO y; ALTER TABLE t ALTER y SET DEFAULT 7")
        expect_held(it.client, "t.y")
        it.mend("id, y")


@case
def a_new_serial_is_held_until_a_snapshot():
    with following(f"{TABLE}; ALTER TABLE t REPLICA IDENTITY FULL") as it:
        it.run("ALTER TABLE t ADD x serial", "UPDATE t SET z = 1 WHERE id = 1")
        expect_held(it.client, "t.x")
        it.mend("id, x")


@case
def a_column_of_mariadb_whose_default_has_changed_is_held_until_it_is_filled():
    with Mysql() as origin, Broker() as broker, Connect(broker) as connect, Cluster() as cluster:
        client = cluster.connect()
        origin.ask("GRANT ALL ON *.* TO feeder; CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)")
        connect.capture_mariadb(PORT, PASSWORD, "m")
        begin(client, broker, "'m.shop.t'")
        until(lambda: outcome(client, "SELECT count(*) FROM t") == [(2,)], 120, "the first rows")
        origin.ask("ALTER TABLE t ADD a int DEFAULT 6, ADD b int DEFAULT 7; ALTER TABLE t ALTER b SET DEFAULT 8; UPDATE t SET n = 1 WHERE id = 1")
        for column, value in ("t.a", "DEFAULT"), ("t.b", "7"):
            expect_held(client, column)
            fill(client, column, value)
        origin.expect_mirror(client, "t")


def publish_another_column(first_rows):
    published = "PUBLICATION db {} TABLE signals, t (id, {}, z)"
    script = f"CREATE TABLE t (id int PRIMARY KEY, a int DEFAULT 1, b int, z int); {first_rows}; CREATE {published.format('FOR', 'a')}"
    with Origin() as origin, Broker() as broker, Connect(broker) as connect, Cluster() as cluster:
        it = Captured(origin, connect, cluster.connect())
        it.owner.execute(f"{SIGNALS}; {script}")
        broker.create(TOPIC)
        it.configure({})
        begin(it.client, broker)
        until(lambda: rows(it.owner, "pg_stat_replication WHERE state = 'streaming'"), 120, "the end of the snapshot")
        it.run("SELECT")
        it.owner.execute(f"ALTER {published.format('SET', 'b')}")
        it.run("SELECT")
        it.fill(b="NULL")
        it.expect_right("id, b")


@case
def a_column_that_is_published_in_place_of_another_does_not_get_its_values():
    publish_another_column("SELECT")


@case
def a_column_that_is_published_in_place_of_another_does_not_get_its_values_control():
    """A snapshot has the columns that are not published too."""
    publish_another_column("INSERT INTO t VALUES (1)")


def snapshot(lsn, ids, is_finished=True):
    """As Debezium makes one when it has no position."""
    for id in ids:
        place = "last" if is_finished and id == ids[-1] else "first" if id == ids[0] else "true"
        source = {"name": "db", "sequence": json.dumps([None, str(lsn)]), "lsn": lsn, "snapshot": place}
        yield sent(0, id % 2, id) | {"value": json.dumps({"before": None, "after": {"id": id, "note": None}, "source": source, "op": "r"})}


@case
def rows_that_go_between_two_tries_at_a_snapshot_do_not_stay_in_a_compacted_topic():
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, **{"cleanup.policy": "compact"})
        it.take(*snapshot(10, range(1, 20), is_finished=False))
        it.take(*snapshot(20, range(2, 30)))
        it.expect_of_a_copy_too(*((id, None) for id in range(2, 30)))


@case
def a_snapshot_that_goes_on_from_its_last_try_removes_no_rows():
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, answers=["MERGE_SNAPSHOT"])
        it.take(*snapshot(10, range(20), is_finished=False))
        it.take(*snapshot(20, range(18, 30)))
        assert outcome(it.client, "SELECT count(*) FROM t") == [(30,)], "the rows of the first try are lost"


@case
def rows_that_a_repeated_snapshot_lacks_go_at_a_copy():
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, answers=["MERGE_SNAPSHOT"])
        it.take(*snapshot(10, [1, 2, 3]))
        it.take(*snapshot(20, [1, 2, 3, 4]))
        it.take(sent(1, 0, 6))
        it.expect(*((id, None) for id in (1, 2, 3, 4, 6)))
        it.answers = ()
        broker.send(TOPIC, *snapshot(200, [2, 3, 6]))
        recopy_at_the_snapshot(it.client)
        it.expect_of_a_copy_too((2, None), (3, None), (6, None))


@case
def rows_that_go_before_a_finished_snapshot_is_made_again_do_not_stay():
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster)
        it.take(*snapshot(10, [1, 2, 3]))
        broker.send(TOPIC, *snapshot(20, [2, 3]))
        recopy_at_the_snapshot(it.client)
        it.expect((2, None), (3, None))


def repeat_after(keys):
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster)
        it.take(sent(1, 1, -1), sent(2, 0, 0, note="old"), sent(3, 0, 0, note="new"))
        for first in range(4, keys, 20_000):
            it.take(*(sent(at, 0, at) for at in range(first, min(first + 20_000, keys))))
        it.take(sent(2, 1, 0, note="old"))
        assert outcome(it.client, "SELECT * FROM t WHERE id = 0") == [(0, "new")], "the row has gone back"


@case
def a_moved_key_does_not_go_back_when_very_many_are_sent_again():
    repeat_after(120_000)


@case
def a_moved_key_does_not_go_back_when_very_many_are_sent_again_control():
    repeat_after(1000)
