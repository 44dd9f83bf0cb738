"""A source mirrors a real PostgreSQL, or says why it does not."""

import contextlib
import os
import pathlib
import random
import shutil
import signal
import subprocess
import threading
import time

import psycopg

from harness import Cluster, Postgres, case, happens, outcome, until

PASSWORD = "hunter/2"
SPELLED = "hunter%2F2"


class Origin(Postgres):
    """Its tables belong to `feeder`, who is no superuser and logs in by SCRAM. ORIGIN_PROGRAMS may name the folder of another version."""

    programs = os.environ.get("ORIGIN_PROGRAMS", Postgres.programs)

    def __init__(self, *settings):
        self.settings = settings or ("wal_level = logical", "max_slot_wal_keep_size = '1GB'")

    def __enter__(self):
        super().__enter__()
        with self.connect() as admin:
            admin.execute(f"CREATE ROLE feeder LOGIN REPLICATION PASSWORD '{PASSWORD}'")
            admin.execute("GRANT ALL ON DATABASE postgres TO feeder; GRANT ALL ON SCHEMA public TO feeder")
            for setting in self.settings:
                admin.execute(f"ALTER SYSTEM SET {setting}")
        rules = pathlib.Path(self.dir, "pg_hba.conf")
        rules.write_text("host all feeder 127.0.0.1/32 scram-sha-256\n" + rules.read_text())
        self.restart("fast")
        self.url = f"postgres://feeder:{SPELLED}@127.0.0.1:{self.port}/postgres"
        return self

    def restart(self, mode):
        self._run("pg_ctl", "-w", "-t", "30", "-l", f"{self.dir}/log", "-m", mode, "restart")

    def stop(self):
        self._run("pg_ctl", "-w", "-m", "fast", "stop")

    def owner(self):
        return self.connect("feeder", password=PASSWORD)

    def ask(self, statement):
        with self.connect() as admin:
            return outcome(admin, statement)


def rows(client, table):
    """As the server spells them."""
    result = client.pgconn.exec_(f"SELECT * FROM {table}".encode())
    if result.error_message:
        return result.error_message
    return sorted(([result.get_value(row, at) for at in range(result.nfields)] for row in range(result.ntuples)), key=repr)


def state(client, name="s"):
    return outcome(client, f"SELECT state, error FROM silt.sources WHERE name = '{name}'")[0]


def expect_mirror(client, owner, *tables):
    for table in tables:
        same = happens(lambda table=table: rows(client, table) == rows(owner, table), 90)
        assert same, f"{table} has {rows(client, table)!s:.1500}, not {rows(owner, table)!s:.1500}: {state(client)}"


def refusal(client, statement):
    try:
        client.execute(statement)
    except psycopg.Error as error:
        return str(error)
    return ""


def copied(client, name="s"):
    return outcome(client, f"SELECT rows_copied FROM silt.sources WHERE name = '{name}'")[0][0]


def leftovers(origin):
    return origin.ask("SELECT slot_name FROM pg_replication_slots UNION ALL SELECT pubname FROM pg_publication")


KINDS = {
    "bool": ["true"],
    "int2": ["-32768"],
    "int8": ["9223372036854775807"],
    "float4": ["1.1", "NaN"],
    "float8": ["0.30000000000000004", "-0", "-Infinity"],
    "numeric": ["1.500", "1e60", "NaN"],
    "numeric(12,2)": ["-0.5"],
    "numeric(60,3)": ["1e50"],
    "numeric(5,-2)": ["1200"],
    "text": ["", "é\t\\N\n"],
    "varchar(5)": ["ab "],
    "char(4)": ["ab"],
    "bytea": ["\\x00ff"],
    "uuid": ["a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"],
    "date": ["0044-03-15 BC", "infinity", "-infinity"],
    "time": ["23:59:59.999999", "24:00"],
    "timetz": ["01:02+03"],
    "timestamp(3)": ["2020-01-02 03:04:05.678", "-infinity"],
    "timestamptz": ["1890-01-02 03:04:05.678901+05"],
    "interval": ["-1 year 2 days -03:00:00.5"],
    "json": ['{"b": 1,  "b": 2}'],
    "jsonb": ['{"b": 1.50, "a": [null]}'],
    "int[]": ["{1,NULL}", "{}"],
    "text[]": ['{"a b","NULL",NULL}'],
    "numeric(6,2)[]": ["{1.5}"],
    "inet": ["10.0.0.0/8"],
    "mood": ["glad"],
    "positive": ["7"],
}


