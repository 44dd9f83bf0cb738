"""A small question reads little, however it is spelled. Each answer is compared with PostgreSQL's."""

import random

from harness import Cluster, Postgres, at_the_end, case, until

ROWS = 1_200_000
BLOCKS = ROWS // 65536 + 1
TABLES = {
    # An order every 25 s of 2025. The key has nothing to do with the time.
    "orders": ("id BIGINT PRIMARY KEY, at TIMESTAMPTZ, cents INT", "at", "i * 7919 % 1200007, '2025-01-01Z'::timestamptz + i * interval '25 s', i % 1009"),
    "sales": ("id BIGINT PRIMARY KEY, at TIMESTAMP, cents INT", "at", "i, '2025-01-01'::timestamp + i * interval '25 s', i % 1009"),
    "lines": ("shop INT, line INT, cents INT, PRIMARY KEY (shop, line)", "shop", "i / 2000, i % 2000, i % 1009"),
    "items": ("shop INT, item INT, cents INT, PRIMARY KEY (shop, item)", "shop", "i / 3, i % 3, i % 1009"),
    "tickets": ("tenant UUID, id INT, cents INT, PRIMARY KEY (tenant, id)", "tenant", "md5((i % 300)::text)::uuid, i, i % 1009"),
    "visits": ("tenant INT, id INT, is_open BOOLEAN, cents INT, PRIMARY KEY (tenant, id)", "is_open", "i % 300, i, i % 7 = 0, i % 1009"),
    "players": ("id UUID PRIMARY KEY, level INT", "id", "md5(i::text)::uuid, i % 61"),
    "codes": ('id TEXT COLLATE "C" PRIMARY KEY, level INT', "id", "'a customer code ' || (10000000 + i), i % 61"),
}
TOTAL = "SELECT count(*), sum(cents) FROM "


class Pair:
    """The same tables in Silt and in PostgreSQL. Silt makes no rollups of its own, so each query is as if asked for the first time."""

    def __init__(self, *tables):
        self.cluster = at_the_end.enter_context(Cluster("--query-nodes", "1", "--set", "engine.auto_rollup_ratio=0,engine.threads=4"))
        self.db, self.judge = self.cluster.connect(), at_the_end.enter_context(Postgres()).connect()
        self.watcher = self.cluster.connect()
        # A few blocks are read for each thread and for each tablet. So the threads are fixed, and no tablet may split.
        self.db.execute("ALTER SYSTEM SET folding = off")
        for table in tables:
            columns, order, values = TABLES[table]
            plain = columns.replace(' COLLATE "C"', "")
            self.db.execute(f"CREATE TABLE {table} ({plain}) WITH (order_by = '{order}', tablets = 1)")
            self.judge.execute(f"CREATE UNLOGGED TABLE {table} ({columns})")
            self.run(f"INSERT INTO {table} SELECT {values} FROM generate_series(1, {ROWS}::bigint) i")
        self.db.execute("CHECKPOINT")
        self.db.execute("SET silt.reuse_aggregates = off")

    def run(self, *statements):
        for statement in statements:
            self.db.execute(statement)
            self.judge.execute(statement)

    def agrees(self, query):
        got, expected = (client.execute(query).fetchall() for client in (self.db, self.judge))
        assert got == expected, f"got {got[:3]}, but PostgreSQL gives {expected[:3]}: {query}"

    def columns_read(self, work):
        """How many columns of blocks are read for it, by its subqueries too."""
        so_far = "SELECT coalesce(sum(value), 0) FROM silt.metrics WHERE name IN ('silt_scan_cache_hits_total', 'silt_scan_cache_misses_total')"
        before = self.watcher.execute(so_far).fetchone()[0]
        work()
        return int(self.watcher.execute(so_far).fetchone()[0] - before)

    def layout(self):
        return self.watcher.execute("SELECT name, tablets, files FROM silt.tables").fetchall()

    def reads_little(self, *queries):
        """Each reads two columns, or reads one from both ends."""
        for query in queries:
            read = self.columns_read(lambda query=query: self.agrees(query))
            assert 0 < read <= BLOCKS + 3, f"it read {read} columns of blocks, and a column has {BLOCKS}, in {self.layout()}: {query}"


