"""A materialized view equals a scan of its table, and shows a role nothing that it could not read."""

import concurrent.futures
import random
import signal
import time

import psycopg

from harness import Cluster, case, happens, outcome, until

TABLES = {"plain": "order_by = 'at', tablets = 2", "versioned": "version_column = 'v'"}
QUERIES = [
    "SELECT g, count(*) AS n, count(x) AS c, sum(x) AS s, avg(x) AS a, sum(id) AS ids, sum(v) AS vs FROM {} GROUP BY g",
    "SELECT count(*) AS n, min(w) AS lo, max(at) AS hi, count(DISTINCT w) AS d, sum(x) FILTER (WHERE g > 2) AS s FROM {}",
    "SELECT w, date_trunc('day', at) AS day, count(*) AS n, max(id) AS top FROM {} WHERE g <> 1 GROUP BY 1, 2",
]
VIEWS = [f"{table}_{at}" for table in TABLES for at in range(len(QUERIES))]


def texts(client, query):
    """As the server spells them, so that a scale counts."""
    result = client.execute(query).pgresult
    return sorted(([result.get_value(row, at) for at in range(result.nfields)] for row in range(result.ntuples)), key=repr)


def random_write(chance):
    table, first = chance.choice(list(TABLES)), int(3000 * chance.random() ** 3)
    last, salt = first + chance.choice([0, 3, 40, 400]), chance.randrange(1000)
    made_up = f"""INSERT INTO {table} (id, v, g, x, w, at)
        SELECT i, (i + {salt}) % 50, nullif((i + {salt}) % 7, 0), round(nullif((i * {salt}) % 11, 3) / 7.0, {salt % 4}),
            nullif('w' || (i + {salt}) % 5, 'w0'), '2020-01-01Z'::timestamptz + (i + {salt}) % 90 * interval '1 hour'
        FROM generate_series({first}, {last}) i"""
    delete = f"DELETE FROM {table} WHERE id BETWEEN {first} AND {last}"
    writes = {
        made_up: 40,
        f"{made_up} ON CONFLICT (id) DO UPDATE SET x = EXCLUDED.x, v = EXCLUDED.v": 20,
        f"UPDATE {table} SET g = g + 1, x = x + 0.001 WHERE id BETWEEN {first} AND {last}": 15,
        delete: 15,
        f"{delete}; {made_up}": 5,
        "CHECKPOINT": 3,
        f"TRUNCATE {table}; {made_up}": 0.3,
        f"ALTER TABLE {table} ADD COLUMN extra INT DEFAULT 1": 0.1,
        f"ALTER TABLE {table} DROP COLUMN extra": 0.1,
    }
    return chance.choices(list(writes), list(writes.values()))[0]


def compare(client, chance):
    """Returns the views that differ from their scans in one snapshot, which is sometimes an old one."""
    with client.transaction():
        client.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ READ ONLY")
        client.execute(f"SET LOCAL TimeZone = '{chance.choice(['UTC', 'UTC', 'Asia/Kolkata'])}'")
        client.execute("SELECT count(*) FROM plain")
        time.sleep(chance.choice([0, 0, 0, 2]))
        kept = {view: texts(client, f"SELECT * FROM {view}") for view in VIEWS}
        client.execute("SET LOCAL silt.reuse_aggregates = off")
        scanned = {view: texts(client, f"SELECT * FROM {view}") for view in VIEWS}
    return [(view, kept[view], scanned[view]) for view in VIEWS if kept[view] != scanned[view]]


@case
def a_view_equals_its_scan_while_nodes_fail(seconds=40):
    settings = "fold.split_rows=500,fold.checkpoint_interval=3s"
    with Cluster("--query-nodes", 2, "--set", settings) as cluster, concurrent.futures.ThreadPoolExecutor(5) as pool:
        admin, addresses = cluster.connect(), [node["sql"] for node in cluster.nodes("query")]
        for table, options in TABLES.items():
            columns = "id BIGINT PRIMARY KEY, v BIGINT NOT NULL, g INT, x NUMERIC, w TEXT, at TIMESTAMPTZ"
            admin.execute(f"CREATE TABLE {table} ({columns}) WITH ({options})")
            for at, query in enumerate(QUERIES):
                admin.execute(f"CREATE MATERIALIZED VIEW {table}_{at} AS {query.format(table)}")
        deadline = time.monotonic() + seconds

        def repeat(seed, step):
            chance, results = random.Random(seed), []
            while time.monotonic() < deadline:
                try:
                    with psycopg.connect(f"postgresql://silt@{addresses[seed % 2]}/silt", autocommit=True) as client:
                        while time.monotonic() < deadline:
                            results.append(step(client, chance))
                except psycopg.Error as error:
                    assert not (error.sqlstate or "").startswith("XX"), f"an internal error: {error}"
                    time.sleep(0.1)
            return results

        writers = [pool.submit(repeat, seed, lambda it, chance: it.execute(random_write(chance))) for seed in range(3)]
        readers = [pool.submit(repeat, seed, compare) for seed in range(2)]
        chance = random.Random(0)
        while time.monotonic() < deadline - 8:
            time.sleep(3)
            node = chance.choice([*cluster.nodes("delta"), cluster.leader(), cluster.nodes("query")[1]])
            if chance.random() < 0.6:
                cluster.kill(node)
                cluster.up()
            else:
                cluster.signal(node, signal.SIGSTOP)
                time.sleep(3)
                cluster.signal(node, signal.SIGCONT)
        written, compared = ([each for it in group for each in it.result()] for group in (writers, readers))
        wrong = [differences for differences in compared if differences]
        assert not wrong, f"{len(wrong)} of {len(compared)} snapshots differ, such as {wrong[0][0]!s:.2000}"
        [(uses,)] = outcome(admin, "SELECT sum(uses) FROM silt.rollups")
        print(f"{len(written)} writes, {len(compared)} snapshots, {uses} uses of rollups on one node")
        assert written and uses


