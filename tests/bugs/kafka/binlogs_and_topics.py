"""What a test of the fixes of MySQL and Kafka sources found. MYSQLD works as in source_mysql.py."""

import contextlib
import json
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka.admin import NewTopic

from debezium_cases import PLAIN, TOPIC, begin, expect_right_or_told, records
from harness import Cluster, case, happens, outcome, until
from kafka import Broker, Connect
from source_kafka_order import Followed, sent
from source_mysql import MYSQLD, PORT, URL
from source_mysql_history import TABLE, RestorableMysql, follow, paused
from sources import PASSWORD, Origin, expect_mirror, rows, state
from topic_answers import attend, expect_held, fill, held

SMALL = ("--query-nodes", 1, "--query-memory", "1GiB", "--delta-memory", "1GiB")
SIGNALS = "CREATE TABLE signals (id text PRIMARY KEY, type text, data text)"
SIGNALLED = {"signal.data.collection": "public.signals"}


def ask_for_snapshot(owner, kind, **more):
    asked = {"type": kind, "data-collections": ["public.t"], **more}
    owner.execute("INSERT INTO signals VALUES (%s, 'execute-snapshot', %s)", [kind, json.dumps(asked)])


def change_after_a_snapshot(does_broker_stall):
    # The linger puts the snapshot's rows and the changes in one batch, as load does. The timeout is 30 s by default.
    producer = {"producer.linger.ms": 4000, "producer.batch.size": 500000, "producer.request.timeout.ms": 3000}
    with Origin() as origin, Broker() as broker, Connect(broker, **producer) as connect, Cluster(*SMALL) as cluster:
        owner, client = origin.connect(), cluster.connect()
        owner.execute(f"{PLAIN}; {SIGNALS}; INSERT INTO signals VALUES ('first', 'log', '{{}}')")
        broker.create(TOPIC)
        connect.capture(origin, "db", SIGNALLED)
        begin(client, broker)
        until(lambda: rows(client, "t") == rows(owner, "t"), 120, "the first rows")
        ask_for_snapshot(owner, "incremental")
        until(lambda: rows(owner, "signals WHERE type = 'snapshot-window-close'"))
        owner.execute("UPDATE t SET n = 100 WHERE id = 1; DELETE FROM t WHERE id = 2")
        if does_broker_stall:
            time.sleep(1.5)
            broker.process.send_signal(signal.SIGSTOP)
            time.sleep(12)
            broker.process.send_signal(signal.SIGCONT)
        owner.execute("INSERT INTO t VALUES (10, 10)")
        until(lambda: rows(client, "t WHERE id = 10") or state(client)[1], 120, "the last row")
        expect_right_or_told(client, rows(owner, "t WHERE id < 3"), "t WHERE id < 3", 3)


@case
def a_batch_that_connect_sends_twice_does_not_undo_changes():
    """A-340: the repeated rows of a snapshot are written again, and the repeated changes after them are dropped."""
    change_after_a_snapshot(True)


@case
def a_batch_that_connect_sends_twice_does_not_undo_changes_control():
    """A-340"""
    change_after_a_snapshot(False)


def read_after_a_snapshot_of_some_rows(policy):
    settings = {"cleanup.policy": policy, "segment.ms": "200", "min.cleanable.dirty.ratio": "0.001"}
    with Origin() as origin, Broker() as broker, Connect(broker) as connect, Cluster(*SMALL) as cluster:
        owner, client = origin.connect(), cluster.connect()
        owner.execute(f"{PLAIN}; {SIGNALS}")
        broker.manage("create_topics", NewTopic(TOPIC, 1, 1, config=settings))
        connect.capture(origin, "db", SIGNALLED)
        until(lambda: len(records(broker)) == 9, 120, "the first snapshot")
        condition = {"data-collection": "public.t", "filter": "SELECT * FROM t WHERE id > 7"}
        ask_for_snapshot(owner, "blocking", **{"additional-conditions": [condition]})
        until(lambda: records(broker)[-1].offset() >= 10, 120, "the second snapshot")

        def is_compacted():
            owner.execute("INSERT INTO t VALUES (10, 0) ON CONFLICT (id) DO UPDATE SET n = 0")
            return policy != "compact" or all(record.offset() != 8 for record in records(broker))

        until(is_compacted, 120, "compaction")
        begin(client, broker)
        until(lambda: attend(client, "MERGE_SNAPSHOT", "STILL") or rows(client, "t WHERE id = 10") == rows(owner, "t WHERE id = 10"), 120, "the last row")
        expect_mirror(client, owner, "t")


