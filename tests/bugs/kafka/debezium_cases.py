"""Sources that a real Debezium feeds. Where its records cannot give the right rows, a source may stop, or hold the column."""

import contextlib
import json
import pathlib
import time

from confluent_kafka import OFFSET_BEGINNING, Consumer, TopicPartition
from confluent_kafka.admin import NewTopic

from harness import Cluster, case, happens, outcome, until
from kafka import JARS, Broker, Connect
from source_debezium import LARGE_TEXT, NO_SCHEMAS
from source_kafka import TABLE, UNAVAILABLE, change, create
from source_mysql import PORT, Mysql
from sources import PASSWORD, Origin, expect_mirror, refusal, rows, state
from topic_answers import attend, expect_held, fill, is_held

TOPIC = "db.public.t"
PLAIN = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT x, x FROM generate_series(1, 9) x"


def begin(client, broker, topics=f"'{TOPIC}'", name="s", options=""):
    until(lambda: not refusal(client, f"{create(broker.address, topics, name)} {options}"), 120, "the topics")


@contextlib.contextmanager
def captured(script, settings=(), table="", topic=None, compared="(SELECT count(*) FROM t) v"):
    """Gives both connections once Silt has the rows of the script."""
    with Origin() as origin, Broker() as broker, Connect(broker) as connect, Cluster() as cluster:
        owner, client = origin.connect(), cluster.connect()
        owner.execute(script)
        if table:
            client.execute(table)
        if topic:
            broker.manage("create_topics", topic)
        connect.capture(origin, "db", settings)
        begin(client, broker)
        until(lambda: rows(client, compared) == rows(owner, compared) or state(client)[0] == "failed", 120, "the first rows")
        yield owner, client, broker


def expect_right_or_told(client, wanted, table="t", seconds=20):
    is_right = happens(lambda: rows(client, table) == wanted or state(client)[0] == "failed" or is_held(client, table), seconds)
    assert is_right, f"it is {state(client)}, and has {rows(client, table)!s:.300}, not {wanted!s:.300}"


def after(step, owner, client, table="t"):
    """The step must change something. The wait for the right rows begins once Silt has taken any of it."""
    position = "SELECT sequence FROM silt.sources WHERE name = 's'"
    until(lambda: state(client)[0] != "copying")
    before = outcome(client, position)
    owner.execute(step)
    until(lambda: outcome(client, position) != before or state(client)[1], 120, "the step")
    expect_right_or_told(client, rows(owner, table), table)


def records(broker, topic=TOPIC):
    """Those that the first partition has now."""
    consumer = Consumer({"bootstrap.servers": broker.address, "group.id": "cases", "enable.partition.eof": True, "log_level": 0})
    consumer.assign([TopicPartition(topic, 0, OFFSET_BEGINNING)])
    found = []
    with contextlib.closing(consumer):
        while not (record := consumer.poll(60)).error():
            found.append(record)
    return found


#


def update_beside(kind, value, identity="DEFAULT"):
    script = f"""CREATE TYPE mood AS ENUM ('a', 'b', 'c', 'd', 'e', 'f'); CREATE TABLE t (id int PRIMARY KEY, n int, v {kind});
        ALTER TABLE t REPLICA IDENTITY {identity}; INSERT INTO t SELECT 1, 0, {value} FROM generate_series(1, 6000) x"""
    with captured(script) as (owner, client, _):
        after("UPDATE t SET n = 1", owner, client, "(SELECT n, v IS NULL FROM t) v")


ADDRESSES = "inet[]", "array_agg('10.0.0.0'::inet + abs(hashint4(x)))"


@case
def an_update_keeps_a_large_array_of_addresses():
    update_beside(*ADDRESSES)


@case
def an_update_keeps_a_large_array_of_addresses_control():
    update_beside(*ADDRESSES, "FULL")


@case
def an_update_keeps_a_large_array_of_labels():
    update_beside("mood[]", "array_agg(chr(97 + abs(hashint4(x) % 6))::mood)")


@case
def an_update_keeps_a_large_string_of_bits():
    update_beside("varbit", "string_agg(hashint4(x)::bit(32)::text, '')::varbit")


#


