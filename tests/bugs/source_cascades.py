"""A source makes the changes that MySQL's binary log lacks, or has too early: those of cascades, and of XA transactions."""

import concurrent.futures
import random
import re
import threading
import urllib.request

from harness import Cluster, case, happens, outcome, until
from source_mysql import URL, Mysql
from sources import refusal, state

# Without the first, MySQL 9.6 would log what its cascades change.
OPTIONS = "--loose-innodb-native-foreign-keys", "--sync-binlog=0", "--innodb-flush-log-at-trx-commit=0"
BOTH = "ON DELETE CASCADE ON UPDATE CASCADE"
SHOP = f"""
    CREATE TABLE users (note text, id bigint unsigned PRIMARY KEY, boss bigint unsigned, code varchar(9) UNIQUE,
        FOREIGN KEY (boss) REFERENCES users (id) ON DELETE SET NULL);
    CREATE TABLE orders (id int PRIMARY KEY, user bigint unsigned, price decimal(9, 2), at datetime, FOREIGN KEY (user) REFERENCES users (id) {BOTH});
    CREATE TABLE items (sale int, n int, weight double, PRIMARY KEY (sale, n), FOREIGN KEY (sale) REFERENCES orders (id) {BOTH});
    CREATE TABLE notes (id int PRIMARY KEY, n int, sale int, author varchar(20), reply int,
        FOREIGN KEY (sale, n) REFERENCES items (sale, n) {BOTH}, FOREIGN KEY (reply) REFERENCES notes (id) ON DELETE CASCADE,
        FOREIGN KEY (author) REFERENCES users (code) ON DELETE SET NULL ON UPDATE CASCADE);
    CREATE TABLE marks (id serial PRIMARY KEY)"""


def total(cluster, metric):
    pages = (urllib.request.urlopen(f"http://{node['http']}/metrics", timeout=60).read().decode() for node in cluster.nodes("query"))
    return sum(int(count) for page in pages for count in re.findall(rf"^silt_source_{metric}_total (\d+)", page, re.MULTILINE))


def follow(origin, client, step, *tables):
    origin.ask(f"{step}; INSERT INTO marks VALUES ()")
    origin.expect_mirror(client, "(SELECT id FROM marks) v", *tables)


