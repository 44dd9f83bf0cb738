"""Races random transactions of DDL and writes on several nodes, and holds each outcome to some order of those that committed.

    tests/races/run.py target/debug/silt                     the seeds of `make test`
    tests/races/run.py target/debug/silt --seeds 500 5000    more

Each race has a schema and roles of its own. Nothing in Silt waits for an open transaction, so most races run their statements
one at a time in a random order, which the seed repeats. In the others all sessions run at once. Afterwards the transactions
that committed are run again, one after another and with nobody else there, until some order leaves the same relations,
columns, rows, owners and privileges. A transaction that committed before another began to use the tables must come first.

One thing may be out of order, because `docs/sql.md` says so: a write that was made before another transaction committed may
count as having come before that one, although the rest of its own transaction comes after.

A *move* keeps a write open across `ADD COLUMN`, an `UPDATE` that fills that from another, and `DROP COLUMN`, each in a transaction of
its own. The write must seem to have come before all three, or after them. Across DDL that can have moved nothing it must commit.

Besides that, a lone statement must never fail with `40001`, and no statement with an internal error.
"""

import argparse
import concurrent.futures
import contextlib
import dataclasses
import itertools
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from scripts import Script, Write, move_of, race_of, sequel_of

sys.path.insert(0, str(Path(__file__).parents[1] / "differential"))
from servers import ask, connect  # noqa: E402

QUERY_NODES = 3
RACES_AT_ONCE = 4
BATCH = 50
# The seeds from this one on are those of moves.
FIRST_MOVE = 1_000_000_000

COLUMNS = """SELECT table_name, column_name, data_type, numeric_scale, is_nullable, column_default
    FROM information_schema.columns WHERE table_schema = '@' ORDER BY table_name, ordinal_position"""
RELATIONS = """SELECT relname, relkind, relhasindex, pg_get_userbyid(relowner), relacl, obj_description(c.oid, 'pg_class')
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = '@' AND relkind IN ('r', 'v')
    AND relname <> 'notes' ORDER BY 1"""
SCHEMAS = "SELECT nspname, pg_get_userbyid(nspowner) FROM pg_namespace WHERE starts_with(nspname, '@_') ORDER BY 1"
ROLES = "SELECT rolname FROM pg_roles WHERE starts_with(rolname, '@_') ORDER BY 1"


class Broken(Exception):
    pass


class Stage:
    """A schema, and sessions that work in it. In the text of a statement, `@` stands for its name."""

    def __init__(self, sessions, name, setup):
        self.sessions, self.name = sessions, name
        self.must(f"CREATE SCHEMA @; SET search_path = @; {'; '.join(setup)}")
        for session in sessions[1:]:
            self.ask("SET search_path = @", session)

    def ask(self, sql, session=None):
        answer = ask(session or self.sessions[0], sql.replace("@", self.name))
        if answer.state and answer.state[:2] in ("XX", "08", "57"):
            raise Broken(f"{sql}: {answer.state} {answer.message}")
        return answer

    def must(self, sql):
        answer = self.ask(sql)
        if answer.state:
            raise Broken(f"{sql}: {answer.state} {answer.message}")
        return [[cell and cell.replace(self.name, "@") for cell in row] for row in answer.rows]

    def finish(self):
        """Returns all that a client can see here, but for the notes, and removes it."""
        state = {"relations": self.must(RELATIONS), "columns": self.must(COLUMNS)}
        for relation in state["relations"]:
            relation[4] = relation[4] and sorted(relation[4].strip("{}").split(","))
            answer = self.ask(f"SELECT * FROM {relation[0]}")
            state[relation[0]] = answer.state or sorted(answer.rows, key=str)
        state["schemas"], state["roles"] = self.must(SCHEMAS), self.must(ROLES)
        self.must("; ".join(f"DROP SCHEMA {row[0]} CASCADE" for row in [["@"], *state["schemas"]]))
        # A bug may have given one of these something of another race, which that race will report.
        self.ask("DROP ROLE " + ", ".join(row[0] for row in state["roles"]))
        return state


