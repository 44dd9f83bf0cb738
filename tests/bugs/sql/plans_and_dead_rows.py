"""Updates leave dead rows behind, and those must change no join's plan."""

import re

from harness import Cluster, case, outcome

STAR = "SELECT p.tier, sum(o.cents) FROM orders o JOIN players p ON p.id = o.player GROUP BY 1 ORDER BY 1"
LINES = """SELECT o.player % 3, sum(l.quantity) FROM players p JOIN lines l USING (id) JOIN orders o USING (id)
           WHERE p.tier IN (0, 1) GROUP BY 1 ORDER BY 1"""


def shape(db, query):
    plan = "\n".join(line for (line,) in outcome(db, f"EXPLAIN {query}"))
    return re.findall(r"\w*Join\w*|Network\w+|mode=\w+|table=\w+", plan)


@case
def a_small_table_stays_small_however_often_it_is_rewritten():
    """With its dead rows, `players` passes the size from which a table is spread over the nodes."""
    # Small tablets drop their dead rows in memory, so a table that had split would have fewer than were made.
    settings = "--set", "engine.auto_rollup_ratio=0", "--set", "fold.max_tablets=1"
    with Cluster("--query-memory", "3GiB", "--delta-memory", "3GiB", *settings) as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE orders AS SELECT n AS id, n % 900000 AS player, n % 7 AS cents FROM generate_series(1, 2200000) AS g (n)")
        db.execute("CREATE TABLE lines AS SELECT n AS id, n % 5 AS quantity FROM generate_series(1, 1000000) AS g (n)")
        db.execute("CREATE TABLE players (id BIGINT PRIMARY KEY, tier INT)")
        rewrite = "INSERT INTO players SELECT n, n % 4 FROM generate_series(0, 899999) AS g (n)"
        for statement in rewrite, "CHECKPOINT", "ALTER SYSTEM SET folding = off":
            db.execute(statement)
        seen = lambda: [(shape(db, query), outcome(db, query)) for query in (STAR, LINES)]
        before = seen()
        db.execute(rewrite)
        db.execute(rewrite)
        assert (dead := outcome(db, "SELECT dead_rows FROM silt.tables WHERE name = 'players'")) == [(1800000,)], f"it has {dead} dead rows"
        after = seen()
        assert all(plan and isinstance(rows, list) for plan, rows in before), f"the clean tables give {before}"
        assert after == before, f"the plans and answers were {before}, and are {after}"