@case
def functions_of_a_time_prune_in_any_zone():
    pair = Pair("orders", "sales")
    for zone in ("UTC", "Europe/Berlin", "America/Havana"):
        pair.run(f"SET TimeZone = '{zone}'")
        pair.reads_little(
            TOTAL + "sales WHERE at >= TIMESTAMPTZ '2025-12-14 12:00Z' - interval '2 days'",
            TOTAL + "sales WHERE at::date IN ('2025-03-09', '2025-10-26')",
            TOTAL + "orders WHERE date_trunc('day', at) = '2025-03-30'",
            TOTAL + "orders WHERE date_trunc('month', at) > '2025-11-01'",
            TOTAL + "orders WHERE date(at) BETWEEN '2025-11-01' AND '2025-11-02'",
            TOTAL + "orders WHERE (at AT TIME ZONE 'Asia/Tokyo')::date = '2025-06-01'",
            TOTAL + "orders WHERE at + interval '1 month' < '2025-02-03'",
            TOTAL + "orders WHERE date_bin('15 minutes', at, '2020-01-01') = '2025-05-05 10:15'",
            TOTAL + "sales WHERE id / 1000 = 700",
        )
    pair.db.execute("RESET silt.reuse_aggregates")
    view = "SELECT (at AT TIME ZONE 'Europe/Madrid')::date AS day, sum(cents) FROM orders GROUP BY 1"
    pair.db.execute(f"CREATE MATERIALIZED VIEW v AS {view}")
    pair.judge.execute(f"CREATE VIEW v AS {view}")
    until(lambda: pair.db.execute("SELECT state FROM silt.rollups").fetchall() == [("ready",)], what="the rollup")
    pair.agrees("SELECT * FROM v ORDER BY 1")
    plan = " ".join(line for (line,) in pair.db.execute("EXPLAIN SELECT * FROM v ORDER BY 1"))
    assert "ScanExec" not in plan, f"a view that means the same in every zone was not used: {plan}"


@case
def the_ends_of_a_table_and_joined_ranges_read_little():
    pair = Pair("orders")
    pair.run(
        "CREATE TABLE offers (name TEXT PRIMARY KEY, opens TIMESTAMPTZ, closes TIMESTAMPTZ)",
        "INSERT INTO offers VALUES ('spring', '2025-03-10Z', '2025-03-11Z'), ('autumn', '2025-10-01Z', '2025-10-02Z'), ('open', NULL, NULL)",
    )
    queries = [
        TOTAL + "orders JOIN offers ON at >= opens AND at < closes",
        TOTAL + "orders JOIN offers ON at::date = opens::date WHERE name = 'spring'",
        TOTAL + "orders WHERE EXISTS (SELECT 1 FROM offers WHERE at BETWEEN opens AND closes)",
        "SELECT name, sum(cents) FROM offers LEFT JOIN orders ON at >= opens AND at < closes GROUP BY 1 ORDER BY 1",
        "WITH b AS (SELECT TIMESTAMPTZ '2025-12-12Z' AS since) " + TOTAL + "orders, b WHERE at >= since",
        "WITH b AS (SELECT max(at) - interval '1 day' AS since FROM orders) " + TOTAL + "orders, b WHERE at >= since",
        "SELECT min(at), max(at) FROM orders",
        "SELECT max(at) FROM orders WHERE cents = 7",
        "SELECT date_trunc('hour', at), max(cents) FROM orders GROUP BY 1 ORDER BY 1 DESC LIMIT 5",
        "SELECT at::date, cents % 2, count(*) FROM orders GROUP BY 1, 2 ORDER BY 1, 2 LIMIT 7 OFFSET 2",
    ]
    pair.reads_little(*queries)

    # What is kept from a query that read only one end must not answer for the whole table.
    pair.db.execute("SET silt.reuse_aggregates = always")
    for query in [*queries, "SELECT DISTINCT date_trunc('hour', at) FROM orders ORDER BY 1"] * 2:
        pair.agrees(query)

    # The rows at the ends die, and others come that are null, far away, or in the delta.
    draw = random.Random(62)
    for days in (3, 40):
        pair.run(
            f"DELETE FROM orders WHERE at > '2025-12-14Z'::timestamptz - interval '{days} days' AND cents > 0",
            f"DELETE FROM orders WHERE at < '2025-01-01Z'::timestamptz + interval '{days} hours'",
            f"UPDATE orders SET at = NULL WHERE id = {draw.randrange(ROWS)}",
            f"UPDATE orders SET at = at + interval '{draw.randrange(-200, 200)} days' WHERE id % 100003 = {draw.randrange(100003)}",
        )
        for query in queries:
            pair.agrees(query)
        pair.db.execute("CHECKPOINT")


