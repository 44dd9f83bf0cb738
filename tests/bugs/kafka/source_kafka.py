"""A source reads a real Kafka. The records are made here, as Debezium makes them without schemas."""

import contextlib
import functools
import json
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request

from confluent_kafka import TopicPartition
from confluent_kafka.admin import NewPartitions

from harness import SILT, Cluster, case, happens, outcome, until
from kafka import Broker
from sources import PASSWORD, SPELLED, copied, refusal, state

TABLE = "CREATE TABLE t (id int PRIMARY KEY, n smallint, note text, price numeric(9), at timestamp)"
UNAVAILABLE = "__debezium_unavailable_value"


def change(id, op="c", lsn=1, **after):
    value = {"before": None, "after": None if op in "dt" else {"id": id, **after}, "source": {"lsn": lsn}, "op": op}
    return {"key": json.dumps({"id": id}), "value": json.dumps(value)}


def with_schema(id):
    row = {"type": "struct", "field": "after", "fields": [{"type": "int32", "field": "id"}]}
    key, value = (json.loads(part) for part in change(id).values())
    return {"key": json.dumps({"schema": row, "payload": key}), "value": json.dumps({"schema": {"fields": [row]}, "payload": value})}


def create(address, topics="'db.public.t'", name="s"):
    return f"CREATE SOURCE {name} FROM KAFKA '{address}' TOPICS ({topics}) FORMAT DEBEZIUM"


def expect_ids(client, *ids, table="t"):
    query = f"SELECT id FROM {table} ORDER BY id"
    assert happens(lambda: outcome(client, query) == [(id,) for id in ids], 90), f"{outcome(client, query)!s:.300}, not {ids!s:.300}: {state(client)}"


def expect_failure(client, *words):
    assert happens(lambda: state(client)[0] == "failed", 90), f"it is {state(client)}, and has not stopped for {words}"
    said = state(client)[1]
    assert all(word in said for word in words), f"{words} are not all in: {said}"
    return said


def skip(client, said):
    client.execute(f"ALTER SOURCE s {said[said.index('SKIP TABLE') :]}")


@case
def only_committed_records_are_read_in_every_codec():
    with Broker() as broker, Cluster() as cluster:
        client = cluster.connect()
        broker.create("db.public.t")
        client.execute(f"{TABLE}; {create(broker.address)}")
        one, other = (broker.producer(**{"transactional.id": name}) for name in "ab")
        for producer in one, other:
            producer.init_transactions(90)

        def begin(producer, id):
            producer.begin_transaction()
            broker.send("db.public.t", change(id), producer=producer)

        begin(one, -1)
        begin(other, 1)
        one.abort_transaction()
        begin(one, 2)
        other.commit_transaction()
        one.commit_transaction()
        begin(one, -2)
        broker.send("db.public.t", change(3))
        expect_ids(client, 1, 2)
        client.execute("ALTER SOURCE s RESUME")
        one.abort_transaction()
        for id, codec in enumerate(["gzip", "snappy", "lz4", "zstd"], 4):
            broker.send("db.public.t", change(id, note="x" * 5000), producer=broker.producer(**{"compression.type": codec}))
        expect_ids(client, *range(1, 8))
        broker.send("db.public.t", change(1, "d"), change(1) | {"value": None}, change(2) | {"value": None})
        expect_ids(client, *range(3, 8))
        client.execute("ALTER SOURCE s RECOPY TABLE t")
        until(lambda: state(client) == ("following", None))
        expect_ids(client, *range(3, 8))
        broker.send("db.public.t", change(0, "t") | {"key": None}, change(9))
        expect_ids(client, 9)
        is_current = "SELECT kind, lag_seconds < 20 FROM silt.sources"
        assert happens(lambda: outcome(client, is_current) == [("kafka", True)], 60), outcome(client, is_current)


@case
def a_record_that_cannot_be_followed_is_named_and_can_be_skipped():
    whole = functools.partial(change, n=None, note=None, price=None, at=None)
    bad = {
        "t.n": whole(0, n=70_000),
        "Avro": {"value": b"\0\0\0\0\1\2"},
        "JSON": {"value": "{"},
        "envelope": {"value": '{"id": 0}'},
        "unknown": whole(0, "x"),
        '"extra"': whole(0, extra=1),
        "large values": whole(0, "u", note=UNAVAILABLE),
        "decimal_handling_mode": whole(0, price="1234"),
        "TIMESTAMP(3)": whole(0, at=1_600_000_000_000),
        "(other)": whole(0) | {"key": '{"other": 0}'},
    }
    with Broker() as broker, Cluster() as cluster:
        client = cluster.connect()
        broker.create("db.public.t")
        broker.send("db.public.t", *map(whole, range(-1000, 0)))
        broker.send("db.public.t", *(record for id, wrong in enumerate(bad.values(), 1) for record in (wrong, whole(id))))
        client.execute(f"{TABLE}; {create(broker.address)}")
        for at, word in enumerate(bad):
            said = expect_failure(client, word, f"topic 'db.public.t', partition 0, offset {1000 + 2 * at}:")
            expect_ids(client, *range(-1000, 0), *range(1, at + 1))
            skip(client, said)
        client.execute("ALTER SOURCE s RECOPY TABLE t")
        assert happens(lambda: state(client) == ("following", None), 60), state(client)
        expect_ids(client, *range(-1000, 0), *range(1, len(bad) + 1))
        for node in cluster.nodes("query"):
            with urllib.request.urlopen(f"http://{node['http']}/metrics", timeout=60) as metrics:
                assert b'silt_cluster_task_failures_total{kind="source"}' not in metrics.read(), "each ALTER SOURCE makes the next wait longer"


