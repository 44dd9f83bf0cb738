"""Holds the answers that are written in the .slt files to another database, as `make test` holds Silt to them.

    tests/differential/written.py                             DuckDB is the judge
    tests/differential/written.py --postgres 127.0.0.1:5433   PostgreSQL is

A query is sent as it is written. It must give the written rows, or fail if Silt finds fault with its data. Writes go
through `Replay`. A query that a judge cannot be held to has a comment that says why:

    # DuckDB differs: it rounds the text '1.5' to an integer.
    # Both differ: a sum of decimals has 38 digits here.

A mark on a query that does agree is an error too.

A file that says that all its records are PostgreSQL's is held to PostgreSQL alone, and more strictly: every statement is
sent as it is written, and must give the same count or the same SQLSTATE, unless it is marked.
"""

import argparse
import collections
import contextlib
import dataclasses
import re
import sys
from decimal import Decimal
from pathlib import Path

from judges import DuckDB, PostgreSQL, Refusal
from replay import Replay, in_commit_order

FILES = Path(__file__).parents[2] / "crates/silt/tests/sql"
# Errors of other classes are about the statement's form, or about what Silt allows.
IS_JUDGED = re.compile(r"query |statement error \(2[12]...\) SELECT")
IS_EXACT = "# Every record of this file is also what PostgreSQL does"


@dataclasses.dataclass
class Record:
    place: str
    header: str
    sql: str
    rows: list
    differing: set
    is_of_other_connection: bool


def records(path):
    text = path.read_text()
    for found in re.finditer(r"^((?:(?:#|connection ).*\n)*)((?:statement|query) .*)\n((?:.+\n?)+)", text, re.M):
        before, header, body = found.groups()
        sql, _, rows = body.partition("\n----\n")
        marks = re.findall(r"^# (DuckDB|PostgreSQL|Both) differs?: \S", before, re.M)
        differing = {"DuckDB", "PostgreSQL"} if "Both" in marks else set(marks)
        line = text.count("\n", 0, found.start(2)) + 1
        is_of_other = re.search("^connection ", before, re.M) is not None
        yield Record(f"{path.name}:{line}", header, sql.strip(), rows.splitlines(), differing, is_of_other)


def is_same(written, found):
    """Numbers are compared by value. A quotient is a float in DuckDB."""
    if written == found:
        return True
    try:
        is_quotient = len(written.partition(".")[2]) >= 16
        return abs(Decimal(written) - Decimal(found)) <= (Decimal("1e-15") * abs(Decimal(found)) if is_quotient else 0)
    except ArithmeticError:
        return False


def objection(record, judge):
    """What the judge gave, if it is not what is written."""
    fails = record.header.startswith("statement error")
    try:
        rows = [" ".join(row) for row in judge.rows(record.sql)]
    except Refusal as refusal:
        return None if fails else str(refusal).splitlines()[0]
    written, found = ([word for row in each for word in row.split() + ["\n"]] for each in (record.rows, rows))
    return None if not fails and len(written) == len(found) and all(map(is_same, written, found)) else str(rows)


def exact_objection(record, judge):
    """What PostgreSQL made of a statement or a query, if it is not what is written."""
    if record.header.startswith("query"):
        return objection(record, judge)
    found = judge.outcome(record.sql)
    is_ok = record.header == "statement ok" and found.startswith("statement count")
    return None if is_ok or record.header == found else found


def verdict(record, found, judge):
    is_marked = type(judge).__name__ in record.differing
    if (found is not None) == is_marked:
        return "marked" if is_marked else "agree"
    print(f"{record.place}: {record.sql}\n  written: {record.rows or record.header}")
    print(f"  found:   {found or 'the same, though it is marked'}\n")
    return "wrong"


def verdicts(path, judge):
    if IS_EXACT in path.read_text():
        if isinstance(judge, PostgreSQL):
            yield from (verdict(record, exact_objection(record, judge), judge) for record in records(path))
        return
    replay = Replay(judge)
    for record in in_commit_order(records(path)):
        if re.match("statement (ok|count)", record.header):
            # One that the judge refuses shows in the queries after it.
            with contextlib.suppress(Refusal):
                replay.write(record.sql)
        elif IS_JUDGED.match(f"{record.header} {record.sql}"):
            yield verdict(record, objection(record, judge), judge)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--postgres", metavar="HOST:PORT")
    address, counts = parser.parse_args().postgres, collections.Counter()
    for path in sorted(FILES.glob("*.slt")):
        counts.update(verdicts(path, PostgreSQL(address) if address else DuckDB()))
    print(f"Of {counts.total()} queries, {counts['agree']} agree and {counts['marked']} are marked as differing.")
    if address:
        PostgreSQL(address)  # Leaves it empty.
    sys.exit(counts["wrong"] > 0 or counts["agree"] == 0)


if __name__ == "__main__":
    main()