@case
def a_page_in_order_of_a_uuid_or_a_text_reads_little():
    pair = Pair("players", "codes")
    queries = [
        "SELECT * FROM players WHERE id > '10000000-0000-0000-0000-000000000000' ORDER BY id LIMIT 50",
        "SELECT * FROM codes ORDER BY id DESC LIMIT 50",
        "SELECT * FROM codes WHERE id > 'a customer code 105' AND level = 3 ORDER BY id LIMIT 50",
        "SELECT min(id), max(id) FROM codes",
    ]
    pair.reads_little(*queries)
    pair.run("INSERT INTO codes VALUES ('', 3), ('a', 3), ('a customer code 1', 3), ('a customer code 2', 3), ('é', 3)")
    for query in [*queries, "SELECT * FROM codes ORDER BY id LIMIT 5"]:
        pair.agrees(query)


@case
def many_keys_cost_no_more_than_their_number():
    pair = Pair("lines", "orders")
    listed = ", ".join(str(divmod(i * 104729 % ROWS, 2000)) for i in range(1, 1501))
    query = TOTAL + f"lines WHERE (shop, line) IN ({listed}) AND cents > 5"
    pair.agrees(query)
    for form in (query, query.replace(") IN (", ") NOT IN (")):
        plan = " ".join(line for (line,) in pair.db.execute(f"EXPLAIN {form}"))
        assert "HashJoinExec" in plan, f"each row is tried against each pair: {plan[:300]}"

    pair.run("CREATE TABLE changes AS SELECT id FROM orders ORDER BY at DESC LIMIT 1100")
    merge = "MERGE INTO orders USING changes ON orders.id = changes.id WHEN MATCHED THEN UPDATE SET cents = 0"
    read = pair.columns_read(lambda: pair.run(merge))
    assert read < BLOCKS, f"1,100 recent keys read {read} columns of blocks"
    pair.agrees(TOTAL + "orders")

    # One stray order widens the span of the keys to the whole table.
    pair.run("CREATE TABLE shops AS SELECT i::int AS shop, i < 9 OR i = 599 AS is_open FROM generate_series(0, 599) i")
    pair.reads_little(TOTAL + "lines JOIN shops USING (shop) WHERE is_open")


@case
def a_filter_on_a_header_or_a_tenant_prunes_by_the_first_column_of_a_key():
    pair = Pair("items", "tickets", "visits", "codes")
    pair.run(
        "CREATE TABLE shops (shop INT PRIMARY KEY, size INT)",
        "INSERT INTO shops SELECT i, i % 5 FROM generate_series(0, 400000) i",
        "CREATE TABLE tenants (tenant INT PRIMARY KEY, uuid UUID, code TEXT, name TEXT)",
        """INSERT INTO tenants SELECT i, md5(i::text)::uuid, 'a customer code ' || (10000000 + i * 4000), 'tenant ' || i
           FROM generate_series(0, 299) i""",
    )
    queries = [
        TOTAL + "visits WHERE tenant = 7",
        TOTAL + "visits JOIN tenants USING (tenant) WHERE name = 'tenant 7'",
        TOTAL + "tickets JOIN tenants ON uuid = tickets.tenant WHERE name IN ('tenant 7', 'tenant 8')",
        TOTAL + "items JOIN shops USING (shop) WHERE shop / 1000 = 390 AND size > 1",
        TOTAL + "items WHERE shop IN (SELECT shop FROM shops WHERE shop - size > 399000)",
    ]
    pair.db.execute("CHECKPOINT")
    pair.reads_little(*queries[:4])

    # What is kept from a query that was pruned must not answer for other tenants, and rows in the delta are found too.
    queries.append("SELECT count(*), sum(level) FROM codes JOIN tenants ON id = code WHERE tenant < 40")
    pair.db.execute("SET silt.reuse_aggregates = always")
    for number in (200, 299):
        for query in queries * 2:
            pair.agrees(query)
        pair.run(
            f"UPDATE tenants SET name = 'tenant 7' WHERE tenant = {number}",
            f"INSERT INTO visits VALUES ({number}, 0, NULL, 5), (7, -{number}, true, 6)",
            f"INSERT INTO tickets VALUES (md5('{number}')::uuid, 0, 5)",
            f"UPDATE shops SET size = 4 - size WHERE shop % 1000 = {number}",
        )
    for query in queries:
        pair.agrees(query)


