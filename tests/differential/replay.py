"""Silt's writes, restated for a database that has none of its extensions. Each rule is one that Silt documents.

| in Silt | for the judge |
|---|---|
| `INSERT` replaces the row of its key, and the last of several wins | `ON CONFLICT DO UPDATE`, a key's rows in turn |
| A transaction takes effect at its commit, or not at all | what other connections did meanwhile goes before it |
| A resend has no effect | it is left out |
| `CHECKPOINT`, `ALTER SYSTEM`, `order_by` and `tablets` change no answer | they are left out |
"""

import dataclasses
import itertools
import re

INSERT = re.compile(r"INSERT INTO ([\w.]+)( AS \w+)? (?:\(([^)]*)\) )?(.*?)(\sON CONFLICT .*)?", re.S)
SETTING = re.compile(r"SET LOCAL silt\.(\w+) = ([^;]+)")
KEY_OF = "SELECT column_name FROM information_schema.key_column_usage WHERE table_name ="
NO_EFFECT = re.compile(r"CHECKPOINT|ALTER SYSTEM|SET (LOCAL )?silt\.")


def in_commit_order(records):
    """One connection's worth of records. A transaction that Silt fails, or takes for a resend, is left out."""
    block, last_sequences = [], {}
    for record in records:
        is_transaction = block or record.sql.startswith("BEGIN") or "silt.sequence" in record.sql
        if record.is_of_other_connection or not is_transaction:
            yield record
            continue
        block.append(record)
        if block[0].sql.startswith("BEGIN") and record.sql not in ("COMMIT", "ROLLBACK"):
            continue
        settings = dict(SETTING.findall(";".join(each.sql for each in block)))
        source, sequence = settings.get("source"), int(settings.get("sequence", 0))
        is_resend = source and sequence <= last_sequences.get(source, 0)
        since_rollback = itertools.takewhile(lambda each: not each.sql.startswith("ROLLBACK TO"), reversed(block))
        has_failed = record.sql != "ROLLBACK" and any(each.header.startswith("statement error") for each in since_rollback)
        if not (is_resend or has_failed):
            if source and record.sql == "COMMIT":
                last_sequences[source] = sequence
                yield dataclasses.replace(record, sql=f"INSERT INTO silt.sources VALUES ({source}, {sequence})")
            yield from block
        block = []


class Replay:
    def __init__(self, judge):
        self.judge = judge
        judge.run("CREATE SEQUENCE arrivals; CREATE SCHEMA silt")
        judge.run("CREATE TABLE silt.sources (name TEXT PRIMARY KEY, sequence BIGINT)")

    def write(self, sql):
        if insert := INSERT.fullmatch(sql):
            self.upsert(*insert.groups())
        elif alter := re.fullmatch(r"(ALTER TABLE \w+) (.*)", sql):
            # DuckDB takes one change at a time.
            for change in re.split(r", (?=ADD|ALTER|DROP)", alter[2]):
                self.judge.run(f"{alter[1]} {change}")
        elif not NO_EFFECT.match(sql):
            self.judge.run(re.sub(r" WITH \((order_by|tablets).*\)$", "", sql))

    def upsert(self, table, alias, named, rows, conflict):
        run, columns = self.judge.run, self.judge.columns(table)
        names = [f'"{name}"' for name, _, _ in columns]
        types = ", ".join(f'"{name}" {ty} DEFAULT {default or "NULL"}' for name, ty, default in columns)
        run(f"DROP TABLE IF EXISTS staged; CREATE TABLE staged ({types}, arrival INT DEFAULT nextval('arrivals'))")
        run(f"INSERT INTO staged ({named or ', '.join(names[: width(rows)])}) {rows}")

        key = ", ".join(name for [name] in self.judge.rows(f"{KEY_OF} '{table.split('.')[-1]}'"))
        replace = f"ON CONFLICT ({key}) DO UPDATE SET " + ", ".join(f"{name} = EXCLUDED.{name}" for name in names)
        turns = f"(SELECT *, row_number() OVER (PARTITION BY {key} ORDER BY arrival) AS turn FROM staged) turns"
        for [turn] in self.judge.rows(f"SELECT DISTINCT turn FROM {turns} ORDER BY turn"):
            rows = f"SELECT {', '.join(names)} FROM {turns} WHERE turn = {turn}"
            run(f"INSERT INTO {table}{alias or ''} {rows} {conflict or replace}")
        run("DROP TABLE staged")


def width(rows):
    """How many values the first row of a VALUES has. DuckDB must be told which columns are left out."""
    first = re.match(r"VALUES\s+\(([^)]*)\)", re.sub(r"'[^']*'", "", rows))
    return first[1].count(",") + 1 if first else None
