"""Holds random windows, top rows, percentiles, distinct counts and JSON fields to PostgreSQL's answers, on a table of many batches.

    tests/differential/analysts.py target/debug/silt                                  the seeds of `make test`
    tests/differential/analysts.py target/debug/silt --seeds 100 120 --queries 200

The columns have nulls, ties, both zeros, NaNs, infinities and texts that differ only far from their start. The keys make groups of one
row, of most rows, and of nulls alone. A seed decides the queries. The exit status is 1 after a wrong answer, a panic, or an error that
PostgreSQL does not give too.
"""

import argparse
import collections
import concurrent.futures
import functools
import random
import sys

from compare import answer, difference
from servers import started

ROWS = 200_000
MODES = ["auto", "never", "always", "shuffle"]
# A query may be refused, or time out on a busy machine.
ALLOWED_ERRORS = ("0A000", "57014")


def draw(salt, below):
    return f"((i * i % 1000003 * {7919 + salt * 104729} + i * {salt}) % 999983 % {below})"


COLUMNS = {
    "id": ("INT PRIMARY KEY", "i"),
    "few": ("SMALLINT", f"nullif({draw(1, 5)}, 3)"),
    "skewed": ("BIGINT", f"nullif(3000 / (1 + {draw(2, 3000)}), 7) * -5000000000"),
    "many": ("INT", f"nullif({draw(3, 40000)}, 5) - 100"),
    "word": ("TEXT", f"(ARRAY['', 'a', 'ab', 'b', NULL, 'é', 'abcdefgh', 'abcdefghi'])[1 + {draw(4, 8)}::INT]"),
    "url": ("TEXT", f"repeat('/shop', 15 + {draw(5, 2)}::INT) || md5(nullif({draw(6, 900)}, 1)::TEXT)"),
    "n": ("INT", f"CASE WHEN {draw(1, 5)} <> 2 THEN nullif({draw(7, 9)}, 0) - 4 END"),
    "price": ("NUMERIC(30, 2)", f"(nullif({draw(8, 5000)}, 9) - 1000) * CASE WHEN {draw(9, 50)} = 0 THEN 100000000000000000 ELSE 0.25 END"),
    "plain": ("NUMERIC", f"round(nullif({draw(10, 40)}, 2) / 4.0 - 3, {draw(11, 4)}::INT)"),
    # Sums of eighths are exact in any order.
    "weight": ("FLOAT8", f"(nullif({draw(12, 4000)}, 4) - 900) / 8.0"),
    "odd": ("FLOAT8", f"coalesce((ARRAY['NaN', 'Inf', '-Inf', '-0', '0'])[{draw(13, 90)}::INT]::FLOAT8, nullif({draw(14, 7)}, 1) - 3)"),
    "at": ("TIMESTAMP", f"TIMESTAMP '1969-12-01' + CASE WHEN {draw(15, 99)} > 0 THEN i / 3 END * INTERVAL '1 minute'"),
    "day": ("DATE", f"DATE '1969-12-01' + nullif({draw(16, 90)}, 8)::INT"),
    "flag": ("BOOLEAN", f"nullif({draw(17, 3)}, 2) = 0"),
}
DOCUMENTS = [
    r'{"a": 1, "b": {"a": "x", "c": [1, {"a": "]}"}]}, "c": null}',
    r' { "c" : "q\"}\\" , "\u0061" : -1.50e2 , "b" : { } } ',
    r'{"a": "first", "b": {"c": 1}, "a": "last\n\u00e9", "b": {"a": true}, "": ""}',
    r'{"note": "\"a\": 5, and more than eight bytes", "b": ["a", "c"]}',
    *['["a", {"a": 1}]', '"a"', "{}", "null", "7"],
]
COLUMNS["doc"] = ("JSON", f"(ARRAY[{', '.join(f'$${text}$$' for text in DOCUMENTS)}])[{draw(18, 10)}::INT]::JSON")
KEYS = ["few", "skewed", "many", "word", "url", "plain", "odd", "flag", "day", "id / 8192"]
SORTED = ["n", "price", "plain", "weight", "odd", "at", "day", "word", "url", "skewed", "few"]
NUMBERS = ["n", "few", "skewed", "price", "plain", "weight", "odd"]
COMPUTED = ["at - day", "n * INTERVAL '90 minutes'", "price / nullif(n, 0)"]
CONDITIONS = ["n > 0", "flag", "few = 2", "weight < -110", "id < 0"]


def source(dice):
    return dice.choice(["t", "t", "t WHERE id <= 20000", "t WHERE id % 11 = 0", "t WHERE id <= 8193", "t WHERE id <= 40"])


