"""Seeded writes, DDL, pauses, restores and faults of both sides. Every read must show a state that PostgreSQL had.

    SILT=target/debug/silt unshare --net sh -c 'ip link set lo up; tests/bugs/python tests/bugs/postgres_sources/source_random.py FIRST_SEED LAST_SEED ROUNDS'

One thread runs all of PostgreSQL's transactions, and reads its tables after each, so it knows every state that they have had.
Another keeps reading the mirror, all its tables in one snapshot. After each round the two must become equal. Nothing here is a
reason to stop, and a calm round is no reason to copy. Odd seeds have two shards. A seed fixes the steps, but not their timing.
"""

import collections
import contextlib
import itertools
import random
import signal
import sys
import threading
import time

import psycopg

from harness import Cluster, case, happens, outcome, until
from source_history import RestorableOrigin, published
from sources import state

SETTLING_SECONDS = 90
TABLES = "plain", "whole", "parted", "beat"
SCHEMA = """CREATE TYPE mood AS ENUM ('m0');
    CREATE TABLE plain (id int PRIMARY KEY, n int, mood mood, body text); ALTER TABLE plain ALTER body SET STORAGE EXTERNAL;
    CREATE TABLE whole (LIKE plain INCLUDING ALL); ALTER TABLE whole REPLICA IDENTITY FULL;
    CREATE TABLE parted (LIKE plain INCLUDING ALL) PARTITION BY RANGE (id);
    CREATE TABLE p0 PARTITION OF parted FOR VALUES FROM (0) TO (10);
    CREATE TABLE beat (id int PRIMARY KEY, n int); INSERT INTO beat VALUES (0, 0), (1, 0);
    INSERT INTO plain SELECT generate_series(0, 4), 0, 'm0'; INSERT INTO whole TABLE plain; INSERT INTO parted TABLE plain"""


def read(connection, shard="s0"):
    """The rows of each shard, as a set. Nulls are left out, since a shard has them in the others' columns."""
    found = collections.defaultdict(set)
    with connection.transaction():
        connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY", prepare=False)
        for table in TABLES:
            cursor = connection.execute(f"SELECT * FROM {table}", prepare=False)
            for row in cursor:
                values = {column.name: str(value) for column, value in zip(cursor.description, row, strict=True) if value is not None}
                name = values.pop("db", shard)
                found[name].add(" ".join([table, *(f"{key}={value[:12]}/{len(value)}" for key, value in sorted(values.items()))]))
    return {name: frozenset(rows) for name, rows in found.items()}


