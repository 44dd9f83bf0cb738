"""A source follows what a real Debezium writes to a real Kafka."""

import json
import pathlib
import random
import threading

from harness import Cluster, case, happens, outcome, until
from kafka import Broker, Connect
from source_mysql import PORT, Mysql
from sources import KINDS, PASSWORD, Origin, expect_mirror, refusal, state
from topic_answers import answer

LARGE = "(SELECT {} FROM generate_series(1, 1500) x)"
LARGE_TEXT = "(SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 200))"
NO_SCHEMAS = {f"{part}.converter{name}": value for part in ("key", "value") for name, value in
              (("", "org.apache.kafka.connect.json.JsonConverter"), (".schemas.enable", "false"))}  # fmt: skip


def follow(client, broker, topics, name="s", options=""):
    """Debezium makes each topic in its own time."""
    create = f"CREATE SOURCE {name} FROM KAFKA '{broker.address}' TOPICS ({', '.join(map(repr, topics))}) FORMAT DEBEZIUM {options}"
    said = []
    assert happens(lambda: said.append(refusal(client, create)) or not said[-1], 120), said[-1]


@case
def every_type_arrives_with_schemas_and_without():
    # Debezium itself changes these, and drops a plain NUMERIC's trailing zeros and its NaN.
    kinds = {kind: texts for kind, texts in KINDS.items() if kind not in ("timetz", "numeric(5,-2)")}
    kinds |= {
        "numeric": ["-1.5", "1e60", "0.001"],
        "timestamp(6)": ["infinity", "1500-01-02 03:04:05.000006", "1970-01-02"],
        "timestamptz": [*KINDS["timestamptz"], "-infinity", "0044-03-15 01:00+00 BC", "12000-01-01"],
        "time(3)": ["01:02:03.004"],
        "date[]": ["{2020-01-02,NULL}"],
        "bytea[]": ['{"\\\\x00ff"}'],
    }
    without = {kind: kind for kind in kinds if kind != "numeric(60,3)"} | {"inet": "text", "mood": "text", "positive": "int"}
    with Origin() as origin, Broker() as broker, Connect(broker) as connect, Cluster() as cluster:
        owner, client = origin.owner(), cluster.connect()
        owner.execute("CREATE TYPE mood AS ENUM ('glad'); CREATE DOMAIN positive AS int")

        def create(connection, table, types):
            connection.execute(f"CREATE TABLE {table} ({', '.join(f'c{at} {ty}' for at, ty in enumerate(types))}, id serial PRIMARY KEY)")

        def insert():
            for table, own in ("typed", kinds), ("bare", without):
                for at, kind in enumerate(own):
                    owner.cursor().executemany(f"INSERT INTO {table} (c{at}) VALUES (%s)", [[text] for text in kinds[kind]])

        kinds["bit(10)"] = ["1000000011"]
        create(owner, "typed", kinds)
        create(owner, "bare", without)
        create(client, "bare", without.values())
        insert()
        connect.capture(origin, "a", {"table.include.list": "public.typed"})
        connect.capture(origin, "b", {"table.include.list": "public.bare", "producer.override.compression.type": "snappy", **NO_SCHEMAS})
        follow(client, broker, ["a.public.typed", "b.public.bare"])
        expect_mirror(client, owner, "typed", "bare")
        insert()
        owner.execute("DELETE FROM typed WHERE id = 1; DELETE FROM bare WHERE id = 1")
        expect_mirror(client, owner, "typed", "bare")
        client.execute("ALTER SOURCE s RECOPY TABLE bare")
        assert happens(lambda: state(client) == ("following", None), 60), state(client)
        expect_mirror(client, owner, "bare")


