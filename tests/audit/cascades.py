"""Tries a MySQL source's cascades and XA transactions where its authors' cases do not. MariaDB is the judge.

    SILT=target/release/silt unshare --net sh -c 'ip link set lo up; python tests/audit/cascades.py [SEED]'
"""

import concurrent.futures
import contextlib
import random
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "bugs"))

from harness import Cluster, happens, outcome
from source_cascades import BOTH, OPTIONS, SHOP, random_steps, total
from source_mysql import KINDS, URL, Mysql
from sources import rows, state

PARENT = "CREATE TABLE p (id int PRIMARY KEY, u int UNIQUE)"
CHILD = f"CREATE TABLE c (id int PRIMARY KEY, p int, FOREIGN KEY (p) REFERENCES p (id) {BOTH})"
FILL = "INSERT INTO p (id, u) VALUES (1, 1), (2, 2), (3, 3); INSERT INTO c (id, p) VALUES (1, 1), (2, 2), (3, 3), (4, 1)"
PLAIN = f"{PARENT}; {CHILD}; {FILL}"
USUAL = "DELETE FROM p WHERE id = 1; UPDATE p SET id = 9 WHERE id = 2"
# The tables, of which only `c` is mirrored, and what is then done to them.
STORIES = {
    "replace": (PLAIN, "REPLACE INTO p VALUES (7, 1), (2, 2)"),
    "upsert": (PLAIN, "INSERT INTO p VALUES (7, 1) ON DUPLICATE KEY UPDATE id = 8"),
    "two_tables": (PLAIN, "UPDATE p JOIN c ON c.id = 3 SET p.id = 8, c.p = 1 WHERE p.id = 2; DELETE p, c FROM p JOIN c ON c.id = 2 WHERE p.id = 1"),
    "savepoint": (PLAIN, "BEGIN; DELETE FROM p WHERE id = 1; SAVEPOINT s; DELETE FROM p; ROLLBACK TO s; COMMIT"),
    "trigger": (f"{PLAIN}; CREATE TRIGGER t BEFORE DELETE ON p FOR EACH ROW UPDATE c SET p = 3 WHERE id = OLD.id", USUAL),
    "versioned": (f"{PARENT} WITH SYSTEM VERSIONING; {CHILD}; {FILL}", USUAL),
    "virtual": (f"CREATE TABLE p (v int AS (u + 1) VIRTUAL, h int INVISIBLE, t text UNIQUE, u int, id int PRIMARY KEY); {CHILD}; {FILL}", USUAL),
    "other_charset": (f"CREATE TABLE p (w char(9) CHARSET utf16 DEFAULT 'y', u int, id int PRIMARY KEY); {CHILD}; {FILL}", USUAL),
    "keyless": (f"CREATE TABLE p (id int, u int, KEY (id)); {CHILD}; {FILL}; INSERT INTO p VALUES (1, 5)", "DELETE FROM p WHERE u = 5"),
    "renamed": (PLAIN, "RENAME TABLE p TO q; DELETE FROM q WHERE id = 1"),
    "added": (f"{PARENT}; CREATE TABLE c (id int PRIMARY KEY, p int); {FILL}", f"ALTER TABLE c ADD FOREIGN KEY (p) REFERENCES p (id) {BOTH}; {USUAL}"),
    "statement": (PLAIN, f"SET binlog_format = STATEMENT; {USUAL}"),
    "through_view": (f"{PLAIN}; CREATE VIEW w AS SELECT * FROM p", "SET binlog_format = STATEMENT; DELETE FROM w WHERE id = 1"),
    "ignored": (f"{PLAIN}; CREATE TABLE k (p int, FOREIGN KEY (p) REFERENCES p (id)); INSERT INTO k VALUES (2)", "DELETE IGNORE FROM p"),
    "unchecked": (PLAIN, "BEGIN; SET foreign_key_checks = 0; DELETE FROM p WHERE id = 1; SET foreign_key_checks = 1; DELETE FROM p WHERE id = 2; COMMIT"),
    "xa_commit": (PLAIN, f"XA START 'a b', 'c''d', 7; {USUAL}; XA END 'a b', 'c''d', 7; XA PREPARE 'a b', 'c''d', 7; XA COMMIT 'a b', 'c''d', 7"),
    "xa_rollback": (PLAIN, f"XA START 'x'; {USUAL}; XA END 'x'; XA PREPARE 'x'; XA ROLLBACK 'x'; DELETE FROM p WHERE id = 3"),
}


