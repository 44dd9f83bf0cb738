"""Random ranges, lists and cases of mixed types pick PostgreSQL's rows, with a literal, and with a parameter that is described first or is not."""

import os
import random

from harness import Cluster, Postgres, case

TABLE = """SET TimeZone = 'America/New_York';
    CREATE TABLE t (id INT PRIMARY KEY, d DATE, ts TIMESTAMP, tz TIMESTAMPTZ, r REAL, f FLOAT8, b BIGINT, n NUMERIC(20,1), v VARCHAR(4), c CHAR(4));
    INSERT INTO t VALUES
        (1, '2024-05-01', '2024-05-01 10:00', '2024-05-01 10:00Z', 0.1, 0.1, 9007199254740993, 0.1, 'a ', 'a'),
        (2, '2024-05-02', '2024-05-01 14:00', '2024-05-01 14:00', 0.7, 0.7, 9007199254740992, 0.7, 'a', 'b'),
        (3, '2024-03-10', '2024-03-10 02:30', '2024-03-10 03:30', 1, 1, 1, 1, 'b', 'b '),
        (4, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)"""
# The subjects, the operands that have types, and the values that have none.
FAMILIES = [
    (
        ["d", "ts", "tz"],
        ["now()", "DATE '2024-05-01'", "TIMESTAMP '2024-03-10 03:00'", "TIMESTAMPTZ '2024-01-01 12:00Z'"],
        ["2024-05-01 12:00", "2024-05-01T12:00:00Z", "2024-05-01 10:00Z", "2024-05-01"],
    ),
    (["r", "f", "n"], ["0", "0.7", "2::float8", "0.7::real"], ["0.1", "0.7", "1"]),
    (["b"], ["0", "1e17::float8", "1.5"], ["9007199254740993", "9007199254740992"]),
    (["v", "c"], ["'b'::char(4)", "'a '::text"], ["a ", "a", "b"]),
]
RANGES = ["{0} BETWEEN $1 AND {1}", "{0} BETWEEN {1} AND $1", "{0} NOT BETWEEN $1 AND {1}", "{0} BETWEEN SYMMETRIC {1} AND $1"]
LISTS = ["{0} IN ($1, {1})", "{0} NOT IN ({1}, $1)", "CASE {0} WHEN $1 THEN true WHEN {1} THEN true END", "{0} = ANY (ARRAY[$1, {1}])"]

LONGER_LISTS = [
    "{0} IN ($1, {1}, {2})",
    "{0} NOT IN ({1}, {2}, $1)",
    "{0} IN ({1}, {2}) OR {0} = $1",
    "CASE {0} WHEN {1} THEN false WHEN $1 THEN true WHEN {2} THEN true END",
    "{0} <> ALL (ARRAY[{1}, $1, {2}])",
    "{0} <= ANY (ARRAY[{1}, $1])",
]
COMPARISONS = ["{0} = $1 OR {0} = {1}", "$1 < {0} AND {1} <= {2}", "{0} IS DISTINCT FROM $1", "{0} = coalesce($1, {1})", "{0} >= greatest({1}, $1)"]


def ids(result):
    return None if result.error_message else [result.get_value(row, 0) for row in range(result.ntuples)]


def ways(client, sql, value):
    wire = client.pgconn
    yield "literal", ids(wire.exec_(sql.replace(b"$1", b"'%s'" % value)))
    yield "parameter", ids(wire.exec_params(sql, [value]))
    wire.prepare(b"", sql)
    wire.describe_prepared(b"")
    yield "described parameter", ids(wire.exec_prepared(b"", [value]))


def compare(forms, families):
    with Cluster() as cluster, Postgres() as postgres:
        db, judge, wrong = cluster.connect(), postgres.connect(), set()
        db.execute(TABLE)
        judge.execute(TABLE)
        draw = random.Random(int(os.environ.get("SEED", "1")))
        for _ in range(600):
            subjects, typed, values = draw.choice(families)
            form, subject = draw.choice(forms), draw.choice(subjects)
            test, value = form.format(subject, *(draw.choice(subjects + typed) for place in ("{1}", "{2}") if place in form)), draw.choice(values)
            asked = f"SELECT id FROM t WHERE {test} ORDER BY id".encode(), value.encode()
            for (way, got), (_, expected) in zip(ways(db, *asked), ways(judge, *asked)):
                if expected is not None and got != expected:
                    wrong.add(f"{test}, with the {way} {value!r}, gives {got} and not {expected}")
        print(*sorted(wrong), sep="\n")
        assert not wrong, f"{len(wrong)} differ: {min(wrong)}"


@case
def ranges_of_mixed_types_pick_the_same_rows():
    compare(RANGES, FAMILIES)


@case
def lists_of_mixed_types_pick_the_same_rows():
    compare(LISTS, FAMILIES)


@case
def longer_lists_of_mixed_types_pick_the_same_rows():
    compare(LONGER_LISTS, FAMILIES)


@case
def comparisons_of_mixed_types_pick_the_same_rows():
    compare(COMPARISONS, FAMILIES)