@case
def a_shop_is_followed_through_large_values_and_ddl():
    script = (pathlib.Path(__file__).parents[1] / "postgres_sources/mirrored_shop.sql").read_text().replace("100000", "1000").replace("20000", "200")
    tables = "players", "products", "order_lines", "bans", "big"
    large = {
        "text": "string_agg(md5(x::text), '')",
        "bytea": "string_agg(md5(x::text), '')::bytea",
        "jsonb": "jsonb_agg(md5(x::text))",
        "text[]": "array_agg(md5(x::text))",
        "int8[]": "array_agg(hashint4(x)::int8)",
        "uuid[]": "array_agg(md5(x::text)::uuid)",
    }
    with Origin() as origin, Broker() as broker, Connect(broker) as connect, Cluster() as cluster:
        owner, client = origin.owner(), cluster.connect()
        owner.execute(script)
        owner.execute(f"CREATE TABLE big (id int PRIMARY KEY, n int, {', '.join(f'c{at} {ty}' for at, ty in enumerate(large))}, f float8[])")
        fill = f"INSERT INTO big SELECT 1, 0, {', '.join(map(LARGE.format, large.values()))}"
        owner.execute(fill)
        connect.capture(origin, "shop", {"producer.override.compression.type": "lz4"})
        follow(client, broker, [f"shop.public.{table}" for table in tables], options="WITH (new_columns = 'as_told')")
        until(lambda: not refusal(client, "ALTER SOURCE s ADD TABLE orders"))
        expect_mirror(client, owner, *tables, "(SELECT id, state, trim_scale(total), trim_scale(fx) AS fx, receipt, created_at FROM orders) v")
        client.execute("CREATE VIEW prices AS SELECT id, price FROM products")
        for step in (
            "UPDATE big SET n = 1; UPDATE players SET born = born + 1 WHERE id < 50; DELETE FROM orders WHERE id % 7 = 0",
            "UPDATE big SET id = id + 1;" * 12 + "UPDATE order_lines SET line = 2",
            f"{fill}; UPDATE big SET c0 = {LARGE_TEXT} WHERE id = 1; UPDATE big SET id = -id; UPDATE big SET id = 14 + id",
            "ALTER TABLE products ADD stock int DEFAULT 7, ALTER price TYPE numeric(14, 2); UPDATE products SET stock = NULL, price = 1e11 WHERE id < 9",
            "INSERT INTO bans SELECT generate_series(10, 99); TRUNCATE bans; INSERT INTO bans SELECT generate_series(90, 120)",
        ):
            owner.execute(step)
            expect_mirror(client, owner, *tables)
        for table in "big", "products", "bans":
            client.execute(f"ALTER SOURCE s RECOPY TABLE {table}")
        assert outcome(client, "SELECT count(*) FROM prices") == [(200,)], "the old rows are not served during a new copy"
        assert happens(lambda: state(client) == ("following", None), 90), state(client)
        expect_mirror(client, owner, *tables)
        assert outcome(client, "SELECT max(price) = 1e11 FROM prices") == [(True,)], "a view has not followed"

        owner.execute(f"UPDATE big SET f = {LARGE.format('array_agg(random())')} WHERE id = 1; UPDATE big SET n = 2 WHERE id = 1")
        assert happens(lambda: state(client)[0] == "failed", 60), "a large array of floats became null in silence"
        assert "big.f" in state(client)[1] and "REPLICA IDENTITY FULL" in state(client)[1], state(client)


@case
def a_snapshot_of_some_rows_removes_no_others():
    with Origin() as origin, Broker() as broker, Connect(broker) as connect, Cluster() as cluster:
        owner, client = origin.owner(), cluster.connect()
        owner.execute("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 9), 0")
        owner.execute("CREATE TABLE signals (id text PRIMARY KEY, type text, data text)")
        connect.capture(origin, "a", {"signal.data.collection": "public.signals"})
        follow(client, broker, ["a.public.t"])
        expect_mirror(client, owner, "t")
        for kind in "blocking", "incremental":
            owner.execute("ALTER TABLE t ALTER n TYPE int USING n + (id = 1)::int")
            asked = {"type": kind, "data-collections": ["public.t"]}
            condition = {"data-collection": "public.t", "filter": "SELECT * FROM t WHERE " * (kind == "blocking") + "id = 1"}
            owner.execute("INSERT INTO signals VALUES (%s, 'execute-snapshot', %s)", [kind, json.dumps(asked | {"additional-conditions": [condition]})])
            if kind == "blocking":
                answer(client, "MERGE_SNAPSHOT")
            expect_mirror(client, owner, "t")


@case
def mariadbs_records_are_followed_too():
    with Mysql() as origin, Broker() as broker, Connect(broker) as connect, Cluster() as cluster:
        client = cluster.connect()
        origin.ask("""GRANT ALL ON *.* TO feeder;
            CREATE TABLE t (id int, day date, at datetime, span time, price decimal(9, 2), mood enum('a', 'b'), note text, PRIMARY KEY (day, id));
            INSERT INTO t VALUES (1, '2020-01-02', '2020-01-02 03:04:05', '-100:00:01', -1.5, 'b', 'é')""")
        connect.capture_mariadb(PORT, PASSWORD, "m")
        follow(client, broker, ["m.shop.t"])
        for step in "INSERT INTO t SELECT 2, day, at, span, price, mood, note FROM t", "UPDATE t SET id = id + 5", "DELETE FROM t WHERE id = 6":
            origin.ask(step)
            origin.expect_mirror(client, "t")


