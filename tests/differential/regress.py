"""Runs the queries of PostgreSQL's own regression tests on Silt and on a real PostgreSQL, and compares the rows.

    tests/differential/regress.py target/debug/silt POSTGRES_SOURCE/src/test/regress [--files int4 join]

The tests are not part of this repository: bring the source of PostgreSQL 15. Every statement of a file runs on
PostgreSQL. Each query that works there, or fails on its data, then runs on Silt, over copies of the tables that it
names. Rows are compared without their order, and fractions to six digits.

Silt may refuse a query. It may not give other rows, answer where PostgreSQL fails, have an internal error, or show
DataFusion's insides in a message, unless regress-accepted.txt has the query's id and a reason.
"""

import argparse
import collections
import contextlib
import hashlib
import math
import re
import sys
from pathlib import Path

import psycopg

from servers import ask, started

FILES = """boolean text varchar int2 int4 int8 float4 float8 uuid numeric strings numerology date time interval timestamp
    timestamptz horology expressions select select_distinct select_distinct_on select_implicit select_having subselect
    union case join aggregates groupingsets window with limit arrays regex json jsonb rangefuncs tsrf rowtypes
    incremental_sort tuplesort memoize equivclass partition_join partition_aggregate""".split()
ACCEPTED = Path(__file__).parent / "regress-accepted.txt"
TIMEOUT = "10s"
MOST_ROWS = 50_000

# A query with one of these words writes, or has an answer that depends on the server or the moment.
UNSTABLE = re.compile(
    r"""\b(pg_\w+|information_schema|random|now|current_\w+|localtime\w*|clock_timestamp|nextval|currval|gen_random_uuid
    |ctid|tableoid|xmin|into|insert|update|delete|only|today|tomorrow|yesterday|explain\w*|set_config)\b""",
    re.I | re.X,
)
# These would leave PostgreSQL's session unlike Silt's.
SKIPPED = re.compile(r"(set|reset|explain|begin|start|rollback|commit|abort|end|savepoint|release|alter system)\b", re.I)
TOKENS = re.compile(r"""--[^\n]*|/\*.*?\*/|\b[eE]'(?:[^'\\]|\\.|'')*'|'[^']*'|"[^"]*"|(\$\w*\$).*?\1|;|\\[^\n]*|\w+|.""", re.S)
COLUMN_TYPES = re.compile(
    r"boolean|smallint|integer|bigint|real|double precision|numeric(\(([12]?\d|3[0-8]),\d+\))?|text"
    r"|character varying(\(\d+\))?|bytea|uuid|date|timestamp with(out)? time zone|jsonb?"
)
INTEGER_OIDS, FRACTION_OIDS = {20, 21, 23}, {700, 701, 1700}
FAULTS = {"differs", "answered, where PostgreSQL fails", "internal error", "connection lost", "shows insides"}
# A Rust struct, one of Arrow's types, or a node of a plan. What is in quotes comes from the query.
INSIDES = re.compile(r"\w \{ |\b(Utf8|Int(16|32|64)|Float64|Decimal128|Some\(|DataFusion)|[a-z](Exec|Expr|Plan)\b")


def statements(text):
    """Yields each statement, without comments, and the rows that follow it if it is a COPY."""
    at, words = 0, []
    while at < len(text):
        token = TOKENS.match(text, at)
        at = token.end()
        if token[0] == ";" or token[0].startswith("\\g") and not token[0].startswith("\\getenv"):
            sql, words, rows = "".join(words).strip(), [], None
            if re.match(r"copy\b.*\bstdin\b", sql, re.I | re.S):
                end = text.find("\n\\.", at)
                rows, at = text[text.find("\n", at) + 1 : end + 1], max(at, end + 3)
            yield sql, rows
        elif token[0].startswith("\\set filename"):
            yield token[0], None
        elif not token[0].startswith(("--", "/*", "\\")):
            words.append(token[0])


def sorted_values(answer):
    def value(type, text):
        if text is None or text in ("NaN", "Infinity", "-Infinity"):
            return text
        return int(text) if type in INTEGER_OIDS else float(text) if type in FRACTION_OIDS else text

    def key(row):
        return [f"{it + 0.0:.5g}" if isinstance(it, (int, float)) else repr(it) for it in row] + [repr(row)]

    return sorted((list(map(value, answer.types, row)) for row in answer.rows), key=key)


def difference(ours, theirs):
    """The first rows that differ, if any do."""

    def is_same(a, b):
        return math.isclose(a, b, rel_tol=1e-6) if {type(a), type(b)} in ({float}, {float, int}) else a == b

    ours, theirs = sorted_values(ours), sorted_values(theirs)
    if len(ours) != len(theirs):
        return f"{len(ours)} rows, not {len(theirs)}"
    unlike = (pair for pair in zip(ours, theirs) if len(pair[0]) != len(pair[1]) or not all(map(is_same, *pair)))
    return next((f"{our_row}, not {their_row}" for our_row, their_row in unlike), None)


def verdict(ours, theirs):
    """A word for the outcome, and its detail."""
    if ours.state and INSIDES.search(re.sub(r'"[^"]*"?', "", ours.message)):
        return "shows insides", ours.message
    if ours.state:
        otherwise = "both fail" if theirs.state else "refused"
        return {"57014": "timeout", "XX000": "internal error", "08006": "connection lost"}.get(ours.state, otherwise), ours.message
    if theirs.state:
        return "answered, where PostgreSQL fails", theirs.message
    found = difference(ours, theirs)
    return "differs" if found else "same", found