@case
def the_copy_and_the_log_give_the_same_values():
    with Origin() as origin, Cluster() as cluster:
        owner, client = origin.owner(), cluster.connect()
        owner.execute("CREATE TYPE mood AS ENUM ('glad'); CREATE DOMAIN positive AS int CHECK (VALUE > 0)")
        columns = ", ".join(f"c{at} {kind}" for at, kind in enumerate(KINDS))
        owner.execute(f'CREATE TABLE "Kinds" ({columns}, id serial PRIMARY KEY)')

        def insert():
            for at, texts in enumerate(KINDS.values()):
                for text in texts:
                    owner.execute(f'INSERT INTO "Kinds" (c{at}) VALUES (%s)', [text])

        insert()
        origin.ask("ALTER ROLE feeder SET DateStyle = German")
        client.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR ALL TABLES")
        expect_mirror(client, owner, '"Kinds"')
        insert()
        expect_mirror(client, owner, '"Kinds"')
        assert state(client) == ("following", None), state(client)
        owner.execute("CREATE TABLE later (id int PRIMARY KEY)")
        assert happens(lambda: "later" in str(state(client)), 30), "a new table is passed over in silence"


@case
def a_shop_is_mirrored_exactly():
    lines = pathlib.Path(__file__).with_name("mirrored_shop.sql").read_text().splitlines()
    tables = "players", "products", "orders", "order_lines", "logins", "bans"
    with Origin() as origin, Cluster() as cluster:
        owner, client = origin.owner(), cluster.connect()
        for name, verb in ("by_log", "CREATE"), ("by_copy", "INSERT"):
            for line in lines:
                if line.startswith(verb):
                    owner.execute(line)
            client.execute(f"CREATE SCHEMA {name}; CREATE SOURCE {name} FROM POSTGRES '{origin.url}' FOR ALL TABLES WITH (schema = '{name}')")
            until(lambda name=name: state(client, name)[0] != "copying", 120)
        for name in "by_log", "by_copy":
            client.execute(f"SET search_path = {name}")
            expect_mirror(client, owner, *reversed(tables))
        assert (copied(client, "by_log"), copied(client, "by_copy")) == (0, 240202), "the rows did not come by both ways"


@case
def large_values_keys_and_truncates_are_followed():
    large = "(SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 400) WHERE i > 0)"
    with Origin() as origin, Cluster() as cluster:
        owner, client = origin.owner(), cluster.connect()
        tables = "plain", "whole", "indexed"
        owner.execute("""
            CREATE TABLE plain (body text, n int, id int, part text DEFAULT 'p', PRIMARY KEY (part, id) INCLUDE (n));
            CREATE TABLE whole (LIKE plain INCLUDING ALL); ALTER TABLE whole REPLICA IDENTITY FULL;
            CREATE TABLE indexed (LIKE plain INCLUDING DEFAULTS); CREATE UNIQUE INDEX by_id ON indexed (id);
            ALTER TABLE indexed REPLICA IDENTITY USING INDEX by_id""")
        fill = f"INSERT INTO @ SELECT {large}, 0, i FROM generate_series(1, 200) i"
        for table in tables:
            owner.execute(fill.replace("@", table))
        client.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR TABLES (plain, public.whole, indexed)")
        expect_mirror(client, owner, *tables)
        client.execute("CHECKPOINT")
        for step in (
            "UPDATE @ SET n = n + 1",
            "UPDATE @ SET id = id + 1000 WHERE id > 100",
            "UPDATE @ SET id = 0 WHERE id = 1; UPDATE @ SET id = 1 WHERE id = 2; UPDATE @ SET id = 2 WHERE id = 0",
            "DELETE FROM @ WHERE id = 3; UPDATE @ SET id = 3 WHERE id = 4; UPDATE @ SET body = NULL WHERE id = 5",
            "BEGIN; UPDATE @ SET n = 7 WHERE id < 9; SAVEPOINT a; DELETE FROM @; ROLLBACK TO a; COMMIT",
            f"UPDATE @ SET n = 8; TRUNCATE @; {fill}; UPDATE @ SET id = -id; UPDATE @ SET n = 9",
            "TRUNCATE @",
        ):
            for table in tables:
                owner.execute(step.replace("@", table))
            expect_mirror(client, owner, *tables)


