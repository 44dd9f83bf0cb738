"""Holds windows, top rows, sorts, percentiles, JSON fields, quotients, large results and joins to PostgreSQL's answers, on awkward values.

    .venv/bin/python tests/audit/operators.py target/release/silt [PART]…

The joins run on a cluster whose queries have a few megabytes. The exit status is 1 after a wrong answer, a panic, or an error that
PostgreSQL does not give too, other than a refusal.
"""

import collections
import itertools
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "differential"))

from servers import ask, started

KEYS = {
    "n": "nullif(i * 7919 % 30011, 7)::INT",
    "hot": "CASE WHEN i % 10 < 6 THEN 1 WHEN i % 10 < 9 THEN NULL ELSE i END",
    "edge": "CASE i % 997 WHEN 0 THEN 9223372036854775807 WHEN 1 THEN -9223372036854775807 - 1 WHEN 2 THEN NULL ELSE i * 31 % 9973 - 5000 END",
    "f": "coalesce((ARRAY['NaN', 'Inf', '-Inf', '-0', '0'])[(i % 1009)::INT]::FLOAT8, nullif(i * 13 % 8009, 9) - 4000)",
    "r": "coalesce((ARRAY['NaN', 'Inf', '-0'])[(i % 1013)::INT]::REAL, (i % 7001)::REAL)",
    "plain": "round(nullif(i % 6007, 3) / 4.0, 2 + (i % 3)::INT)",
    "wide": "((i * 17 % 9001 - 4500) * 10000000000000000000.5)::NUMERIC(30, 2)",
    "s": "CASE WHEN i % 401 > 0 THEN repeat('ab', (i % 50)::INT) || repeat(chr(1), (i % 3)::INT) || i % 211 END",
    "c": "((i % 5003)::TEXT || repeat(' ', (i % 3)::INT))::CHAR(8)",
    "span": "CASE WHEN i % 2 = 0 THEN i % 4001 * INTERVAL '1 day' ELSE i % 4001 * INTERVAL '24 hours' END",
    "at": "CASE i % 991 WHEN 0 THEN 'infinity' WHEN 1 THEN '-infinity' WHEN 2 THEN NULL ELSE to_timestamp(i % 9013 - 4000) END",
    "u": "md5((i % 9007)::TEXT)::UUID",
    "j": """('{"a": ' || i % 5009 || repeat('.0', (i % 2)::INT) || '}')::JSONB""",
    "list": "ARRAY[(i % 71)::INT, nullif(i % 73, 1)::INT]",
}
ROWS = f"SELECT i AS id, i % 5 AS g, {', '.join(f'{v} AS {k}' for k, v in KEYS.items())}, repeat(md5(i::TEXT), 8) AS pad FROM generate_series(1::BIGINT, 40000) i"
ORDERS = [*KEYS, "-f", "f - f", "f * 0", "-r"]


def digest(rows, *columns):
    return f"SELECT count(*), sum(ascii(h) * ascii(right(h, 1))) FROM (SELECT md5(concat_ws('|', {', '.join(columns)})) AS h FROM {rows}) d"


def ranks():
    for key, way in itertools.product(ORDERS, ["", " DESC NULLS LAST"]):
        for call in "rank", "dense_rank":
            yield digest(f"(SELECT id, {call}() OVER (PARTITION BY g ORDER BY {key}{way}) AS p FROM t) w WHERE p <= 3", "id", "p")
        yield digest(f"(SELECT DISTINCT ON (g) id FROM t ORDER BY g, {key}{way}, id) w", "id")
        yield f"SELECT DISTINCT ON ({key}) id FROM t ORDER BY {key}{way}, id DESC"
        yield f"SELECT id FROM t ORDER BY {key}{way}, id"
    for key in ORDERS:
        yield digest(f"(SELECT id, count(*) OVER (PARTITION BY {key}) AS a, sum(g) OVER (ORDER BY {key}) AS b FROM t) w", "id", "a", "b")
        yield f"SELECT count(*) FROM t WHERE {key} = (SELECT percentile_disc(0.9995) WITHIN GROUP (ORDER BY {key}) FROM t)"
    for outer in "count(*) OVER ()", "sum(n) OVER (PARTITION BY g)", "lead(id) OVER w", "cume_dist() OVER w", "ntile(9000) OVER w", "rank() OVER (ORDER BY n)":
        yield f"SELECT * FROM (SELECT id, row_number() OVER w AS p, {outer} FROM t WINDOW w AS (PARTITION BY g ORDER BY n, id)) x WHERE p < 3 ORDER BY id"
        yield f"SELECT DISTINCT ON (g) id, {outer} FROM t WINDOW w AS (PARTITION BY g ORDER BY n, id) ORDER BY g DESC, n, id"
    for test in "n > 5", "g = 2", "id % 2 = 0":
        yield f"SELECT * FROM (SELECT DISTINCT ON (g) g, id, n FROM t ORDER BY g, n, id) x WHERE {test} ORDER BY id"
    yield "SELECT DISTINCT ON (g) g, 100 / (id - 40000), generate_series(1, 2) FROM t ORDER BY g, id"
    yield "SELECT DISTINCT ON (g) g AS n, n AS g FROM t WHERE id < 9 ORDER BY g, id"
    yield "SELECT DISTINCT ON (g) g, n % 3, count(*) FROM t GROUP BY ROLLUP (g, n % 3) ORDER BY g, count(*) DESC, n % 3"
    yield "SELECT g, (SELECT DISTINCT ON (b.g) b.id FROM t b WHERE b.g = a.g ORDER BY b.g, b.n DESC, b.id) FROM t a WHERE id < 4 ORDER BY id"


