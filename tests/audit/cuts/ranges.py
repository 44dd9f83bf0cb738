"""Asks for ranges, extremes and windows twice in one snapshot: as a user would, and so that no rollup and no file's bounds can help."""

# Silt makes no rollup of its own for a smaller table.
ROWS = 600_000
ROW = """k, nullif(k % 6, 5), timestamp '2027-01-01' + nullif(k % 50000, 7) * interval '9 seconds', nullif(k * 7919 % 1300 - 300, 13),
    nullif(k * 104729 % 5000 - 1500, 99) / 100.0, 0"""
TABLES = f"""CREATE TABLE sales (k BIGINT PRIMARY KEY, g INT, at TIMESTAMP, cents INT, price NUMERIC(9,2), spare INT)
        WITH (order_by = 'at', tablets = 5);
    INSERT INTO sales SELECT {ROW} FROM generate_series(1::bigint, {ROWS}) k;"""
BINS = ["cents / 100", "width_bucket(cents, 0, 700, 9)", "round(price, -1)", "floor(price / 5)", "date_trunc('hour', at)"]
VIEWS = [f"SELECT g, {bin} AS bin, count(*) AS n, count(cents) AS m, sum(cents) AS c, sum(price) AS p FROM sales GROUP BY 1, 2" for bin in BINS]
VIEWS += [f"SELECT g, {end}(cents) FROM sales WHERE cents {beyond} GROUP BY 1" for end, beyond in [("max", ">= 990"), ("min", "< -290")]]
VIEWS = [f"CREATE MATERIALIZED VIEW sales_{i} AS {view}" for i, view in enumerate(VIEWS)]


def change(client):
    rng = client.rng
    first = rng.randrange(rng.choice([50, ROWS]))
    last = first + rng.choice([0, 0, 5, 400])
    settings = ["spare = spare + 1", "cents = cents", "price = -price", "cents = NULL", "at = at - interval '5 hours'", "at = NULL"]
    settings += [f"cents = {rng.choice([-5000, -100, 0, 100, 989, 990, 5000 + first])}", f"g = {rng.randrange(5)}"]
    statements = [f"UPDATE sales SET {setting} WHERE k BETWEEN {first} AND {last}" for setting in settings]
    fill = f"INSERT INTO sales SELECT {ROW} FROM generate_series({first}::bigint, {last}) k"
    statements += [fill, f"{fill} ON CONFLICT (k) DO UPDATE SET spare = EXCLUDED.spare", f"DELETE FROM sales WHERE k BETWEEN {first} AND {last}"]
    statements += [f"INSERT INTO sales (k, g, cents) VALUES ({first}, 1, {last}) ON CONFLICT (k) DO UPDATE SET cents = EXCLUDED.cents"]
    # A group that comes and goes, with or without a large value.
    statements += [f"INSERT INTO sales (k, g, cents) VALUES (-1, {rng.choice([1, 1, 9])}, {rng.choice([5, 995, 'NULL'])})"]
    with client.operation("sale"):
        client.session.run("; ".join(rng.choices(statements, k=rng.choice([1, 1, 3]))))


def question(rng):
    def between(column, values):
        low, high = sorted(rng.choices(values, k=2))
        ends = [f"{column} {rng.choice(['>', '>='])} '{low}'", f"{column} {rng.choice(['<', '<='])} '{high}'"]
        condition = " AND ".join(rng.choice([ends, ends, ends[:1], ends[1:]]))
        return condition if column == "at" else condition.replace("'", "")

    cents = between("cents", [n * 100 + off for n in range(-4, 12) for off in (0, 0, -1, 1, 0.5, 78)])
    price = between("price", [round(n * 5 + off, 3) for n in range(-4, 9) for off in (0, 0, -0.01, 0.01, 0.005)])
    at = between("at", [f"2027-01-0{day} {hour}" for day in range(1, 8) for hour in ("00:00", "03:00", "11:59:59", "17:20")])
    sums = rng.choice(["count(*)", "count(*), sum(cents), sum(price)", "avg(cents), count(cents)", "sum(cents) FILTER (WHERE g = 1)"])
    extremes = rng.choice(["max(cents)", "min(cents)", "max(cents), min(cents), count(*)", "max(cents) FILTER (WHERE g <> 2)"])
    choices = [(sums, cents), (sums, price), (sums, at), (extremes, "true")] * 3 + [(sums, f"{cents} AND {at}"), (extremes, cents)]
    measures, condition = rng.choice(choices)
    condition += rng.choice(["", "", "", " AND g = 1", " AND g IN (2, 9)", " AND g IS NULL", " AND g = 77"])
    shapes = ["SELECT {} FROM {{}} WHERE {}", "SELECT g, {} FROM {{}} WHERE {} GROUP BY 1 ORDER BY 1"]
    shapes += ["SELECT g, {} FROM {{}} WHERE {} GROUP BY 1 HAVING count(*) > 1 ORDER BY 2 DESC, 1 NULLS FIRST LIMIT 3 OFFSET 1"]
    return rng.choice(shapes).format(measures, condition)


def tile(rng, first_day):
    low, since = rng.randrange(-350, 500), f"at >= '2027-01-0{rng.randint(first_day, 3)} {rng.randrange(24)}:00'"
    tiles = [f"count(*), sum(price) FROM {{}} WHERE cents BETWEEN {low} AND {low + rng.randrange(200, 900)}"]
    tiles += [f"max(cents) FROM {{}} WHERE {since}", f"min(price) FROM {{}} WHERE {since}", f"sum(spare) FROM {{}} WHERE {since}"]
    return f"SELECT g, {rng.choice(tiles)} GROUP BY 1 ORDER BY 1"


def pester(client):
    """Makes rollups of the last days worth Silt's while."""
    with client.operation("pester"):
        client.session.run(tile(client.rng, 3).format("sales"))


def compare(client):
    session, sql = client.session, client.rng.choice([question(client.rng), tile(client.rng, 1)])
    with client.operation("range", sql=sql) as op:
        op.plan = [line for [line] in session.run("EXPLAIN " + sql.format("sales")) if line.startswith("Rollup")]
        op.has_rollup = " is used" in str(op.plan)
        session.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
        op.found = [send(sql.format("sales")) for send in (session.run, session.pipeline)]
        op.due = session.run("SET LOCAL silt.reuse_aggregates = off; " + sql.format(f"(SELECT * FROM sales LIMIT {9 * ROWS}) t"))
        session.run("COMMIT")


def check(ops):
    yield from (("P120", f"two answers in one snapshot: {op}") for op in ops["range"] if not op.code and op.found != [op.due] * 2)
