"""A Kafka source's `error` must be set while a table differs from its database's, and only then."""

import contextlib
import json

from debezium_cases import begin
from harness import Cluster, case, happens, outcome, until
from kafka import Broker, Connect
from source_debezium import LARGE_TEXT
from source_kafka_order import TOPIC, Followed, sent
from source_kafka_unsent import TABLE, following
from source_mysql import PORT, Mysql
from sources import PASSWORD, rows, state


def alter(*changes):
    return "; ".join(f"ALTER TABLE t {change}" for change in changes)


def expect_right_or_told(it, columns):
    """An error from before the last step may take five seconds to go."""
    table = f"(SELECT {columns} FROM t) v"
    wanted = rows(it.owner, table)
    if not happens(lambda: rows(it.client, table) == wanted, 8):
        assert state(it.client)[1], f"it is {state(it.client)}, and has {rows(it.client, table)}, not {wanted}"


def expect_no_alarm(it, columns):
    table = f"(SELECT {columns} FROM t) v"
    until(lambda: rows(it.client, table) == rows(it.owner, table))
    assert not happens(lambda: state(it.client)[1], 7), f"the rows are right, but it is {state(it.client)}"


def restart_task(it):
    def senders():
        return rows(it.owner, "(SELECT pid FROM pg_stat_replication WHERE state = 'streaming') v")

    before = senders()
    it.connect.ask("POST", "connectors/db/tasks/0/restart")
    until(lambda: senders() not in ([], before), 120, "the task")


def migrate(columns, *steps, script=TABLE):
    with following(script) as it:
        it.run("SELECT", *steps)
        expect_right_or_told(it, columns)


@case
def a_column_that_is_renamed_as_the_one_before_is_dropped_is_right_or_told_of():
    """A-420"""
    migrate("id, c", alter("DROP a", "RENAME b TO c"))


@case
def a_column_that_is_renamed_as_the_one_before_is_dropped_is_right_or_told_of_control():
    migrate("id, c", alter("DROP a"), alter("RENAME b TO c"))


NEW_VERSION = f"{alter('ADD cents int')}; UPDATE t SET cents = a * 100"


@case
def a_column_that_takes_the_name_of_a_dropped_one_is_right_or_told_of():
    """A-421"""
    migrate("id, a", NEW_VERSION, alter("DROP a", "RENAME cents TO a"))


@case
def a_column_that_takes_the_name_of_a_dropped_one_is_right_or_told_of_control():
    migrate("id, a", NEW_VERSION, alter("DROP a"), alter("RENAME cents TO a"))


NEIGHBORS = "CREATE TABLE t (id int PRIMARY KEY, a int); INSERT INTO t VALUES (1, 1), (2, 2)"


@case
def a_column_that_takes_the_name_of_its_dropped_neighbor_is_right_or_told_of():
    """Y-62"""
    migrate("id, a", NEW_VERSION, alter("DROP a", "RENAME cents TO a"), script=NEIGHBORS)


@case
def a_rename_does_not_end_the_warning_about_a_column():
    """A-422"""
    migrate("id, x", alter("RENAME z TO y"), alter("RENAME y TO x"))


@case
def a_rename_does_not_end_the_warning_about_a_column_control():
    migrate("id, x", alter("RENAME z TO x"), "SELECT")


WITH_NOTE = f"{TABLE}; {alter('ADD note text')}; UPDATE t SET note = 'kept'"


@case
def a_last_column_that_is_renamed_as_one_of_another_type_is_dropped_is_right_or_told_of():
    """A-423"""
    migrate("id, body", alter("DROP z", "RENAME note TO body"), script=WITH_NOTE)


@case
def a_last_column_that_is_renamed_as_one_of_another_type_is_dropped_is_right_or_told_of_control():
    migrate("id, body", alter("DROP z"), alter("RENAME note TO body"), script=WITH_NOTE)


def rename_after(*steps):
    with following(TABLE) as it:
        it.run("SELECT", *steps, "UPDATE t SET z = 9")
        if steps:
            it.expect_told("t.z")
            it.mend("id, z")
        it.run("SELECT", alter("RENAME z TO y"))
        expect_right_or_told(it, "id, y")


@case
def the_rename_of_a_column_that_has_once_returned_is_right_or_told_of():
    """A-424"""
    rename_after(alter("DROP z"), alter("ADD z int"))


@case
def the_rename_of_a_column_that_has_once_returned_is_right_or_told_of_control():
    rename_after()