def update_twice_during_a_pause(policy):
    settings = {"cleanup.policy": policy, "segment.ms": "200", "min.cleanable.dirty.ratio": "0.001"}
    script = f"CREATE TABLE t (id int PRIMARY KEY, n int, note text); INSERT INTO t VALUES (1, 0, {LARGE_TEXT}), (2, 0, '')"
    with captured(script, topic=NewTopic(TOPIC, 1, 1, config=settings)) as (owner, client, broker):
        client.execute("ALTER SOURCE s PAUSE")
        owner.execute(f"UPDATE t SET note = 'rewritten' || {LARGE_TEXT} WHERE id = 1")

        def has_new_note():
            owner.execute("UPDATE t SET n = n + 1 WHERE id = 2")
            return any(b"rewritten" in record.value() for record in records(broker))

        until(has_new_note)
        owner.execute("UPDATE t SET n = 1 WHERE id = 1")
        until(lambda: policy != "compact" or not has_new_note(), 120, "compaction")
        client.execute("ALTER SOURCE s RESUME")
        until(lambda: outcome(client, "SELECT n FROM t WHERE id = 1") == [(1,)] or state(client)[1])
        table = "(SELECT n, left(note, 9) FROM t WHERE id = 1) v"
        expect_right_or_told(client, rows(owner, table), table, 5)


@case
def a_large_value_that_compaction_has_removed_is_not_missed_in_silence():
    update_twice_during_a_pause("compact")


@case
def a_large_value_that_compaction_has_removed_is_not_missed_in_silence_control():
    update_twice_during_a_pause("delete")


@case
def a_large_value_that_compaction_removes_during_a_copy_is_not_missed_in_silence():
    """An unreadable record keeps the copy from ending."""
    settings = {"cleanup.policy": "compact", "segment.ms": "200", "min.cleanable.dirty.ratio": "0.001"}
    with Broker() as broker, Cluster() as cluster:
        client = cluster.connect()
        broker.manage("create_topics", NewTopic(TOPIC, 1, 1, config=settings))
        broker.send(TOPIC, change(1, note="old"), change(9) | {"value": "{"})
        client.execute(f"CREATE TABLE t (id int PRIMARY KEY, note text); {create(broker.address)}")
        until(lambda: state(client)[0] == "failed")
        broker.send(TOPIC, change(1, "u", note="rewritten"), change(1, "u", note=UNAVAILABLE))
        is_compacted = lambda: broker.send(TOPIC, change(2, note="")) or all(b"rewritten" not in record.value() for record in records(broker))
        until(is_compacted, 120, "compaction")
        broker.send(TOPIC, change(3, note=""))
        client.execute("ALTER SOURCE s SKIP TABLE t PARTITION 0 OFFSET 1")
        until(lambda: rows(client, "t WHERE id = 3") or "large" in (state(client)[1] or ""))
        expect_right_or_told(client, [[b"rewritten"]], "(SELECT note FROM t WHERE id = 1) v", 3)


#


def rename_and_update(note):
    with captured(f"CREATE TABLE t (id int PRIMARY KEY, n int, note text); INSERT INTO t SELECT 1, 0, {note}") as (owner, client, _):
        after("ALTER TABLE t RENAME note TO body; UPDATE t SET n = 1", owner, client, "(SELECT n, md5(body) FROM t) v")
        fill(client, "t.body", "COLUMN note")
        expect_mirror(client, owner, "(SELECT n, md5(body) FROM t) v")


@case
def an_update_keeps_the_large_value_of_a_renamed_column():
    rename_and_update(LARGE_TEXT)


@case
def an_update_keeps_the_large_value_of_a_renamed_column_control():
    rename_and_update("'small'")


def rename_and_insert(default):
    with captured(f"CREATE TABLE t (id int PRIMARY KEY, status text {default}); INSERT INTO t VALUES (1, 'paid')") as (owner, client, _):
        after("ALTER TABLE t RENAME status TO stage; INSERT INTO t VALUES (2, 'new')", owner, client, "(SELECT id FROM t) v")
        expect_held(client, "t.stage")
        fill(client, "t.stage", "COLUMN status")
        expect_mirror(client, owner, "(SELECT id, stage FROM t) v")


@case
def a_renamed_column_does_not_give_older_rows_its_default():
    rename_and_insert("DEFAULT 'new'")


@case
def a_renamed_column_does_not_give_older_rows_its_default_control():
    rename_and_insert("")


#


def shift_keys(step):
    script = f"{PLAIN.replace('PRIMARY KEY', 'PRIMARY KEY DEFERRABLE')}; ALTER TABLE t REPLICA IDENTITY FULL"
    with captured(script) as (owner, client, _):
        after(f"UPDATE t SET id = id + {step}", owner, client)


