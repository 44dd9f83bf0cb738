"""Seeded writes, DDL, pauses, restores and faults of both sides. Every read must show a state that MariaDB, or MYSQLD, had.

    SILT=target/debug/silt unshare --net sh -c 'ip link set lo up; tests/bugs/python tests/bugs/mysql/source_mysql_random.py FIRST_SEED LAST_SEED ROUNDS'

It works as source_random.py does. Nothing here is a reason to stop, and a calm round is no reason to copy. Odd seeds have two shards.
"""

import collections
import contextlib
import itertools
import pathlib
import random
import sys
import threading
import time

import psycopg

from harness import Cluster, case, happens, outcome, until
from source_mysql import PORT, URL
from source_mysql_history import RestorableMysql
from sources import state

BOTH = "SELECT {0}, 't', id, n FROM t UNION ALL SELECT {0}, 'u', id, n FROM u"
WRITES = [
    "REPLACE INTO {table} (id, n) VALUES ({key}, {new})",
    "BEGIN; REPLACE INTO u (id, n) VALUES ({key}, {new}); UPDATE t SET n = {new} WHERE id <= {key}; COMMIT",
    "BEGIN; DELETE FROM {table} WHERE id = {key}; UPDATE {table} SET id = {key} WHERE id = {key} + 1; COMMIT",
]
CALM = [
    "/* alter */ CREATE INDEX i{new} ON {table} (n); DROP INDEX i{new} ON {table}",
    "ANALYZE TABLE {table}; FLUSH BINARY LOGS",
    "XA START 'x'; INSERT INTO unmirrored VALUES ({new}, 0); XA END 'x'; XA PREPARE 'x'; XA COMMIT 'x'",
    "restart",
    "kill",
]
WILD = [
    "/*\n * Optimize it\n */ ALTER TABLE {table} ADD x{new} int DEFAULT 7 AFTER id",
    "USE mysql; --\tflush\nTRUNCATE shop.u",
    "SET binlog_format = STATEMENT; UPDATE {table} SET n = {new}",
    "SET binlog_row_image = MINIMAL; UPDATE {table} SET n = {new}",
    "CREATE TABLE v LIKE u; INSERT INTO v (id, n) VALUES (1, {new}); RENAME TABLE u TO old, v TO u; DROP TABLE old",
    *["crash", "recopy", "reset", "disk", "disk"],
]


class Shard:
    """One server, with every state that its tables have had."""

    def __init__(self, name, origin, cluster, draw):
        self.name, self.origin, self.cluster, self.draw = name, origin, cluster, draw
        self.numbers, self.states, self.has_saved_disk = itertools.count(1), set(), False
        self.run("CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE u LIKE t; CREATE TABLE unmirrored LIKE t; INSERT INTO t VALUES (0, 0)")

    def run(self, script):
        self.origin.ask(script.format(table=self.draw.choice("tu"), key=self.draw.randint(1, 6), new=next(self.numbers)))
        self.state = frozenset((table.decode(), int(key), int(n)) for _, table, key, n in self.origin.ask(BOTH.format(0)))
        self.states.add(self.state)

    def command(self, statement):
        with self.cluster.connect() as client:
            until(lambda: statement.startswith(outcome(client, statement)), what=statement)

    def take(self, step):
        if step == "kill":
            self.cluster.kill(self.draw.choice([it for it in self.cluster.nodes() if it["role"] in ("query", "delta", "log")]))
            self.cluster.up()
        elif step == "recopy":
            self.command(f"ALTER SOURCE {self.name} RECOPY TABLE {self.draw.choice('tu')}")
        elif step == "crash":
            self.origin.kill()
            self.origin.start()
        elif step == "disk" and self.has_saved_disk:
            self.origin.restore_disk()
            for script in ["DO 0", *self.draw.choices(WRITES, k=self.draw.randrange(40))]:
                self.run(script)
            self.origin.restart()
            self.has_saved_disk = False
        elif step == "disk":
            self.origin.save_disk()
            self.has_saved_disk = True
        elif step in ("restart", "reset"):
            getattr(self.origin, step)()
        else:
            self.run(step)
            time.sleep(self.draw.choice([0, 0, 0.02, 0.2]))


