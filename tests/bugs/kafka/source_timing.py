"""Times sources from Kafka and MariaDB, and Debezium's sink, with the servers of the cases, and checks their rows.

    SILT=target/release/silt unshare --net sh -c 'ip link set lo up; tests/bugs/python tests/bugs/kafka/source_timing.py RUN ROWS'

kafka   reads what Debezium wrote of so many orders, in turn with librdkafka, which only fetches it. Then it times single records
mysql   copies so many orders, follows backlogs of their changes, and times single rows
sink    has the JDBC sink upsert them into Silt and into PostgreSQL in turn. PLUGINS names a folder that has the folder of its jars
"""

import json
import os
import pathlib
import random
import sys
import time

from confluent_kafka import Consumer, TopicPartition

import kafka
from harness import Cluster, Postgres, outcome
from kafka import Broker, Connect
from source_debezium import NO_SCHEMAS, follow
from source_kafka import change
from source_mysql import URL, Mysql
from sources import Origin

ORDERS = """CREATE TABLE orders (id bigint PRIMARY KEY, player bigint, state varchar(9), total decimal(12, 2), quantity int, country char(2),
    created_at timestamp(6), note text)"""
SUMS = "SELECT count(*), sum(total), sum(id * quantity) FROM orders"


def seconds_until(condition, pause=0.02):
    began = time.monotonic()
    while not condition():
        if time.monotonic() > began + 600:
            raise TimeoutError
        time.sleep(pause)
    return time.monotonic() - began


def cpu_seconds(cluster):
    ticks = (pathlib.Path(f"/proc/{node['pid']}/stat").read_text().split()[13:15] for node in cluster.nodes("query"))
    return sum(int(part) for both in ticks for part in both) / os.sysconf("SC_CLK_TCK")


def timed(cluster, client, statement, done):
    cpu, began = cpu_seconds(cluster), time.monotonic()
    client.execute(statement)
    seconds_until(lambda: outcome(client, done) == [(True,)], 0.05)
    return f"Silt {time.monotonic() - began:.2f} s, with {cpu_seconds(cluster) - cpu:.1f} s of its query nodes' CPU"


def delays(client, write):
    found = []
    for id in range(1000, 1500):
        write(id)
        found.append(seconds_until(lambda id=id: outcome(client, f"SELECT id FROM probe WHERE id = {id}") == [(id,)], 0.001))
    found.sort()
    print(f"delay p50 {1000 * found[250]:.0f} ms, p99 {1000 * found[495]:.0f} ms")


def fill(origin, rows):
    origin.ask(f"""{ORDERS}; INSERT INTO orders SELECT g, random() ^ 4 * 1e6, (ARRAY['paid', 'shipped'])[1 + g % 2], random() * 1e3, g % 5, 'NL',
        now() - random() * interval '99 days', md5(random()::text) FROM generate_series(1, {rows}) g""")


def written(broker, topic, rows):
    """Waits for Debezium, and returns a consumer at the topic's beginning."""
    consumer = Consumer({"bootstrap.servers": broker.address, "group.id": "peer", "enable.auto.commit": False, "fetch.queue.backoff.ms": 1})
    partitions = [TopicPartition(topic, number, 0) for number in range(3)]
    seconds_until(lambda: sum(consumer.get_watermark_offsets(it, 60)[1] for it in partitions) >= rows, 0.2)
    consumer.assign(partitions)
    return consumer


def time_kafka(rows):
    forms = {"schemas": {}, "lz4": {"producer.override.compression.type": "lz4"}, "bare": NO_SCHEMAS}
    with Origin() as origin, Broker() as broker, Connect(broker) as connect, Cluster() as cluster:
        client = cluster.connect()
        fill(origin, rows)
        for form, settings in forms.items():
            broker.create(topic := f"{form}.public.orders", 3)
            began = time.monotonic()
            connect.capture(origin, form, settings)
            written(broker, topic, rows).close()
            size = sum(it.stat().st_size for it in broker.dir.glob(f"data/{topic}*/*.log"))
            print(f"{form}: Debezium wrote {size // rows} bytes a record, in {time.monotonic() - began:.1f} s")
            for _ in range(3):
                consumer, left = written(broker, topic, rows), rows
                began = time.monotonic()
                while left:
                    left -= len(consumer.consume(min(left, 1000), 60))
                peer = time.monotonic() - began
                consumer.close()
                client.execute(ORDERS if form == "bare" else "SELECT 1")
                create = f"CREATE SOURCE s FROM KAFKA '{broker.address}' TOPICS ('{topic}') FORMAT DEBEZIUM"
                print(f"  librdkafka {peer:.2f} s,", timed(cluster, client, create, "SELECT bool_or(state = 'following') FROM silt.sources"))
                assert outcome(client, SUMS) == origin.ask(SUMS)
                client.execute("DROP SOURCE s; DROP TABLE orders")
            connect.ask("DELETE", f"connectors/{form}")
        broker.create("probe")
        client.execute("CREATE TABLE probe (id int PRIMARY KEY)")
        follow(client, broker, ["probe"])
        producer = broker.producer()
        delays(client, lambda id: broker.send("probe", change(id), producer=producer))