def frames():
    spans = ["UNBOUNDED PRECEDING AND CURRENT ROW", "64 PRECEDING AND 64 FOLLOWING", "9 PRECEDING AND 8 PRECEDING", "63 FOLLOWING AND 64 FOLLOWING"]
    calls = ["sum(edge)", "avg(edge)", "sum(wide)", "avg(n)", "sum(plain)", "sum(f) # + 0", "max(-f) # + 0", "min(f - f) # + 0", "min(s)", "max(at)"]
    calls += ["sum(span / 1000)", "count(hot)", "last_value(u)", "min(c)", "var_samp(g) # > 2", "min(span) # = INTERVAL '0'", "bool_or(n < 9)"]
    for call, span in itertools.product(calls, [*spans, "UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"]):
        window = f"OVER (PARTITION BY id / 16384 ORDER BY id ROWS BETWEEN {span})"
        yield digest(f"(SELECT id, {(call if '#' in call else call + ' #').replace('#', window)} AS v FROM t) w", "id", "v")
    for key, shift in itertools.product(["n", "s", "plain"], [0, -1, 1024, 1025]):
        calls = f"lag({key}, {shift}) OVER w AS a, lead({key}, {shift}, '1') OVER w AS b, count(*) OVER w AS c"
        yield digest(f"(SELECT id, {calls} FROM t WINDOW w AS (PARTITION BY hot ORDER BY id DESC)) x", "id", "a", "'-'", "b", "c")


def values():
    for left, right in itertools.product(["edge::NUMERIC", "plain", "n * 0.00001", "wide", "9999.5"], ["edge::NUMERIC", "plain", "n * -0.001", "g * 8.0"]):
        yield digest("t", "id", f"{left} / nullif({right}, 0)")
    for key, way in itertools.product(["n", "edge", "f", "-f", "r", "n * INTERVAL '25 hours'"], ["", "DESC"]):
        yield f"SELECT g, percentile_cont(ARRAY[1, 0.25, 0, NULL]) WITHIN GROUP (ORDER BY {key} {way}) FROM t GROUP BY g ORDER BY g"
    yield "SELECT g, count(DISTINCT CASE WHEN hot > 1 THEN edge END), count(DISTINCT CASE WHEN g = 1 THEN edge END), count(DISTINCT edge) FROM t GROUP BY g ORDER BY g"
    documents = [r'{"a\\":1,"a":"\\","b":"\\\""}', '{\t"a"\r\n:\n-0.0e+1\t}', r'{"\ud83d\ude00":1,"b":[{"a":2}],"a":"\/"}', '{"b":"a","a":{"a":[]},"a":{}}', '{"":{"":0}}']
    for document, kind, name in itertools.product(documents, ["JSON", "JSONB"], ["a", "b", "", "a\\", "😀"]):
        yield f"SELECT d -> '{name}', d ->> '{name}', d #> ARRAY['{name}', '{name}'] FROM (SELECT (left(pad, 0) || '{document}')::{kind} AS d FROM t WHERE id = 1) x"
    yield "SELECT * FROM t ORDER BY id DESC"
    yield "SELECT pad, 1 / (id - 39000) FROM t ORDER BY id"
    yield "SELECT DATE '0001-01-01' + (id * 97 - 900000)::INT, TIMESTAMP '0001-01-01' + (id - 9000) * INTERVAL '120 days 0.00101 s', TIME '0:0' + id * INTERVAL '2.0101 s' FROM t ORDER BY id"