def direction(dice):
    return dice.choice(["", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"])


def keys_and_order(dice, min_keys=0):
    keys = dice.sample(KEYS, dice.choice([min_keys, 1, 1, 2]))
    columns = dice.sample([column for column in SORTED if column not in keys], dice.choice([1, 1, 2]))
    return ", ".join(keys), ", ".join(column + direction(dice) for column in columns)


def window_call(dice, window, is_total):
    """If the window's order leaves ties, the call is one that gives peers the same result."""
    frames = ["", "", " ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"] + [" GROUPS UNBOUNDED PRECEDING"] * ("ORDER" in window)
    value, number = dice.choice(SORTED), dice.choice(NUMBERS)
    calls = ["rank()", "dense_rank()", "count(*)", f"count({value})", f"min({value})", f"max({value})", f"sum({number})", f"avg({number})"]
    calls += [f"sum({number}) FILTER (WHERE {dice.choice(CONDITIONS)})", "var_pop(weight)"]
    if is_total:
        bounds = ["40 PRECEDING", "3 PRECEDING", "1 PRECEDING", "CURRENT ROW", "1 FOLLOWING", "5 FOLLOWING"]
        start, end = sorted(dice.choices(range(len(bounds)), k=2))
        frames += [" ROWS UNBOUNDED PRECEDING", f" ROWS BETWEEN {bounds[start]} AND {bounds[end]}"] * 2
        shift, rows = dice.choice(["lag", "lead"]), dice.choice([1, 2, 7, 1000])
        calls += ["row_number()", f"{shift}({value})", f"{shift}({value}, {rows})", f"{shift}(n, {rows}, -9)", f"{shift}(url, 1, 'none')"]
        calls += [f"first_value({value})", f"last_value({value})", f"{shift}(flag)"]
    return f"{dice.choice(calls)} OVER ({window}{dice.choice(frames)})"


def windows(dice):
    (keys, order), is_total = keys_and_order(dice), dice.random() < 0.6
    partition = f"PARTITION BY {keys}" if keys else ""
    window = f"{partition} ORDER BY {order}, id" if is_total else dice.choice([partition, *[f"{partition} ORDER BY {order}"] * 3])
    calls = ", ".join(f"{window_call(dice, window, is_total)} AS c{index}" for index in range(1, dice.choice([2, 2, 3, 4])))
    return f"SELECT * FROM (SELECT id AS c0, {calls} FROM {source(dice)}) w WHERE c0 < 50 OR c0 % 101 = 0 ORDER BY c0"


def window_totals(dice):
    """Every row's result counts here, so a mistake at the end of a batch is seen too."""
    keys, order = keys_and_order(dice)
    window = f"{keys and 'PARTITION BY ' + keys} ORDER BY {order}, id"
    calls = [window_call(dice, window, True) for _ in range(20)]
    # Equal values of these two columns are not always printed alike, and a variance is not exact.
    calls = [call for call in calls if not any(word in call.split(" OVER")[0] for word in ["plain", "odd", "var_pop"])][: dice.randint(1, 2)]
    text = ", ".join(f"coalesce(({call})::TEXT, '-')" for call in calls)
    return f"SELECT left(md5(line), 2), count(*) FROM (SELECT concat_ws('|', id, {text}) AS line FROM {source(dice)}) w GROUP BY 1"


def top_rows(dice):
    (keys, order), function = keys_and_order(dice), dice.choice(["row_number", "row_number", "rank", "dense_rank"])
    window = f"{keys and 'PARTITION BY ' + keys} ORDER BY {order}{', id' * (function == 'row_number')}"
    other = dice.choice(["0", "0", f"rank() OVER ({window})", f"dense_rank() OVER ({window})", f"count(*) OVER ({window.split('ORDER')[0]})"])
    if function == "row_number" and dice.random() < 0.2:
        other = f"lead(n) OVER ({window})"
    test = dice.choice(["place = 1", "place <= 3", "place < 3", "place = 4", "100 >= place", "place BETWEEN 2 AND 5", "place <= 2 AND flag"])
    ranked = f"SELECT id, flag, {function}() OVER ({window}) AS place, {other} AS other FROM {source(dice)}"
    return f"SELECT place, count(*), sum(id), sum(other) FROM ({ranked}) w WHERE {test} GROUP BY 1"


def first_rows(dice):
    keys, order = keys_and_order(dice, min_keys=1)
    firsts = f"SELECT DISTINCT ON ({keys}) id, url, price FROM {source(dice)} ORDER BY {keys}{direction(dice)}, {order}, id"
    return dice.choice([f"{firsts} LIMIT 30", f"SELECT count(*), sum(id), max(url), sum(price) FROM ({firsts}) w"])


def grouped(dice, calls):
    key = dice.choice([None, "few", "skewed", "word", "url", "day", "many % 2000"])
    rows = dice.choice([source(dice)] * 5 + ["t WHERE id < 0", "t JOIN (VALUES (1), (2), (2), (4)) v(x) ON x = few"])
    return f"SELECT {key}, {', '.join(calls)} FROM {rows} GROUP BY 1" if key else f"SELECT {', '.join(calls)} FROM {rows}"


def filtered(dice, call):
    return f"{call} FILTER (WHERE {dice.choice(CONDITIONS)})" if dice.random() < 0.3 else call


def percentiles(dice):
    def call():
        fraction = dice.choice(["0", "0.25", "0.5", "0.5", "0.875", "1", "NULL::FLOAT8"] * 5 + ["1.5"])
        several = "ARRAY[0.75, NULL, 0, 0.5, 0.5, 1, 0.125]"
        name, value = dice.choice(
            [(f"percentile_cont({fraction})", dice.choice(NUMBERS)), (f"percentile_disc({fraction})", dice.choice(SORTED))] * 3
            + [(f"percentile_cont({several})", dice.choice(["n", "weight"])), (f"percentile_disc({several})", dice.choice(["price", "at", "url"]))]
            + [("mode()", dice.choice(SORTED)), (f"percentile_{dice.choice(['cont', 'disc'])}({fraction})", dice.choice(COMPUTED))]
        )
        return filtered(dice, f"{name} WITHIN GROUP (ORDER BY {value}{direction(dice)})")

    others = ["count(*)", f"cardinality({filtered(dice, 'array_agg(n)')})", "cardinality(array_remove(array_agg(price), NULL))"]
    return grouped(dice, [call() for _ in range(dice.randint(1, 3))] + dice.sample(others, dice.randint(0, 1)))


def distinct_counts(dice):
    columns = dice.sample(["many", "many", "id", "n", "skewed", "url", "word", "day", "price", "odd", "plain"], dice.randint(1, 3))

    def call():
        column, condition = dice.choice(columns), dice.choice(CONDITIONS)
        value = dice.choice([column, column, f"CASE WHEN {condition} THEN {column} END", f"CASE WHEN {condition} THEN {column} ELSE NULL END"])
        return filtered(dice, f"count(DISTINCT {value})")

    others = ["count(*)", "avg(weight)", "sum(odd)", "min(odd)", "max(url)", "sum(price)", filtered(dice, "stddev(weight)")]
    return grouped(dice, [call() for _ in range(dice.randint(1, 4))] + dice.sample(others, dice.randint(0, 2)))


def json_fields(dice):
    name, inner = dice.choice(["a", "b", "c", "", "note"]), dice.choice("ac")
    doc = dice.choice(["doc", "doc::JSONB"])
    fields = [f"{doc} -> '{name}'", f"{doc} ->> '{name}'", f"{doc} -> 'b' ->> '{inner}'", f"{doc} #>> '{{b,{inner}}}'", f"doc::JSONB ? '{name}'"]
    return f"SELECT doc::TEXT, ({dice.choice(fields)})::TEXT, count(*) FROM t WHERE id <= 500 GROUP BY 1, 2"


KINDS = [windows, windows, window_totals, window_totals, top_rows, top_rows, first_rows, percentiles, distinct_counts, json_fields]


def load(servers):
    silt, postgres = servers.silt("10min"), servers.postgres(timeout="10min")
    values = ", ".join(value for _, value in COLUMNS.values())
    for connection in silt, postgres:
        connection.execute(f"CREATE TABLE t ({', '.join(f'{name} {kind}' for name, (kind, _) in COLUMNS.items())})")
    # Some rows stay in the delta.
    for first, last in (1, ROWS - 9000), (ROWS - 8999, ROWS):
        silt.execute("CHECKPOINT")
        for connection in silt, postgres:
            connection.execute(f"INSERT INTO t SELECT {values} FROM generate_series({first}::BIGINT, {last}) s(i)")
    postgres.execute("ANALYZE")


def verdict(query, expected, actual):
    """The kind of outcome, and what is wrong with Silt's answer, if anything."""
    errors = [it[:5] if isinstance(it, str) else None for it in (expected, actual)]
    if any(error in ALLOWED_ERRORS for error in errors):
        return f"not compared: {errors}", None
    if errors[0] != errors[1]:
        return "faults", f"{str(expected)[:200]} but Silt {str(actual)[:300]}"
    found = difference(query, expected, actual)
    return ("faults" if found else "agreed"), found


def run(servers, options, seed):
    silt, postgres = servers.silt("60s"), servers.postgres(timeout="20s")
    dice, counts = random.Random(seed), collections.Counter()
    for index in range(options.queries):
        query, mode = dice.choice(KINDS)(dice), dice.choice(MODES)
        silt.execute(f"SET silt.distribute = {mode}")
        kind, found = verdict(query, answer(postgres, query), answer(silt, query))
        counts[kind] += 1
        if found:
            print(f"{query}; -- {seed}/{index} {mode}: {found}", flush=True)
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("silt", help="the binary")
    parser.add_argument("--port", type=int, default=18000)
    parser.add_argument("--seeds", type=int, nargs=2, default=[0, 3], metavar=("FROM", "TO"))
    parser.add_argument("--queries", type=int, default=100, help="for each seed")
    parser.add_argument("--jobs", type=int, default=3)
    options = parser.parse_args()
    with started(options.silt, options.port) as servers:
        load(servers)
        with concurrent.futures.ProcessPoolExecutor(options.jobs) as pool:
            counts = sum(pool.map(functools.partial(run, servers, options), range(*options.seeds)), collections.Counter())
        panics = sorted(set(servers.panics()))
    print(*panics, *(f"{count:7} {what}" for what, count in counts.most_common()), sep="\n")
    sys.exit(bool(panics) or counts["faults"] > 0 or counts["agreed"] < counts.total() * 0.8)


if __name__ == "__main__":
    main()
