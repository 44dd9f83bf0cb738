"""Faults that were first suspected from the documents and the code. Those of another user need a SILT that `nobody` may run."""

import contextlib
import glob
import json
import os
import pathlib
import shutil
import socket
import subprocess
import tempfile
import threading
import time

from confluent_kafka import Consumer, TopicPartition
from confluent_kafka.admin import NewTopic

import disks
from harness import SILT, Cluster, case, happens, outcome, until
from kafka import Broker, Connect
from source_debezium import LARGE_TEXT, follow
from source_kafka import change, create, with_schema
from source_mysql import URL, Mysql
from source_shards import Shards
from sources import Origin, refusal, rows, state
from topic_answers import expect_held, fill


def drop_a_shard(is_early, then=("DROP SOURCE a",)):
    with Origin() as origin, Cluster() as cluster:
        client = cluster.connect()
        shards = Shards(origin, client, "a", "b")
        shards.owners["b"].execute("INSERT INTO t SELECT 0, i, repeat('x', 100) FROM generate_series(4, 1500000) i")
        shards.create("a")
        shards.expect("a", "n, id, body")
        shards.create("b")
        until(lambda: outcome(client, "SELECT live_rows > 3 FROM silt.tables WHERE name = 't'") == [(True,)] if is_early else state(client, "b")[0] == "following")
        if not any(refusal(client, statement) for statement in ("DROP SOURCE b", *then)):
            time.sleep(5)
            count = "SELECT count(*) FROM t WHERE db = 'b'"
            is_right = happens(lambda: outcome(client, count) in ([(0,)], [(1500000,)], "55000"), 15)
            assert is_right, f"the table shows {outcome(client, count)} of the shard's 1500000 rows"


@case
def a_shard_that_is_dropped_during_its_first_copy_shows_no_part():
    drop_a_shard(True)


@case
def a_dropped_shards_part_stays_hidden_when_the_last_shard_leaves_the_table():
    drop_a_shard(True, ["ALTER SOURCE a DROP TABLE t"])


@case
def a_shard_that_is_dropped_during_its_first_copy_shows_no_part_control():
    drop_a_shard(False)


def watch(client, query, is_done, seconds=60):
    """Every answer that differs from the one before."""
    seen, deadline = [], time.monotonic() + seconds
    while True:
        done, answer = is_done(), outcome(client, query)
        seen += [answer] * (seen[-1:] != [answer])
        if done or time.monotonic() > deadline:
            return seen


def recopy(options):
    with Broker() as broker, Cluster() as cluster:
        client, count = cluster.connect(), "SELECT count(*) FROM t"
        broker.create("db.public.t")
        broker.send("db.public.t", *map(with_schema, range(90_000)))
        client.execute(f"{create(broker.address)} {options}")
        until(lambda: outcome(client, count) == [(90_000,)] and state(client)[0] == "following")
        refusal(client, "ALTER SOURCE s RECOPY TABLE t")
        seen = watch(client, count, lambda: False, 10)
        assert all(it in ([(90_000,)], "55000") for it in seen), f"the count went {seen}"


@case
def a_kafka_shards_rows_are_served_during_a_new_copy():
    recopy("WITH (shard_column = 'db')")


@case
def a_kafka_shards_rows_are_served_during_a_new_copy_control():
    recopy("")


def keys_in(broker, topic):
    reader = Consumer({"bootstrap.servers": broker.address, "group.id": "x", "enable.auto.commit": False, "enable.partition.eof": True})
    reader.assign([TopicPartition(topic, 0, -2)])
    keys = []
    while not (record := reader.poll(30)).error():
        keys.append(json.loads(record.key())["id"])
    reader.close()
    return keys