class Comparison:
    def __init__(self, servers, options):
        self.servers, self.options = servers, options
        self.accepted = dict(re.findall(r"^(\w{10}) +(\S.*)", ACCEPTED.read_text(), re.M))
        # The columns and rows of each table that Silt has a copy of.
        self.copies = {}
        self.connect()

    def connect(self):
        self.silt = self.servers.silt(TIMEOUT)
        self.silt.execute(f"SET silt.distribute = {self.options.distribute}; SET silt.foreign_keys = not_enforced")

    def run_file(self, name, database):
        counts, data_file = collections.Counter(), None
        with contextlib.closing(self.servers.postgres(database, TIMEOUT)) as postgres:
            for sql, rows in statements((self.options.regress / f"sql/{name}.sql").read_text(errors="replace")):
                if sql.startswith("\\set"):
                    data_file = self.options.regress / re.search(r"'/?(.*)'", sql)[1]
                elif re.match(r"copy\b", sql, re.I):
                    if rows or "FROM :'filename'" in sql:
                        with contextlib.suppress(psycopg.Error, OSError):
                            with postgres.cursor().copy(sql.replace(":'filename'", "STDIN")) as sink:
                                sink.write(rows or data_file.read_text())
                elif not SKIPPED.match(sql):
                    truth = ask(postgres, sql)
                    is_query = re.match(r"[\s(]*(select|with|values)\b", sql, re.I) and not UNSTABLE.search(sql)
                    if is_query and (truth.state or "22").startswith(("21", "22")):
                        counts[self.judge(name, sql, truth) if self.mirror(postgres, sql) else "skipped"] += 1
        return counts

    def judge(self, file, sql, truth):
        found, detail = verdict(ask(self.silt, sql), truth)
        if self.silt.closed:
            self.servers.start_silt()
            self.connect()
        id = hashlib.md5(sql.encode()).hexdigest()[:10]
        if found in FAULTS and id in self.accepted:
            return "accepted"
        if found in FAULTS or (self.options.refusals and found in ("refused", "timeout")):
            print(f"{id} {file}: {' '.join(sql.split())[:400]}\n    {found}: {detail[:300]}")
        return found

    def mirror(self, postgres, sql):
        """Brings Silt's copies of the tables that the query names up to date. Returns whether Silt can hold them."""
        listing = """
            SELECT relname, attname, format_type(atttypid, atttypmod) FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
            WHERE relname = ANY(%s) AND relkind IN ('r', 'p', 'v', 'm') AND pg_table_is_visible(c.oid)
            AND attnum > 0 AND NOT attisdropped ORDER BY 1, attnum"""
        tables = collections.defaultdict(list)
        try:
            for table, column, type in postgres.execute(listing, [re.findall(r"\w+", sql.lower())]):
                tables[table].append((f'"{column}"', "text" if type == "name" else type))
            return all(self.copy(postgres, table, columns) for table, columns in tables.items())
        except psycopg.Error:
            return False

    def copy(self, postgres, table, columns):
        """The copy is a view that hides the key which Silt needs."""
        if not all(COLUMN_TYPES.fullmatch(type) for _, type in columns):
            return False
        names = ", ".join(name for name, _ in columns)
        numbered = f'SELECT row_number() OVER (), {names} FROM "{table}" LIMIT {MOST_ROWS}'
        with postgres.cursor().copy(f"COPY ({numbered}) TO STDOUT") as source:
            rows = b"".join(source)
        if rows.count(b"\n") >= MOST_ROWS:
            return False
        if self.copies.get(table) != (columns, rows):
            self.copies.pop(table, None)
            self.silt.execute(f'DROP VIEW IF EXISTS "{table}"')
            self.silt.execute(f'DROP TABLE IF EXISTS "{table}_base"')
            self.silt.execute(f'CREATE TABLE "{table}_base" (hidden INT PRIMARY KEY, {", ".join(map(" ".join, columns))})')
            with self.silt.cursor().copy(f'COPY "{table}_base" FROM STDIN') as sink:
                sink.write(rows)
            self.silt.execute(f'CREATE VIEW "{table}" AS SELECT {names} FROM "{table}_base"')
            self.copies[table] = (columns, rows)
        return True


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("silt", help="the binary")
    parser.add_argument("regress", type=Path, help="src/test/regress of PostgreSQL 15's source")
    parser.add_argument("--files", nargs="*", default=FILES)
    parser.add_argument("--distribute", default="auto", help="the value of silt.distribute")
    parser.add_argument("--refusals", action="store_true", help="also print the queries that Silt refuses")
    parser.add_argument("--port", type=int, default=18000, help="the first of 1,000 ports that it may use")
    options = parser.parse_args()

    totals = collections.Counter()
    with started(options.silt, options.port) as servers, servers.postgres(timeout="0") as admin:
        comparison = Comparison(servers, options)
        admin.execute("CREATE DATABASE setup")
        comparison.run_file("test_setup", "setup")
        # PostgreSQL's nested loops are slow without these.
        with servers.postgres("setup") as setup:
            for table in ("onek", "tenk1", "tenk2"):
                for column in ("unique1", "unique2", "hundred", "thousand"):
                    setup.execute(f"CREATE INDEX ON {table} ({column})")
        for name in options.files:
            admin.execute(f"CREATE DATABASE of_{name} TEMPLATE setup")
            counts = comparison.run_file(name, f"of_{name}")
            admin.execute(f"DROP DATABASE of_{name} WITH (FORCE)")
            print(f"# {name}: {dict(counts.most_common())}", flush=True)
            totals += counts
        panics = sorted(set(servers.panics()))
    print(*panics, f"{totals.total()} queries: {dict(totals.most_common())}", sep="\n")
    sys.exit(bool(panics or FAULTS & totals.keys()))


if __name__ == "__main__":
    main()