def time_mysql(rows):
    with Mysql("--innodb-buffer-pool-size=2G", "--innodb-flush-log-at-trx-commit=0") as origin, Cluster() as cluster:
        client = cluster.connect()
        origin.ask(f"""{ORDERS}; CREATE TABLE probe (id int PRIMARY KEY); SET sql_log_bin = 0;
            INSERT INTO orders SELECT seq, pow(rand(), 4) * 1e6, 'paid', rand() * 1e3, seq % 5, 'NL', now(6), md5(rand()) FROM seq_1_to_{rows};
            ANALYZE TABLE orders""")
        print("the copy:", timed(cluster, client, f"CREATE SOURCE s FROM MYSQL '{URL}' FOR ALL TABLES", "SELECT state = 'following' FROM silt.sources"))
        for run, (count, size) in enumerate([(min(rows, 100_000), 1), (min(rows // 1000, 500), 1000)] * 3):
            client.execute("ALTER SOURCE s PAUSE")
            firsts, began = (int(random.random() ** 4 * (rows - size)) + 1 for _ in range(count)), time.monotonic()
            origin.ask("".join(f"UPDATE orders SET quantity = quantity + 1 WHERE id BETWEEN {first} AND {first + size - 1};\n" for first in firsts))
            origin.ask(f"INSERT INTO probe VALUES ({run})")
            print(f"{count} updates of {size} rows: MariaDB {time.monotonic() - began:.2f} s,", end=" ")
            print(timed(cluster, client, "ALTER SOURCE s RESUME", f"SELECT true FROM probe WHERE id = {run}"))
            origin.expect_mirror(client, f"({SUMS.replace('(total)', '(total) AS total')}) v")
        delays(client, lambda id: origin.ask(f"INSERT INTO probe VALUES ({id})"))


def time_sink(rows):
    plugins = {"plugin.path": os.environ["PLUGINS"]}
    with Origin() as origin, Postgres() as peer, Broker() as broker, Connect(broker, **plugins) as connect, Cluster() as cluster:
        fill(origin, rows)
        broker.create("a.public.orders", 3)
        connect.capture(origin, "a")
        written(broker, "a.public.orders", rows).close()
        for run, (name, client) in enumerate([("PostgreSQL", peer.connect()), ("Silt", cluster.connect())] * 3):
            sink = {"connector.class": "io.debezium.connector.jdbc.JdbcSinkConnector", "topics": "a.public.orders"}
            sink |= {"connection.url": f"jdbc:postgresql://127.0.0.1:{client.info.port}/{client.info.dbname}{os.environ.get('JDBC_OPTIONS', '')}"}
            sink |= {"connection.username": "silt", "connection.password": "unused", "collection.name.format": "orders"}
            sink |= {"insert.mode": "upsert", "primary.key.mode": "record_key", "delete.enabled": "true", "schema.evolution": "basic"}
            connect.add(f"sink{run}", sink | json.loads(os.environ.get("SINK_OPTIONS", "{}")))

            def count(client=client):
                found = outcome(client, "SELECT count(*) FROM orders")
                return found[0][0] if isinstance(found, list) else 0

            seconds_until(count)
            first = count()
            print(f"{name}: {(rows - first) / seconds_until(lambda count=count: count() == rows, 0.05):.0f} rows a second")
            assert outcome(client, SUMS) == origin.ask(SUMS)
            connect.ask("DELETE", f"connectors/sink{run}")
            client.execute("DROP TABLE orders")


if __name__ == "__main__":
    kafka.JAVA = tuple(word for word in kafka.JAVA if word != "-XX:TieredStopAtLevel=1")
    {"kafka": time_kafka, "mysql": time_mysql, "sink": time_sink}[sys.argv[1]](int(sys.argv[2]))