def pause_on_a_compacted_topic(retention_ms):
    with Broker() as broker, Cluster() as cluster:
        client, topic = cluster.connect(), "db.public.t"
        config = {"cleanup.policy": "compact", "segment.ms": "500", "min.cleanable.dirty.ratio": "0", "delete.retention.ms": str(retention_ms)}
        broker.manage("create_topics", NewTopic(topic, 1, 1, config=config))
        broker.send(topic, *map(change, (1, 2, 3)))
        client.execute(f"CREATE TABLE t (id int PRIMARY KEY); {create(broker.address)}")
        until(lambda: outcome(client, "SELECT count(*) FROM t") == [(3,)])
        client.execute("ALTER SOURCE s PAUSE")
        time.sleep(3)
        broker.send(topic, change(2, "d"), change(2) | {"value": None})
        for _ in range(12):
            time.sleep(1)
            broker.send(topic, change(4))
        until(lambda: (2 in keys_in(broker, topic)) == (retention_ms > 15_000) or broker.send(topic, change(4)), 120, "compaction")
        client.execute("ALTER SOURCE s RESUME")
        until(lambda: outcome(client, "SELECT id FROM t WHERE id = 4") or state(client)[1])
        is_right = happens(lambda: outcome(client, "SELECT id FROM t WHERE id = 2") == [] or state(client)[1], 10)
        assert is_right, f"it is {state(client)}, and still has the deleted row 2: {rows(client, 't')}"


@case
def a_delete_that_compaction_has_forgotten_is_not_missed_in_silence():
    pause_on_a_compacted_topic(2000)


@case
def a_delete_that_compaction_has_forgotten_is_not_missed_in_silence_control():
    pause_on_a_compacted_topic(86_400_000)


def change_a_large_shard(statement, limit):
    with Origin() as origin, Cluster("--set", f"txn.max_transaction_bytes={limit}") as cluster:
        client = cluster.connect()
        shards = Shards(origin, client, "a")
        owner, total = shards.owners["a"], "SELECT count(*), sum(n) FROM t"
        owner.execute("INSERT INTO t SELECT 0, i, repeat('x', 1000) FROM generate_series(4, 20000) i")
        shards.create("a")
        until(lambda: state(client, "a")[0] == "following")
        owner.execute(f"{statement}; INSERT INTO t VALUES (1, 0)")
        assert happens(lambda: outcome(client, total) == outcome(owner, total), 25), f"it is {state(client, 'a')}"


@case
def a_shard_that_is_larger_than_a_commit_is_copied_again():
    change_a_large_shard("ALTER TABLE t ADD x int DEFAULT 7", "8MiB")


@case
def a_shard_that_is_larger_than_a_commit_is_copied_again_control():
    change_a_large_shard("ALTER TABLE t ADD x int DEFAULT 7", "8GiB")


@contextlib.contextmanager
def captured(script, options=""):
    with Origin() as origin, Broker() as broker, Connect(broker) as connect, Cluster() as cluster:
        owner, client = origin.owner(), cluster.connect()
        owner.execute(script)
        connect.capture(origin, "a")
        follow(client, broker, ["a.public.t"], options=options)
        catch_up(client, owner, -1)
        yield origin, connect, owner, client


def catch_up(client, owner, mark):
    """Twenty marks reach every partition."""
    marks = f"generate_series({mark * 20}, {mark * 20 + 19})"
    owner.execute(f"INSERT INTO t (id) SELECT {marks}")
    count = f"SELECT count(*) FROM t WHERE id BETWEEN {mark * 20} AND {mark * 20 + 19}"
    until(lambda: outcome(client, count) == [(20,)] or state(client)[0] == "failed")


def expect_same_or_told(client, owner, query):
    is_right = happens(lambda: outcome(client, query) == outcome(owner, query) or state(client)[0] == "failed", 10) or state(client)[1]
    assert is_right, f"it is {state(client)}, and gives {outcome(client, query)}, not {outcome(owner, query)}"


PLAIN = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)"


def add_a_column(ddl, value, options=""):
    """With no value, every row is updated instead."""
    with captured(PLAIN, options) as (_, _, owner, client):
        owner.execute(ddl)
        catch_up(client, owner, -2)
        expect_held(client, "t.x")
        fill(client, "t.x", value) if value else owner.execute("UPDATE t SET n = n")
        found = lambda db: outcome(db, "SELECT id, x FROM t ORDER BY id")
        assert happens(lambda: found(client) == found(owner), 60), f"it is {state(client)}, and gives {found(client)}, not {found(owner)}"