@case
def rows_that_move_along_a_deferrable_key_are_kept():
    shift_keys(1)


@case
def rows_that_move_along_a_deferrable_key_are_kept_control():
    shift_keys(100)


#


def delete_by_identity(identity):
    script = f"""CREATE TABLE t (id int PRIMARY KEY, code int NOT NULL UNIQUE); ALTER TABLE t REPLICA IDENTITY {identity};
        INSERT INTO t VALUES (0, 10), (1, 11), (2, 12)"""
    with captured(script) as (owner, client, _):
        after("DELETE FROM t WHERE id = 1", owner, client)


@case
def a_delete_by_another_replica_identity_removes_its_own_row():
    delete_by_identity("USING INDEX t_code_key")


@case
def a_delete_by_another_replica_identity_removes_its_own_row_control():
    delete_by_identity("DEFAULT")


#


def empty_a_partition(step):
    script = """CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE t_1 PARTITION OF t FOR VALUES FROM (0) TO (5);
        CREATE TABLE t_2 PARTITION OF t FOR VALUES FROM (5) TO (10); INSERT INTO t SELECT generate_series(0, 9)"""
    router = {"type": "io.debezium.transforms.ByLogicalTableRouter", "key.enforce.uniqueness": "false"}
    router |= {"topic.regex": "(.*)_[0-9]", "topic.replacement": "$1"}
    with captured(script, {"transforms": "r"} | {f"transforms.r.{name}": value for name, value in router.items()}) as (owner, client, _):
        owner.execute(step)
        expect_mirror(client, owner, "t")


@case
def a_truncate_of_one_table_leaves_the_others_of_its_topic():
    empty_a_partition("TRUNCATE t_1")


@case
def a_truncate_of_one_table_leaves_the_others_of_its_topic_control():
    empty_a_partition("DELETE FROM t_1")


#


def delete_during_the_snapshot(crashes):
    # A small queue makes the snapshot last for some seconds, as that of a large table does.
    slow = {"max.batch.size": 10, "max.queue.size": 20, "producer.override.compression.type": "lz4"}
    with Origin() as origin, Broker() as broker, Connect(broker) as connect, Cluster() as cluster:
        owner, client = origin.connect(), cluster.connect()
        owner.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 50000)")
        broker.create(TOPIC)
        client.execute(f"CREATE TABLE t (id int PRIMARY KEY); {create(broker.address)}")
        connect.capture(origin, "db", slow)
        until(lambda: outcome(client, "SELECT id FROM t WHERE id = 5") == [(5,)], 120)
        if crashes:
            connect.kill()
            assert outcome(client, "SELECT id FROM t WHERE id = 50000") == []
        owner.execute("DELETE FROM t WHERE id <= 5")
        if crashes:
            connect.start()
            connect.capture(origin, "db", slow)
        until(lambda: outcome(client, "SELECT id FROM t WHERE id = 50000") == [(50000,)] or state(client)[0] == "failed", 240)
        after("INSERT INTO t VALUES (50001)", owner, client, "(SELECT count(*), min(id), max(id) FROM t) v")


@case
def rows_that_go_between_two_tries_at_the_snapshot_do_not_stay():
    delete_during_the_snapshot(True)


@case
def rows_that_go_between_two_tries_at_the_snapshot_do_not_stay_control():
    delete_during_the_snapshot(False)


#


def follow_a_time(held_as):
    script = "CREATE TABLE t (id int PRIMARY KEY, opens time(0)); INSERT INTO t VALUES (1, '09:30')"
    with captured(script, NO_SCHEMAS, f"CREATE TABLE t (id int PRIMARY KEY, opens {held_as})") as (owner, client, _):
        expect_right_or_told(client, rows(owner, "t"), seconds=3)


@case
def a_plain_time_without_schemas_is_not_read_in_the_wrong_unit():
    follow_a_time("time")


@case
def a_plain_time_without_schemas_is_not_read_in_the_wrong_unit_control():
    follow_a_time("time(3)")


def delete_by_a_time(settings):
    with captured("CREATE TABLE t (opens time(0) PRIMARY KEY); INSERT INTO t VALUES ('09:30'), ('10:00')", settings) as (owner, client, _):
        after("DELETE FROM t WHERE opens = '09:30'", owner, client)


@case
def a_key_without_a_schema_is_read_as_its_value_is():
    delete_by_a_time({name: value for name, value in NO_SCHEMAS.items() if name.startswith("key")})