def joins():
    for key, kind in itertools.product([key for key in KEYS if key != "hot"], ["JOIN", "FULL JOIN"]):
        yield digest(f"t x {kind} (SELECT * FROM t WHERE g > 1) y ON x.{key} = y.{key} AND x.pad < y.pad", "x.id", "'-'", "y.id")
    for on, kind in itertools.product(["x.hot = y.id", "x.n = y.plain", "x.f = -y.f", "x.r = y.f", "x.n = y.n AND x.hot IS NOT DISTINCT FROM y.hot"], ["LEFT", "RIGHT"]):
        yield digest(f"t x {kind} JOIN t y ON {on} AND x.pad < y.pad", "x.id", "'-'", "y.id")
    for test in "true", "n IS NOT NULL", "false":
        for verb in "IN", "NOT IN":
            yield digest(f"t WHERE pad || n {verb} (SELECT pad || n FROM t WHERE (g > 1 OR n IS NULL) AND {test})", "id")
        yield digest("t", "id", f"pad || hot IN (SELECT pad || n / n FROM t WHERE (n > 0 OR n IS NULL) AND {test})")
    for verb in "EXCEPT", "INTERSECT", "EXCEPT ALL", "INTERSECT ALL":
        yield digest(f"(SELECT hot, pad FROM t {verb} SELECT hot, pad FROM t WHERE id % 3 > 0) x", "hot", "pad")
    yield "SELECT x.id, y.id FROM (SELECT * FROM t ORDER BY id LIMIT 39000) x JOIN t y ON x.n = y.id AND x.pad <> y.pad ORDER BY x.id"
    yield "SELECT x.id, y.pad FROM t x LEFT JOIN t y ON x.n = y.id ORDER BY x.id LIMIT 20"
    numbered = "(SELECT n, pad, row_number() OVER (ORDER BY id) AS p FROM t) x JOIN t y ON x.n = y.id AND x.pad <> y.pad"
    yield f"SELECT p, lag(y.id) OVER (ORDER BY p) FROM {numbered} ORDER BY p"
    yield "SELECT x.g, count(*), max(y.pad), sum(y.n) FROM t x JOIN t y ON x.n = y.id GROUP BY 1 ORDER BY 1"


def run(binary, part, counts):
    small = [["--query-memory=1GiB", "--set=engine.memory_bytes=16MiB,engine.threads=3"]] * (part is joins)
    with started(binary, 31000, *small) as servers:
        silt, postgres = servers.silt("120s"), servers.postgres(timeout="120s")
        postgres.execute("SET work_mem = '256MB'")
        for connection in silt, postgres:
            connection.execute(f"CREATE TABLE t AS {ROWS} LIMIT 0")
            connection.execute("ALTER TABLE t ADD PRIMARY KEY (id)")
            for first in range(1, 40000, 2000):
                connection.execute(f"INSERT INTO t {ROWS.replace('1::BIGINT, 40000', f'{first}::BIGINT, {first + 1999}')}")
                if first == 34001:
                    connection.execute("CHECKPOINT")
        postgres.execute("ANALYZE")
        for query, mode in zip(part(), itertools.cycle(["never", "shuffle", "always"])):
            silt.execute(f"SET silt.distribute = {mode}")
            found, due = ask(silt, query), ask(postgres, query)
            verdict = "agreed" if (found.rows, found.state) == (due.rows, due.state) else "refused" if found.state in ("0A000", "53200") else "differed"
            counts[verdict if due.rows is not None or verdict != "agreed" else "failed alike"] += 1
            if verdict != "agreed":
                first = next((pair for pair in itertools.zip_longest(found.rows or [], due.rows or []) if pair[0] != pair[1]), None)
                print(f"{query}; -- {mode}, {verdict}: {found.state} {found.message}, {due.state}, {first!s:.300}", flush=True)
        counts.update(servers.panics())


if __name__ == "__main__":
    counts = collections.Counter()
    for part in ranks, frames, values, joins:
        if part.__name__ in sys.argv[2:] or not sys.argv[2:]:
            run(sys.argv[1], part, counts)
    print(dict(counts))
    sys.exit(not set(counts) <= {"agreed", "refused", "failed alike"})