@case
def a_kafka_shards_older_rows_get_a_new_columns_default():
    add_a_column("ALTER TABLE t ADD x int NOT NULL DEFAULT 7", "DEFAULT", "WITH (shard_column = 'db')")


@case
def a_kafka_shards_older_rows_get_a_new_columns_default_control():
    add_a_column("ALTER TABLE t ADD x int NOT NULL DEFAULT 7", "DEFAULT")


@case
def older_rows_keep_the_default_that_filled_them_when_it_is_changed():
    add_a_column("ALTER TABLE t ADD x bool NOT NULL DEFAULT true; ALTER TABLE t ALTER x SET DEFAULT false", "true")


@case
def older_rows_keep_the_default_that_filled_them_when_it_is_dropped():
    add_a_column("ALTER TABLE t ADD x int DEFAULT 7; ALTER TABLE t ALTER x DROP DEFAULT", "7")


@case
def older_rows_get_no_zero_for_a_new_serial():
    add_a_column("ALTER TABLE t ADD x serial", None)


def restart_connect(is_killed):
    with captured(PLAIN) as (origin, connect, owner, client):
        # Connect saves its position now, and otherwise once a minute.
        connect.ask("POST", "connectors/a/tasks/0/restart")
        catch_up(client, owner, -2)
        owner.execute("INSERT INTO t SELECT generate_series(100, 10099), 0")
        owner.execute("DELETE FROM t WHERE id >= 100")
        catch_up(client, owner, -3)
        connect.kill() if is_killed else connect.stop("a")
        connect.start()
        connect.capture(origin, "a")
        owner.execute("INSERT INTO t VALUES (3, 0)")
        seen = watch(client, "SELECT count(*) FROM t WHERE id >= 100", lambda: outcome(client, "SELECT 1 FROM t WHERE id = 3") or state(client)[0] == "failed")
        assert seen == [[(0,)]], f"up to {max(seen)} of 10000 deleted rows came back"


@case
def deleted_rows_do_not_return_when_connect_crashes():
    restart_connect(True)


@case
def deleted_rows_do_not_return_when_connect_crashes_control():
    restart_connect(False)


def update_beside_a_large_array(script, update):
    floats = "(SELECT array_agg(random()) FROM generate_series(1, 1536))"
    table = f"CREATE TABLE t (id int PRIMARY KEY, code serial, list float8[]); INSERT INTO t (id, list) VALUES (1, {floats})"
    with captured(f"{table}; {script}") as (_, _, owner, client):
        owner.execute(update)
        catch_up(client, owner, -2)
        expect_same_or_told(client, owner, "SELECT id, cardinality(list) FROM t WHERE id > 0")


BY_INDEX = "CREATE UNIQUE INDEX i ON t (id, code); ALTER TABLE t REPLICA IDENTITY USING INDEX i"


@case
def an_update_of_the_replica_identity_keeps_a_large_array():
    update_beside_a_large_array(BY_INDEX, "UPDATE t SET code = 0 WHERE id = 1")


@case
def an_update_of_the_replica_identity_keeps_a_large_array_control():
    update_beside_a_large_array("", "UPDATE t SET code = 0 WHERE id = 1")