@case
def a_key_without_a_schema_is_read_as_its_value_is_control():
    delete_by_a_time({})


#


def add_a_column(column):
    with captured(PLAIN) as (owner, client, _):
        owner.execute(f"ALTER TABLE t ADD v {column}; INSERT INTO t VALUES (10, 10)")
        fill(client, "t.v", "DEFAULT")
        expect_mirror(client, owner, "t")


@case
def older_rows_get_a_constant_default_on_the_first_day_of_1970():
    add_a_column("timestamp DEFAULT '1970-01-01 00:00:01'")


@case
def older_rows_get_a_constant_default_on_the_first_day_of_1970_control():
    add_a_column("timestamp DEFAULT '1970-01-02 00:00:01'")


@case
def older_rows_get_no_made_up_value_for_a_function():
    columns = "text DEFAULT gen_random_uuid(), ADD f float8 DEFAULT random(), ADD j jsonb DEFAULT jsonb_build_object('a', 1)"
    with captured(PLAIN) as (owner, client, _):
        owner.execute(f"ALTER TABLE t ADD v {columns}; INSERT INTO t VALUES (10, 10)")
        for column in "vfj":
            expect_held(client, f"t.{column}")
        owner.execute("UPDATE t SET n = n")
        expect_mirror(client, owner, "t")


#


def lag_behind_a_transaction(is_left_open):
    with Broker() as broker, Cluster() as cluster:
        client = cluster.connect()
        broker.create(TOPIC)
        client.execute(f"{TABLE}; {create(broker.address)}")
        producer = broker.producer(**{"transactional.id": "a", "transaction.timeout.ms": 300_000})
        producer.init_transactions(90)
        producer.begin_transaction()
        broker.send(TOPIC, change(1), producer=producer)
        if not is_left_open:
            producer.commit_transaction(90)
        broker.send(TOPIC, change(2))
        time.sleep(15)
        [(lag,)] = outcome(client, "SELECT lag_seconds FROM silt.sources WHERE name = 's'")
        is_true = lag is None or lag > 14 or outcome(client, "SELECT id FROM t WHERE id = 2") == [(2,)]
        assert is_true, f"the lag is {lag} and the source is {state(client)}, but it lacks a record that was committed 15 s ago"


@case
def lag_is_true_behind_a_producers_open_transaction():
    lag_behind_a_transaction(True)


@case
def lag_is_true_behind_a_producers_open_transaction_control():
    lag_behind_a_transaction(False)


#


def follow_mariadb(settings):
    with Mysql() as origin, Broker() as broker, Connect(broker) as connect, Cluster() as cluster:
        client = cluster.connect()
        origin.ask("""GRANT ALL ON *.* TO feeder; CREATE TABLE t (id int PRIMARY KEY, hash bigint unsigned, since date);
            INSERT INTO t VALUES (1, 18446744073709551615, '0001-01-01')""")
        add = connect.add
        connect.add = lambda name, own: add(name, own | settings)
        connect.capture_mariadb(PORT, PASSWORD, "m")
        begin(client, broker, "'m.shop.t'")
        until(lambda: outcome(client, "SELECT id FROM t") == [(1,)] or state(client)[1], 120)
        expect_right_or_told(client, origin.ask("SELECT * FROM t"), seconds=3)


EXACT = {"bigint.unsigned.handling.mode": "precise", "enable.time.adjuster": "false"}


@case
def mariadbs_values_are_exact_with_the_settings_of_the_page():
    page = (JARS.parents[3] / "docs/kafka.md").read_text()
    follow_mariadb({name: value for name, value in EXACT.items() if f"{name}={value}" in page})


@case
def mariadbs_values_are_exact_with_the_settings_of_the_page_control():
    follow_mariadb(EXACT)


#


def update_beside_a_column(column):
    with captured(f"{PLAIN}; ALTER TABLE t ADD v int {column}") as (owner, client, _):
        after("UPDATE t SET n = 50 WHERE id = 1", owner, client)
        until(lambda: attend(client, "DROPPED") or outcome(client, "SELECT n FROM t WHERE id = 1") == [(50,)])
        expect_right_or_told(client, rows(owner, "t"), seconds=3)


@case
def a_generated_column_does_not_become_null_in_silence():
    update_beside_a_column("GENERATED ALWAYS AS (n * 2) STORED")