@case
def a_snapshot_of_some_rows_in_a_compacted_topic_removes_no_others():
    """A-341: once compaction has taken the first snapshot's last row, the second passes for a new try at it, and empties the table."""
    read_after_a_snapshot_of_some_rows("compact")


@case
def a_snapshot_of_some_rows_in_a_compacted_topic_removes_no_others_control():
    """A-341"""
    read_after_a_snapshot_of_some_rows("delete")


@contextlib.contextmanager
def replicated():
    with RestorableMysql() as first, RestorableMysql("--server-id=2", "--log-slave-updates", f"--port={PORT + 1}") as second:
        for server in first, second:
            server.ask(f"{TABLE}; CREATE TABLE scratch (id int); GRANT ALL ON *.* TO feeder")
            server.reset()
        second.replicate()
        yield first, second


def promote(first, second):
    until(lambda: second.ask("SELECT @@gtid_binlog_pos") == first.ask("SELECT @@gtid_binlog_pos"))
    second.ask("STOP REPLICA; RESET REPLICA ALL")
    first.kill()


@contextlib.contextmanager
def captured_with_a_replica(count):
    """The replica's files have lower numbers. The function that it gives moves Debezium there."""
    with replicated() as (first, second), Broker() as broker, Connect(broker, **{"offset.flush.interval.ms": 500}) as connect, Cluster(*SMALL) as cluster:
        settings = {"skipped.operations": "none", "schema.history.internal": "io.debezium.storage.kafka.history.KafkaSchemaHistory"}
        settings |= {"schema.history.internal.kafka.bootstrap.servers": broker.address, "schema.history.internal.kafka.topic": "history"}
        first.ask(f"FLUSH BINARY LOGS; FLUSH BINARY LOGS; INSERT INTO t SELECT seq, 0 FROM seq_1_to_{count}")
        client = cluster.connect()
        broker.create("m.shop.t")
        connect.capture_mariadb(PORT, PASSWORD, "m", settings)
        begin(client, broker, "'m.shop.t'")
        until(lambda: outcome(client, "SELECT count(*) FROM t") == [(count,)], 120, "the first rows")

        def fail_over():
            connect.kill()
            promote(first, second)
            connect.start()
            connect.capture_mariadb(PORT + 1, PASSWORD, "m", settings)

        yield first, second, client, fail_over


def expect_totals(origin, client):
    origin.ask("DO sleep(1.1); INSERT INTO t VALUES (0, 0)")
    until(lambda: rows(client, "t WHERE id = 0") or state(client)[1], 120, "the last row")
    totals = "(SELECT n, count(*) FROM t GROUP BY n) v"
    expect_right_or_told(client, origin.ask(f"SELECT * FROM {totals}"), totals, 3)


def fail_over_beside_an_update(is_half_sent):
    with captured_with_a_replica(1) as (first, second, client, fail_over):
        first.ask("INSERT INTO t SELECT seq, 0 FROM seq_2_to_20000")
        until(lambda: outcome(client, "SELECT count(*) FROM t") == [(20000,)], 120, "the inserts")
        first.ask("UPDATE t SET n = 1")
        until(lambda: rows(client, f"t WHERE n = 1 AND id = {1 if is_half_sent else 20000}"), 120, "the update")
        fail_over()
        expect_totals(second, client)


@case
def the_rest_of_a_transaction_is_taken_from_the_server_that_takes_over():
    """A-342: it has a lower position, but neither a newer GTID nor a later time, so it passes for a repeat."""
    fail_over_beside_an_update(True)


@case
def the_rest_of_a_transaction_is_taken_from_the_server_that_takes_over_control():
    """A-342"""
    fail_over_beside_an_update(False)