def rename_large_values(is_restarted):
    with following(f"CREATE TABLE t (id int PRIMARY KEY, note text, z int); INSERT INTO t VALUES (1, {LARGE_TEXT}, 0)") as it:
        it.run("SELECT")
        if is_restarted:
            restart_task(it)
        it.owner.execute(f"{alter('RENAME note TO body')}; UPDATE t SET z = 1")
        until(lambda: outcome(it.client, "SELECT z FROM t WHERE id = 1") == [(1,)] or state(it.client)[0] == "failed")
        assert state(it.client)[0] != "failed", state(it.client)[1]
        expect_right_or_told(it, "id, md5(body)")


@case
def a_rename_after_a_restart_of_debezium_does_not_stop_the_source():
    """A-425"""
    rename_large_values(is_restarted=True)


@case
def a_rename_after_a_restart_of_debezium_does_not_stop_the_source_control():
    rename_large_values(is_restarted=False)


@case
def a_large_value_that_a_rename_has_left_behind_is_told_of_until_a_snapshot():
    """A-425"""
    with following(f"CREATE TABLE t (id int PRIMARY KEY, z int, note text); INSERT INTO t VALUES (1, 0, {LARGE_TEXT})") as it:
        it.run("SELECT", alter("RENAME note TO body"), "UPDATE t SET z = 1", "UPDATE t SET z = 2; UPDATE t SET id = 3 WHERE id = 1")
        it.expect_told("t.body")
        assert not happens(lambda: state(it.client) == ("following", None), 7), "the warning has gone"
        it.mend("id, z, md5(body)")


@case
def a_proved_rename_does_not_end_the_warning_about_a_column():
    """A-422"""
    with following(TABLE) as it:
        it.run("SELECT", alter("RENAME z TO y"), alter("ADD w text"), alter("RENAME y TO x"))
        it.expect_told("t.x")
        it.mend("id, x")


def update_under(identity):
    script = "CREATE TABLE t (id int PRIMARY KEY, a int NOT NULL DEFAULT 0); CREATE UNIQUE INDEX i ON t (id, a); INSERT INTO t VALUES (1)"
    with following(f"{script}; {alter(f'REPLICA IDENTITY {identity}')}") as it:
        it.run(alter("ADD x int DEFAULT 7"), alter("ALTER x SET NOT NULL", "ALTER x SET DEFAULT 8"), "UPDATE t SET a = 1 WHERE id = 1")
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
        asked = {"type": "blocking", "data-collections": ["public.t"]}
        it.owner.execute("INSERT INTO signals VALUES ('1', 'execute-snapshot', %s)", [json.dumps(asked)])
        for id in range(1000, 2000):
            it.owner.execute(f"DELETE FROM t WHERE id = {id}; SELECT pg_sleep(0.01)")
        it.run("SELECT")
        expect_no_alarm(it, "id")


@case
def a_blocking_snapshot_amid_deletes_raises_no_alarm():
    """A-427"""
    snapshot_amid_deletes()


@case
def a_blocking_snapshot_amid_deletes_raises_no_alarm_control():
    snapshot_amid_deletes("SELECT")


def route(partitions):
    script = "CREATE TABLE t (id int PRIMARY KEY, a int, z int) PARTITION BY HASH (id)"
    script += "".join(f"; CREATE TABLE t{at} PARTITION OF t FOR VALUES WITH (MODULUS {partitions}, REMAINDER {at})" for at in range(partitions))
    router = {"type": "io.debezium.transforms.ByLogicalTableRouter", "key.enforce.uniqueness": "false"}
    router |= {"topic.regex": "db.public.t[01]", "topic.replacement": "db.public.t"}
    settings = {"table.include.list": "public.t[01]", "transforms": "r"} | {f"transforms.r.{name}": value for name, value in router.items()}
    with following(f"{script}; INSERT INTO t SELECT x, x FROM generate_series(1, 4) x", settings) as it:
        it.run("SELECT", alter("DROP a"), alter("ADD a int"))
        expect_right_or_told(it, "id, a")


@case
def a_column_that_returns_to_a_partitioned_table_is_told_of():
    """A-429"""
    route(2)


@case
def a_column_that_returns_to_a_partitioned_table_is_told_of_control():
    route(1)


def with_schema(at, step, partition, source=(), **row):
    """A change of the transaction with this number."""
    fields = [{"type": "int32", "field": name, "optional": True} for name in row]
    schema = {"type": "struct", "fields": [{"type": "struct", "field": part, "fields": fields} for part in ("before", "after")]}
    record = sent(at, partition, **row)
    payload = json.loads(record["value"])
    payload["source"] |= {"sequence": json.dumps([str(100 * at), str(100 * at + step)]), "lsn": 100 * at + step} | dict(source)
    return record | {"value": json.dumps({"schema": schema, "payload": payload})}