@case
def mariadbs_truncates_and_repeats_take_effect_once():
    with Mysql() as origin, Broker() as broker, Connect(broker) as connect, Cluster() as cluster:
        client = cluster.connect()
        settings = {"skipped.operations": "none", "schema.history.internal": "io.debezium.storage.kafka.history.KafkaSchemaHistory"}
        settings |= {"schema.history.internal.kafka.bootstrap.servers": broker.address, "schema.history.internal.kafka.topic": "history"}
        origin.ask("GRANT ALL ON *.* TO feeder; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT seq FROM seq_1_to_20")
        connect.capture_mariadb(PORT, PASSWORD, "m", settings)
        follow(client, broker, ["m.shop.t"])
        origin.ask("INSERT INTO t VALUES (21)")
        origin.expect_mirror(client, "t")
        connect.ask("POST", "connectors/m/tasks/0/restart")
        origin.ask("INSERT INTO t VALUES (22); TRUNCATE t; INSERT INTO t SELECT seq FROM seq_30_to_9000; DELETE FROM t WHERE id > 50")
        # Without a gap, the table would have these same rows early in the first insert, and Connect might be killed then.
        origin.ask("INSERT INTO t SELECT seq FROM seq_52_to_71")
        origin.expect_mirror(client, "t")
        connect.kill()
        connect.start()
        connect.capture_mariadb(PORT, PASSWORD, "m", settings)
        origin.ask("INSERT INTO t VALUES (0)")

        def has_caught_up():
            [(count, least)] = outcome(client, "SELECT count(*) FILTER (WHERE id > 0), min(id) FROM t")
            assert count == 41, f"the table went back to {count} rows"
            return least == 0

        assert happens(has_caught_up, 120), state(client)


@case
def nothing_is_lost_when_debezium_kafka_or_silt_crashes():
    # Connect saves its position seldom, so after a crash it sends much again.
    with Origin() as origin, Broker() as broker, Connect(broker, **{"offset.flush.interval.ms": 3_600_000}) as connect, Cluster() as cluster:
        owner, client, stop = origin.owner(), cluster.connect(), threading.Event()
        owner.execute("CREATE TABLE t (id bigserial PRIMARY KEY, n int, note text); CREATE TABLE brief (LIKE t INCLUDING ALL)")
        owner.execute("CREATE TABLE marks (id serial PRIMARY KEY); INSERT INTO marks DEFAULT VALUES")
        owner.execute(f"INSERT INTO t (n, note) SELECT 0, {LARGE_TEXT}; INSERT INTO brief (n, note) SELECT 0, {LARGE_TEXT};" * 30)
        connect.capture(origin, "a")
        follow(client, broker, ["a.public.t", "a.public.brief", "a.public.marks"])

        def write():
            with origin.owner() as writer:
                while not stop.wait(0.02):
                    one = f"id = (SELECT id FROM t ORDER BY note LIMIT 1 OFFSET {int(random.random() ** 3 * 30)})"
                    change = random.choice(["n = n + 1"] * 5 + ["id = -abs(id)", f"note = {LARGE_TEXT}"])
                    writer.execute(f"""UPDATE t SET {change} WHERE {one}; INSERT INTO brief (n, note) SELECT 0, {LARGE_TEXT};
                        UPDATE brief SET n = 1 WHERE id = (SELECT min(id) FROM brief); DELETE FROM brief WHERE n = 1""")

        def expect_progress():
            owner.execute("INSERT INTO marks DEFAULT VALUES")
            expect_mirror(client, owner, "marks")

        expect_progress()
        connect.ask("POST", "connectors/a/tasks/0/restart")
        writer = threading.Thread(target=write)
        writer.start()
        try:
            expect_progress()
            for role in "query", "log":
                cluster.kill(*cluster.nodes(role))
                cluster.up()
                client = cluster.connect()
                expect_progress()
            broker.kill()
            broker.start()
            expect_progress()
            connect.kill()
            connect.start()
            connect.capture(origin, "a")
            expect_progress()
        finally:
            stop.set()
            writer.join(60)
        expect_mirror(client, owner, "(SELECT id, n, md5(note) FROM t) v", "(SELECT id, n, md5(note) FROM brief) v")
