"""Seeded races of one transaction against others that commit in the middle of one of its statements.

PostgreSQL is the judge. It runs the same transactions with the others at the same place, then at each other place, and then half
before and half after. Silt's counts, returned rows and tables must be those of one of these runs. Only a block may get `40001`
instead, and only if the others have written rows that it could have used. It must then leave no trace, and have read nothing untrue.

    SEEDS=1000:2000 chooses other seeds.
"""

import dataclasses
import os
import random

from gates import GatedCluster, PostgresGate, later
from harness import Postgres, case, outcome

AT_ONCE = 20
NOTE = "INSERT INTO notes SELECT count(*) FROM notes"
READ = "SELECT k, n, m FROM t WHERE k < 50"


@dataclasses.dataclass
class Race:
    seed: int
    rows: str
    level: str
    # The statements of the first session. One has `GATE`.
    own: list
    # Each is one transaction.
    others: list
    others_are_apart: bool

    def is_lone(self):
        return len(self.own) == 1

    def gated(self):
        return next(index for index, statement in enumerate(self.own) if "GATE" in statement)

    def setup(self, schema):
        tables = "CREATE TABLE t (k INT PRIMARY KEY, n INT, m INT); CREATE TABLE notes (n INT)"
        return f"CREATE SCHEMA {schema}; SET search_path = {schema}; {tables}; INSERT INTO t VALUES {self.rows}"


def write(chance, gate):
    """It uses only keys below 50."""
    key, value = chance.randint(1, 3), chance.randint(0, 1)
    some = chance.choice([f"t.k = {key}", "t.k <= 3", f"t.k < 50 AND t.n = {value}"])
    source = chance.choice([f"SELECT i, {value}, 0 FROM generate_series(1, 5) i WHERE {gate}", f"SELECT k, n + 1, m FROM t WHERE {some} AND {gate}"])
    merge = f"MERGE INTO t USING ({source}) s (k, n, m) ON s.k = t.k"
    statement = chance.choice([
        f"UPDATE t SET n = n + 1 WHERE {some} AND {gate}",
        f"UPDATE t SET m = m + 1 WHERE {some} AND {gate}",
        f"UPDATE t SET n = n WHERE {some} AND {gate}",
        f"UPDATE t SET n = s.n + 1 FROM t s WHERE s.k = t.k AND {some} AND {gate}",
        f"UPDATE t SET m = (SELECT sum(n) FROM t WHERE k < 50) WHERE {some} AND {gate}",
        f"DELETE FROM t WHERE {some} AND {gate}",
        f"DELETE FROM t WHERE k IN (SELECT k FROM t WHERE {some}) AND {gate}",
        f"INSERT INTO t {source} ON CONFLICT (k) DO UPDATE SET n = EXCLUDED.n, m = t.m + 1",
        f"INSERT INTO t {source} ON CONFLICT (k) DO UPDATE SET n = EXCLUDED.n WHERE t.n <> EXCLUDED.n",
        f"INSERT INTO t {source} ON CONFLICT DO NOTHING",
        f"{merge} WHEN MATCHED THEN UPDATE SET n = t.n + s.n WHEN NOT MATCHED THEN INSERT VALUES (s.k, s.n, s.m)",
        f"{merge} WHEN MATCHED AND t.n = {value} THEN DELETE WHEN MATCHED THEN UPDATE SET m = t.m + 1",
    ])  # fmt: skip
    return statement + (" RETURNING t.k, t.n" if chance.random() < 0.2 and not statement.startswith("MERGE") else "")


def others_of(chance, first):
    key, other = (first + it for it in chance.sample(range(3), 2))
    return chance.choice([
        [f"UPDATE t SET n = n + 100 WHERE k = {key}"],
        [f"UPDATE t SET m = m + 100 WHERE k BETWEEN {first} AND {first + 3}"],
        [f"UPDATE t SET n = 7 WHERE k BETWEEN {first} AND {first + 3}"],
        [f"UPDATE t SET n = n + CASE k WHEN {key} THEN -40 ELSE 40 END WHERE k IN ({key}, {other})"],
        [f"UPDATE t SET k = {first + 8} WHERE k = {key}"],
        [f"DELETE FROM t WHERE k = {key}"],
        [f"DELETE FROM t WHERE k = {key}; INSERT INTO t VALUES ({key}, 9, 9) ON CONFLICT DO NOTHING"],
        [f"DELETE FROM t WHERE k = {key}", f"INSERT INTO t VALUES ({key}, {chance.choice([0, 9])}, 9) ON CONFLICT DO NOTHING"],
        [f"INSERT INTO t VALUES ({first + 4}, 5, 5), ({key}, 5, 5) ON CONFLICT (k) DO UPDATE SET n = t.n + 5"],
        [f"UPDATE t SET n = n WHERE k = {key}; {NOTE}"],
        [f"UPDATE t SET n = n + 1 WHERE k = {key}; UPDATE t SET n = n - 1 WHERE k = {key}; {NOTE}"],
    ])  # fmt: skip