@case
def what_could_harm_the_server_is_refused_with_every_remedy():
    with Origin("synchronous_commit = local", "synchronous_standby_names = '*'") as origin, Cluster() as cluster:
        owner, client = origin.owner(), cluster.connect()
        owner.execute("""
            CREATE TABLE keyless (a int); CREATE TABLE parted (a int PRIMARY KEY) PARTITION BY LIST (a);
            CREATE UNLOGGED TABLE parted_rest PARTITION OF parted DEFAULT;
            CREATE TABLE deferred (a int PRIMARY KEY DEFERRABLE);
            CREATE TABLE made (a int PRIMARY KEY, b int GENERATED ALWAYS AS (a) STORED)""")
        create = f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR ALL TABLES"
        said = refusal(client, create)
        for word in "wal_level", "synchronous_standby_names", "max_slot_wal_keep_size", "keyless", "parted", "deferred", "made":
            assert word in said, f"{word} is not in: {said}"
        assert "max_slot" not in refusal(client, f"{create} WITH (unlimited_wal = true)"), "unlimited_wal is ignored"
        assert leftovers(origin) == [] and outcome(client, "SELECT * FROM made") == "42P01", "a refusal left something"
        for typed, meant in ("SOURCE", "SORCE"), ("CREATE", "CREAT"), ("POSTGRES", ""), ("2F2", "2F3"), ("%2F", "/"), ("' FOR", " FOR"):
            said = refusal(client, create.replace(typed, meant))
            assert said and "hunter" not in said, f"the error is: {said}"
        client.execute("CREATE ROLE ann LOGIN")
        assert outcome(cluster.connect(user="ann"), create) == "42501", "any role may make a source"


@case
def only_its_source_writes_a_table_until_it_is_dropped():
    with Origin() as origin, Cluster("--set", "fold.checkpoint_interval=1s") as cluster:
        owner, client = origin.owner(), cluster.connect()
        owner.execute("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)")
        create = f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR TABLES (t)"
        # A slot cannot be made while a transaction is open.
        with owner.transaction():
            owner.execute("INSERT INTO t VALUES (2, 2)")
            client.execute(create)
            until(lambda: len(leftovers(origin)) == 2)
            client.execute("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t")
            for read in "SELECT count(*) FROM t", "SELECT * FROM t WHERE id = 1", "CREATE TABLE u AS SELECT * FROM t", "TABLE total":
                assert outcome(client, read) == "55000", f"{read} gave {outcome(client, read)}"
            assert state(client) == ("copying", None), state(client)
        expect_mirror(client, owner, "t")
        assert outcome(client, "TABLE total") == [(2,)], "a materialized view lacks the copy"
        for write in "INSERT INTO t VALUES (3, 3)", "UPDATE t SET n = 0", "DELETE FROM t", "TRUNCATE t", "DROP TABLE t CASCADE", "ALTER TABLE t ADD x int":
            assert outcome(client, write) == "55000", f"{write} was not refused"
        assert outcome(client, create) == "42710", "two sources have one name"
        until(lambda: outcome(client, "SELECT checkpointed_sequence > 0 FROM silt.sources") == [(True,)])
        shown = outcome(client, "SELECT * FROM silt.sources")
        assert len(shown) == 1 and "hunter" not in str(shown), f"silt.sources has {shown}"
        client.execute("DROP SOURCE s")
        assert outcome(client, "INSERT INTO t VALUES (3, 3)") == "INSERT 0 1", "the table is not an ordinary one"
        assert happens(lambda: leftovers(origin) == [], 60), f"PostgreSQL still has {leftovers(origin)}"
        client.execute(f"CREATE SCHEMA again; {create} WITH (schema = 'again')")
        client.execute("SET search_path = again")
        expect_mirror(client, owner, "t")
        client.execute("DROP SOURCE s FORCE")
        assert outcome(client, "SELECT * FROM silt.sources") == [], "a dropped source is still shown"
        files = [path for path in pathlib.Path(cluster.dir).rglob("*") if "cache" not in path.parts]
        assert any(path.suffix == ".log" for path in files)
        cluster.silt("down", "--now")
        leaks = [path for path in files if path.is_file() and b"hunter" in path.read_bytes()]
        assert not leaks, f"these have the password: {leaks}"