def fail_over_after(emptying):
    with captured_with_a_replica(9) as (first, second, client, fail_over):
        first.ask(f"{emptying}; INSERT INTO scratch VALUES (1); INSERT INTO scratch VALUES (2)")
        until(lambda: rows(client, "t") == [])
        time.sleep(2)
        fail_over()
        second.ask("INSERT INTO scratch VALUES (3); INSERT INTO t SELECT seq, 1 FROM seq_1_to_9; DO sleep(1.1); INSERT INTO t SELECT seq, 2 FROM seq_11_to_19")
        expect_totals(second, client)


@case
def a_truncate_before_a_failover_undoes_no_rows_after_it():
    """A-343: with no change before it, the failover is not noticed. Only each second's first row passes the TRUNCATE's mark."""
    fail_over_after("TRUNCATE t")


@case
def a_truncate_before_a_failover_undoes_no_rows_after_it_control():
    """A-343"""
    fail_over_after("DELETE FROM t")


def take_over_after(statement):
    with replicated() as (first, second), Cluster(*SMALL) as cluster:
        client = follow(first, cluster)
        before = outcome(client, "SELECT sequence FROM silt.sources")
        first.ask(statement)
        until(lambda: outcome(client, "SELECT sequence FROM silt.sources") != before)
        promote(first, second)
        second.restart(f"--port={PORT}")
        second.insert(3)
        assert happens(lambda: rows(client, "t WHERE id = 3"), 30), f"it does not go on: {state(client)}"


@case
def a_replica_of_mariadb_takes_over_after_a_drop_table():
    """A-344: the replica logs it with IF EXISTS, so it passes for another transaction, and the source stops."""
    take_over_after("DROP TABLE scratch")


@case
def a_replica_of_mariadb_takes_over_after_a_drop_table_control():
    """A-344"""
    take_over_after("TRUNCATE scratch")


def gain_a_column(step, excluded_first="none", excluded_later="none"):
    """Returns the column in Silt, once it has been filled, and in PostgreSQL, and the source's state."""
    with Origin() as origin, Broker() as broker, Connect(broker, **{"offset.flush.interval.ms": 500}) as connect, Cluster(*SMALL) as cluster:
        owner, client = origin.connect(), cluster.connect()
        columns = "a int DEFAULT 1" if step else "a int DEFAULT 1, b int, z int"
        owner.execute(f"CREATE TABLE t (id int PRIMARY KEY, {columns}); INSERT INTO t VALUES (1)")
        connect.capture(origin, "db", {"column.exclude.list": f"public.t.{excluded_first}"})
        begin(client, broker)
        owner.execute("INSERT INTO t VALUES (2)")
        until(lambda: outcome(client, "SELECT count(*) FROM t") == [(2,)], 120, "the first rows")
        if step:
            owner.execute(step)
        else:
            connect.capture(origin, "db", {"column.exclude.list": f"public.t.{excluded_later}"})

        def has_the_column():
            owner.execute("INSERT INTO t (id, b) VALUES (3, 3) ON CONFLICT (id) DO UPDATE SET b = 3")
            return attend(client, "DROPPED") or "t.b" in held(client) or outcome(client, "SELECT b FROM t WHERE id = 3") == [(3,)]

        until(has_the_column, 120, "the new column")
        expect_held(client, "t.b")
        fill(client, "t.b", "DEFAULT")
        return *(outcome(side, "SELECT b FROM t ORDER BY id") for side in (client, owner)), state(client)


@case
def a_column_that_is_added_as_the_last_is_dropped_has_its_default():
    """A-345: it may be a rename, so older rows get nulls. The released build gave them the default."""
    found, wanted, said = gain_a_column("ALTER TABLE t DROP a, ADD b int DEFAULT 7")
    assert found == wanted, f"it has {found}, not {wanted}: {said}"


@case
def a_column_that_is_added_as_the_last_is_dropped_has_its_default_control():
    """A-345"""
    found, wanted, said = gain_a_column("ALTER TABLE t ADD b int DEFAULT 7")
    assert found == wanted, f"it has {found}, not {wanted}: {said}"


