"""A Kafka source holds a column while it may differ from its database's, and serves the right rows once it has been told the truth."""

import contextlib
import json

from debezium_cases import begin
from harness import Cluster, case, happens, outcome, until
from kafka import Broker, Connect
from source_debezium import LARGE_TEXT
from source_kafka_order import TOPIC, Followed, expect_answer, sent
from source_kafka_unsent import TABLE, following
from source_mysql import PORT, Mysql
from sources import PASSWORD, rows, state
from topic_answers import attend, expect_held, expect_question, expect_to_stay_held, fill, held, is_held


def alter(*changes):
    return "; ".join(f"ALTER TABLE t {change}" for change in changes)


def expect_right_or_held(it, columns):
    table = f"(SELECT {columns} FROM t) v"
    wanted = rows(it.owner, table)
    is_right = it.happens(lambda: rows(it.client, table) == wanted or is_held(it.client, table), 30)
    assert is_right, f"it is {state(it.client)}, and has {rows(it.client, table)!s:.600}, not {wanted!s:.600}"


def expect_no_alarm(it, columns):
    it.expect_right(columns)
    assert not happens(lambda: state(it.client)[1] or held(it.client), 4), f"it is {state(it.client)}, and holds {held(it.client)}"


def restart_task(it):
    def senders():
        return rows(it.owner, "(SELECT pid FROM pg_stat_replication WHERE state = 'streaming') v")

    before = senders()
    it.connect.ask("POST", "connectors/db/tasks/0/restart")
    until(lambda: senders() not in ([], before), 120, "the task")


def migrate(*steps, script=TABLE, **origins):
    """Each of these columns has the values of another."""
    with following(script) as it:
        it.run("SELECT", *steps)
        it.fill(**{column: f"COLUMN {origin}" for column, origin in origins.items()})
        it.expect_right(f"id, {[*origins][-1]}")


@case
def a_column_that_is_renamed_as_the_one_before_is_dropped_is_held():
    """A-420"""
    migrate(alter("DROP a", "RENAME b TO c"), c="b")


@case
def a_column_that_is_renamed_as_the_one_before_is_dropped_is_held_control():
    migrate(alter("DROP a"), alter("RENAME b TO c"), c="b")


NEW_VERSION = f"{alter('ADD cents int')}; UPDATE t SET cents = a * 100"


@case
def a_column_that_takes_the_name_of_a_dropped_one_is_held():
    """A-421"""
    migrate(NEW_VERSION, alter("DROP a", "RENAME cents TO a"), a="cents")


@case
def a_column_that_takes_the_name_of_a_dropped_one_is_held_control():
    migrate(NEW_VERSION, alter("DROP a"), alter("RENAME cents TO a"), a="cents")


NEIGHBORS = "CREATE TABLE t (id int PRIMARY KEY, a int); INSERT INTO t VALUES (1, 1), (2, 2)"


@case
def a_column_that_takes_the_name_of_its_dropped_neighbor_is_asked_about():
    """Y-62"""
    with following(NEIGHBORS) as it:
        it.run("SELECT", NEW_VERSION)
        it.answers = ()
        it.begin(alter("DROP a", "RENAME cents TO a"))
        expect_question(it.client, "DROPPED", "t.a", "may have taken its values", "FILL")
        fill(it.client, "t.a", "COLUMN cents")
        for _ in "first", "copy":
            it.expect_right("id, a")
            it.client.execute("ALTER SOURCE s RECOPY TABLE t")


@case
def a_second_rename_does_not_release_a_column():
    """A-422"""
    migrate(alter("RENAME z TO y"), alter("RENAME y TO x"), y="z", x="y")


@case
def a_second_rename_does_not_release_a_column_control():
    migrate(alter("RENAME z TO x"), "SELECT", x="z")


WITH_NOTE = f"{TABLE}; {alter('ADD note text')}; UPDATE t SET note = 'kept'"


@case
def a_last_column_that_is_renamed_as_one_of_another_type_is_dropped_is_held():
    """A-423"""
    migrate(alter("DROP z", "RENAME note TO body"), script=WITH_NOTE, body="note")


@case
def a_last_column_that_is_renamed_as_one_of_another_type_is_dropped_is_held_control():
    migrate(alter("DROP z"), alter("RENAME note TO body"), script=WITH_NOTE, body="note")


