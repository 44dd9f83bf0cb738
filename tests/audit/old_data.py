"""Starts this build on a cluster that a released one left behind, and breaks its nodes as soon as they are up.

    python tests/audit/old_data.py target/release/silt tests/formats/fixtures/data-version-17.tar.gz --seed 7

Clients write the old rows again as they are, so every read must give what the older build gave. It takes archives from version 13 on.
"""

import argparse
import contextlib
import json
import random
import subprocess
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

import psycopg

import faults
from check import RETRYABLE
from client import connect
from cluster import Cluster

WRITES = [
    "INSERT INTO every_type SELECT * FROM every_type WHERE id % 3 = {}",
    "UPDATE every_type SET small = small + 0 WHERE id % 40 = {}",
    "INSERT INTO versioned SELECT 'round ' || ({} + 1), n, 9, 'stale' FROM generate_series(1, 20) n",
    "INSERT INTO altered SELECT * FROM altered",
    "INSERT INTO prices_folded SELECT * FROM prices_folded",
    "INSERT INTO long_tail SELECT * FROM long_tail",
    "INSERT INTO padded_folded SELECT * FROM padded_folded",
    "SET LOCAL silt.source = 'feed'; SET LOCAL silt.sequence = 3; DELETE FROM versioned",
    "CHECKPOINT",
]


def lines(db, relation):
    """As psql prints them."""
    result = db.execute(f"SELECT * FROM {relation}").pgresult
    text = lambda row, column: "NULL" if (value := result.get_value(row, column)) is None else value.decode()
    return sorted("|".join(text(row, column) for column in range(result.nfields)) for row in range(result.ntuples))


def run(options, folder):
    subprocess.run(["tar", "-xzf", options.archive, "-C", folder], check=True)
    saved = json.loads((folder / "cluster.json").read_text())
    saved["plan"]["port"] = options.port
    (folder / "cluster.json").write_text(json.dumps(saved))
    expected = {file.name: sorted(file.read_text().splitlines()) for file in (folder / "expected").iterdir()}
    writes = [sql for sql in WRITES if "prices_" not in sql or "prices_folded" in expected]
    cluster, rng, over, counts, wrong = Cluster(options.binary, folder), random.Random(options.seed), threading.Event(), Counter(), []

    def read(db, relations):
        for relation in relations:
            if lines(db, relation) != expected[relation]:
                wrong.append(f"{relation} has changed")
            counts["reads"] += 1

    def work(rng):
        while not over.wait(0.05):
            try:
                with connect(f"127.0.0.1:{options.port + rng.randrange(2)}") as db:
                    db.execute(rng.choice(writes).format(rng.randrange(3)))
                    counts["writes"] += 1
                    read(db, ["every_type", "versioned", *rng.sample(sorted(expected), 4)])
            except psycopg.Error as error:
                counts[code := error.sqlstate or "broken"] += 1
                if code not in RETRYABLE:
                    wrong.append(f"{code} {error}")

    threads = [threading.Thread(target=work, args=(random.Random(rng.random()),), daemon=True) for _ in range(6)]
    for thread in threads:
        thread.start()
    try:
        cluster.silt("up", "--query-nodes", 2, "--set", "fold.checkpoint_interval=5s")
        deadline = time.monotonic() + options.seconds
        while time.monotonic() < deadline:
            with contextlib.ExitStack() as held:
                for role in rng.sample(["log", "delta", "query"], 2):
                    fault = rng.choice([faults.pause, faults.kill, faults.wipe, faults.corrupt, faults.roll_back])
                    held.enter_context(fault(cluster, rng.choice(cluster.nodes(role)), rng))
                    counts[fault.__name__] += 1
                time.sleep(rng.uniform(0.5, 4))
            time.sleep(1)
            cluster.settle()
            with contextlib.suppress(psycopg.OperationalError), cluster.connect() as db:
                db.execute("ALTER SYSTEM SET folding = on")
        over.set()
        for thread in threads:
            thread.join()
        with cluster.connect() as db:
            if options.sabotage:
                db.execute("DELETE FROM every_type WHERE id = 1")
            read(db, expected)
        cluster.silt("check")
    finally:
        cluster.silt("down")
    if not counts["writes"]:
        wrong.append("no client got through")
    print(dict(counts), dict(Counter(wrong)) or "passed")
    return bool(wrong)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("archive")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--port", type=int, default=15432, help="the first of a thousand free ports")
    parser.add_argument("--sabotage", action="store_true", help="delete a row behind the clients' backs")
    with tempfile.TemporaryDirectory() as scratch:
        raise SystemExit(run(parser.parse_args(), Path(scratch)))