@case
def a_generated_column_does_not_become_null_in_silence_control():
    update_beside_a_column("DEFAULT 2")


#


def amended(record, **members):
    return record | {"value": json.dumps(json.loads(record["value"]) | members), "partition": 0}


def stop_after_a_truncate(do_records_expire):
    with Broker() as broker, Cluster() as cluster:
        client = cluster.connect()
        broker.create(TOPIC, 3)
        client.execute(f"{TABLE}; {create(broker.address)}")
        changes = change(0, "t"), change(1), change(2, n=99999), change(3), change(4)
        broker.send(TOPIC, *(amended(record, ts_us=at) for at, record in enumerate(changes, time.time_ns() // 1000)))
        until(lambda: state(client)[0] == "failed")
        if do_records_expire:
            broker.manage("delete_records", TopicPartition(TOPIC, 0, 4))
        client.execute("ALTER SOURCE s SKIP TABLE t PARTITION 0 OFFSET 2")
        until(lambda: state(client)[0] != "copying")
        expect_right_or_told(client, [[b"1"], [b"3"], [b"4"]], "(SELECT id FROM t) v")


@case
def a_gap_in_the_copy_after_a_truncate_is_told():
    stop_after_a_truncate(True)


@case
def a_gap_in_the_copy_after_a_truncate_is_told_control():
    stop_after_a_truncate(False)


#


def read_backlogs(batch_bytes):
    """Debezium's records are mostly their schema, so a batch of 1 MB in LZ4 unpacks to many."""
    with Broker() as broker, Cluster("--query-memory", "1GiB") as cluster:
        client, nodes = cluster.connect(), cluster.nodes("query")
        broker.create(TOPIC)
        client.execute("CREATE TABLE t (db text, id int, PRIMARY KEY (db, id))")
        for shard in range(300):
            client.execute(f"{create(broker.address, name=f's{shard}')} WITH (shard_column = 'db'); ALTER SOURCE s{shard} PAUSE")
        settings = {"compression.type": "lz4", "linger.ms": 2000, "batch.size": batch_bytes, "message.max.bytes": 16 << 20}
        changes = (amended(change(id % 100), padding="schema " * 500) for id in range(12_000))
        broker.send(TOPIC, *changes, producer=broker.producer(**settings))
        client.execute(";".join(f"ALTER SOURCE s{shard} RESUME" for shard in range(300)))

        def peak_mib():
            return max(int(pathlib.Path(f"/proc/{node['pid']}/status").read_text().split("VmHWM:")[1].split()[0]) for node in nodes) >> 10

        behind = "SELECT count(*) FROM silt.sources WHERE coalesce(sequence, 0) < 12000"
        until(lambda: peak_mib() > 1024 or outcome(client, behind) == [(0,)], 300, "the backlogs")
        time.sleep(3)
        assert peak_mib() <= 1024, f"a query node of 1024 MiB has reached {peak_mib()} MiB"


@case
def many_shards_read_large_batches_within_the_memory():
    read_backlogs(8 << 20)


@case
def many_shards_read_large_batches_within_the_memory_control():
    read_backlogs(256 << 10)


#


def copy_beside(op):
    with Broker() as broker, Cluster() as cluster:
        client, producer = cluster.connect(), broker.producer(**{"compression.type": "lz4"})
        broker.create(TOPIC, 3)
        broker.create("db.public.big")
        for _ in range(20):
            broker.send("db.public.big", *map(change, range(50_000)), producer=producer)
        client.execute(f"{TABLE}; CREATE TABLE big (id int PRIMARY KEY)")
        began = time.monotonic()
        client.execute(create(broker.address, f"'{TOPIC}', 'db.public.big'"))
        until(lambda: state(client)[0] == "following", 120)
        seconds = time.monotonic() - began
        client.execute("ALTER SOURCE s RECOPY TABLE big")

        def is_in():
            broker.send(TOPIC, amended(change(0, op), ts_us=time.time_ns() // 1000), producer=producer)
            return outcome(client, "SELECT id FROM big WHERE id = -1") == [(-1,)]

        broker.send("db.public.big", change(-1), producer=producer)
        assert happens(is_in, min(30 + 10 * seconds, 300)), f"a copy of {seconds:.1f} s does not end: {state(client)}"


@case
def a_new_copy_ends_while_another_table_is_often_truncated():
    copy_beside("t")


@case
def a_new_copy_ends_while_another_table_is_often_truncated_control():
    copy_beside("d")
