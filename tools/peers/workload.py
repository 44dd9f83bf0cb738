"""The benchmark's workload and its checker, as `silt bench` hands them over (see tools/bench/src/feed.rs)."""

import json
import os
import re
import subprocess
from dataclasses import dataclass
from pathlib import Path

IDS_A_LOAD = 2_000_000


@dataclass
class Table:
    columns: dict[str, str]  # Their types, as schema.sql spells them.
    nullable: set[str]
    key: list[str]


class Workload:
    def __init__(self, silt, options, folder, cores=None):
        self.silt, self.folder = silt, Path(folder)
        self.feed = subprocess.Popen(
            [silt, "bench", *options, "--feed", folder],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            preexec_fn=cores and (lambda: os.sched_setaffinity(0, cores)),
        )
        setup, _ = self.ask("setup")
        self.plan, self.ids = setup["plan"], setup["ids"]
        self.tables = dict(filter(None, map(parse_table, setup["schema"])))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.feed.communicate()

    def ask(self, request):
        """The reply, and a file of rows for each table. The files last until the next request."""
        print(json.dumps(request), file=self.feed.stdin, flush=True)
        answer = json.loads(self.feed.stdout.readline())
        return answer["reply"], {table: self.folder / table for table in answer["tables"]}

    def preload(self, database):
        database.create(self.tables)
        database.load(self.ask("tables")[1])
        for first in range(0, self.ids, IDS_A_LOAD):
            database.load(self.ask({"orders": [first, min(first + IDS_A_LOAD, self.ids)]})[1])
        database.settle()

    def loads(self, frozen=False):
        """Each dashboard or burst, with `tiles` as pairs of a description and SQL."""
        loads, _ = self.ask({"loads": {"frozen": frozen}})
        one_table = lambda sql: re.sub(r"FROM t(\d{4})", r"FROM numbered WHERE number = \1", sql)
        return [{**one["load"], "tiles": list(zip(one["load"]["tiles"], map(one_table, one["sql"])))} for one in loads]

    def judge(self, history):
        """The report of `silt bench` on a history."""
        record, report = self.folder / "record.json", self.folder / "report.json"
        record.write_text(json.dumps({"plan": self.plan, "history": history}))
        report.unlink(missing_ok=True)
        command = [self.silt, "bench", "--judge", record, "--json", report]
        judged = subprocess.run(command, capture_output=True, text=True)
        if not report.exists():
            raise RuntimeError(judged.stderr)
        return {**json.loads(report.read_text()), "text": judged.stdout, "exit_code": judged.returncode}


def parse_table(statement):
    name, body = re.match(r"CREATE TABLE (\w+)\s*\((.*?)\)", statement, re.DOTALL).groups()
    columns = [definition.split() for definition in body.split(",")]
    table = Table(
        columns={words[0]: words[1] for words in columns},
        nullable={words[0] for words in columns if len(words) == 2},
        key=[words[0] for words in columns if "KEY" in words],
    )
    if name == "t0003":
        return "numbered", Table({"number": "INT", **table.columns}, table.nullable, ["number", *table.key])
    return None if re.fullmatch(r"t\d+", name) else (name, table)


def cell(value):
    """A value as PostgreSQL prints it."""
    text = "\\N" if value is None else str(value)
    return text.rstrip("0").rstrip(".") if re.fullmatch(r"\d{4}-\d\d-\d\d \d\d:\d\d:\d\d\.\d+", text) else text


def as_text(rows):
    return "".join("\t".join(map(cell, row)) + "\n" for row in rows)