def race_of(seed):
    chance = random.Random(seed)
    rows = ", ".join(f"({key}, {chance.randint(0, 1)}, 0)" for key in (1, 2, 3, 4, 51, 52, 53, 54))
    level = chance.choice(["read committed", "repeatable read"])
    own = [write(chance, "GATE")]
    if chance.random() < 0.5:
        earlier = [write(chance, "true")] * chance.randint(0, 1)
        # A `REPEATABLE READ` transaction may query or write, but not both.
        own = ["BEGIN", *earlier, *own, *[READ] * (level == "read committed"), NOTE, "COMMIT"]
    are_apart = chance.random() < 0.1
    return Race(seed, rows, level, own, others_of(chance, 51 if are_apart else 1), are_apart)


class Run:
    """One playing of a race, on two sessions."""

    def __init__(self, race, sessions, schema, gate):
        self.race, (self.first, self.second), self.gate = race, sessions, gate
        self.own, self.others = [], []
        self.second.execute(race.setup(schema))
        self.first.execute(f"SET search_path = {schema}; SET default_transaction_isolation = '{race.level}'")

    def next_statement(self):
        return self.first, self.race.own[len(self.own)].replace("GATE", self.gate.condition)

    def note(self, result):
        self.own.append(sorted(result) if isinstance(result, list) else result)

    def play_own(self, end=None):
        while len(self.own) < (len(self.race.own) if end is None else end):
            self.note(outcome(*self.next_statement()))

    def play_others(self, end=None):
        for transaction in self.race.others[len(self.others) : end]:
            cursor = self.second.execute(transaction)
            self.others.append([it.statusmessage for it in cursor.results()])

    def result(self):
        return self.own, self.others, *(sorted(outcome(self.second, f"SELECT * FROM {table}")) for table in ("t", "notes"))


class Judge:
    def __init__(self, postgres):
        self.sessions, self.gate, self.runs = [postgres.connect(), postgres.connect()], PostgresGate(postgres), 0

    def start(self, race):
        self.runs += 1
        return Run(race, self.sessions, f"run{self.runs}", self.gate)

    def with_others_at(self, race, place, in_the_middle=False):
        run = self.start(race)
        run.play_own(place)

        def begin_others():
            running = later(run.play_others)
            self.gate.settle(run.second.info.backend_pid, running)
            return running

        if in_the_middle:
            with self.gate.holding([run.next_statement()]) as [held]:
                others = begin_others()
            run.note(held.result())
        else:
            others = begin_others()
        run.play_own()
        # A deadlock ends either side, and then the run matches nothing.
        others.exception()
        return run.result()

    def results(self, race):
        yield self.with_others_at(race, race.gated(), in_the_middle=True)
        for place in range(len(race.own) + 1):
            yield self.with_others_at(race, place)
        run = self.start(race)
        run.play_others(1)
        run.play_own()
        run.play_others()
        yield run.result()

    def fault_in(self, race, result):
        own, *rest = result
        if "40001" not in own:
            return None if result in self.results(race) else "no run of PostgreSQL gives that"
        if race.is_lone() or race.others_are_apart:
            return "it had no cause for 40001"
        alone = self.start(race)
        alone.play_others()
        if tuple(rest) != alone.result()[1:]:
            return "it left a trace"
        read = race.own.index(READ) if READ in race.own else 0
        if isinstance(own[read], list) and all(own[read] != it[0][read] for it in self.results(race)):
            return "it read what never was"
        return None


def check(seeds):
    waves = [seeds[first : first + AT_ONCE] for first in range(0, len(seeds), AT_ONCE)]
    with GatedCluster(gates=len(waves)) as cluster, Postgres() as postgres:
        judge, faults, committed = Judge(postgres), [], 0
        for session in judge.sessions:
            session.execute("SET deadlock_timeout = '50ms'")
        sessions = [(cluster.connect(0), cluster.connect(1)) for _ in range(AT_ONCE)]
        for wave in waves:
            gate = cluster.gate()
            runs = [Run(race_of(seed), pair, f"seed{seed}", gate) for seed, pair in zip(wave, sessions, strict=False)]
            for run in runs:
                run.play_own(run.race.gated())
            with gate.holding([run.next_statement() for run in runs]) as held:
                for others in [later(run.play_others) for run in runs]:
                    others.result()
            for run, statement in zip(runs, held, strict=True):
                run.note(statement.result())
                run.play_own()
                committed += "40001" not in run.own
                if fault := judge.fault_in(run.race, run.result()):
                    faults.append(run.race.seed)
                    print(run.race, f"gave {run.result()}, and {fault}", sep="\n", flush=True)
        assert not faults, f"these seeds went wrong, as the output shows: {faults}"
        assert committed > len(seeds) / 2, f"only {committed} of {len(seeds)} raced transactions committed"


@case
def a_raced_write_gives_what_postgresql_or_a_serial_order_would():
    check(range(*map(int, os.environ.get("SEEDS", "0:300").split(":"))))