def catch_up(origin, client, name):
    origin.ask("INSERT INTO marks VALUES ()", name)
    due = origin.ask("SELECT * FROM marks", name)
    return happens(lambda: rows(client, f"{name}.marks") == due, 40)


def mirror(origin, client, name, tables):
    origin.ask(f"CREATE DATABASE {name} CHARACTER SET utf8mb4; GRANT SELECT, LOCK TABLES ON {name}.* TO feeder")
    origin.ask(f"{tables}; CREATE TABLE marks (id serial PRIMARY KEY)", name)
    said = outcome(client, f"CREATE SOURCE {name} FROM MYSQL '{URL}' FOR TABLES ({name}.c, {name}.marks) WITH (schema = '{name}')")
    if said != "CREATE SOURCE":
        print(f"{name} is refused: {said}")
    return said == "CREATE SOURCE" and catch_up(origin, client, name)


def stories(origin, client):
    for name, (tables, steps) in STORIES.items():
        name = f"s_{name}"
        client.execute(f"CREATE SCHEMA {name}")
        if mirror(origin, client, name, tables):
            origin.ask(steps, name)
            if not catch_up(origin, client, name) or rows(client, f"{name}.c") != origin.ask("SELECT * FROM c", name):
                yield f"{name}: {rows(client, f'{name}.c')}, not {origin.ask('SELECT * FROM c', name)}; {outcome(client, 'SELECT state, error FROM silt.sources')}"
            client.execute(f"DROP SOURCE {name}")
        elif name != "s_versioned":
            yield f"{name} was not mirrored"


def every_type(origin, client):
    """A cascade writes a child's other columns again, from the mirror."""
    columns = ", ".join(f"v{at} {kind}" for at, kind in enumerate(KINDS))
    values = ", ".join(f"({id}, 1, {', '.join(list(texts)[id % len(texts)] for texts in KINDS.values())})" for id in range(10, 14))
    client.execute("CREATE SCHEMA kinds")
    assert mirror(origin, client, "kinds", f"SET sql_mode = ''; {PLAIN}; ALTER TABLE c ADD ({columns}); INSERT INTO c VALUES {values}")
    others = f"(SELECT id, {', '.join(f'v{at}' for at in range(len(KINDS)))} FROM kinds.c WHERE p = {{}}) v"
    before = rows(client, others.format(1))
    origin.ask("UPDATE p SET id = 9 WHERE id = 1", "kinds")
    if not catch_up(origin, client, "kinds") or len(before) != 6 or rows(client, others.format(9)) != before:
        yield "a cascade has changed a value"
    client.execute("DROP SOURCE kinds")


def races(origin, cluster, seed):
    """Four writers, some of them by XA, while the query nodes are killed."""
    tables, end = ("users", "orders", "items", "notes"), time.monotonic() + 40
    origin.ask(SHOP)
    cluster.connect().execute(f"CREATE SOURCE s FROM MYSQL '{URL}' FOR ALL TABLES")

    def write(number):
        draw, done = random.Random(f"{seed} {number}"), 0
        for _ in range(12):
            steps, id = random_steps(draw, 5), f"'{number}'"
            if draw.random() < 0.2:
                ending = f"XA END {id}; XA PREPARE {id}; DO sleep(0.02); XA {'ROLLBACK' if draw.random() < 0.03 else 'COMMIT'} {id}"
                steps = steps.replace("BEGIN", f"XA START {id}").replace("COMMIT", ending)
            with contextlib.suppress(RuntimeError):  # Writers deadlock.
                origin.ask(steps)
                done += 1
        return done

    done = rounds = 0
    while time.monotonic() < end:
        rounds += 1
        with concurrent.futures.ThreadPoolExecutor() as pool:
            counts = pool.map(write, range(4 * rounds, 4 * rounds + 4))
            if rounds % 4 == 0:
                time.sleep(0.2)
                cluster.kill(*cluster.nodes("query"))
                cluster.up()
            done += sum(counts)
        origin.expect_mirror(cluster.connect(), *tables)
    print(f"{done} racing transactions in {rounds} rounds; {total(cluster, 'recopies')} copies since the last kill; {state(cluster.connect())}")


if __name__ == "__main__":
    with Mysql(*OPTIONS) as origin, Cluster() as cluster:
        faults = 0
        for trial in stories, every_type:
            for fault in trial(origin, cluster.connect()):
                faults += 1
                print(fault, flush=True)
        races(origin, cluster, sys.argv[1:])
    sys.exit(faults > 0)