def rename_after(*steps):
    with following(TABLE) as it:
        it.run("SELECT", *steps, "UPDATE t SET z = 9")
        if steps:
            it.expect_right("id, z")
        it.run("SELECT", alter("RENAME z TO y"))
        it.fill(y="COLUMN z")
        it.expect_right("id, y")


@case
def the_rename_of_a_column_that_has_once_returned_is_held():
    """A-424"""
    rename_after(alter("DROP z"), alter("ADD z int"))


@case
def the_rename_of_a_column_that_has_once_returned_is_held_control():
    rename_after()


def rename_large_values(is_restarted):
    with following(f"CREATE TABLE t (id int PRIMARY KEY, note text, z int); INSERT INTO t VALUES (1, {LARGE_TEXT}, 0)") as it:
        it.run("SELECT")
        if is_restarted:
            restart_task(it)
        it.owner.execute(f"{alter('RENAME note TO body')}; UPDATE t SET z = 1")
        until(lambda: outcome(it.client, "SELECT z FROM t WHERE id = 1") == [(1,)] or state(it.client)[0] == "failed")
        assert state(it.client)[0] != "failed", state(it.client)[1]
        it.fill(body="COLUMN note")
        it.expect_right("id, md5(body)")


@case
def a_rename_after_a_restart_of_debezium_does_not_stop_the_source():
    """A-425"""
    rename_large_values(is_restarted=True)


@case
def a_rename_after_a_restart_of_debezium_does_not_stop_the_source_control():
    rename_large_values(is_restarted=False)


@case
def a_large_value_that_a_rename_has_left_behind_is_held_until_a_snapshot():
    """A-425"""
    with following(f"CREATE TABLE t (id int PRIMARY KEY, z int, note text); INSERT INTO t VALUES (1, 0, {LARGE_TEXT})") as it:
        it.run("SELECT", alter("RENAME note TO body"), "UPDATE t SET z = 1", "UPDATE t SET z = 2; UPDATE t SET id = 3 WHERE id = 1")
        expect_to_stay_held(it.client, "t.body")
        it.mend("id, z, md5(body)")


@case
def a_rename_amid_others_does_not_release_a_column():
    """A-422"""
    with following(TABLE) as it:
        it.run("SELECT", alter("RENAME z TO y"), alter("ADD w text"), alter("RENAME y TO x"))
        expect_held(it.client, "t.x")
        it.mend("id, x")


def update_under(identity):
    script = "CREATE TABLE t (id int PRIMARY KEY, a int NOT NULL DEFAULT 0); CREATE UNIQUE INDEX i ON t (id, a); INSERT INTO t VALUES (1)"
    with following(f"{script}; {alter(f'REPLICA IDENTITY {identity}')}") as it:
        it.run(alter("ADD x int DEFAULT 7"), alter("ALTER x SET NOT NULL", "ALTER x SET DEFAULT 8"), "UPDATE t SET a = 1 WHERE id = 1")
        fill(it.client, "t.x", "7")
        expect_no_alarm(it, "id, a, x")


@case
def an_old_row_that_has_only_its_identity_raises_no_alarm():
    """A-426"""
    update_under("USING INDEX i")


@case
def an_old_row_that_has_only_its_identity_raises_no_alarm_control():
    update_under("FULL")


def snapshot_amid_deletes(*steps):
    with following(f"{TABLE}; INSERT INTO t SELECT generate_series(1000, 4000)") as it:
        until(lambda: rows(it.owner, "pg_stat_replication WHERE state = 'streaming'"), 120, "the end of the snapshot")
        it.run(*steps)
        it.answers = ["SKIP_SNAPSHOT"]
        it.ask("blocking")
        for id in range(1000, 2000):
            it.owner.execute(f"DELETE FROM t WHERE id = {id}; SELECT pg_sleep(0.01)")
        it.run("SELECT")
        expect_no_alarm(it, "id")


@case
def a_blocking_snapshot_amid_deletes_can_be_skipped():
    """A-427"""
    snapshot_amid_deletes()


@case
def a_blocking_snapshot_amid_deletes_can_be_skipped_control():
    snapshot_amid_deletes("SELECT")


