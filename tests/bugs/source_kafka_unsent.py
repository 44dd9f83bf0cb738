"""What Debezium sends nothing for. A table gets the right rows where the records tell them, and a word in `error` where they only hint."""

import contextlib
import json

from debezium_cases import begin, expect_right_or_told
from harness import Cluster, case, happens, outcome, until
from kafka import Broker, Connect
from source_debezium import LARGE_TEXT
from source_history import RestorableOrigin
from source_kafka_order import TOPIC, Followed, sent
from source_mysql import PORT, Mysql
from sources import PASSWORD, Origin, rows, state

SIGNALS = "CREATE TABLE signals (id text PRIMARY KEY, type text, data text)"
TABLE = "CREATE TABLE t (id int PRIMARY KEY, a int, b int DEFAULT 5, z int); INSERT INTO t VALUES (1, 1, 10, 0), (2, 2, 20, 0)"


class Captured:
    def __init__(self, origin, connect, client):
        self.origin, self.connect, self.client, self.owner, self.last_id = origin, connect, client, origin.connect(), 100

    def configure(self, settings):
        self.connect.capture(self.origin, "db", {"signal.data.collection": "public.signals", **settings})

    def run(self, *steps):
        """Each is followed by a new row, which Silt must get."""
        for step in steps:
            self.last_id += 1
            self.owner.execute(f"{step}; INSERT INTO t (id) VALUES ({self.last_id})")
            assert happens(lambda: outcome(self.client, f"SELECT id FROM t WHERE id = {self.last_id}") == [(self.last_id,)], 90), state(self.client)

    def expect_told(self, words):
        assert happens(lambda: words in (state(self.client)[1] or ""), 30), f"it is {state(self.client)}, and has {rows(self.client, 't')}"

    def expect_right(self, columns):
        def found():
            return state(self.client), rows(self.client, f"(SELECT {columns} FROM t) v")

        wanted = rows(self.owner, f"(SELECT {columns} FROM t) v")
        assert happens(lambda: found() == (("following", None), wanted), 60), f"{found()}, not {wanted}"

    def mend(self, columns):
        asked = {"type": "blocking", "data-collections": ["public.t"]}
        self.owner.execute("INSERT INTO signals VALUES (random(), 'execute-snapshot', %s)", [json.dumps(asked)])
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
        for _ in "first", "copy":
            it.expect_right("id, c, z, md5(body), x, y")
            it.client.execute("ALTER SOURCE s RECOPY TABLE t")


@case
def a_column_that_debezium_begins_to_send_is_told_of_until_a_snapshot():
    with following(TABLE, {"column.exclude.list": "public.t.b"}) as it:
        it.run("SELECT")
        it.configure({})
        until(lambda: it.run("SELECT") or isinstance(outcome(it.client, "SELECT b FROM t"), list), 120, "the column")
        it.expect_told("t.b may be wrong")
        assert outcome(it.client, "SELECT b FROM t WHERE id = 1") == [(None,)], "an older row has a value that it never had"
        it.mend("id, b")


@case
def a_column_that_is_dropped_and_added_again_is_told_of_until_a_snapshot():
    with following(TABLE) as it:
        it.run("SELECT", "ALTER TABLE t DROP a", "ALTER TABLE t ADD a int")
        it.expect_told("t.a may be wrong")
        it.client.execute("ALTER SOURCE s RESUME")
        it.run("SELECT")
        it.expect_told("t.a may be wrong")
        it.mend("id, a")


@case
def a_last_column_that_gets_a_new_name_and_a_new_default_is_told_of_until_a_snapshot():
    with following(TABLE) as it:
        it.run("ALTER TABLE t RENAME z TO y; ALTER TABLE t ALTER y SET DEFAULT 7")
        it.expect_told("t.y")
        it.mend("id, y")


@case
def an_old_row_that_belies_a_default_is_told_of_until_a_snapshot():
    with following(f"{TABLE}; ALTER TABLE t REPLICA IDENTITY FULL") as it:
        it.run("ALTER TABLE t ADD x serial", "UPDATE t SET z = 1 WHERE id = 1")
        it.expect_told("t.x may be wrong")
        it.mend("id, x")


@case
def an_old_row_of_mariadb_that_belies_a_default_is_told_of():
    with Mysql() as origin, Broker() as broker, Connect(broker) as connect, Cluster() as cluster:
        client = cluster.connect()
        origin.ask("GRANT ALL ON *.* TO feeder; CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)")
        connect.capture_mariadb(PORT, PASSWORD, "m")
        begin(client, broker, "'m.shop.t'")
        until(lambda: outcome(client, "SELECT count(*) FROM t") == [(2,)], 120, "the first rows")
        origin.ask("ALTER TABLE t ADD a int DEFAULT 6, ADD b int DEFAULT 7; ALTER TABLE t ALTER b SET DEFAULT 8; UPDATE t SET n = 1 WHERE id = 1")
        assert happens(lambda: "t.b may be wrong" in (state(client)[1] or ""), 60), f"it is {state(client)}, and has {rows(client, 't')}"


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
        expect_right_or_told(it.client, rows(it.owner, "(SELECT id, b FROM t) v"), "(SELECT id, b FROM t) v", 10)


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
        yield sent(0, id % 2, id) | {"value": json.dumps({"before": None, "after": {"id": id}, "source": source, "op": "r"})}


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
        it = Followed(broker, cluster)
        it.take(*snapshot(10, range(20), is_finished=False))
        it.take(*snapshot(20, range(18, 30)))
        assert outcome(it.client, "SELECT count(*) FROM t") == [(30,)], "the rows of the first try are lost"


@case
def rows_that_a_repeated_snapshot_lacks_are_told_of():
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster)
        it.take(*snapshot(10, [1, 2, 3]))
        it.take(*snapshot(20, [1, 2, 3, 4]))
        it.take(sent(1, 0, 6))
        it.expect(*((id, None) for id in (1, 2, 3, 4, 6)))
        it.take(*snapshot(200, [2, 3, 6]))
        for _ in "first", "copy":
            assert happens(lambda: "lacks 2 of" in (state(it.client)[1] or ""), 60), f"it is {state(it.client)}"
            it.alter("RECOPY TABLE t")


@case
def rows_that_go_before_a_finished_snapshot_is_made_again_do_not_stay():
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster)
        it.take(*snapshot(10, [1, 2, 3]))
        it.take(*snapshot(20, [2, 3]))
        assert happens(lambda: outcome(it.client, "TABLE t ORDER BY id") == [(2, None), (3, None)], 3), f"it has {rows(it.client, 't')}: {state(it.client)}"


@case
def a_restore_is_noticed_though_the_log_has_passed_its_old_end():
    with RestorableOrigin() as origin, Broker() as broker, Connect(broker) as connect, Cluster() as cluster:
        it = Captured(origin, connect, cluster.connect())
        it.owner.execute(TABLE)
        it.configure({})
        begin(it.client, broker)
        it.run("SELECT")

        @contextlib.contextmanager
        def stopped():
            connect.ask("PUT", "connectors/db/stop")
            until(lambda: b'"tasks":[]' in connect.ask("GET", "connectors/db/status")[1], 120)
            yield
            it.owner = origin.connect()
            connect.ask("PUT", "connectors/db/resume")

        with stopped():
            origin.save_disk()
        it.run("DELETE FROM t WHERE id = 1")
        with stopped():
            origin.restore_disk()
            with origin.unseen():
                pass
        it.run("SELECT")
        expect_right_or_told(it.client, rows(it.owner, "t"), seconds=3)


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