@case
def what_cannot_be_followed_stops_that_source_alone():
    changes = {
        "dropped": ("DROP TABLE dropped", "does not exist"),
        "keyless": ("ALTER TABLE keyless DROP CONSTRAINT keyless_pkey", "no usable key"),
        "nested": ("INSERT INTO nested (id, list) VALUES (2, '{{1},{2}}')", "list"),
        "shifted": ("INSERT INTO shifted (id, list) VALUES (2, '[0:0]={1}')", "list"),
        "viewed": ("ALTER TABLE viewed DROP n", "over_viewed"),
        "kept": ("TRUNCATE kept; INSERT INTO kept VALUES (5, 5)", None),
    }
    with Origin() as origin, Cluster() as cluster:
        owner, client = origin.owner(), cluster.connect()
        for name, (change, _) in changes.items():
            owner.execute(f"""CREATE TYPE {name}_mood AS ENUM ('glad');
                CREATE TABLE {name} (id int PRIMARY KEY, n int, list int[], mood {name}_mood); INSERT INTO {name} VALUES (1, 1)""")
            client.execute(f"CREATE SOURCE {name} FROM POSTGRES '{origin.url}' FOR TABLES ({name})")
            until(lambda name=name: state(client, name)[0] == "following")
            client.execute(f"CREATE VIEW over_{name} AS SELECT n FROM {name}")
            owner.execute(change)
        for name, (_, word) in changes.items():
            if word:
                assert happens(lambda name=name: state(client, name)[0] == "failed", 30), f"{name} is {state(client, name)}"
                error = state(client, name)[1]
                assert word in error and "position" in error and "ALTER SOURCE" in error, f"{name} says: {error}"
                assert rows(client, name) == [[b"1", b"1", None, None]], f"{name} has {rows(client, name)}"
        expect_mirror(client, owner, "kept")

        owner.execute("UPDATE nested SET list = '{3}'; CREATE TABLE dropped (word text PRIMARY KEY, n int); INSERT INTO dropped VALUES ('a', 2)")
        client.execute("ALTER SOURCE nested RECOPY TABLE nested; ALTER SOURCE dropped RESUME")
        client.execute("DROP VIEW over_viewed; ALTER SOURCE viewed RESUME; ALTER SOURCE keyless DROP TABLE keyless")
        expect_mirror(client, owner, "nested", "dropped", "viewed")
        assert happens(lambda: outcome(owner, "UPDATE keyless SET n = 2") == "UPDATE 1", 30), "a table with no key is still published"