def read(client, shards):
    found = client.execute(BOTH.format("db" if len(shards) > 1 else "'s0'"), prepare=False).fetchall()
    return [frozenset(row[1:] for row in found if row[0] == it.name) for it in shards]


def keep_reading(cluster, shards, reads, is_over):
    while not is_over.wait(0.1):
        with contextlib.suppress(psycopg.Error, RuntimeError), cluster.connect() as client:
            while not is_over.wait(0.02):
                reads.append(read(client, shards))


def settle(cluster, shards, story):
    """Returns what the nodes have logged of new copies."""
    for it in shards:
        it.run("UPDATE t SET n = {new} WHERE id = 0")
    with cluster.connect() as client:

        def is_equal():
            with contextlib.suppress(psycopg.Error):
                return read(client, shards) == [it.state for it in shards] and all(state(client, it.name) == ("following", None) for it in shards)

        assert happens(is_equal, 120), f"the mirror differs, and is {[state(client, it.name) for it in shards]}, after {story}"
    return {line for log in pathlib.Path(cluster.dir).glob("*/node.log") for line in log.read_text().splitlines() if "copying again" in line}


def play(seed, rounds, detour=str, at_the_end=lambda cluster: None):
    draw, reads, is_over, checked = random.Random(seed), collections.deque(), threading.Event(), 0
    with contextlib.ExitStack() as stack:
        origins = [stack.enter_context(RestorableMysql(f"--port={PORT + at}")) for at in range(1 + seed % 2)]
        cluster = stack.enter_context(Cluster())
        shards = [Shard(f"s{at}", origin, cluster, draw) for at, origin in enumerate(origins)]
        for at, it in enumerate(shards):
            url = detour(URL.replace(str(PORT), str(PORT + at)))
            it.command(f"CREATE SOURCE {it.name} FROM MYSQL '{url}' FOR TABLES (t, u)" + " WITH (shard_column = 'db')" * (seed % 2))
        copies = settle(cluster, shards, "its first copy")
        reader = threading.Thread(target=keep_reading, args=(cluster, shards, reads, is_over), daemon=True)
        reader.start()
        stack.callback(reader.join, 60)
        stack.callback(is_over.set)
        for number in range(rounds):
            shard, is_calm, is_paused = draw.choice(shards), draw.random() < 0.3, draw.random() < 0.3
            steps = [*draw.choices(WRITES, k=8), *draw.choices(CALM if is_calm else CALM + WILD * 2, k=2)]
            draw.shuffle(steps)
            story = f"round {number} of seed {seed} on {shard.name}{' while paused' * is_paused}: {steps}"
            if is_paused:
                shard.command(f"ALTER SOURCE {shard.name} PAUSE")
            for step in steps:
                (draw.choice(shards) if step in WRITES else shard).take(step)
            if is_paused:
                shard.command(f"ALTER SOURCE {shard.name} RESUME")
            before, copies = copies, settle(cluster, shards, story)
            assert not is_calm or copies == before, f"{copies - before} was needless, in {story}"
            while reads:
                checked += 1
                for it, shown in zip(shards, reads.popleft(), strict=True):
                    assert shown in it.states, f"{it.name} never had {sorted(shown)}, in {story}"
        assert checked and copies
        at_the_end(cluster)
        print(f"seed {seed}: {checked} reads of {sum(len(it.states) for it in shards)} states", flush=True)


@case
def a_mirror_of_mariadb_shows_only_real_states_through_random_ddl_and_faults():
    play(seed=2, rounds=12)


@case
def shards_of_mariadb_show_only_real_states_through_random_ddl_and_faults():
    play(seed=1, rounds=12)


if __name__ == "__main__":
    first, last, count = map(int, sys.argv[1:])
    for each in range(first, last + 1):
        play(each, count)