@case
def the_first_rows_of_many_groups_are_those_of_postgresql():
    """The groups are of very different sizes, and there is too little memory to hold them all."""
    options = ("--query-memory", "1GiB", "--set", "engine.memory_bytes=48MiB,engine.threads=2")
    db, judge = at_the_end.enter_context(Cluster(*options)).connect(), at_the_end.enter_context(Postgres()).connect()
    rows = """SELECT i AS id, 200000 / (1 + i * 7919 % 1009) + (i % 2) * (i % 150001) AS player, nullif(i * 31 % 997, 5) AS score,
              CASE WHEN i % 7 > 0 THEN md5(i::text) END AS page FROM generate_series(1, 300000::bigint) i"""
    for client in (db, judge):
        client.execute(f"CREATE TABLE visits AS {rows}")
    latest = "SELECT DISTINCT ON (player) page, id FROM visits WHERE score IS NOT NULL ORDER BY player, score DESC, id"
    ranked = "SELECT page, id FROM (SELECT *, {}() OVER (PARTITION BY player ORDER BY score DESC{}) AS place FROM visits) v WHERE place <= 3"
    shifted = "SELECT lag(page) OVER w AS page, lead(id, 2, 0::bigint) OVER w AS id FROM visits WINDOW w AS (PARTITION BY player ORDER BY id)"
    by_arg = "SELECT arg_max(page, score * 1000000 - id) AS page, min_by(id, id - score * 1000000) AS id FROM visits GROUP BY player HAVING count(score) > 0"
    queries = [latest, ranked.format("row_number", ", id"), ranked.format("rank", ""), ranked.format("dense_rank", ""), shifted]
    digest = "SELECT count(*), count(page), sum(id), sum(ascii(page) * (id % 11)) FROM ({}) q"
    for ours, theirs in [*zip(queries, queries), (by_arg, latest)]:
        expected = judge.execute(digest.format(theirs)).fetchall()
        for mode in ("never", "shuffle"):
            db.execute(f"SET silt.distribute = {mode}")
            got = db.execute(digest.format(ours)).fetchall()
            assert got == expected, f"got {got} with {mode}, but PostgreSQL gives {expected}: {ours}"


@case
def arg_max_may_break_ties_by_a_row():
    """It got 0A000 for a NULLS LAST that nobody had written."""
    pair = Pair()
    pair.run(
        "CREATE TABLE bids (id INT PRIMARY KEY, lot INT, cents INT, price NUMERIC, share FLOAT8)",
        """INSERT INTO bids VALUES (1, 1, 5, 1.00, 0), (2, 1, 5, 1.0, '-0'), (3, 1, 4, 0.5, -1),
           (4, 2, NULL, 10, 'NaN'), (5, 2, 7, 9.5, NULL), (6, 2, 7, 10.0, 1)""",
    )
    for name, direction in (("arg_max", "DESC"), ("arg_min", "ASC")):
        for by in ("cents", "price", "share"):
            got = pair.db.execute(f"SELECT lot, {name}(id, ({by}, id)) FROM bids GROUP BY 1 ORDER BY 1").fetchall()
            first = f"SELECT DISTINCT ON (lot) lot, id FROM bids ORDER BY lot, ({by}, id) {direction}"
            expected = pair.judge.execute(first).fetchall()
            assert got == expected, f"{name} by {by} gave {got}, but PostgreSQL gives {expected}"