@case
def an_old_snapshot_shows_no_reason_from_a_table_that_the_role_cannot_read():
    with Cluster("--query-nodes", 1) as cluster:
        admin = cluster.connect()
        admin.execute("CREATE TABLE secrets (id INT PRIMARY KEY, word TEXT); INSERT INTO secrets VALUES (1, 'swordfish')")
        admin.execute("CREATE ROLE ann LOGIN; GRANT CREATE ON SCHEMA public TO ann")
        ann, old = cluster.connect(user="ann"), cluster.connect(user="ann")
        assert outcome(ann, "SELECT * FROM secrets") == "42501"
        ann.execute("CREATE TABLE own (id INT PRIMARY KEY, word TEXT); CREATE VIEW words AS SELECT word FROM own")
        ann.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(word::int) AS s FROM words")
        until(lambda: outcome(ann, "SELECT state FROM silt.rollups") == [("ready",)])
        old.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT * FROM own")
        ann.execute("CREATE OR REPLACE VIEW words AS SELECT word FROM secrets")
        until(lambda: "swordfish" in str(outcome(admin, "SELECT reason FROM silt.rollups")))
        shown = outcome(old, "SELECT table_name, reason FROM silt.rollups")
        assert "swordfish" not in str(shown), f"she was shown {shown}"


@case
def a_reason_needs_the_use_of_its_tables_schema():
    with Cluster("--query-nodes", 1) as cluster:
        admin = cluster.connect()
        admin.execute("CREATE SCHEMA hidden; CREATE TABLE hidden.secrets (id INT PRIMARY KEY, word TEXT)")
        admin.execute("INSERT INTO hidden.secrets VALUES (1, 'swordfish')")
        admin.execute("CREATE ROLE ann LOGIN; GRANT SELECT ON hidden.secrets TO ann")
        admin.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(word::int) AS s FROM hidden.secrets")
        until(lambda: "swordfish" in str(outcome(admin, "SELECT reason FROM silt.rollups")))
        ann = cluster.connect(user="ann")
        assert outcome(ann, "SELECT * FROM hidden.secrets") == "42501"
        assert (shown := outcome(ann, "SELECT reason FROM silt.rollups")) == [], f"she was shown {shown}"
        admin.execute("GRANT USAGE ON SCHEMA hidden TO ann")
        assert "swordfish" in str(outcome(ann, "SELECT reason FROM silt.rollups")), "she may read the table, but not the reason"


@case
def a_view_that_no_row_can_pass_is_kept():
    with Cluster("--query-nodes", 1) as cluster:
        client = cluster.connect()
        client.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)")
        client.execute("CREATE MATERIALIZED VIEW nothing AS SELECT count(*) AS n, max(id) AS top FROM t WHERE 1 = 0")
        status = "SELECT state, reason FROM silt.rollups"
        assert happens(lambda: outcome(client, status) == [("ready", None)], 20), f"it is {outcome(client, status)}"
        client.execute("INSERT INTO t VALUES (2)")
        assert outcome(client, "SELECT * FROM nothing") == [(0, None)], "it has counted a row"


@case
def a_role_cannot_have_a_rollup_of_a_table_that_it_cannot_read():
    with Cluster("--query-nodes", 1) as cluster:
        admin = cluster.connect()
        admin.execute("CREATE TABLE t (id INT PRIMARY KEY); CREATE ROLE ann LOGIN; GRANT CREATE ON SCHEMA public TO ann")
        ann = cluster.connect(user="ann")
        made = outcome(ann, "CREATE MATERIALIZED VIEW hers AS SELECT id, count(*) AS n FROM t GROUP BY id")
        assert outcome(ann, "SELECT * FROM hers") in ("42501", "42P01")
        assert made == "42501", f"she got {made}, and a share of every node's memory for rollups"
