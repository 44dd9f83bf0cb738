"""Runs the benchmark against one peer, and has `silt bench` judge it.

    drive.py PEER REPORT.json SILT [options of `silt bench`]

The schedule is open-loop, as Silt's is. The one difference is that a single writer takes all the transactions that
have fallen due and applies them as one batch, since that is how the peers want to be written to.
"""

import json
import os
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from databases import PEERS, TILE_SECONDS
from pinot import Pinot
from pinot_cluster import isolate
from workload import Workload

SECOND = 1_000_000
TICK = 250_000
LARGEST_BATCH = 2 * SECOND
CATCH_UP = 5 * SECOND
TILES_AT_ONCE = 64
LOADS_ASKED_AGAIN = 20


class Run:
    def __init__(self, workload, database):
        self.workload, self.database = workload, database
        self.sources = workload.plan["shape"]["sources"]
        self.warm_up = workload.plan["warm_up"]
        self.end = self.warm_up + workload.plan["measured"]
        self.history = {"writes": [[] for _ in range(self.sources)], "answers": [], "waits": [], "lateness": []}
        # The sequences that every table is at, or None while a batch is not yet visible. Each batch makes a new list.
        self.settled = [0] * self.sources
        self.unseen_batches, self.changed = 0, threading.Condition()
        self.began = time.monotonic()

    def now(self):
        return int((time.monotonic() - self.began) * SECOND)

    def sleep_until(self, at):
        time.sleep(max(0, at - self.now()) / SECOND)

    def write(self, after, by):
        transactions, files = self.workload.ask({"stream": [after, by]})
        with self.changed:
            sent, self.settled, batch = self.now(), None, []
            self.unseen_batches += 1
            for writes, new in zip(self.history["writes"], transactions):
                added = [{"changes": one["changes"], "sent": sent, "acknowledged": None} for one in new]
                writes += added
                batch += added
            sequences = [len(writes) for writes in self.history["writes"]]
        purges = [one["purge"] for source in transactions for one in source if one["purge"]]
        if visible := self.database.apply(files, purges):
            visible.add_done_callback(lambda _: self.acknowledge(batch, sequences))
        else:
            self.acknowledge(batch, sequences)

    def acknowledge(self, batch, sequences):
        """A batch counts once queries can see it, as Silt's transactions do. Batches get there in order."""
        acknowledged = self.now()
        for write in batch:
            write["acknowledged"] = acknowledged
        with self.changed:
            self.unseen_batches -= 1
            if not self.unseen_batches:
                self.settled = sequences
                self.changed.notify_all()

    def stream(self):
        done = 0
        while done < self.end and self.now() < self.end + CATCH_UP:
            self.sleep_until(done + self.database.batch_seconds * SECOND)
            by = min(self.now(), done + LARGEST_BATCH, self.end)
            self.write(done, by)
            done = by
        with self.changed:
            self.changed.wait_for(lambda: not self.unseen_batches, TILE_SECONDS)
        usual = round(self.workload.plan["shape"]["changes_per_second"] * TICK / SECOND / self.sources)
        for writes in self.history["writes"]:
            writes += [{"changes": usual, "sent": None, "acknowledged": None}] * (self.end // TICK - len(writes))

    def ask(self, tile, sql, due):
        """Returns when the answer came, if it did in time. It is kept for checking if its snapshot is known."""
        sent, settled = self.now(), self.settled
        if sent > due + TILE_SECONDS * SECOND:
            return None
        try:
            claims, rows = self.database.query(sql)
        except Exception as error:
            print(f"{sql}: {error}"[:400], file=sys.stderr)
            return None
        received = self.now()
        if claims := claims or (settled is self.settled and settled):
            times = {"due": due, "sent": sent, "received": received}
            self.history["answers"].append({"tile": tile, "node": "peer", "claims": claims, "rows": rows, **times})
        return received if received <= due + TILE_SECONDS * SECOND else None

    def meter(self):
        """The peer's CPU seconds in the measured time."""
        self.sleep_until(self.warm_up)
        before = self.database.cpu_seconds()
        self.sleep_until(self.end)
        return self.database.cpu_seconds() - before

    def ask_uncounted(self, loads, seconds):
        """One dashboard after another, for at most so long."""
        until = self.now() + seconds * SECOND
        with ThreadPoolExecutor(8) as readers:
            for load in loads:
                if self.now() < until:
                    list(readers.map(lambda tile: self.ask(*tile, self.now()), load["tiles"]))

    def measure(self):
        loads, asked = self.workload.loads(self.database.frozen), []
        self.ask_uncounted(loads, self.database.practice_seconds)
        self.history["answers"].clear()
        self.began = time.monotonic()
        with ThreadPoolExecutor(2) as writer, ThreadPoolExecutor(TILES_AT_ONCE) as readers:
            meter = writer.submit(self.meter)
            stream = writer.submit((lambda: None) if self.database.frozen else self.stream)
            for load in loads:
                self.sleep_until(load["due"])
                self.history["lateness"].append(self.now() - load["due"])
                asked.append([readers.submit(self.ask, *tile, load["due"]) for tile in load["tiles"]])
            stream.result()
        tiles = sum(self.warm_up <= (tile.result() or -1) < self.end for tiles in asked for tile in tiles)
        self.cpu_ms_a_dashboard = 8000 * meter.result() / tiles if tiles else None
        for load, tiles in zip(loads, asked):
            if load["is_dashboard"]:
                received = [tile.result() for tile in tiles]
                finished = None if None in received else max(received)
                self.history["waits"].append({"due": load["due"], "finished": finished})
        # With the stream stopped, even a peer without snapshots can be checked.
        self.sleep_until(self.end)
        self.ask_uncounted(loads[-LOADS_ASKED_AGAIN:], TILE_SECONDS)


def divide_cores():
    """As `silt bench` does: 24 cores for the database, and the rest for the workload."""
    cores = sorted(os.sched_getaffinity(0))
    share = min(24, len(cores) * 3 // 4)
    return (cores[:share], cores[share:]) if len(cores) >= 8 else (cores, cores)


def main(peer, report_file, silt, *options):
    if peer == "pinot":
        isolate()
    theirs, ours = divide_cores()
    with tempfile.TemporaryDirectory(prefix="silt-peer-") as folder, Workload(silt, options, folder, ours) as workload:
        os.sched_setaffinity(0, theirs)
        database = Pinot(Path(folder), theirs, ours) if peer == "pinot" else PEERS[peer](Path(folder), len(theirs))
        print(f"Loading {peer}", file=sys.stderr)
        began = time.monotonic()
        with closing(database):
            workload.preload(database)
            run = Run(workload, database)
            print(f"That took {time.monotonic() - began:.0f} s. Running {peer} for {run.end // SECOND} s", file=sys.stderr)
            run.measure()
        report = {**workload.judge(run.history), "query_cpu_ms_a_dashboard": run.cpu_ms_a_dashboard}
    print(report.pop("text"))
    if database.frozen:
        print("The ceiling has no stream to hold: only rule 1 applies to it.")
    Path(report_file).write_text(json.dumps(report, indent=2))
    return report["exit_code"]


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