def route(partitions):
    script = "CREATE TABLE t (id int PRIMARY KEY, a int, z int) PARTITION BY HASH (id)"
    script += "".join(f"; CREATE TABLE t{at} PARTITION OF t FOR VALUES WITH (MODULUS {partitions}, REMAINDER {at})" for at in range(partitions))
    router = {"type": "io.debezium.transforms.ByLogicalTableRouter", "key.enforce.uniqueness": "false"}
    router |= {"topic.regex": "db.public.t[01]", "topic.replacement": "db.public.t"}
    settings = {"table.include.list": "public.t[01]", "transforms": "r"} | {f"transforms.r.{name}": value for name, value in router.items()}
    with following(f"{script}; INSERT INTO t SELECT x, x FROM generate_series(1, 4) x", settings) as it:
        it.run("SELECT", alter("DROP a"), alter("ADD a int"))
        it.fill(a="NULL")
        it.expect_right("id, a")


@case
def a_column_that_returns_to_a_partitioned_table_is_held():
    """A-429"""
    route(2)


@case
def a_column_that_returns_to_a_partitioned_table_is_held_control():
    route(1)


def with_schema(at, step, partition, source=(), **row):
    """A change of the transaction with this number."""
    fields = [{"type": "int32", "field": name, "optional": True} for name in row]
    schema = {"type": "struct", "fields": [{"type": "struct", "field": part, "fields": fields} for part in ("before", "after")]}
    record = sent(at, partition, **row)
    payload = json.loads(record["value"])
    payload["after"] = row
    payload["source"] |= {"sequence": json.dumps([str(100 * at), str(100 * at + step)]), "lsn": 100 * at + step} | dict(source)
    return record | {"value": json.dumps({"schema": schema, "payload": payload})}


def overtake_transaction(at):
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster)
        it.take(with_schema(1, 0, 0, id=1))
        it.take(with_schema(3, 2, 0, id=1, x=1))
        it.take(with_schema(at, 1, 1, id=2), with_schema(3, 3, 1, id=2, x=2))
        expect_answer(it.client, "SELECT id, x FROM t ORDER BY id", (1, 1), (2, 2))
        assert not happens(lambda: state(it.client)[1] or held(it.client), 4), f"it is {state(it.client)}, and holds {held(it.client)}"


@case
def a_column_that_is_added_amid_the_writes_of_a_transaction_raises_no_alarm():
    """Y-58. Connect's producer gives this order by itself, but not every time."""
    overtake_transaction(3)


@case
def a_column_that_is_added_amid_the_writes_of_a_transaction_raises_no_alarm_control():
    overtake_transaction(2)


def take_around_a_rename(*order):
    changes = {1: with_schema(1, 0, 0, id=1, a=1, z=0), 2: with_schema(2, 0, 1, id=2, a=2, z=0), 3: with_schema(3, 0, 0, id=3, b=3, z=0)}
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster)
        for at in order:
            broker.send(TOPIC, changes[at] | {"headers": {"__debezium.context.runId": "one"}})
            until(lambda at=at: attend(it.client, "DROPPED") or outcome(it.client, f"SELECT id FROM t WHERE id = {at}") == [(at,)])
            if at == 3:
                expect_held(it.client, "t.b")
                fill(it.client, "t.b", "COLUMN a")
        found = outcome(it.client, "SELECT b FROM t ORDER BY id")
        assert found == [(1,), (2,), (3,)], f"it is {state(it.client)}, and has {found}"


@case
def a_change_that_a_rename_overtakes_gets_what_its_column_was_filled_with():
    """A-423"""
    take_around_a_rename(1, 3, 2)


@case
def a_change_that_a_rename_overtakes_gets_what_its_column_was_filled_with_control():
    take_around_a_rename(1, 2, 3)


def share_a_topic(*changes):
    """Each change is its table and its columns. A new `x` is null in older rows. Returns the columns that are held, across restarts."""
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, 1)
        for at, change in enumerate(changes, 1):
            table, *columns = change.split()
            source = zip(("schema", "table"), table.split("."))
            broker.send(TOPIC, with_schema(at, 0, 0, source, id=at, **dict.fromkeys(columns, at)))
            until(lambda at=at: attend(it.client, "DROPPED") or outcome(it.client, f"SELECT id FROM t WHERE id = {at}") == [(at,)])
            if "x" in columns and not any("x" in earlier for earlier in changes[: at - 1]):
                fill(it.client, "t.x", "NULL")
            it.alter("RESUME")
        happens(lambda: not held(it.client), 6)
        assert not state(it.client)[1], state(it.client)
        return held(it.client)


