"""Compares random arithmetic on NUMERIC with a real PostgreSQL, as text.

    tests/differential/arithmetic.py target/debug/silt --seeds 100 200

Each seed makes a table of numbers, from cents to 1,000 digits, with NaN and the infinities among them. Its expressions
are computed from literals, from parameters and from columns, and are stored, compared, grouped and totalled. The columns
are read from the delta, and again once they have been folded. Every digit and type must be PostgreSQL's, or both must fail.
"""

import argparse
import collections
import random
import sys

from psycopg.pq import DiagnosticField

from servers import Answer, ask, started

NUMERIC_OID = 1700
ROWS = 60
# Enough money for the scan to add up its codes.
MONEY_ROWS = 20_000
EXPRESSIONS = 40
SPECIALS = ["NaN", "Infinity", "-Infinity"]
# A test in which most statements fail on both sides would show little.
MIN_ANSWERED_RATIO = 0.8


def digits(draw, count):
    """Runs of nines and zeros make carries, and a last five makes ties."""
    return "".join(draw.choices(draw.choice(["0123456789"] * 3 + ["9", "09", "05", "49"]), k=count))


def number(draw, most_whole, most_places):
    whole, places = digits(draw, draw.randint(0, most_whole)), digits(draw, draw.randint(0, most_places))
    return draw.choice(["", "", "-"]) + str(int(whole or 0)) + ("." + places if places else "")


def any_number(draw):
    kind = draw.random()
    if kind < 0.06:
        return draw.choice(SPECIALS)
    if kind < 0.16:
        return draw.choice(["0", "0.00", "1", "1.0", "1.000", "-1", "0.5", "2", "10", "10000", "9999", "0.0001"])
    if kind < 0.22:
        return draw.choice(["0.", "1."]) + "0" * draw.randint(1, 70) + digits(draw, draw.randint(1, 20))
    sizes = [(6, 2)] * 6 + [(3, 8), (12, 12), (19, 4), (20, 20), (40, 2), (70, 40), (1000, 3), (2, 1000), (600, 600)]
    return number(draw, *draw.choice(sizes))


def expression(draw, leaf, depth):
    """Each of its steps has a NUMERIC among its operands. `leaf` gives one."""
    if depth == 0:
        return leaf()

    def any_operand():
        return expression(draw, leaf, draw.randrange(depth))

    a, kind = expression(draw, leaf, depth - 1), draw.random()
    if kind < 0.6:
        b = draw.choice([any_operand, any_operand, any_operand, lambda: f"({draw.randint(-20, 1000)})"])()
        a, b = draw.sample([a, b], 2)
        operator = draw.choice("++--***////%")
        return f"({a} {operator} nullif({b}, 0))" if operator in "/%" else f"({a} {operator} {b})"
    if kind < 0.7:
        b = any_operand()
        forms = ["coalesce(nullif({a}, {b}), 0)", "CASE WHEN {a} > {b} THEN {a} ELSE 0 END", "div({a}, nullif({b}, 0))"]
        return draw.choice([*forms, "gcd({a}, {b})", "trim_scale(greatest({a}, {b}))"]).format(a=a, b=b)
    if kind < 0.88:
        forms = ["round({a}, {n})", "trunc({a}, {n})", "round({a})", "ceil({a})", "floor({a})", "abs({a})", "(- {a})"]
        forms += ["sign({a})", "trim_scale({a})", "({a})::text::numeric", "({a} % 1000)::numeric(45,30)"]
        forms += ["nullif({a} % 1000, 'NaN')::numeric(12,4)"]
        return draw.choice(forms).format(a=a, n=draw.choice([-5, -1, 0, 1, 2, 2, 4, 17, 30, 60]))
    forms = ["sqrt(abs({a}))", "ln(nullif(abs({a}), 0))", "log(nullif(abs({a}), 0))", "exp({a} % 50)"]
    forms += ["power({a} % 1000, {n})", "power(abs({a} % 1000), 0.{n}7)", "log({n}.5, nullif(abs({a}), 0))"]
    return draw.choice(forms).format(a=a, n=draw.choice([1, 2, 2, 3, 7, 40]))


def literal(text):
    if text in SPECIALS:
        return f"'{text}'::numeric"
    return f"({text})" if "." in text else f"({text})::numeric"