@case
def a_slot_follows_the_checkpoints_and_a_gap_is_noticed():
    with Origin() as origin, Cluster("--store", "emulator", "--calm", "--set", "fold.checkpoint_interval=2s") as cluster:
        owner, client = origin.owner(), cluster.connect()
        owner.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE other (id int)")
        client.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR TABLES (t)")
        expect_mirror(client, owner, "t")

        def has_passed(position):
            return origin.ask(f"SELECT confirmed_flush_lsn > '{position}' FROM pg_replication_slots") == [(True,)]

        for table in "t", "other":
            [(before,)] = origin.ask("SELECT pg_current_wal_insert_lsn()")
            owner.execute(f"INSERT INTO {table} VALUES (1)")
            assert happens(lambda before=before: has_passed(before), 120), f"the slot stays put after a write to {table}"

        cluster.store_faults(outage=True)
        [(before,)] = origin.ask("SELECT pg_current_wal_insert_lsn()")
        owner.execute("INSERT INTO t VALUES (2)")
        until(lambda: outcome(client, "SELECT sequence > %s FROM silt.sources", [number_of(before)]) == [(True,)])
        assert not happens(lambda: has_passed(before), 20), "the slot has passed what the bucket has"
        # A source must not hold up a clean shutdown, even while no checkpoint can finish.
        origin.restart("fast")
        cluster.store_faults()

        cluster.silt("down")
        until(lambda: origin.ask("SELECT active FROM pg_replication_slots") == [(False,)])
        origin.ask("INSERT INTO t VALUES (3)")
        origin.ask("SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots")
        cluster.up()
        client = cluster.connect()
        expect_mirror(client, origin.owner(), "t")


def number_of(position):
    high, low = position.split("/")
    return int(high, 16) << 32 | int(low, 16)


@case
def transfers_stay_whole_while_both_sides_fail():
    sums = """SELECT (SELECT sum(balance) FROM accounts), (SELECT sum(balance) FROM branches),
        (SELECT coalesce(sum(amount), 0) FROM history), (SELECT count(*) FROM history)"""
    with Origin() as origin, Cluster("--query-nodes", 3) as cluster:
        origin.owner().execute("""
            CREATE TABLE accounts (id int PRIMARY KEY, balance bigint); CREATE TABLE branches (LIKE accounts INCLUDING ALL);
            CREATE TABLE history (id bigserial PRIMARY KEY, amount int);
            INSERT INTO accounts SELECT generate_series(0, 19999), 0; INSERT INTO branches SELECT generate_series(0, 9), 0""")
        stop, seen = threading.Event(), []

        def transfer(seed):
            draw = random.Random(seed)
            while not stop.wait(0.1):
                with contextlib.suppress(psycopg.OperationalError), origin.owner() as owner:
                    while not stop.wait(0.005):
                        account, amount = int(draw.random() ** 4 * 20000), draw.randint(1, 99)
                        owner.execute(f"""UPDATE accounts SET balance = balance + {amount} WHERE id = {account};
                            UPDATE branches SET balance = balance + {amount} WHERE id = {account % 10};
                            INSERT INTO history (amount) VALUES ({amount})""")

        def watch(client):
            while not stop.wait(0.02):
                if isinstance(found := outcome(client, sums), list):
                    seen.append(found[0])

        def expect_progress(after):
            [(written,)] = origin.ask("SELECT count(*) FROM history")
            assert happens(lambda: seen and seen[-1][3] > written, 120), f"after {after}, it is {state(client)}"

        def running_node():
            [(name,)] = outcome(client, "SELECT node FROM silt.sources")
            return next(node for node in cluster.nodes("query") if node["name"] == name)

        threads = [threading.Thread(target=transfer, args=[seed]) for seed in range(3)]
        try:
            for thread in threads:
                thread.start()
            client = cluster.connect()
            client.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR ALL TABLES")
            for at in range(3):
                threads.append(threading.Thread(target=watch, args=[cluster.connect(at)]))
                threads[-1].start()
            expect_progress("the copy")
            for table in "accounts", "branches":
                client.execute(f"ALTER SOURCE s RECOPY TABLE {table}")
                expect_progress("another copy")
            paused = running_node()
            cluster.signal(paused, signal.SIGSTOP)
            expect_progress("a pause")
            cluster.signal(paused, signal.SIGCONT)
            time.sleep(2)
            origin.restart("immediate")
            expect_progress("a crash of PostgreSQL")
            killed = running_node()
            client = cluster.connect(next(at for at, node in enumerate(cluster.nodes("query")) if node["name"] != killed["name"]))
            cluster.kill(killed)
            expect_progress("a kill")
        finally:
            stop.set()
            for thread in threads:
                if thread.ident:
                    thread.join(60)
        torn = [found for found in seen if not found[0] == found[1] == found[2]]
        assert not torn, f"{len(torn)} of {len(seen)} snapshots are torn: {torn[:3]}"
        expect_mirror(client, origin.owner(), "accounts", "branches", "history")
        print(len(seen), "snapshots of", max(found[3] for found in seen), "transfers")


