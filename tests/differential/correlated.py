"""Compares random correlated subqueries with PostgreSQL. They nest, refer to any enclosing query, and stand in any clause.

    tests/differential/correlated.py --silt 127.0.0.1:5432 --postgres 127.0.0.1:5433 --seed 7

It replaces the table `nested7` in both databases. Any error of Silt's counts as a difference, except a refusal
or a timeout.
"""

import argparse
import collections
import itertools
import random
import sys

from servers import ask, connect

FAILURES = {"0A000": "refused", "54001": "refused", "57014": "timed out"}


class Subqueries:
    """Every table and subquery has the integer columns `a` and `b`. A scope is the list of their aliases."""

    def __init__(self, dice, table):
        self.dice, self.table, self.aliases = dice, table, (f"t{number}" for number in itertools.count())

    def pick(self, *choices):
        return self.dice.choice(choices)

    def value(self, scope, depth):
        if depth <= 0 or self.dice.random() < 0.6:
            return f"{self.pick(*scope, scope[-1])}.{self.pick('a', 'b')}"
        rows = f"({self.rows(scope, depth - 1)}) s"
        return self.pick(
            f"(SELECT {self.pick('count(*)', 'count(a) + 1', 'max(b)', 'min(a)')}::int FROM {rows})",
            f"(SELECT b FROM {rows} ORDER BY a, b LIMIT 1)",
            f"(ARRAY(SELECT a FROM {rows} ORDER BY a DESC))[2]",
            f"CASE WHEN {self.condition(scope, depth - 1)} THEN (SELECT max(a) FROM {rows}) ELSE 0 END",
        )

    def condition(self, scope, depth):
        left, op = self.value(scope, 0), self.pick("=", "=", "<", ">=", "<>")
        if depth <= 0 or self.dice.random() < 0.5:
            return f"{left} {self.pick(op, op, 'IS NOT DISTINCT FROM')} {self.value(scope, depth)}"
        rows, negation = self.rows(scope, depth - 1), self.pick("", "NOT")
        return self.pick(
            f"{negation} EXISTS ({rows})",
            f"{left} {negation} IN (SELECT a FROM ({rows}) s)",
            f"{left} {op} {self.pick('ANY', 'ALL')} (SELECT b FROM ({rows}) s)",
        )

    def rows(self, scope, depth):
        own, other = next(self.aliases), next(self.aliases)
        source, inner = f"{self.table} {own}", [*scope, own]
        if depth > 0 and self.dice.random() < 0.5:
            kind, is_lateral = self.pick("", "LEFT", "RIGHT"), self.pick(True, False)
            partner = f"LATERAL ({self.rows(inner, depth - 1)})" if is_lateral and kind != "RIGHT" else f"({self.rows(scope, depth - 1)})"
            inner = [*inner, other]
            source += f" {kind} JOIN {partner} {other} ON {self.condition(inner, depth - 1)}"
        source += f" WHERE {self.condition(inner, depth)}"
        plain = f"SELECT {self.value(inner, depth)} AS a, {self.value(inner, 0)} AS b FROM {source}"
        return self.pick(
            plain,
            plain,
            plain.replace("SELECT", "SELECT DISTINCT", 1),
            f"{plain} ORDER BY 1, 2 LIMIT 3 OFFSET {self.pick(0, 1)}",
            f"SELECT {own}.a, count(*)::int AS b FROM {source} GROUP BY {own}.a",
            f"SELECT {own}.a, rank() OVER (ORDER BY {own}.b)::int AS b FROM {source}",
            f"{plain} {self.pick('UNION', 'UNION ALL', 'EXCEPT', 'INTERSECT')} SELECT a, b FROM {self.table}",
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--silt", required=True)
    parser.add_argument("--postgres", required=True)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--queries", type=int, default=300)
    parser.add_argument("--depth", type=int, default=1, help="how deeply subqueries nest")
    options = parser.parse_args()
    dice, table, counts = random.Random(options.seed), f"nested{options.seed}", collections.Counter()
    silt, postgres = (connect(int(address.split(":")[1]), "silt", "5s") for address in (options.silt, options.postgres))
    cell = lambda: dice.choice(["NULL", 0, 1, 1, 2, 3])
    rows = ", ".join(f"({id}, {cell()}, {cell()})" for id in range(7))
    for connection in silt, postgres:
        connection.execute(f"DROP TABLE IF EXISTS {table}; CREATE TABLE {table} (id INT PRIMARY KEY, a INT, b INT)")
        connection.execute(f"INSERT INTO {table} VALUES {rows}")
    for _ in range(options.queries):
        sql, distribute = Subqueries(dice, table).rows([], options.depth), dice.choice(["never", "never", "always"])
        silt.execute(f"SET silt.distribute = {distribute}")
        ours, theirs = ask(silt, sql), ask(postgres, sql)
        is_same = not ours.state and sorted(map(repr, ours.rows)) == sorted(map(repr, theirs.rows or []))
        found = "PostgreSQL failed" if theirs.state else "agreed" if is_same else FAILURES.get(ours.state, "differed")
        counts[found] += 1
        if found != "agreed":
            print(f"{sql}; -- {distribute}, {found}: {ours.message or ours.rows}", flush=True)
    print(dict(counts))
    sys.exit(counts["differed"] > 0 or counts["agreed"] == 0)


if __name__ == "__main__":
    main()