class Database:
    """One PostgreSQL, with every state that its tables have had."""

    def __init__(self, name, origin, draw, log):
        self.name, self.origin, self.draw, self.log = name, origin, draw, log
        self.numbers, self.states, self.has_saved_disk = itertools.count(1), set(), False
        self.owner = origin.owner()
        self.run(SCHEMA)

    def note_state(self):
        self.state = read(self.owner, self.name)[self.name]
        self.states.add(self.state)

    def run(self, statement):
        self.log.append(f"{self.name}: {' '.join(statement.split())}")
        self.owner.execute(statement, prepare=False)
        self.note_state()

    def names(self, query):
        return sorted(name for (name,) in self.owner.execute(query))

    def partitions(self):
        return self.names("SELECT substr(inhrelid::regclass::text, 2)::int FROM pg_inherits WHERE inhparent = 'parted'::regclass")

    def label(self):
        return self.draw.choice(self.names("SELECT enumlabel FROM pg_enum"))

    def upsert(self, table, key):
        body = self.draw.choice(["NULL", f"repeat('{next(self.numbers)}', 3000)"])
        return f"""INSERT INTO {table} (id, n, mood, body) VALUES ({key}, {next(self.numbers)}, '{self.label()}', {body})
            ON CONFLICT (id) DO UPDATE SET n = excluded.n, mood = excluded.mood"""

    def added_columns(self, table):
        return self.names(f"SELECT attname FROM pg_attribute WHERE attrelid = '{table}'::regclass AND attname ~ '^x[0-9]'")

    def write(self):
        table = self.draw.choice(TABLES[:3])
        key, other = (10 * self.draw.choice(self.partitions()) + self.draw.randrange(10) for _ in range(2))
        column = self.draw.choice(["n", *self.added_columns(table)])
        return self.draw.choice([
            [self.upsert(table, key)],
            [f"{self.upsert(table, key)}; {self.upsert('plain', other)}"],
            [f"UPDATE {table} SET {column} = {next(self.numbers)} WHERE id % 2 = {key % 2}"],
            [f"DELETE FROM {table} WHERE id = {other}; UPDATE {table} SET id = {other} WHERE id = {key}"],
        ])

    def calm_ddl(self):
        """Transactions that are followed in place."""
        table, new = self.draw.choice(TABLES[:3]), next(self.numbers)
        partition = f"CREATE TABLE p{new} PARTITION OF parted FOR VALUES FROM ({new}0) TO ({new + 1}0)"
        choices = [
            [f"ALTER TABLE {table} ADD x{new} int DEFAULT {self.draw.choice(['NULL', new])}"],
            [f"UPDATE {table} SET n = n + 1; ALTER TABLE {table} ADD x{new} int DEFAULT 1; UPDATE {table} SET x{new} = 2 WHERE id < 3"],
            [f"ALTER TYPE mood ADD VALUE 'm{new}'", f"UPDATE {table} SET mood = 'm{new}' WHERE id % 2 = 0"],
            [partition],
            [f"{partition}; {self.upsert('parted', 10 * new)}"],
        ]
        for old in self.added_columns(table)[:2]:
            choices += [[f"ALTER TABLE {table} DROP {old}"], [f"ALTER TABLE {table} RENAME {old} TO x{new}"]]
        return self.draw.choice(choices)

    def wild_ddl(self):
        table, new, label = self.draw.choice(TABLES[:3]), next(self.numbers), self.label()
        bounds = f"FOR VALUES FROM ({new}0) TO ({new + 1}0)"
        make, fill = f"CREATE TABLE p{new} PARTITION OF parted {bounds}", f"INSERT INTO p{new} (id) VALUES ({new}0), ({new}1)"
        rename, use = "ALTER TYPE mood RENAME VALUE '{}' TO '{}'".format, f"UPDATE {table} SET mood = 'm{new}' WHERE id % 2 = 1"
        choices = [
            [f"ALTER TABLE {table} ALTER n TYPE int USING n + 1"],
            [f"TRUNCATE {table}; {self.upsert(table, 1)}"],
            [f"ALTER TABLE {table} ADD x{new} int", f"UPDATE {table} SET x{new} = 1", f"ALTER TABLE {table} DROP x{new}, ADD x{new} int"],
            [f"""ALTER TABLE whole DROP CONSTRAINT whole_pkey; INSERT INTO whole (id, n) SELECT id, -{new} FROM whole;
                DELETE FROM whole WHERE n <> -{new}; ALTER TABLE whole ADD PRIMARY KEY (id)"""],
            [rename(label, f"m{new}"), use],
            [rename(label, f"m{new}"), use, rename(f"m{new}", label)],
            [f"ALTER TYPE mood ADD VALUE 'm{new}'", use, rename(f"m{new}", f"r{new}")],
            [f"CREATE TABLE p{new} (LIKE parted INCLUDING ALL); {fill}; ALTER TABLE parted ATTACH PARTITION p{new} {bounds}"],
            [f"{make}; {fill}; TRUNCATE p{new}; {self.upsert('parted', 10 * new)}"],
            [make, fill, f"DROP TABLE p{new}"],
        ]
        for old in self.partitions()[1:2]:
            choices += [[f"TRUNCATE p{old}"], [f"DROP TABLE p{old}"], [f"ALTER TABLE parted DETACH PARTITION p{old}"]]
        return self.draw.choice(choices)

    def work(self, kind):
        """Runs transactions of one kind, at times while an older one is open."""
        with contextlib.ExitStack() as stack:
            if self.draw.random() < 0.2:
                older = stack.enter_context(self.origin.owner())
                stack.enter_context(older.transaction())
                older.execute(f"UPDATE beat SET n = {next(self.numbers)} WHERE id = 1")
            for statement in kind(self):
                beat = f"; UPDATE beat SET n = {next(self.numbers)} WHERE id = 0" * (self.draw.random() < 0.7)
                self.run(statement + beat)
                time.sleep(self.draw.choice([0, 0, 0.02, 0.2]))
        self.note_state()

    def restart(self, mode):
        self.origin.restart(mode)
        self.owner = self.origin.owner()

    def save_or_restore(self):
        if self.has_saved_disk:
            self.origin.restore_disk()
            with self.origin.unseen() as self.owner:
                for _ in range(self.draw.randrange(4)):
                    self.work(Database.write)
        else:
            self.origin.save_disk()
        self.has_saved_disk = not self.has_saved_disk
        self.owner = self.origin.owner()
        self.note_state()