def random_steps(draw, count):
    """Keys are few, so they are used again soon after a cascade has freed them."""

    def one_of(table, column):
        return f"(SELECT {column} FROM (SELECT * FROM {table} ORDER BY rand({draw.randrange(10**6)}) LIMIT 1) picked)"

    def step():
        user, other, sale, second = draw.randrange(12), draw.randrange(12), draw.randrange(40), draw.randrange(40)
        weights = {
            f"INSERT IGNORE INTO users VALUES ('é', {user}, {one_of('users', 'id')}, 'Code{second}')": 5,
            f"INSERT IGNORE INTO orders VALUES ({sale}, {user}, {second}.50, '2020-01-02 03:04:05')": 12,
            f"INSERT IGNORE INTO items SELECT id, {other % 3}, 0.25 FROM orders WHERE id % 5 = {sale % 5}": 8,
            f"INSERT IGNORE INTO notes SELECT {draw.randrange(90)}, n, sale, {one_of('users', 'code')}, if({other} < 4, {one_of('notes', 'id')}, NULL) "
            f"FROM items ORDER BY rand({second}) LIMIT 1": 20,
            f"DELETE FROM users WHERE id = {user}": 1,
            f"UPDATE IGNORE users SET id = {other} WHERE id = {user}": 2,
            f"UPDATE IGNORE users SET code = '{draw.choice(['CODE', 'Code'])}{second}' WHERE id = {user}": 2,
            f"UPDATE users SET note = '{second}'": 1,
            f"DELETE FROM orders WHERE id IN ({sale}, {second})": 1,
            f"REPLACE INTO orders VALUES ({sale}, {one_of('users', 'id')}, 1, NULL)": 1,
            f"DELETE FROM orders WHERE id = {sale + 4}; UPDATE orders SET id = id + 1 WHERE id BETWEEN {sale} AND {sale + 3} ORDER BY id DESC": 2,
            f"UPDATE IGNORE orders SET user = {user} WHERE id = {sale}": 2,
            f"UPDATE IGNORE items SET sale = {second} WHERE sale = {sale}": 2,
        }
        return draw.choices(list(weights), list(weights.values()))[0]

    return ";".join(f"BEGIN; {';'.join(step() for _ in range(5))}; COMMIT" for _ in range(count // 5))


@case
def cascades_are_followed_exactly_with_no_new_copy():
    tables, draw = ("users", "orders", "items", "notes"), random.Random(1)
    orphans = """SELECT (SELECT count(*) FROM orders WHERE "user" NOT IN (SELECT id FROM users))
        + (SELECT count(*) FROM items WHERE sale NOT IN (SELECT id FROM orders))
        + (SELECT count(*) FROM notes WHERE NOT EXISTS (SELECT FROM items WHERE items.sale = notes.sale AND items.n = notes.n))"""
    with Mysql(*OPTIONS) as origin, Cluster() as cluster:
        client, stop, seen = cluster.connect(), threading.Event(), []
        origin.ask(f"{SHOP}; {random_steps(draw, 200)}")
        client.execute(f"CREATE SOURCE s FROM MYSQL '{URL}' FOR ALL TABLES")
        origin.expect_mirror(client, *tables)

        def watch():
            with cluster.connect() as watcher:
                while not stop.wait(0.02):
                    seen.append(outcome(watcher, orphans))

        watcher = threading.Thread(target=watch)
        watcher.start()
        try:
            for _ in range(15):
                follow(origin, client, random_steps(draw, 60), *tables)
            for _ in range(5):
                client.execute("ALTER SOURCE s PAUSE")
                origin.ask(random_steps(draw, 300))
                client.execute("ALTER SOURCE s RESUME")
                follow(origin, client, "DO 0", *tables)
            assert total(cluster, "recopies") == 0 < total(cluster, "cascade_searches")
            for table in tables:
                client.execute("ALTER SOURCE s PAUSE")
                origin.ask(random_steps(draw, 200))
                for step in f"RECOPY TABLE {table}", "RESUME":
                    client.execute(f"ALTER SOURCE s {step}")
                follow(origin, client, random_steps(draw, 200), *tables)
        finally:
            stop.set()
            watcher.join(60)
        assert seen and all(found == [(0,)] for found in seen), f"a snapshot had a child with no parent: {seen!s:.300}"
        assert all(origin.ask(f"SELECT * FROM {table}") for table in tables), "the steps have left a table empty"
        follow(origin, client, "SET foreign_key_checks = 0; DELETE FROM users", *tables)


@case
def many_cascades_share_a_search_and_keep_to_their_shard():
    with Mysql(*OPTIONS) as origin, Cluster() as cluster:
        client = cluster.connect()
        origin.ask("CREATE DATABASE twin; GRANT SELECT, LOCK TABLES ON twin.* TO feeder")
        for database in "shop", "twin":
            origin.ask(f"""CREATE TABLE parents (id binary(16) PRIMARY KEY);
                CREATE TABLE children (id int PRIMARY KEY, parent binary(16), FOREIGN KEY (parent) REFERENCES parents (id) {BOTH});
                INSERT INTO parents VALUES {",".join(f"(unhex(hex({1000 + id})))" for id in range(500))};
                INSERT INTO children VALUES {",".join(f"({id}, unhex(hex({1000 + id % 500})))" for id in range(1500))}""", database)
            client.execute(f"CREATE SOURCE {database} FROM MYSQL '{URL}' FOR TABLES ({database}.children) WITH (shard_column = 'db')")
        counts = "SELECT db, count(*), min(id) FROM children GROUP BY 1 ORDER BY 1"
        until(lambda: outcome(client, counts) == [("shop", 1500, 0), ("twin", 1500, 0)])
        client.execute("ALTER SOURCE shop PAUSE")
        step = "DELETE FROM parents WHERE id = rpad(unhex(hex(1000 + {0})), 16, 0x00); INSERT INTO children VALUES (500 + {0}, NULL)"
        origin.ask(";".join(map(step.format, range(500))))
        client.execute("ALTER SOURCE shop RESUME")
        assert happens(lambda: outcome(client, counts) == [("shop", 500, 500), ("twin", 1500, 0)], 90), outcome(client, counts)
        assert total(cluster, "recopies") == 0 and total(cluster, "cascade_searches") < 50, total(cluster, "cascade_searches")


@case
def a_cascade_that_the_mirror_cannot_tell_makes_a_new_copy():
    with Mysql(*OPTIONS) as origin, Cluster() as cluster:
        client = cluster.connect()
        origin.ask(f"""CREATE TABLE marks (id serial PRIMARY KEY); CREATE TABLE lands (id int PRIMARY KEY);
            CREATE TABLE towns (name varchar(9) PRIMARY KEY, land int, FOREIGN KEY (land) REFERENCES lands (id) {BOTH});
            CREATE TABLE shops (id serial PRIMARY KEY, town varchar(9), FOREIGN KEY (town) REFERENCES towns (name) {BOTH});
            INSERT INTO lands VALUES (1), (2); INSERT INTO towns VALUES ('a', 1), ('b', 1), ('c', 1), ('d', 1), ('e', 1), ('f', 2), ('g', 1);
            INSERT INTO shops (town) SELECT name FROM towns""")
        client.execute(f"CREATE SOURCE s FROM MYSQL '{URL}' FOR TABLES (shops, marks)")
        origin.expect_mirror(client, "shops")
        for step, copies in (
            ("DELETE FROM towns WHERE name = 'a'; UPDATE lands SET id = 3 WHERE id = 1", 0),
            ("INSERT INTO shops (town) VALUES ('B'); DELETE FROM towns WHERE name = 'b'", 1),
            ("INSERT INTO shops (town) VALUES ('é')", 0),
            ("DELETE FROM towns WHERE name = 'e'", 1),
            ("DELETE FROM lands WHERE id = 2", 1),
            ("ALTER TABLE towns ADD size int FIRST", 1),
            ("UPDATE towns SET name = 'C' WHERE name = 'c'", 0),
            ("SET binlog_row_image = MINIMAL; DELETE FROM towns WHERE name = 'd'; SET binlog_row_image = FULL", 1),
        ):
            before = total(cluster, "recopies")
            follow(origin, client, step, "shops")
            assert total(cluster, "recopies") - before == copies, f"{step} did not make {copies} copies"
        origin.ask(f"""CREATE DATABASE secret; CREATE TABLE secret.owners (id int PRIMARY KEY);
            CREATE TABLE pets (id int PRIMARY KEY, FOREIGN KEY (id) REFERENCES secret.owners (id) {BOTH})""")
        said = refusal(client, "ALTER SOURCE s ADD TABLE pets")
        assert "owners" in said and "SELECT" in said, said


@case
def a_large_cascade_is_taken_in_parts_or_else_by_a_copy():
    with Mysql(*OPTIONS) as origin, Cluster() as cluster:
        client, sums = cluster.connect(), "(SELECT parent, count(*), sum(length(body)) FROM files GROUP BY parent) v"
        origin.ask(f"""CREATE TABLE marks (id serial PRIMARY KEY); CREATE TABLE folders (id int PRIMARY KEY);
            CREATE TABLE files (id serial PRIMARY KEY, parent int, body longtext, FOREIGN KEY (parent) REFERENCES folders (id) {BOTH});
            INSERT INTO folders VALUES {",".join(f"({id})" for id in range(9))};
            INSERT INTO files (parent, body) SELECT a.id, repeat('x', 1e6) FROM folders a, folders b""")
        client.execute(f"CREATE SOURCE s FROM MYSQL '{URL}' FOR ALL TABLES")
        origin.expect_mirror(client, sums)
        follow(origin, client, "UPDATE folders SET id = id + 10", sums)
        follow(origin, client, "UPDATE files SET parent = 10", sums)
        assert total(cluster, "recopies") == 0
        follow(origin, client, "UPDATE folders SET id = 0 WHERE id = 10", sums, "folders")
        assert total(cluster, "recopies") == 1


@case
def an_xa_transaction_is_seen_only_once_it_is_committed():
    def prepare(name, step):
        origin.ask(f"XA START '{name}'; {step}; XA END '{name}'; XA PREPARE '{name}'")

    def decide(verb, name):
        # The server takes a moment to notice that the client which prepared it has gone.
        def is_done():
            try:
                return origin.ask(f"XA {verb} '{name}'") == []
            except RuntimeError:
                return False

        until(is_done)

    with Mysql(*OPTIONS) as origin, Cluster() as cluster:
        client = cluster.connect()
        origin.ask("CREATE TABLE marks (id serial PRIMARY KEY); CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE other LIKE t")
        prepare("early", "INSERT INTO t VALUES (1)")
        client.execute(f"CREATE SOURCE s FROM MYSQL '{URL}' FOR TABLES (t, marks)")
        until(lambda: state(client) != ("copying", None))
        decide("COMMIT", "early")
        follow(origin, client, "DO 0", "t")

        prepare("unrelated", "INSERT INTO other VALUES (1)")
        follow(origin, client, "XA START 'one'; INSERT INTO t VALUES (2); XA END 'one'; XA COMMIT 'one' ONE PHASE", "t")
        prepare("a", "INSERT INTO t VALUES (3)")
        prepare("b", "DELETE FROM t WHERE id = 1")
        assert happens(lambda: "XA COMMIT" in (state(client)[1] or ""), 60), state(client)
        cluster.kill(*cluster.nodes("query"))
        cluster.up()
        client = cluster.connect()
        origin.expect_mirror(client, "t")
        for verb, name in ("COMMIT", "b"), ("ROLLBACK", "unrelated"), ("COMMIT", "a"):
            decide(verb, name)
        follow(origin, client, "DO 0", "t")
        assert happens(lambda: state(client) == ("following", None), 60) and total(cluster, "recopies") == 0, state(client)

        prepare("undone", "DELETE FROM t")
        decide("ROLLBACK", "undone")
        follow(origin, client, "INSERT INTO t VALUES (4)", "t")


def expect_followed_or_refused(parent):
    with Mysql(*OPTIONS) as origin, Cluster() as cluster:
        client = cluster.connect()
        origin.ask(f"""CREATE TABLE parents {parent}; CREATE TABLE children (id int PRIMARY KEY, FOREIGN KEY (id) REFERENCES parents (id) {BOTH});
            INSERT INTO parents (id) VALUES (1), (2); INSERT INTO children VALUES (1), (2)""")
        create = f"CREATE SOURCE s FROM MYSQL '{URL}' FOR TABLES (children)"
        if outcome(client, create) != "CREATE SOURCE":
            assert "parents" in refusal(client, create), "the refusal does not name the parent"
            return
        origin.expect_mirror(client, "children")
        origin.ask("DELETE FROM parents WHERE id = 1")
        happens(lambda: state(client)[0] == "failed" or outcome(client, "TABLE children") == [(2,)], 60)
        assert outcome(client, "TABLE children") == [(2,)], f"a deleted child remains: {state(client)}"


@case
def a_cascade_from_a_versioned_table_is_followed_or_refused():
    expect_followed_or_refused("(id int PRIMARY KEY) /*M! WITH SYSTEM VERSIONING */")


@case
def a_cascade_from_a_table_with_a_compressed_column_is_followed_or_refused():
    expect_followed_or_refused("(note varchar(300) /*M! COMPRESSED */ DEFAULT 'x', id int PRIMARY KEY)")


@case
def a_copy_aborts_no_writer_of_its_tables():
    waits = "SELECT 1 FROM information_schema.processlist WHERE info LIKE 'LOCK TABLES%' AND state LIKE 'Waiting%'"
    with Mysql(*OPTIONS) as origin, Cluster() as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        client = cluster.connect()
        origin.ask("CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b LIKE a")
        until_it_waits = f"SET @has_met = @has_met OR EXISTS ({waits}); DO sleep(if(@has_met, 0, 0.1));" * 200
        writer = pool.submit(origin.ask, f"SET @has_met = 0; BEGIN; INSERT INTO b VALUES (1); {until_it_waits} INSERT INTO a VALUES (1); COMMIT")
        until(lambda: origin.ask("SELECT 1 FROM information_schema.processlist WHERE state = 'User sleep'"))
        client.execute(f"CREATE SOURCE s FROM MYSQL '{URL}' FOR TABLES (a, b)")
        assert not writer.exception(), f"the copy aborted a writer: {writer.exception()}"
        origin.expect_mirror(client, "a", "b")