@case
def the_halves_of_a_key_change_wait_for_each_other():
    def half(id, op, lsn, partition, **after):
        header = "__debezium.newkey" if op == "d" else "__debezium.oldkey"
        return change(id, op, lsn, **after) | {"partition": partition, "headers": {header: "{}"}, "timestamp": int(time.time() - 600) * 1000}

    with Broker() as broker, Cluster() as cluster:
        client = cluster.connect()
        broker.create("db.public.t", 2)
        broker.send("db.public.t", half(1, "c", 1, 0, note="large"), half(9, "d", 2, 1))
        client.execute(f"{TABLE}; {create(broker.address)}")
        assert happens(lambda: state(client)[0] == "following", 90), "a half whose other is lost waits for ever"
        for id, (first, second) in {
            2: (half(1, "d", 3, 0), half(2, "c", 3, 1, note=UNAVAILABLE)),
            3: (half(3, "c", 4, 0, note=UNAVAILABLE), half(2, "d", 4, 1)),
        }.items():
            broker.send("db.public.t", first)
            assert not happens(lambda id=id: outcome(client, "SELECT id FROM t") != [(id - 1,)], 2), "one half was written alone"
            broker.send("db.public.t", second)
            expect_ids(client, id, table="t WHERE note = 'large'")


@case
def a_gap_or_another_history_stops_the_source():
    with Broker() as broker, Cluster() as cluster:
        client = cluster.connect()
        broker.create("db.public.t")
        client.execute(f"{TABLE}; {create(broker.address)}")
        until(lambda: state(client)[0] == "following")
        client.execute("ALTER SOURCE s PAUSE")
        broker.send("db.public.t", *map(change, range(4)))
        broker.manage("delete_records", TopicPartition("db.public.t", 0, 2))
        client.execute("ALTER SOURCE s RESUME")
        skip(client, expect_failure(client, "offset 0 to 1", "deleted"))
        expect_ids(client, 2, 3)

        [log] = (broker.dir / "data/db.public.t-0").glob("*.log")
        shutil.copy(log, broker.dir / "older")
        broker.send("db.public.t", change(4), change(5))
        expect_ids(client, 2, 3, 4, 5)
        client.execute("ALTER SOURCE s PAUSE")
        broker.kill()
        shutil.copy(broker.dir / "older", log)
        broker.start()
        broker.send("db.public.t", *map(change, (6, 7, 8)))
        client.execute("ALTER SOURCE s RESUME")
        expect_failure(client, "lost its records from offset 4", "RECOPY")
        client.execute("ALTER SOURCE s RECOPY TABLE t")
        expect_ids(client, 2, 3, 6, 7, 8)

        broker.manage("delete_topics", "db.public.t")
        broker.create("db.public.t")
        broker.send("db.public.t", *map(change, range(10, 30)))
        expect_failure(client, "made again")
        expect_ids(client, 2, 3, 6, 7, 8)
        client.execute("ALTER SOURCE s RECOPY TABLE t")
        expect_ids(client, *range(10, 30))


@case
def tls_and_scram_let_in_only_the_right_password():
    with tempfile.TemporaryDirectory() as certs, tempfile.TemporaryDirectory() as strangers:
        for folder in certs, strangers:
            subprocess.run([SILT, "certs", "--dir", folder], check=True, capture_output=True)
        with Broker(certs=certs, password=PASSWORD) as broker, Cluster() as cluster:
            client = cluster.connect()
            broker.create("db.public.t")
            checked = f"{broker.secure}?sslmode=verify-full&sslrootcert={certs}/ca.crt"
            client.execute(TABLE)
            for address, word in {
                f"kafka://user512:hunter3@{checked}": "SaslAuthenticationFailed",
                f"kafka://user512:{SPELLED}@{checked.replace(certs, strangers)}": "certificate",
                f"kafka://user512:{SPELLED}@{broker.address}?sslmode=require": "with TLS",
                f"user512:{SPELLED}@{checked}": "must have the form",
                checked: "login",
            }.items():
                said = refusal(client, create(address))
                assert word in said and "hunter" not in said, f"{address}: {said}"
            client.execute(create(f"kafka://user512:{SPELLED}@{checked}"))
            others = f"user256:{SPELLED}@{broker.secure}", f"plain:{SPELLED}@{checked}&sasl_mechanism=PLAIN"
            for id, address in enumerate([None, *others]):
                if address:
                    client.execute(f"ALTER SOURCE s CONNECTION 'kafka://{address}'")
                broker.send("db.public.t", change(id))
                expect_ids(client, *range(id + 1))
            found = subprocess.run(["grep", "-rl", "hunter", cluster.dir], capture_output=True, text=True, check=False).stdout
            assert not found, f"the password is in {found}"


