"""Transaction n builds two tables and a view of generation n, swaps them into the schema `live`, and drops the old ones.

Readers use the same text and the same prepared statements throughout, and must always find one whole generation.
"""

from history import ok, rising

from .feeds import begin

ROWS = 500


def build(schema, n, suffix=""):
    a, b = f"{schema}.a{suffix}", f"{schema}.b{suffix}"
    return [
        f"CREATE TABLE {a} AS SELECT k, {n} AS n FROM generate_series(1, {ROWS}) k",
        f"CREATE TABLE {b} (k INT PRIMARY KEY, n INT)",
        f"INSERT INTO {b} SELECT k, {n} FROM generate_series(1, {ROWS}) k",
        f"CREATE VIEW {schema}.v{suffix} AS SELECT a.n AS a, b.n AS b, {n} AS v FROM {a} a JOIN {b} b USING (k)",
    ]


def swap(n):
    relations = [("TABLE", "a"), ("TABLE", "b"), ("VIEW", "v")]
    if n % 3 == 0:
        return [
            *build("live", n, "_new"),
            *[f"ALTER {kind} live.{name} RENAME TO {name}_old" for kind, name in relations],
            *[f"ALTER {kind} live.{name}_new RENAME TO {name}" for kind, name in relations],
            "DROP TABLE live.a_old, live.b_old CASCADE",
        ]
    if n % 3 == 1:
        moves = [f"ALTER {kind} staging.{name} SET SCHEMA live" for kind, name in relations]
        moves = ["DROP TABLE live.a, live.b CASCADE", *moves, "DROP SCHEMA staging"]
    else:
        moves = ["ALTER SCHEMA live RENAME TO old", "ALTER SCHEMA staging RENAME TO live", "DROP SCHEMA old CASCADE"]
    return ["CREATE SCHEMA staging", *build("staging", n), *moves]


TABLES = ["CREATE SCHEMA live", *build("live", 0)]
QUERY = """SELECT n, count(*) FROM (SELECT n FROM {0}a UNION ALL SELECT n FROM {0}b
           UNION ALL SELECT a FROM {0}v UNION ALL SELECT b FROM {0}v UNION ALL SELECT v FROM {0}v) t GROUP BY n"""


def write(client):
    n = 1
    for _ in client.rounds(0.4):
        with client.operation("swap", n=n) as op:
            begin(client, "swaps", n)
            for statement in swap(n):
                client.run(statement)
            client.commit()
        n += op.outcome == "ok"


def read(client):
    for _ in client.rounds(0.05):
        with client.operation("swap read") as op:
            client.run("SET search_path = live")
            op.rows = client.query(QUERY.format(client.random.choice(["", "live."])))


WRITERS = [write]
READERS = [read]


def check(ops):
    reads = []
    for op in ok(ops["swap read"]):
        if [rows for _, rows in op.rows] != [5 * ROWS]:
            yield "atomic swaps", "the tables and the view are not one whole generation", op
        else:
            reads.append((op, op.rows[0][0]))
    yield from rising("the generation", [(op, op.n) for op in ops["swap"]], reads)