@case
def a_column_that_is_sent_in_place_of_another_does_not_get_its_values():
    """A-346: a change of column.exclude.list passes for the proof of a rename."""
    found, wanted, said = gain_a_column(None, "b", "a")
    assert found == wanted, f"it has {found}, not {wanted}: {said}"


@case
def a_column_that_is_sent_in_place_of_another_does_not_get_its_values_control():
    """A-346"""
    found, wanted, said = gain_a_column(None, "b")
    assert found == wanted, f"it has {found}, not {wanted}: {said}"


def follow_with_connections(count):
    with RestorableMysql() as origin, Cluster(*SMALL) as cluster:
        origin.ask(TABLE)
        follow(origin, cluster, URL).close()
        cluster.silt("down")
        origin.ask(f"ALTER USER feeder WITH MAX_USER_CONNECTIONS {count}")
        origin.restart()
        cluster.up()
        client = cluster.connect()
        origin.ask("ALTER TABLE t COMMENT 'copied again'")
        origin.insert(3)
        assert happens(lambda: rows(client, "t WHERE id = 3"), 25), f"it does not go on: {state(client)}"


@case
def a_user_with_two_connections_goes_on_after_a_restart():
    """A-348: the probes of the log take more connections than the released build did."""
    follow_with_connections(2)


@case
def a_user_with_two_connections_goes_on_after_a_restart_control():
    """A-348"""
    follow_with_connections(8)


@case
def two_connections_are_enough_for_busy_tables_and_shards():
    """A-348: a copy under load reads the log for its patches and for the other table, and a hidden column needs a description."""
    hidden = "INDEX ((n + 1))" if MYSQLD else "UNIQUE (body)"
    with RestorableMysql() as origin, Cluster(*SMALL) as cluster, ThreadPoolExecutor() as pool:
        origin.ask(f"{TABLE}; CREATE TABLE u (id int PRIMARY KEY, body text, n int, {hidden}); ALTER USER feeder WITH MAX_USER_CONNECTIONS 2")
        origin.ask("INSERT INTO t VALUES (1, 0); INSERT INTO u VALUES (1, '', 0)")
        client, is_done = cluster.connect(), threading.Event()

        def write():
            while not is_done.is_set():
                origin.ask("UPDATE t SET n = n + 1; UPDATE u SET n = n + 1; DO sleep(0.002);" * 100)

        writer = pool.submit(write)
        try:
            client.execute(f"CREATE SOURCE s FROM MYSQL '{URL}' FOR TABLES (t) WITH (shard_column = 'db')")
            assert happens(lambda: outcome(client, "SELECT id FROM t") == [(1,)], 60), state(client)
            with paused(client):
                until(lambda: outcome(client, "ALTER SOURCE s ADD TABLE u") == "ALTER SOURCE")
            assert happens(lambda: outcome(client, "SELECT id FROM u") == [(1,)], 60), state(client)
        finally:
            is_done.set()
        writer.result()
        origin.ask("UPDATE u SET n = -1")
        origin.expect_mirror(client, "(SELECT id, n FROM t) v", "(SELECT id, n FROM u) v")


@case
def the_rest_of_a_transaction_is_taken_from_a_file_of_the_same_number():
    """A-342: the records are made here. Key 1 was last changed by an earlier transaction, 2 by the same one, and 3 by none."""

    def logged(position, number, id, note):
        source = {"name": "db", "file": "binlog.000001", "pos": position, "row": 0, "gtid": f"0-1-{number}", "ts_ms": 1000}
        return sent(1, 0, id) | {"value": json.dumps({"before": None, "after": {"id": id, "note": note}, "source": source, "op": "u"})}

    with Broker() as broker, Cluster(*SMALL) as cluster:
        it = Followed(broker, cluster)
        it.take(logged(5000, 1, 1, "old"), logged(5000, 1, 4, "old"), logged(6000, 2, 2, "half"), logged(6000, 2, 4, "new"))
        it.take(logged(500, 1, 4, "old"), *(logged(700, 2, id, "new") for id in (1, 2, 3)))
        it.expect_of_a_copy_too(*((id, "new") for id in (1, 2, 3, 4)))