@case
def a_column_that_one_partition_loses_and_another_regains_is_held():
    """A-429"""
    assert "t.z" in share_a_topic("p.t0 a z", "p.t1 a z", "p.t0 a", "p.t1 a z"), "it is not held"


@case
def a_column_that_returns_in_a_new_partition_is_held():
    """A-429"""
    assert "t.z" in share_a_topic("p.t0 a z", "p.t1 a", "p.t1 a z"), "it is not held"


@case
def tables_that_are_altered_one_by_one_raise_no_alarm():
    """A-429"""
    added = "p.t0 a z", "p.t1 a z", "q.t a z", "p.t0 a z x", "p.t1 a z", "p.t0 a z x", "p.t1 a z x", "q.t a z x"
    dropped = "p.t0 z x", "p.t1 a z x", "p.t1 z x", "p.t2 z x", "p.t0 z"
    assert not (columns := share_a_topic(*added, *dropped)), f"it holds {columns}"


@case
def a_last_column_that_a_table_of_another_schema_still_has_is_held():
    """A-429. A partition may be in any schema, so the column may have returned."""
    assert (columns := share_a_topic("p.t0 a z", "q.t a z", "p.t0 a", "q.t a z")) == ["t.z"], f"it holds {columns}"


@contextlib.contextmanager
def following_mariadb(**settings):
    with Mysql() as origin, Broker() as broker, Connect(broker, **settings) as connect, Cluster() as cluster:
        client = cluster.connect()
        origin.ask("GRANT ALL ON *.* TO feeder; CREATE TABLE t (id int PRIMARY KEY, a int, z int); INSERT INTO t VALUES (1, 1, 0), (2, 2, 0)")
        connect.capture_mariadb(PORT, PASSWORD, "m")
        begin(client, broker, "'m.shop.t'")
        origin.expect_mirror(client, "t")

        def has_taken_all():
            return rows(client, "(SELECT max(id) FROM t) v") == origin.ask("SELECT max(id) FROM t")

        def run(*steps, answers=()):
            """A step that stops the source must be the last."""
            for step in steps:
                origin.ask(f"{step}; INSERT INTO t (id) SELECT max(id) + 1 FROM t")
                until(lambda: attend(client, *answers) or has_taken_all() or not answers and state(client)[0] == "failed", 120, step)

        yield run, origin, connect, client


@case
def a_column_of_mariadb_that_takes_the_name_of_a_dropped_one_is_asked_about():
    """Y-62"""
    with following_mariadb() as (run, origin, _, client):
        run(NEW_VERSION, alter("DROP a", "RENAME COLUMN cents TO a"))
        expect_question(client, "DROPPED", "t.a")
        fill(client, "t.a", "COLUMN cents")
        origin.expect_mirror(client, "(SELECT id, a, z FROM t) v")


@case
def a_column_of_mariadb_that_takes_its_neighbors_name_is_asked_about():
    """Y-62"""
    with following_mariadb() as (run, origin, _, client):
        run(NEW_VERSION.replace("int", "int AFTER a"), alter("DROP a", "RENAME COLUMN cents TO a"))
        expect_question(client, "DROPPED", "t.a", "may have taken its values")
        fill(client, "t.a", "COLUMN cents")
        run("UPDATE t SET a = 7 WHERE id = 1")
        origin.expect_mirror(client, "(SELECT id, a, z FROM t) v")


@case
def a_column_of_mariadb_that_takes_its_neighbors_name_is_asked_about_control():
    steps = NEW_VERSION, alter("DROP cents"), "UPDATE t SET a = 100 WHERE id = 1", alter("MODIFY a int AFTER z", "ADD x int FIRST"), "UPDATE t SET z = 1"
    with following_mariadb() as (run, origin, _, client):
        run(*steps, answers=["DROPPED"])
        origin.expect_mirror(client, "(SELECT id, a, z, x FROM t) v")
        assert state(client) == ("following", None), state(client)