@dataclasses.dataclass
class Sent:
    sql: str
    began: float
    ended: float
    error: str


@dataclasses.dataclass
class Run:
    """What became of one script."""

    script: Script
    session: object
    sent: list = dataclasses.field(default_factory=list)

    def has_failed(self):
        return bool(self.sent and self.sent[-1].error)

    def step(self, stage):
        if self.has_failed():
            return
        sql, began = self.script.messages()[len(self.sent)], time.monotonic()
        answer = stage.ask(sql, self.session)
        self.sent.append(Sent(sql, began, time.monotonic(), answer.state and f"{answer.state} {answer.message}"))
        if answer.state:
            stage.ask("ROLLBACK", self.session)

    def statements(self):
        return self.sent if self.script.is_lone else self.sent[1:-1]


@dataclasses.dataclass
class Unit:
    """Statements that take effect together, with the times at which they began and were known to have committed."""

    statements: list
    began: float
    ended: float


def readings(run, others):
    """The ways to see a transaction: whole, or with some of its writes ahead of the rest."""
    statements, commit = run.statements(), run.sent[-1]
    # Only a commit that may have come between a write and its own commit can have been overtaken by it.
    commits = [other.sent[-1] for other in others if other.sent[-1].began < commit.ended]
    early = [it for it in statements if isinstance(it.sql, Write) and any(it.began < other.ended for other in commits)]
    yield [Unit(statements, statements[0].began, commit.ended)]
    for count in range(1, len(early) + 1):
        for ahead in itertools.combinations(early, count):
            if rest := [it for it in statements if it not in ahead]:
                yield [Unit(list(ahead), ahead[0].began, rest[0].began - 1e-9), Unit(rest, rest[0].began, commit.ended)]


def orders(committed):
    """The orders that are allowed, with that of the commits first."""
    committed = sorted(committed, key=lambda run: run.sent[-1].ended)
    for reading in itertools.product(*(readings(run, [it for it in committed if it is not run]) for run in committed)):
        units = [(unit, parts, place) for parts in reading for place, unit in enumerate(parts)]
        for order in itertools.permutations(units):
            if not any(
                (late[2] < early[2] if late[1] is early[1] else late[2] == len(late[1]) - 1 and late[0].ended < early[0].began)
                for early, late in itertools.combinations(order, 2)
            ):
                yield [unit for unit, _, _ in order]


def replay(session, name, setup, order):
    """Returns the state that the order leaves, or `None` if one of its statements fails."""
    stage = Stage([session], name, setup)
    succeeds = not any(stage.ask("; ".join(it.sql for it in unit.statements)).state for unit in order)
    state = stage.finish()
    return state if succeeds else None


def check(port, seed):
    """Runs one race. Returns how many of its transactions committed, how many met `40001`, and what was wrong, if anything."""
    chance = random.Random(seed)
    if seed >= FIRST_MOVE:
        setup, scripts, must_commit = move_of(chance)
    else:
        (setup, scripts), must_commit = sequel_of(chance) if is_sequel(seed) else race_of(chance), False
    runs = []
    try:
        with contextlib.ExitStack() as stack:
            ports = [port + (seed + number) % QUERY_NODES for number in range(len(scripts))]
            sessions = [stack.enter_context(connect(it, "silt", "120s")) for it in ports]
            stage = Stage(sessions, f"race{seed}", setup)
            runs = [Run(script, session) for script, session in zip(scripts, sessions)]
            if seed >= FIRST_MOVE:
                straddle(chance, stage, *runs)
            elif is_sequel(seed):
                interrupt(stage, runs, 1)
            else:
                play(chance, stage, runs)
            state = stage.finish()
            refused = [run for run in runs if run.has_failed() and run.sent[-1].error.startswith("40001")]
            if any(run.script.is_lone for run in refused):
                raise Broken("a lone statement failed because of another")
            if must_commit and any(run.has_failed() for run in runs):
                raise Broken("it failed though nothing can have been moved")
            committed, serial = [run for run in runs if not run.has_failed()], []
            for order in orders(committed):
                serial.append(replay(sessions[0], f"serial{seed}", setup, order))
                if serial[-1] == state:
                    return len(committed), len(refused), None
            differences = [{key: it.get(key) for key in it | state if it.get(key) != state.get(key)} for it in serial if it]
            raise Broken(f"no order gives {state}" + "".join(f"\n  one order has instead {it}" for it in differences[:4]))
    except Broken as broken:
        history = sorted((it.began, "ABC"[number], it.sql, it.error) for number, run in enumerate(runs) for it in run.sent)
        lines = [f"{who}: {sql}" + (f"  -- {error}" if error else "") for _, who, sql, error in history]
        return 0, 0, "\n  ".join([f"Seed {seed}:", *setup, *lines, str(broken)])