class Trial:
    def __init__(self, cluster, origins, seed, detour):
        self.cluster, self.draw, self.log = cluster, random.Random(seed), [f"seed {seed}"]
        self.databases = [Database(f"s{at}", origin, self.draw, self.log) for at, origin in enumerate(origins)]
        self.reads, self.checked, self.is_over = collections.deque(), 0, threading.Event()
        options = " WITH (shard_column = 'db')" * (len(origins) > 1)
        for it in self.databases:
            self.command(f"CREATE SOURCE {it.name} FROM POSTGRES '{detour(it.origin.url)}' FOR TABLES ({', '.join(TABLES)}){options}")

    def command(self, statement):
        with self.cluster.connect() as client:
            until(lambda: statement.startswith(outcome(client, statement)), what=statement)

    def keep_reading(self):
        while not self.is_over.wait(0.1):
            with contextlib.suppress(psycopg.OperationalError, RuntimeError), self.cluster.connect() as client:
                while not self.is_over.wait(0.01) and not client.closed:
                    with contextlib.suppress(psycopg.Error):
                        self.reads.append(read(client))

    def strike(self, database, fault):
        self.log.append(f"{database.name}: {fault}")
        node = self.draw.choice([it for it in self.cluster.nodes() if it["role"] in ("query", "delta", "log")])
        if fault == "kill":
            self.cluster.kill(node)
            self.cluster.up()
        elif fault == "freeze":
            self.cluster.signal(node, signal.SIGSTOP)
            database.work(Database.write)
            time.sleep(self.draw.random() * 5)
            self.cluster.signal(node, signal.SIGCONT)
        elif fault == "cut":
            database.origin.ask("SELECT pg_terminate_backend(pid) FROM pg_stat_replication")
        elif fault == "recopy":
            self.command(f"ALTER SOURCE {database.name} RECOPY TABLE {self.draw.choice(TABLES)}")
        elif fault == "disk":
            database.save_or_restore()
        else:
            database.restart(fault)

    def play_round(self, is_calm):
        database = self.draw.choice(self.databases)
        faults, ddl = ["kill", "freeze", "cut", "fast"], [Database.calm_ddl]
        if not is_calm:
            faults += ["immediate", "immediate", "recopy", "disk", "disk", "disk"]
            ddl = self.draw.choices([Database.calm_ddl, Database.wild_ddl, Database.wild_ddl], k=self.draw.randrange(3))
        steps = [*ddl, *[Database.write] * 8, *self.draw.choices(faults, k=self.draw.randrange(2))]
        self.draw.shuffle(steps)
        if is_paused := self.draw.random() < 0.3:
            self.log.append(f"{database.name}: pause")
            self.command(f"ALTER SOURCE {database.name} PAUSE")
        for step in steps:
            if isinstance(step, str):
                self.strike(database, step)
            else:
                (self.draw.choice(self.databases) if step is Database.write else database).work(step)
        if is_paused:
            self.command(f"ALTER SOURCE {database.name} RESUME")

    def check(self):
        story, seen = "\n".join([self.log[0], *self.log[1:][-30:]]), {}

        def is_equal():
            with contextlib.suppress(psycopg.Error):
                seen.update(read(client))
            return all(seen.get(it.name) == it.state and state(client, it.name) == ("following", None) for it in self.databases)

        # DDL and restores need not change a row, so this shows that the source has passed them.
        for it in self.databases:
            it.run(f"UPDATE beat SET n = {next(it.numbers)}")
        with self.cluster.connect() as client:
            has_ended_equal = happens(is_equal, SETTLING_SECONDS)
            ends = [(state(client, it.name), sorted(it.state ^ seen.get(it.name, set()))[:6]) for it in self.databases]
            assert has_ended_equal, f"the sources and their differences are {ends}, after {story}"
        while self.reads:
            shards = self.reads.popleft()
            self.checked += 1
            for it in self.databases:
                shown = shards.get(it.name, frozenset())
                assert shown in it.states, f"{it.name} differed from all its states, by {sorted(min(map(shown.__xor__, it.states), key=len))[:6]}, after {story}"


def play(seed, rounds, detour=str, at_the_end=lambda cluster: None):
    with contextlib.ExitStack() as stack:
        origins = [stack.enter_context(RestorableOrigin()) for _ in range(1 + seed % 2)]
        trial = Trial(stack.enter_context(Cluster("--set", "fold.checkpoint_interval=3s")), origins, seed, detour)
        trial.check()
        reader = threading.Thread(target=trial.keep_reading, daemon=True)
        reader.start()
        stack.callback(reader.join, 60)
        stack.callback(trial.is_over.set)
        for number in range(rounds):
            trial.log.append(f"round {number}")
            before = published(origins[0])
            trial.play_round(is_calm := trial.draw.random() < 0.3)
            trial.check()
            # A shard is copied for most changes of its columns.
            assert not is_calm or len(origins) > 1 or published(origins[0]) == before, f"seed {seed} made a needless copy, after {trial.log[-20:]}"
        assert trial.checked
        at_the_end(trial.cluster)
        print(f"seed {seed}: {trial.checked} reads of {sum(len(it.states) for it in trial.databases)} states", flush=True)


@case
def a_mirror_shows_only_real_states_through_random_ddl_and_faults():
    play(seed=2, rounds=20)


@case
def shards_show_only_real_states_through_random_ddl_and_faults():
    play(seed=1, rounds=20)


if __name__ == "__main__":
    first, last, count = map(int, sys.argv[1:])
    for each in range(first, last + 1):
        play(each, count)
