"""Random queries that have both `DISTINCT ON` and grouping sets."""

import random

from harness import outcome
from known import agree, both, refuses, sql_case

TABLES = """CREATE TABLE t (k INT, j INT, s TEXT, v INT); CREATE TABLE u (k INT, w INT);
    INSERT INTO t VALUES (1, 1, 'a', 3), (1, 2, 'B', 5), (2, 1, 'b', NULL), (2, NULL, NULL, 7), (NULL, 2, 'a', 1), (3, 3, 'c', 2), (1, 1, 'a', 9);
    INSERT INTO u VALUES (1, 10), (1, 20), (4, 30), (NULL, 40)"""
SOURCES = ["t", "t", "t JOIN u USING (k)", "t FULL JOIN u USING (k)", "t LEFT JOIN u USING (k)", "(SELECT * FROM t ORDER BY v LIMIT 5) AS t"]
KEYS = ["k", "j", "s", "k", "j", "t.j", "(k)", "k + j", "k % 2", "lower(s)", "coalesce(k, 0)", "k::text", "j IS NULL", "+j", "-k", "CASE WHEN k > 1 THEN s END"]
TOTALS = ["count(*)", "sum(v)", "min(s)", "count(DISTINCT v)", "max(v) FILTER (WHERE j > 1)"]
SETS = ["ROLLUP ({0}, {1})", "CUBE ({0}, {1})", "{0}, ROLLUP ({1})", "GROUPING SETS (({0}), ({1}))", "GROUPING SETS (({0}, {1}), ({0}), (), ())"]


def generated(rng):
    """Its order leaves no choice of row."""
    keys = rng.choices(KEYS, k=2)
    extras = [*TOTALS, f"grouping({keys[0]})", f"grouping({keys[0]}, {keys[1]})", f"({keys[1]}) IS NULL", f"count(*) OVER (PARTITION BY {keys[0]})"]
    values = keys + rng.sample(extras, 2)
    rng.shuffle(values)
    shown = rng.randint(1, 4)
    on = rng.sample(range(4), rng.randint(1, 2))
    order = [(at, rng.choice(["", " DESC", " NULLS FIRST"])) for at in on + [at for at in range(4) if at not in on]]

    def spelled(at):
        return rng.choice([values[at], str(at + 1), f"c{at}"]) if at < shown else values[at]

    def items(count):
        return ", ".join(f"{value} AS c{at}" for at, value in enumerate(values[:count]))

    rest = f"FROM {rng.choice(SOURCES)} {rng.choice(['', '', 'WHERE v > 1', 'WHERE k = 1'])} GROUP BY {rng.choice(SETS).format(*keys)}"
    rest += rng.choice(["", "", " HAVING count(*) > 1"])
    limit = rng.choice(["", "", " LIMIT 2", " OFFSET 1"])
    whole = f"SELECT DISTINCT ON ({', '.join(map(spelled, on))}) {items(shown)} {rest} ORDER BY {', '.join(spelled(at) + way for at, way in order)}"
    return whole + limit


def check(seeds):
    silt, postgres = both(TABLES)
    wrong, answered = [], 0
    for seed in seeds:
        query = generated(random.Random(seed))
        # PostgreSQL 15 takes a key that `=` has fixed to be constant above its grouping sets too, where it may be null.
        got, right = outcome(silt, query), outcome(postgres, query.replace("WHERE k = 1", "WHERE k BETWEEN 1 AND 1"))
        if isinstance(got, list) and isinstance(right, list):
            answered += 1
            wrong += [f"{query} gave {got}, and PostgreSQL {right}"] * (got != right)
    assert not wrong, f"{len(wrong)} of {answered} differ:\n" + "\n".join(sorted(wrong, key=len)[:20])
    assert answered > len(seeds) * 0.9, f"only {answered} of {len(seeds)} were answered"


@sql_case
def distinct_on_above_grouping_sets_keeps_postgresqls_rows():
    check(range(500))


@sql_case
def a_near_copy_of_a_computed_key_of_grouping_sets_is_refused():
    """PostgreSQL keeps a plus sign and drops a needless cast, and so reads another key than DataFusion would."""
    silt, postgres = both(TABLES)
    query = "SELECT {}, j IS NULL FROM t GROUP BY j IS NULL, ROLLUP ({}) ORDER BY 1, 2".format
    refuses(silt, "0A000", query("(+j) IS NULL", "+j"), query("(+j) IS NULL", "j"), query("j::int IS NULL", "j"))
    agree(silt, postgres, query("(j) IS NULL", "j"), query("(j IS NULL)::text", "j"), query("+j", "j"), query("j::text", "j"))