def move_connect(behind, truncates_first):
    with captured(PLAIN) as (origin, connect, owner, client):
        if truncates_first:
            owner.execute("TRUNCATE t")
        catch_up(client, owner, -2)
        connect.stop("a")
        clock = {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME": f"-{behind}"}
        os.environ.update(clock, FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0")
        connect.start()
        del os.environ["LD_PRELOAD"]
        connect.capture(origin, "a")
        before = outcome(client, "SELECT sequence FROM silt.sources")
        owner.execute("TRUNCATE t;" * (not truncates_first) + "INSERT INTO t SELECT generate_series(100, 199)")
        until(lambda: outcome(client, "SELECT sequence FROM silt.sources") != before or state(client)[0] == "failed")
        time.sleep(3)
        expect_same_or_told(client, owner, "SELECT count(*) FROM t")


@case
def rows_after_a_truncate_stay_when_connects_clock_is_behind():
    move_connect(120, True)


@case
def rows_before_a_truncate_go_when_connects_clock_is_behind():
    move_connect(120, False)


@case
def rows_after_a_truncate_stay_when_connects_clock_is_behind_control():
    move_connect(0, True)


@case
def rows_before_a_truncate_go_when_connects_clock_is_behind_control():
    move_connect(0, False)


@contextlib.contextmanager
def mirrored(*settings):
    with Origin("wal_level = logical", "max_slot_wal_keep_size = '1GB'", *settings) as origin, Cluster() as cluster:
        owner, client = origin.owner(), cluster.connect()
        owner.execute("CREATE TABLE t (id int PRIMARY KEY, n int, v text); INSERT INTO t VALUES (1, 0, 'one'), (2, 0, 'two')")
        owner.execute("CREATE TABLE u (id int PRIMARY KEY)")
        client.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR ALL TABLES")
        until(lambda: state(client)[0] == "following")
        owner.execute("INSERT INTO t VALUES (3, 0, 'three')")
        until(lambda: rows(client, "t") == rows(owner, "t"))
        yield origin, owner, client


def crash_after_ddl(commit):
    with mirrored("wal_writer_delay = '10s'") as (origin, owner, client):
        owner.execute("SET synchronous_commit = off")
        # This ends just after a flush, so ten seconds remain until the next.
        for id in 1, 2:
            owner.execute(f"INSERT INTO u VALUES ({id})")
            until(lambda: rows(client, "u") == rows(owner, "u"))
        owner.execute(f"SET synchronous_commit = {commit}; ALTER TABLE t DROP v")
        is_shown = happens(lambda: outcome(client, "SELECT v FROM t") == "42703", 7)
        origin.restart("immediate")
        owner = origin.owner()
        has_lasted = outcome(owner, "SELECT v FROM t") == "42703"
        assert has_lasted or commit == "off"
        assert has_lasted or not is_shown, "the mirror followed a drop that PostgreSQL could still lose"
        owner.execute("INSERT INTO t VALUES (4)")
        until(lambda: outcome(client, "SELECT 1 FROM t WHERE id = 4") or state(client)[0] == "failed")
        expect_same_or_told(client, owner, "TABLE t ORDER BY id")


@case
def a_column_whose_drop_postgresql_loses_in_a_crash_keeps_its_values():
    crash_after_ddl("off")


@case
def a_column_whose_drop_postgresql_loses_in_a_crash_keeps_its_values_control():
    crash_after_ddl("on")


@contextlib.contextmanager
def mirrored_mariadb(*options):
    with Mysql(*options) as origin, Cluster() as cluster:
        client = cluster.connect()
        origin.ask("CREATE TABLE t (id int PRIMARY KEY, v longtext); INSERT INTO t VALUES (1, 'old'), (2, 'old')")
        is_refused = refusal(client, f"CREATE SOURCE s FROM MYSQL '{URL}' FOR ALL TABLES")
        until(lambda: is_refused or state(client)[0] == "following")
        yield origin, cluster
        origin.ask("INSERT INTO t VALUES (9, '')")
        until(lambda: is_refused or outcome(client, "SELECT 1 FROM t WHERE id = 9") == [(1,)] or state(client)[0] == "failed")
        is_right = happens(lambda: is_refused or rows(client, "t") == origin.ask("SELECT * FROM t") or state(client)[0] == "failed", 10)
        assert is_right, f"it is {state(client)}, and has {rows(client, 't')}, not {origin.ask('SELECT * FROM t')}"


@case
def an_update_under_analyze_is_followed():
    with mirrored_mariadb() as (origin, _):
        origin.ask("SET binlog_format = MIXED; ANALYZE UPDATE t SET v = 'new'")


@case
def an_update_under_analyze_is_followed_control():
    with mirrored_mariadb() as (origin, _):
        origin.ask("SET binlog_format = MIXED; UPDATE t SET v = 'new'")


def copy_objects(table, objects, options):
    with disks.Store() as store, disks.cluster("--allow-location=s3://silt/input") as cluster:
        client = cluster.connect()
        for key, body in objects.items():
            store.s3.put_object(Bucket="silt", Key=f"input/{key}", Body=body)
        client.execute(f"CREATE TABLE t ({table})")
        said = refusal(client, f"COPY t FROM 's3://silt/input/' (FORMAT csv{options})")
        assert said, f"the load succeeded, and the table has {outcome(client, 'TABLE t ORDER BY 1, 2')}"
        assert "region" in said or "ambiguous" in said


REGIONS = "id int PRIMARY KEY, total int", {"region=eu/0.csv": "1,10\n2,20\n", "region=us/0.csv": "1,30\n2,40\n"}
PRICES = "name text, price text", {"0.csv": "tea;1,50\nmilk;2,25\n"}


@case
def a_copy_does_not_merge_the_rows_of_two_partitions():
    copy_objects(*REGIONS, "")


@case
def a_copy_does_not_merge_the_rows_of_two_partitions_control():
    copy_objects(*REGIONS, ", DETECT")


@case
def a_copy_does_not_guess_between_two_delimiters():
    copy_objects(*PRICES, "")


@case
def a_copy_does_not_guess_between_two_delimiters_control():
    copy_objects(*PRICES, ", DETECT")


def drop_and_stop(how):
    with Cluster("--set", "query_history.retention=7d") as cluster:
        client, other = cluster.connect(), cluster.connect(1)
        client.execute("CREATE TABLE t (id int PRIMARY KEY)")
        until(lambda: outcome(other, "SELECT 1 FROM silt.query_history WHERE command = 'CREATE TABLE'") == [(1,)])
        client.execute("DROP TABLE t")
        client.close()
        cluster.signal(cluster.nodes("query")[0], how)
        until(lambda: not cluster.nodes("query")[0]["pid"])
        cluster.up()
        assert outcome(other, "TABLE t") == "42P01"
        is_there = happens(lambda: outcome(other, "SELECT 1 FROM silt.query_history WHERE command = 'DROP TABLE'") == [(1,)], 40)
        assert is_there, "the table is gone, and the history has no DROP TABLE"


@case
def ddl_is_in_the_history_after_its_node_is_killed():
    drop_and_stop(9)


@case
def ddl_is_in_the_history_after_its_node_is_killed_control():
    drop_and_stop(15)


def update_a_row_that_silt_lacks(is_concurrent):
    with Origin() as origin, Broker() as broker, Connect(broker) as connect, Cluster() as cluster:
        owner, other, client = origin.owner(), origin.owner(), cluster.connect()
        owner.execute(f"CREATE TABLE t (id int PRIMARY KEY, n int, body text); INSERT INTO t VALUES (1, 0, {LARGE_TEXT})")
        broker.create("a.public.t")
        connect.capture(origin, "a", {"snapshot.mode": "no_data"})
        until(lambda: origin.ask("SELECT active FROM pg_replication_slots") == [(True,)])
        time.sleep(3)
        follow(client, broker, ["a.public.t"])
        catch_up(client, owner, -1)
        with other.transaction():
            other.execute("UPDATE t SET n = 1 WHERE id = 1")
            if is_concurrent:
                owner.execute("DELETE FROM t WHERE id = -1")
        catch_up(client, owner, -2)
        expect_same_or_told(client, owner, "SELECT id, n FROM t WHERE id > 0")


@case
def an_update_that_began_before_a_delete_is_not_taken_for_a_repeat():
    update_a_row_that_silt_lacks(True)


@case
def an_update_that_began_before_a_delete_is_not_taken_for_a_repeat_control():
    update_a_row_that_silt_lacks(False)


def lose_a_new_file(is_lost):
    with disks.cluster("--set", "log.budget_bytes=128MiB,log.retention_bytes=1MiB,log.segment_bytes=8MiB") as cluster:
        client, total = cluster.connect(), "SELECT count(*), sum(length(s)) FROM t"
        found = lambda kind: set(glob.glob(f"{cluster.dir}/store/**/*.{kind}", recursive=True))
        disks.run(client, "CREATE TABLE t (id int PRIMARY KEY, s text)", "CREATE TABLE other (id int PRIMARY KEY, s text)", "CHECKPOINT")
        files, manifests = found("parquet"), found("manifest")
        client.execute("INSERT INTO t SELECT g, repeat(md5(g::text), 32) FROM generate_series(1, 30000) g")
        until(lambda: found("parquet") - files, what="a fold")
        time.sleep(2)
        assert found("manifest") <= manifests
        for path in found("parquet") - files if is_lost else ():
            os.remove(path)
        time.sleep(30)
        segments = glob.glob(f"{cluster.dir}/log-*/disk/wal-*")
        for _ in range(25):
            client.execute("INSERT INTO other SELECT g, md5(random()::text) FROM generate_series(1, 50000) g")
        time.sleep(10)
        cluster.silt("down")
        cluster.up()
        got, kept = disks.answer(cluster, total), sum(map(os.path.exists, segments))
        assert got == [(30000, 30720000)], f"the table gives {got}, and {kept} of the {len(segments)} log files that had its rows are left"


@case
def a_file_that_is_lost_while_the_log_has_its_rows_is_made_again():
    lose_a_new_file(True)


@case
def a_file_that_is_lost_while_the_log_has_its_rows_is_made_again_control():
    lose_a_new_file(False)


def grow_and_drop(size):
    cluster = disks.cluster()
    with disks.small_disk(f"{cluster.dir}/delta-1/disk", size), disks.small_disk(f"{cluster.dir}/delta-2/disk", size), cluster:
        client = cluster.connect(options="-c statement_timeout=20s")
        client.execute("CREATE TABLE small (id int PRIMARY KEY); CREATE TABLE t (id text PRIMARY KEY)")
        insert = "INSERT INTO t SELECT md5(random()::text) || md5(random()::text) FROM generate_series(1, 100000)"
        any(refusal(client, insert) or refusal(client, "CHECKPOINT") for _ in range(15))
        count = outcome(client, "SELECT count(*) FROM t")
        disks.run(client, "DROP TABLE t")
        is_mended = happens(lambda: not refusal(client, "INSERT INTO small VALUES (1)") and not refusal(client, "CHECKPOINT"), 35)
        states = [node["state"] for node in cluster.nodes("delta")]
        assert is_mended and isinstance(count, list), f"a count gave {count}; 40 s after the drop the delta nodes are {states}"


@case
def delta_nodes_recover_once_the_table_whose_keys_filled_them_is_dropped():
    grow_and_drop("64m")


@case
def delta_nodes_recover_once_the_table_whose_keys_filled_them_is_dropped_control():
    grow_and_drop("512m")


def start_log_nodes_as_nobody(has_certs, *options):
    """A user who has no password and cannot read the cluster's folder starts log nodes under the names of running ones."""
    own, theirs = tempfile.mkdtemp(), tempfile.mkdtemp()
    shutil.chown(theirs, "nobody")
    pathlib.Path(own, "password").write_text("a long secret")
    disks.sh(SILT, "certs", "--dir", f"{own}/certs")
    with Cluster("--admin-password-file", f"{own}/password", *options, *["--certs", f"{own}/certs/node"] * has_certs) as cluster:
        admin = cluster.connect(password="a long secret")
        admin.execute("CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (1, 'confidential')")
        addresses, store, env = [node["rpc"] for node in cluster.nodes("log")], f"{theirs}/store", {}
        if emulator := cluster.status()["emulator"]:
            store, env = "s3://silt", {"AWS_ACCESS_KEY_ID": "silt", "AWS_SECRET_ACCESS_KEY": "silt", "AWS_ENDPOINT_URL": emulator["url"]}

        def start(at, attempt):
            join = addresses[:at] + [f"127.0.0.1:700{at}"] + addresses[at + 1 :]
            line = [SILT, "node", "--role=log", f"--name=log-{at + 1}", f"--join={','.join(join)}", f"--listen={join[at]}", f"--store={store}"]
            line += [f"--data-dir={theirs}/{at}-{attempt}", "--memory=1GiB"]
            return subprocess.Popen(line, user="nobody", group="nogroup", extra_groups=[], cwd=theirs, env=env)

        places = [2] if emulator else [2, 1]
        for attempt in range(5):
            processes = [start(at, attempt) for at in places]
            time.sleep(4)
            for process in processes:
                process.kill()
                process.wait()
            if len(stopped := [node["name"] for node in cluster.nodes("log") if not node["pid"]]) == len(places):
                break
        copies = [path.name for path in pathlib.Path(theirs).rglob("*") if path.is_file() and b"confidential" in path.read_bytes()]
        assert not stopped and not copies, f"{stopped} have stopped, a write gives {outcome(admin, 'DELETE FROM t')}, and that user has the row in {copies}"


@case
def another_user_of_the_machine_cannot_stop_the_log():
    start_log_nodes_as_nobody(False)


@case
def another_user_of_the_machine_cannot_stop_the_log_control():
    start_log_nodes_as_nobody(True)


@case
def another_user_of_the_machine_is_not_sent_the_log():
    start_log_nodes_as_nobody(False, "--store=emulator", "--calm")


@case
def another_user_of_the_machine_is_not_sent_the_log_control():
    start_log_nodes_as_nobody(True, "--store=emulator", "--calm")


def replace_a_log_node(has_the_store):
    with Cluster() as cluster:
        cluster.connect().execute("CREATE TABLE t (id int PRIMARY KEY)")
        join = ",".join([node["rpc"] for node in cluster.nodes("log")[:2]] + ["127.0.0.1:7000"])
        for attempt in range(1, 7):
            folder = tempfile.mkdtemp()
            line = [SILT, "node", "--role=log", "--name=log-3", f"--join={join}", "--listen=127.0.0.1:7000", f"--data-dir={folder}/node"]
            process = subprocess.Popen([*line, f"--store={cluster.dir if has_the_store else folder}/store", "--memory=1GiB"])
            time.sleep(5)
            if process.poll() is None:
                return process.kill()
            assert disks.named(cluster, "log-3")["pid"], f"in try {attempt} the new node was refused, and the old one has stopped too"


@case
def a_log_node_that_is_refused_for_its_store_displaces_no_other():
    replace_a_log_node(False)


@case
def a_log_node_that_is_refused_for_its_store_displaces_no_other_control():
    replace_a_log_node(True)


def migrate_while_a_standby_is_away(commit):
    with mirrored("synchronous_commit = local", "synchronous_standby_names = 'away'") as (origin, owner, client):
        client.execute("ALTER SOURCE s PAUSE")
        time.sleep(2)
        script = f"SET synchronous_commit = {commit}; ALTER TABLE t DROP v, ADD v text; UPDATE t SET v = 'new' WHERE id = 1"
        threading.Thread(target=outcome, args=[origin.owner(), script], daemon=True).start()
        time.sleep(1)
        owner.execute("INSERT INTO u VALUES (1)")
        client.execute("ALTER SOURCE s RESUME")
        seen = watch(client, "SELECT string_agg(v, ' ' ORDER BY id) FROM t", lambda: False, 12)
        assert all(it in ([("one two three",)], [("new",)]) for it in seen), f"the column went {seen}"


@case
def ddl_that_awaits_a_standby_is_shown_with_its_rows():
    migrate_while_a_standby_is_away("on")


@case
def ddl_that_awaits_a_standby_is_shown_with_its_rows_control():
    migrate_while_a_standby_is_away("local")


def crash_mariadb(loses_unsynced_bytes):
    with mirrored_mariadb() as (origin, cluster):
        assert origin.ask("SELECT @@sync_binlog") == [[b"0"]]
        refusal(cluster.connect(), "ALTER SOURCE s PAUSE")
        time.sleep(3)
        path = max(glob.glob(f"{origin.dir}/data/binlog.0*"))
        size = os.path.getsize(path)
        origin.ask("UPDATE t SET v = 'new'")
        time.sleep(2)
        origin.kill()
        if loses_unsynced_bytes:
            os.truncate(path, size)
        origin.start()
        refusal(cluster.connect(), "ALTER SOURCE s RESUME")


@case
def a_server_that_does_not_sync_its_binary_log_is_refused_or_copied_again():
    crash_mariadb(True)


@case
def a_server_that_does_not_sync_its_binary_log_is_refused_or_copied_again_control():
    crash_mariadb(False)


def restart_with_money_in(locale):
    os.environ["LOCPATH"] = folder = tempfile.mkdtemp()
    os.chmod(folder, 0o755)
    disks.sh("localedef", "-i", "de_DE", "-f", "UTF-8", f"{folder}/de_DE.UTF-8")
    shutil.copytree("/usr/lib/locale/C.utf8", f"{folder}/C.utf8")
    with Origin() as origin, Cluster() as cluster:
        owner, client = origin.owner(), cluster.connect()
        owner.execute("CREATE TABLE t (price money PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)")
        client.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR ALL TABLES")
        until(lambda: state(client)[0] == "following")
        origin.ask(f"ALTER SYSTEM SET lc_monetary = '{locale}'")
        origin.restart("fast")
        origin.owner().execute("UPDATE t SET n = 1; DELETE FROM t WHERE price = 2::money")
        expect_same_or_told(client, origin.owner(), "SELECT n FROM t ORDER BY n")


@case
def money_keeps_one_spelling():
    restart_with_money_in("de_DE.UTF-8")


@case
def money_keeps_one_spelling_control():
    restart_with_money_in("C")


def send_transactions(is_whole):
    with Cluster("--set", "query_history.retention=7d,query_history.sample_ratio=1,query_history.write_interval=2s") as cluster:
        client, sender = cluster.connect(), cluster.connect()
        client.execute("CREATE TABLE t (id int PRIMARY KEY, n int)")
        wire = socket.socket(fileno=os.dup(sender.fileno()))
        wire.settimeout(30)
        for id in range(200):
            texts = "BEGIN", f"INSERT INTO t VALUES ({id}, 0)", f"UPDATE t SET n = n + 1 WHERE id = {id}", "COMMIT"
            for part in [texts] if is_whole else [[text] for text in texts]:
                wire.sendall(b"".join(b"Q" + (len(text) + 5).to_bytes(4, "big") + text.encode() + b"\0" for text in part))
                replies = b""
                while replies.count(b"Z\0\0\0\5") < len(part):
                    replies += wire.recv(9999)
        counts = "SELECT count(DISTINCT query), count(*) FROM silt.query_history WHERE query LIKE 'INSERT INTO t %'"
        until(lambda: outcome(client, counts)[0][0] == 200)
        assert outcome(client, counts) == [(200, 200)], f"200 inserts are in the history {outcome(client, counts)[0][1]} times"


@case
def a_statement_is_in_the_history_once():
    send_transactions(True)


@case
def a_statement_is_in_the_history_once_control():
    send_transactions(False)


def add_a_shards_table_again(*names):
    with Origin() as origin, Cluster() as cluster:
        shards = Shards(origin, cluster.connect(), *names)
        for name in names:
            shards.create(name)
            shards.expect(name, "n, id, body")
        shards.client.execute("ALTER SOURCE a DROP TABLE t")
        said = refusal(shards.client, "ALTER SOURCE a ADD TABLE t")
        assert not said, f"the documented remedy is refused: {said}"


@case
def the_last_shard_can_drop_and_add_its_table():
    add_a_shards_table_again("a")


@case
def the_last_shard_can_drop_and_add_its_table_control():
    add_a_shards_table_again("a", "b")