def is_sequel(seed):
    """These look for a statement that misses the DDL before it. They run alone, or others' DDL would keep every node alert."""
    return seed % 5 == 0


def play(chance, stage, runs):
    way = chance.random()
    if way < 0.2:
        with concurrent.futures.ThreadPoolExecutor(len(runs)) as pool:
            list(pool.map(lambda run: [run.step(stage) for _ in run.script.messages()], runs))
    elif way < 0.6:
        turns = [run for run in runs for _ in run.script.messages()]
        for run in chance.sample(turns, len(turns)):
            run.step(stage)
    else:
        length = len(runs[0].script.messages())
        interrupt(stage, runs, chance.choice([length - 1, chance.randrange(length)]))


def straddle(chance, stage, write, migration):
    """The write is made before the migration begins, and commits after it has ended."""
    between = [migration] * len(migration.script.messages())
    between.insert(chance.randint(0, len(between)), write)
    for run in write, write, *between, write:
        run.step(stage)


def interrupt(stage, runs, point):
    """All the others run once the first has sent so many messages."""
    first, *others = ([run] * len(run.script.messages()) for run in runs)
    for run in itertools.chain(first[:point], *others, first[point:]):
        run.step(stage)


@contextlib.contextmanager
def cluster(binary, port):
    with tempfile.TemporaryDirectory() as folder:
        try:
            command = [binary, "up", f"--dir={folder}", f"--port={port}", f"--query-nodes={QUERY_NODES}"]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL, timeout=300)
            yield
        finally:
            subprocess.run([binary, "down", "--now", f"--dir={folder}"], stdout=subprocess.DEVNULL, timeout=300)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("silt", help="the binary")
    parser.add_argument("--port", type=int, default=18000, help="the first of 1,000 ports that it may use")
    parser.add_argument("--seeds", type=int, nargs=2, default=[0, 500], metavar=("FIRST", "END"))
    parser.add_argument("--moves", type=int, default=100, help="how many moves it runs besides")
    parser.add_argument("--seconds", type=float, default=240, help="it begins no race after this long")
    options = parser.parse_args()
    with cluster(options.silt, options.port), concurrent.futures.ThreadPoolExecutor(RACES_AT_ONCE) as pool:
        deadline = time.monotonic() + options.seconds

        def in_time(seed):
            return time.monotonic() < deadline and check(options.port, seed)

        def outcomes():
            first_move = FIRST_MOVE + options.seeds[0]
            yield from pool.map(in_time, range(first_move, first_move + options.moves))
            for first in range(*options.seeds, BATCH):
                seeds = range(first, min(first + BATCH, options.seeds[1]))
                yield from map(in_time, filter(is_sequel, seeds))
                yield from pool.map(in_time, itertools.filterfalse(is_sequel, seeds))

        results = []
        for result in outcomes():
            results += [result] if result else []
            if result and result[2]:
                print(result[2], flush=True)
    committed, refused, problems = zip(*results)
    broken = sum(map(bool, problems))
    print(f"{len(results)} races: {sum(committed)} transactions committed and {sum(refused)} met 40001. {broken} were wrong.")
    # Refusing everything would be serial too.
    sys.exit(1 if broken or sum(committed) < len(results) else 0)


if __name__ == "__main__":
    main()
