"""An operator's random work, checked against a model, while a writer runs and nodes and commands are killed.

    SILT=target/debug/silt tests/bugs/python tests/bugs/history/random_recovery.py FIRST_SEED END_SEED

Each round makes mistakes and undoes them, takes a snapshot, and ends with a backup or a restore. The seed fixes every step, though not
the instant at which a kill lands.
"""

import contextlib
import copy
import dataclasses
import random
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from backups_cases import start
from harness import Cluster, case, happens, outcome
from operator_cases import SMALL

EAGER = "fold.checkpoint_interval=2s,fold.gc_interval=300ms,fold.sweep_interval=1s,fold.horizon_lag=500ms,fold.scheduler_interval=100ms"
FOLDING = "fold.lease_interval=300ms,fold.max_delta_age=3s,fold.small_tablet_bytes=0,fold.min_bitmap_tombstones=1,query_history.retention=0s"
PASSING_ERRORS = ("40001", "40003")


@dataclasses.dataclass
class Table:
    rows: dict
    before_truncate: dict | None = None
    is_unwritten: bool = False


class Operator:
    def __init__(self, seed, stack):
        self.random, self.stack = random.Random(seed), stack
        self.tables, self.dropped, self.snapshots = {}, {}, {}
        self.place, self.backed_up, self.written = stack.enter_context(tempfile.TemporaryDirectory()), None, 0
        self.new_cluster().up()
        self.store, self.db = f"{self.cluster.dir}/store", self.cluster.connect()
        self.run("CREATE TABLE IF NOT EXISTS stream (n INT PRIMARY KEY)")

    def new_cluster(self):
        self.cluster = self.stack.push(Cluster(*SMALL, "--set", f"{EAGER},{FOLDING}"))
        return self.cluster

    def run(self, statement, if_done=None):
        """Repeats it after a passing error. If an earlier try may have taken effect, the error `if_done` shows that it has."""
        got = []
        happens(lambda: got.append(outcome(self.db, statement)) or got[-1] not in PASSING_ERRORS, 120)
        has_succeeded = isinstance(got[-1], list) or got[-1].split()[0] == statement.split()[0]
        assert has_succeeded or (len(got) > 1 and got[-1] == if_done), f"{statement} gave {got[-3:]}"
        return got[-1]

    @contextlib.contextmanager
    def writing(self):
        """`stream` gets 1, 2, 3 and so on, each in one transaction with its negative."""
        is_over, db = threading.Event(), self.cluster.connect()

        def write():
            while not is_over.wait(0.05):
                n = self.written + 1
                if outcome(db, f"INSERT INTO stream VALUES ({n}), (-{n})") == "INSERT 0 2":
                    self.written = n

        with db, ThreadPoolExecutor() as pool:
            writer = pool.submit(write)
            try:
                yield
            finally:
                is_over.set()
            writer.result()

    def check_stream(self, least, most):
        [(count, last)] = self.run("SELECT count(*), coalesce(max(n), 0) FROM stream")
        assert count == 2 * last and least <= last <= most, f"the stream has {count} rows up to {last}, and should end in {least}..{most}"
        self.written = last

    def check(self):
        for snapshot, tables in [*self.snapshots.items(), (None, self.tables)]:
            self.run(f"SET silt.as_of = '{snapshot}'" if snapshot else "RESET silt.as_of")
            for name, table in tables.items():
                self.compare(name, table, f"as of {snapshot or 'now'}")

    def compare(self, name, table, when):
        got, expected = self.run(f"SELECT k, v FROM {name} ORDER BY k"), sorted(table.rows.items())
        assert got == expected, f"{when}, {name} has {len(got)} rows for {len(expected)}: {list(set(got) ^ set(expected))[:6]} differ"

    def write(self, name):
        table, low, value = self.tables[name], self.random.randrange(1000), self.random.randrange(1000)
        self.run(f"INSERT INTO {name} SELECT i, {value} FROM generate_series({low}, {low + 400}) AS g (i)")
        self.run(f"DELETE FROM {name} WHERE k % 7 = {low % 7}")
        rows = table.rows | dict.fromkeys(range(low, low + 401), value)
        table.rows, table.is_unwritten = {k: v for k, v in rows.items() if k % 7 != low % 7}, False

    def change(self):
        name = self.random.choice("ab")
        table, then = self.tables.get(name), [(snapshot, old) for snapshot, tables in self.snapshots.items() for old in tables]
        if table:
            then = [it for it in then if it[1] == name]
            kinds = ["write", "write", "rewrite", "fold", "truncate", "truncate", "drop", "drop"]
            kinds += ["restore"] * bool(then) * 2 + ["untruncate"] * (table.before_truncate is not None) * 4
        else:
            kinds = ["create"] + ["undrop"] * (name in self.dropped) * 4 + ["clone"] * bool(then) * 2
        kind, (snapshot, old) = self.random.choice(kinds), self.random.choice(then or [(None, None)])
        print(kind, name, flush=True)
        match kind:
            case "create":
                self.run(f"CREATE TABLE {name} (k INT PRIMARY KEY, v INT)", if_done="42P07")
                self.tables[name] = Table({})
                self.write(name)
            case "write":
                self.write(name)
            case "rewrite":
                [(key,)] = self.run(f"SELECT conname::text FROM pg_constraint WHERE conrelid = '{name}'::regclass AND contype = 'p'")
                self.run(f"ALTER TABLE {name} DROP CONSTRAINT {key}, ADD CONSTRAINT {key} PRIMARY KEY (k)")
            case "fold":
                self.run("CHECKPOINT")
            case "truncate":
                self.run(f"TRUNCATE {name}")
                self.tables[name] = Table({}, table.before_truncate if table.is_unwritten else table.rows, is_unwritten=True)
            case "untruncate":
                self.run(f"RESTORE TABLE {name} BEFORE TRUNCATE")
                table.rows, table.is_unwritten = table.before_truncate, False
            case "drop":
                self.run(f"DROP TABLE {name}", if_done="42P01")
                self.dropped[name] = self.tables.pop(name)
            case "undrop":
                self.run(f"UNDROP TABLE {name}", if_done="42P07")
                self.tables[name] = self.dropped.pop(name)
            case "restore":
                self.run(f"RESTORE TABLE {name} AS OF '{snapshot}'")
                table.rows, table.is_unwritten = self.snapshots[snapshot][name].rows, False
            case "clone":
                self.run(f"CREATE TABLE {name} CLONE {old} AS OF '{snapshot}'", if_done="42P07")
                self.tables[name] = Table(self.snapshots[snapshot][old].rows)
        if name in self.tables:
            self.compare(name, self.tables[name], f"after a step of the kind {kind}")

    def snapshot(self):
        name = f"s{self.random.getrandbits(32)}"
        self.run(f"CREATE SNAPSHOT IF NOT EXISTS {name}")
        self.snapshots[name] = copy.deepcopy(self.tables)

    def work_through_a_kill(self):
        victim, step = self.random.choice([None, *self.cluster.nodes("delta")]), self.random.randrange(8)

        def kill(delay):
            time.sleep(delay)
            self.cluster.kill(victim or max(self.cluster.nodes("log"), key=lambda node: bool(node["leader"])))
            self.cluster.silt("up")

        with self.writing(), ThreadPoolExecutor() as pool:
            for _ in range(step):
                self.change()
            killer = pool.submit(kill, self.random.random() / 2)
            for _ in range(step, 8):
                self.change()
            self.snapshot()
            killer.result()
        self.check_stream(self.written, self.written + 1)

    def back_up(self):
        arguments = "--to", self.place, "--keep", 1, "--take-over"
        with self.writing():
            with start("backup", "--dir", self.cluster.dir, *arguments) as killed:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    killed.wait(self.random.random() * 1.5)
                killed.kill()
            # The cluster may still be taking the killed command's snapshot, which a later one waits out.
            self.snapshot()
            least = self.written
            self.cluster.silt("backup", *arguments)
            self.backed_up = {name: table.rows for name, table in self.tables.items()}, least, self.written + 1

    def replace_cluster(self, *how):
        self.cluster.silt("down", "--now")
        self.new_cluster()
        self.cluster.silt("restore", *how, *self.cluster.options)
        self.db = self.cluster.connect()

    def restore(self):
        rows, least, most = self.backed_up
        self.tables, self.dropped, self.snapshots = {name: Table(it) for name, it in rows.items()}, {}, {}
        self.replace_cluster("--from", self.place)
        self.store = f"{self.cluster.dir}/store"
        self.check_stream(least, most)

    def restore_in_place(self):
        with self.writing():
            least = self.written
            self.snapshot()
            self.replace_cluster("--in-place", "--accept-loss", "--store", self.store)
        self.check_stream(least, self.written + 1)


def operate(seed):
    with contextlib.ExitStack() as stack:
        operator = Operator(seed, stack)
        endings = [operator.back_up, operator.restore]
        endings.insert(seed % 3, operator.restore_in_place)
        for ending in endings:
            operator.work_through_a_kill()
            print(ending.__name__, flush=True)
            ending()
            operator.check()
        operator.cluster.silt("check")


@case
def random_mistakes_are_undone_through_kills_backups_and_restores():
    operate(1)


if __name__ == "__main__":
    for seed in range(*map(int, sys.argv[1:])):
        operate(seed)
        print(f"seed {seed} holds")