@case
def a_lost_slot_another_timeline_and_too_much_for_one_commit_are_mended():
    with Origin() as origin, Cluster("--set", "txn.max_transaction_bytes=4MiB") as cluster:
        owner, client = origin.owner(), cluster.connect()
        fill = "INSERT INTO @ SELECT i, repeat('x', 1000) FROM generate_series(1, 8000) i"
        for name in "large", "grown", "beside", "slotless":
            owner.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, body text)")
        owner.execute(fill.replace("@", "large"))
        client.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR TABLES (large, grown, beside)")
        client.execute(f"CREATE SOURCE slotless FROM POSTGRES '{origin.url}' FOR TABLES (slotless)")
        seen = set()

        def has_become(query, last):
            seen.add(found := str(outcome(client, query)))
            return found == last

        until(lambda: has_become("SELECT count(*) FROM large", "[(8000,)]"))
        owner.execute(fill.replace("@", "grown") + "; INSERT INTO beside VALUES (1)")
        both = "SELECT (SELECT count(*) FROM grown), (SELECT count(*) FROM beside)"
        assert happens(lambda: has_become(both, "[(8000, 1)]"), 90), f"it is {state(client)}"
        assert seen <= {"55000", "[(8000,)]", "[(0, 0)]", "[(8000, 1)]"}, f"a part could be read: {seen}"
        expect_mirror(client, owner, "large", "grown", "slotless")
        assert happens(lambda: copied(client) == 16000, 10), f"it has copied {copied(client)} rows"

        cluster.silt("down")
        until(lambda: origin.ask("SELECT 1 FROM pg_replication_slots WHERE active") == [])
        origin.ask("""SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots, pg_publication_tables
            WHERE tablename = 'slotless' AND starts_with(slot_name, pubname)""")
        owner.execute("INSERT INTO slotless VALUES (1)")
        cluster.up()
        client = cluster.connect()
        expect_mirror(client, owner, "slotless")

        # The server goes back to a backup, and so to lower positions than the source has.
        origin.stop()
        subprocess.run(["cp", "-a", origin.dir, f"{cluster.dir}/backup"], check=True)
        origin.restart("fast")
        origin.ask("DELETE FROM large WHERE id > 10; SELECT pg_switch_wal()")
        expect_mirror(client, origin.owner(), "large")
        origin.stop()
        shutil.rmtree(origin.dir)
        shutil.move(f"{cluster.dir}/backup", origin.dir)
        pathlib.Path(origin.dir, "recovery.signal").touch()
        with open(f"{origin.dir}/postgresql.conf", "a") as settings:
            settings.write("restore_command = 'false'\n")
        origin.restart("fast")
        expect_mirror(client, origin.owner(), "large")
        origin.ask("INSERT INTO beside VALUES (2)")
        expect_mirror(client, origin.owner(), "beside", "slotless")
        assert happens(lambda: len(leftovers(origin)) == 4, 30), f"PostgreSQL has {leftovers(origin)}"


@case
def a_database_in_latin1_is_mirrored():
    with Origin() as origin, Cluster() as cluster:
        origin.ask("CREATE DATABASE old OWNER feeder ENCODING LATIN1 LOCALE 'C' TEMPLATE template0")
        url, client = origin.url.removesuffix("postgres") + "old", cluster.connect()
        owner = psycopg.connect(url, autocommit=True, client_encoding="UTF8")
        owner.execute("CREATE TABLE café (clé TEXT PRIMARY KEY, word TEXT); INSERT INTO café VALUES ('é', 'ü')")
        why = refusal(client, f"CREATE SOURCE s FROM POSTGRES '{url}' FOR TABLES (café)")
        assert not why, f"it was refused: {why}"
        expect_mirror(client, owner, "café")
        owner.execute("INSERT INTO café VALUES ('ß', 'ñ'); DELETE FROM café WHERE clé = 'é'")
        expect_mirror(client, owner, "café")
