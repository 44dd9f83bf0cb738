"""A scan is narrowed to the ranges that it is joined with, or to its ends. `silt.distribute = always` does so however small it is."""

import random

from harness import Cluster, Postgres, at_the_end, case

JOINS = [
    "SELECT count(*), sum(cents), count(name) FROM orders {kind} JOIN {offers} ON {test}",
    "SELECT count(*), sum(cents), count(name) FROM {offers} {kind} JOIN orders ON {test}",
    "SELECT count(*), sum(cents) FROM orders WHERE {negation} EXISTS (SELECT 1 FROM {offers} WHERE {test})",
    "SELECT count(*), sum(name) FROM {offers} WHERE {negation} EXISTS (SELECT 1 FROM orders WHERE {test})",
    "SELECT count(*), sum(cents) FROM orders WHERE cents < 9 OR EXISTS (SELECT 1 FROM {offers} WHERE {test})",
]
TESTS = ["at >= opens AND at < closes", "at BETWEEN opens AND closes", "opens > at", "at > closes", "at::date = opens::date"]
ENDS = [
    "SELECT max(at) FILTER (WHERE cents % 7 = {n}), min(at) FROM orders",
    "SELECT min(at) FILTER (WHERE cents > {n}00) FROM orders",
    "SELECT min(at), max(at) FROM orders WHERE cents % 7 = {n}",
    "SELECT at::date, sum(cents) FROM orders GROUP BY 1 ORDER BY 1 DESC LIMIT {n} + 1",
]


@case
def random_joins_by_ranges_and_ends_agree_with_postgresql():
    db = at_the_end.enter_context(Cluster("--query-nodes", "1", "--set", "engine.auto_rollup_ratio=0")).connect()
    judge, draw = at_the_end.enter_context(Postgres()).connect(), random.Random(65)
    hours = "TIMESTAMP '2025-01-01' + {} * interval '1 hour'".format
    for client, order in ((db, "WITH (order_by = 'at')"), (judge, "")):
        client.execute(f"CREATE TABLE orders (id INT PRIMARY KEY, at TIMESTAMP, cents INT) {order}")
        client.execute(f"INSERT INTO orders SELECT i, {hours('nullif(i * 37 % 3001, 74)')}, i * 31 % 1009 FROM generate_series(1, 3000) i")
        client.execute("CREATE TABLE offers (name INT PRIMARY KEY, opens TIMESTAMP, closes TIMESTAMP)")
        opens, closes = hours("(500 + nullif(i, 3) * 613 % 2000)"), hours("(500 + nullif(i, 5) * 613 % 2000 + i % 11)")
        client.execute(f"INSERT INTO offers SELECT i, {opens}, {closes} FROM generate_series(1, 150) i")
    db.execute("CHECKPOINT; SET silt.distribute = always")

    def join(template, test):
        # More than 32 ranges are merged.
        offers = f"(SELECT * FROM offers WHERE name <= {draw.choice([0, 1, 6, 40, 150, 150])}) offers"
        kind, negation = draw.choice(["INNER", "LEFT", "RIGHT"]), draw.choice(["", "NOT"])
        return template.format(offers=offers, test=test, kind=kind, negation=negation)

    joins = [join(template, test) for template in JOINS for test in TESTS * 3]
    for query in joins + [template.format(n=draw.randrange(7)) for template in ENDS * 2]:
        got, expected = (client.execute(query).fetchall() for client in (db, judge))
        assert got == expected, f"got {got}, but PostgreSQL gives {expected}: {query}"