def of_constants(draw):
    """The same expression with literals and with parameters."""
    values = []

    def leaf():
        values.append(any_number(draw))
        return f"<{len(values)}>"

    literals = parameters = expression(draw, leaf, draw.randint(1, 3))
    for place, value in enumerate(values, 1):
        literals = literals.replace(f"<{place}>", literal(value))
        parameters = parameters.replace(f"<{place}>", f"${place}")
    return [(f"SELECT {literals}", None), (f"SELECT {parameters}", values)]


def tables(draw):
    def row(id):
        plain = (f"'{any_number(draw)}'" if draw.random() < 0.95 else "NULL" for _ in range(2))
        fixed = [number(draw, 10, 2), number(draw, 20, 10), number(draw, 9, 0), number(draw, 18, 0)]
        return f"({id}, {draw.randrange(12)}, {', '.join([*plain, *fixed])})"

    def sale(id):
        # The later rows have more places, so that blocks differ in their scales. Few groups show the most.
        group = min(int(draw.expovariate(0.2)), 30)
        places = min(group % 4, 1 + 3 * id // MONEY_ROWS)
        fee = draw.choice(SPECIALS + ["1e40", "1e-40"]) if draw.random() < 0.0003 else number(draw, 2, 2)
        price = number(draw, 5, places) if draw.random() < 0.98 else "NULL"
        return f"({id}, {group}, {price}, {draw.randrange(10**6) / 100:.2f}, '{fee}', {number(draw, 8, 2)}, {id % 7})"

    yield "DROP TABLE IF EXISTS t, sales, kept"
    columns = "a numeric, b numeric, d numeric(12,2), e numeric(30,10), i int, n bigint"
    yield f"CREATE TABLE t (id int PRIMARY KEY, g int, {columns})"
    yield f"INSERT INTO t VALUES {', '.join(map(row, range(ROWS)))}"
    columns = "price numeric, cost numeric, fee numeric, d numeric(12,2), n bigint"
    yield f"CREATE TABLE sales (id int PRIMARY KEY, g int, {columns})"
    for first in range(0, MONEY_ROWS, 1000):
        yield f"INSERT INTO sales VALUES {', '.join(map(sale, range(first, first + 1000)))}"
    yield "CREATE TABLE kept (id int PRIMARY KEY, v numeric)"


def of_columns(draw):
    def computed(depth):
        leaves = ["a", "a", "b", "b", "d", "d", "e", "i::numeric", "n::numeric", "1.5", "0.07"]
        return expression(draw, lambda: draw.choice(leaves), depth)

    x, y = computed(draw.randint(1, 3)), computed(draw.randint(0, 1))
    yield f"SELECT {x} FROM t ORDER BY id"
    yield f"SELECT id FROM t WHERE {x} {draw.choice(['<', '=', '>=', '<>'])} {y} ORDER BY {y} + d DESC, id"
    # Of equal values, either may be the one that is shown.
    totals = ["sum({})", "avg({})", "var_samp({})", "var_pop({})", "stddev({})", "stddev_pop({})"]
    others = ["trim_scale(min({}))", "trim_scale(max({}))", "trim_scale(sum(DISTINCT {}))", "count(DISTINCT {})"]
    totalled = draw.choice([y, y, x, "i", "n"])
    calls = ", ".join(it.format(totalled) for it in draw.sample(totals + others * (totalled not in "in"), 3))
    yield draw.choice(
        [
            f"SELECT {calls} FROM t WHERE id % 10 = {draw.randrange(10)}",
            f"SELECT g, {calls} FROM t GROUP BY g ORDER BY g",
            f"SELECT g, {calls} FROM t GROUP BY ROLLUP (g) ORDER BY g",
        ]
    )
    frame = draw.choice(["2 PRECEDING AND CURRENT ROW", "1 FOLLOWING AND 3 FOLLOWING", "UNBOUNDED PRECEDING AND 1 PRECEDING"])
    yield f"SELECT {draw.choice(totals).format(totalled)} OVER (ORDER BY id ROWS BETWEEN {frame}) FROM t ORDER BY id"
    yield f"SELECT trim_scale(v), count(*) FROM (SELECT {y} AS v FROM t) s GROUP BY v ORDER BY v"
    if draw.random() < 0.25:
        yield "DELETE FROM kept"
        yield f"INSERT INTO kept SELECT id, {x} FROM t"
        yield "SELECT v FROM kept ORDER BY id"


def of_money(draw):
    terms = ["price", "cost", "fee", "price * n", "price - cost", "-price * (1 - 0.07) + d", "d * d * d * d", "d", "n"]
    terms += ["CASE WHEN n > 2 THEN price ELSE 0 END", "CASE WHEN n = 1 THEN d ELSE 0 END", "CASE WHEN n < 3 THEN cost END"]
    terms += ["(d - n) / nullif(d, 0)", "price / nullif(cost, 0)", "100.0 * n / nullif(d, 0)", "fee / 7", "d / (n + 1) * 100"]
    a, b, c = draw.choices(terms, k=3)
    column, bound = draw.choice(["price", "cost", "fee"]), draw.choice([number(draw, 3, 4), "0", "1e30", "'NaN'"])
    where = draw.choice(["true", "id > 15000", *(f"{column} {it} {bound}" for it in ("<", "<=", "=", ">", ">="))])
    calls = f"sum({a}), avg({b}), sum({c}) FILTER (WHERE n <> 3)"
    calls += draw.choice(["", ", min(cost), max(cost)", ", trim_scale(max(price)), trim_scale(min(fee))"])
    yield f"SELECT {calls} FROM sales WHERE {where}"
    yield f"SELECT g, {calls} FROM sales WHERE {where} GROUP BY g ORDER BY g"
    yield f"SELECT id / 2, sum({a}) AS s FROM sales WHERE {a} IS NOT NULL GROUP BY 1 ORDER BY s DESC, 1 LIMIT 5"


def ask_with(connection, sql, values):
    if values is None:
        return ask(connection, sql)
    result = connection.pgconn.exec_params(sql.encode(), [it.encode() for it in values], [NUMERIC_OID] * len(values))
    if state := result.error_field(DiagnosticField.SQLSTATE):
        return Answer(state=state.decode(), message=result.error_field(DiagnosticField.MESSAGE_PRIMARY).decode())
    value = result.get_value(0, 0)
    return Answer([result.ftype(0)], [[value and value.decode()]])


def difference(ours, theirs):
    if ours.state or theirs.state:
        # Where several steps or rows are at fault, either side may meet another first.
        both_refuse = ours.state and theirs.state and ours.state.startswith("22") and theirs.state.startswith("22")
        return None if both_refuse else f"postgres: {theirs.state} {theirs.message}\n    silt: {ours.state} {ours.message}"
    if ours.types != theirs.types or len(ours.rows) != len(theirs.rows):
        return f"postgres: {len(theirs.rows)} rows of {theirs.types}\n    silt: {len(ours.rows)} rows of {ours.types}"
    unlike = (f"row {at}, postgres: {b}\n    silt: {a}" for at, (a, b) in enumerate(zip(ours.rows, theirs.rows)) if a != b)
    return next(unlike, None)


def compare(seed, silt, postgres, counts):
    def check(sql, values=None):
        ours, theirs = ask_with(silt, sql, values), ask_with(postgres, sql, values)
        found = difference(ours, theirs)
        counts["differ" if found else "both fail" if ours.state else "agree"] += 1
        if found:
            print(f"seed {seed}: {sql[:600]} {str(values or '')[:600]}\n    {found[:1200]}")

    draw = random.Random(seed)
    for _ in range(4 * EXPRESSIONS):
        for sql, values in of_constants(draw):
            check(sql, values)
    for sql in tables(draw):
        silt.execute(sql)
        postgres.execute(sql)
    for folds in (False, True):
        if folds:
            silt.execute("CHECKPOINT")
        for _ in range(EXPRESSIONS):
            for sql in of_columns(draw):
                check(sql)
        for _ in range(EXPRESSIONS // 3):
            silt.execute(f"SET silt.distribute = {draw.choice(['auto', 'always', 'shuffle'])}")
            for sql in of_money(draw):
                check(sql)
        silt.execute("RESET silt.distribute")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("silt", help="the binary")
    parser.add_argument("--seeds", type=int, nargs=2, default=(0, 2), metavar=("FIRST", "END"))
    parser.add_argument("--port", type=int, default=18000, help="the first of 1,000 ports that it may use")
    options = parser.parse_args()

    counts = collections.Counter()
    with started(options.silt, options.port) as servers, servers.silt() as silt, servers.postgres() as postgres:
        silt.execute("ALTER SYSTEM SET folding = off")
        for seed in range(*options.seeds):
            compare(seed, silt, postgres, counts)
        panics = sorted(set(servers.panics()))
    print(*panics, f"{counts.total()} statements: {dict(counts.most_common())}", sep="\n")
    sys.exit(bool(panics or counts["differ"] or counts["agree"] < MIN_ANSWERED_RATIO * counts.total()))


if __name__ == "__main__":
    main()