def overtake_transaction(at):
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster)
        it.take(with_schema(1, 0, 0, id=1))
        it.take(with_schema(3, 2, 0, id=1, x=1))
        it.take(with_schema(at, 1, 1, id=2), with_schema(3, 3, 1, id=2, x=2))
        assert outcome(it.client, "SELECT id, x FROM t ORDER BY id") == [(1, 1), (2, 2)]
        assert not happens(lambda: state(it.client)[1], 7), f"the rows are right, but it is {state(it.client)}"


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
            until(lambda at=at: outcome(it.client, f"SELECT id FROM t WHERE id = {at}") == [(at,)])
        found = outcome(it.client, "SELECT b FROM t ORDER BY id")
        assert found == [(1,), (2,), (3,)] or happens(lambda: state(it.client)[1], 7), f"it is {state(it.client)}, and has {found}"


@case
def a_change_that_a_rename_overtakes_is_right_or_told_of():
    """A-423"""
    take_around_a_rename(1, 3, 2)


@case
def a_change_that_a_rename_overtakes_is_right_or_told_of_control():
    take_around_a_rename(1, 2, 3)


def share_a_topic(*changes):
    """Each change is its table and its columns. Returns the `error` that they leave, which must outlast a restart."""
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, 1)
        for at, change in enumerate(changes, 1):
            table, *columns = change.split()
            source = zip(("schema", "table"), table.split("."))
            broker.send(TOPIC, with_schema(at, 0, 0, source, id=at, **dict.fromkeys(columns, at)))
            until(lambda at=at: outcome(it.client, f"SELECT id FROM t WHERE id = {at}") == [(at,)])
            it.alter("RESUME")
        happens(lambda: state(it.client)[1], 7)
        return state(it.client)[1] or ""


@case
def a_column_that_one_partition_loses_and_another_regains_is_told_of():
    """A-429"""
    assert "t.z may be wrong" in share_a_topic("p.t0 a z", "p.t1 a z", "p.t0 a", "p.t1 a z"), "there is no warning"


@case
def a_column_that_returns_in_a_new_partition_is_told_of():
    """A-429"""
    assert "t.z may be wrong" in share_a_topic("p.t0 a z", "p.t1 a", "p.t1 a z"), "there is no warning"


@case
def tables_that_are_altered_one_by_one_raise_no_alarm():
    """A-429"""
    added = "p.t0 a z", "p.t1 a z", "q.t a z", "p.t0 a z x", "p.t1 a z", "p.t0 a z x", "p.t1 a z x", "q.t a z x"
    dropped = "p.t0 z x", "p.t1 a z x", "p.t1 z x", "p.t2 z x", "p.t0 z", "q.t a z x"
    assert not (error := share_a_topic(*added, *dropped)), error


@contextlib.contextmanager
def following_mariadb(**settings):
    with Mysql() as origin, Broker() as broker, Connect(broker, **settings) as connect, Cluster() as cluster:
        client = cluster.connect()
        origin.ask("GRANT ALL ON *.* TO feeder; CREATE TABLE t (id int PRIMARY KEY, a int, z int); INSERT INTO t VALUES (1, 1, 0), (2, 2, 0)")
        connect.capture_mariadb(PORT, PASSWORD, "m")
        begin(client, broker, "'m.shop.t'")
        origin.expect_mirror(client, "t")

        def run(*steps):
            for step in steps:
                origin.ask(f"{step}; INSERT INTO t (id) SELECT max(id) + 1 FROM t")
                origin.expect_mirror(client, "(SELECT max(id) FROM t) v")

        yield run, origin, connect, client


def migrate_mariadb(*steps):
    with following_mariadb() as (run, _, _, client):
        run(*steps)
        happens(lambda: state(client)[1], 7)
        return state(client)[1] or ""


@case
def a_column_of_mariadb_that_takes_the_name_of_a_dropped_one_is_told_of():
    """Y-62"""
    assert "t.a may be wrong" in migrate_mariadb(NEW_VERSION, alter("DROP a", "RENAME COLUMN cents TO a")), "there is no warning"


@case
def an_old_row_shows_that_a_column_has_taken_its_neighbors_name():
    """Y-62"""
    steps = NEW_VERSION.replace("int", "int AFTER a"), alter("DROP a", "RENAME COLUMN cents TO a"), "UPDATE t SET a = 7 WHERE id = 1"
    assert "t.a may be wrong" in migrate_mariadb(*steps), "there is no warning"


@case
def an_old_row_shows_that_a_column_has_taken_its_neighbors_name_control():
    steps = NEW_VERSION, alter("DROP cents"), "UPDATE t SET a = 100 WHERE id = 1", alter("MODIFY a int AFTER z", "ADD x int FIRST"), "UPDATE t SET z = 1"
    assert not (error := migrate_mariadb(*steps)), error