@case
def tables_are_made_refused_or_shared():
    with Broker() as broker, Cluster() as cluster:
        client = cluster.connect()
        client.execute("CREATE TABLE other_key (id int, n int PRIMARY KEY); CREATE TABLE no_key (id int)")
        wrong = {"bare": change(1), "other_key": change(1), "no_key": change(1), "keyless": with_schema(1) | {"key": None}}
        for topic, record in wrong.items():
            broker.send(topic, record)
        said = refusal(client, create(broker.address, ", ".join(map(repr, [*wrong, "absent"]))))
        for words in "no schemas", "is (n)", "must have a primary key", "no usable key", "'absent': it does not exist":
            assert words in said, f"{words} is not in: {said}"
        assert "absent" not in broker.producer().list_topics(timeout=60).topics, "Silt has made a topic"

        for shard in "s", "us":
            broker.create(f"{shard}.public.t", 2)
            client.execute(create(broker.address, f"'{shard}.public.t'", shard) + " WITH (shard_column = 'db')")
        broker.send("s.public.t", with_schema(1), with_schema(2))
        broker.send("us.public.t", with_schema(1))
        expect_ids(client, 1, 1, 2)
        assert outcome(client, "DELETE FROM t") == "55000", "anyone may write to the table"
        assert "is fed by" in refusal(client, create(broker.address, "'us.public.t'", "third")), "a source that is no shard may feed it"
        broker.manage("delete_records", *(TopicPartition("s.public.t", partition, -1) for partition in (0, 1)))
        broker.send("s.public.t", with_schema(3))
        client.execute("ALTER SOURCE s RECOPY TABLE t")
        expect_ids(client, 1, 3)
        broker.send("later", with_schema(5))
        client.execute("ALTER SOURCE s ADD TOPIC 'later'")
        expect_ids(client, 5, table="later")
        client.execute("DROP SOURCE s; DROP SOURCE us")
        assert happens(lambda: outcome(client, "SELECT * FROM silt.sources") == [], 60), "the sources have not gone"
        assert outcome(client, "DELETE FROM t") == "DELETE 2", "the table has not become an ordinary one"


@case
def offsets_outlast_a_paused_node_and_a_lost_broker():
    with Broker() as broker, Broker(1) as second, Cluster() as cluster:
        client = cluster.connect()
        until(lambda: len(broker.producer().list_topics(timeout=60).brokers) == 2)
        broker.create("db.public.t", 4, replicas=2)
        client.execute(f"{TABLE}; {create(f'{second.address}, {broker.address}')}")
        producer = broker.producer()

        def expect_round(n):
            broker.send("db.public.t", *(change(id, "u", n=n) for id in range(100)), producer=producer)
            assert happens(lambda: outcome(client, "SELECT n, count(*) FROM t GROUP BY n") == [(n, 100)], 120), f"round {n}: {state(client)}"

        def position():
            return outcome(client, "SELECT sequence FROM silt.sources")[0][0]

        until(lambda: state(client)[0] == "following")
        first = position()
        expect_round(1)
        [(owner,)] = outcome(client, "SELECT node FROM silt.sources")
        at, paused = next((at, node) for at, node in enumerate(cluster.nodes("query")) if node["name"] == owner)
        client = cluster.connect(1 - at)
        cluster.signal(paused, signal.SIGSTOP)
        expect_round(2)
        expect_round(3)
        cluster.signal(paused, signal.SIGCONT)
        assert not happens(lambda: outcome(client, "SELECT min(n) FROM t") == [(2,)], 3), "the former owner has written old records"
        second.kill()
        expect_round(4)
        assert (position() - first, copied(client)) == (400, 0), "a record was taken twice"
        broker.manage("create_partitions", NewPartitions("db.public.t", 5, [[0, 1]]))
        broker.send("db.public.t", change(100) | {"partition": 4})
        expect_ids(client, *range(101))


@case
def a_backup_has_the_offsets():
    with Broker() as broker, Cluster() as original, tempfile.TemporaryDirectory() as backup, contextlib.ExitStack() as stack:
        client = original.connect()
        broker.create("db.public.t")
        broker.send("db.public.t", change(1))
        client.execute(f"{TABLE}; {create(broker.address)}")
        until(lambda: state(client)[0] == "following")
        original.silt("backup", "--to", backup)
        broker.manage("delete_records", TopicPartition("db.public.t", 0, 1))
        broker.send("db.public.t", change(2))
        stack.push(twin := Cluster())
        twin.silt("restore", "--from", backup, *twin.options)
        second = twin.connect()
        assert happens(lambda: state(second)[0] == "paused", 60), state(second)
        second.execute("ALTER SOURCE s RESUME")
        for either in client, second:
            expect_ids(either, 1, 2)
