"""A source gets past large rows, large transactions and a full delta within its node's memory and disk, or says why not."""

import subprocess
import time

from harness import Cluster, case, happens, outcome, until
from operator_cases import SMALL
from resident_memory import watching
from source_mysql import URL, Mysql
from sources import Origin, copied, state

MANY = "wal_level = logical", "max_slot_wal_keep_size = '3GB'", "max_replication_slots = 99", "max_wal_senders = 99", "max_connections = 300"
FILES = "(id int PRIMARY KEY, body bytea COMPRESSION lz4)"
SMALL_DELTA = "--store", "emulator", "--calm", "--delta-budget", "64MB"


def follow(db, origin, name="s", what="ALL TABLES"):
    db.execute(f"CREATE SOURCE {name} FROM POSTGRES '{origin.url}' FOR {what}")


def await_following(db):
    until(lambda: outcome(db, "SELECT DISTINCT state FROM silt.sources") == [("following",)], 100, "the copies")


@case
def a_blob_that_no_source_follows_stays_within_memory():
    """CN-2. Twenty sources see one value of 100 MB go by."""
    with Mysql("--max-allowed-packet=1G") as origin, Cluster(*SMALL) as cluster, watching(cluster, "query") as has_passed:
        db = cluster.connect()
        origin.ask("CREATE TABLE t (id int PRIMARY KEY); CREATE DATABASE other; CREATE TABLE other.files (id int, body longblob)")
        for i in range(20):
            db.execute(f"CREATE SOURCE s{i} FROM MYSQL '{URL}' FOR ALL TABLES WITH (shard_column = 'db')")
        await_following(db)
        origin.ask("INSERT INTO other.files VALUES (1, repeat('x', 100000000)); INSERT INTO t VALUES (1)")
        assert happens(lambda: has_passed() or outcome(db, "SELECT count(*) FROM t") == [(20,)], 40), "the next row has not arrived"


@case
def the_remedies_get_a_source_past_a_huge_row():
    """CN-6"""
    with Origin() as origin, Cluster(*SMALL) as cluster:
        db, owner = cluster.connect(), origin.owner()
        owner.execute(f"CREATE TABLE files {FILES}; CREATE TABLE orders (id int PRIMARY KEY)")
        follow(db, origin)
        await_following(db)
        owner.execute("INSERT INTO files VALUES (1, repeat('x', 70000000)::bytea)")
        owner.execute("INSERT INTO orders VALUES (1)")
        until(lambda: state(db)[0] == "failed")
        owner.execute("DELETE FROM files")
        for remedy in "RECOPY TABLE files", "DROP TABLE files":
            db.execute(f"ALTER SOURCE s {remedy}")
            if happens(lambda: outcome(db, "SELECT id FROM orders") == [(1,)], 10):
                return
        raise AssertionError(f"after both remedies that its error names, the source is {state(db)}")


@case
def a_transaction_that_outgrows_the_disk_leads_to_a_copy():
    """CN-7. The disk has 100 MB, and the transaction 160."""
    with Origin() as origin, Cluster(*SMALL) as cluster:
        cluster.kill(*cluster.nodes("query"))
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "disk", f"{cluster.dir}/query-1"], check=True)
        cluster.up()
        db, owner = cluster.connect(), origin.owner()
        owner.execute("CREATE TABLE t (id int PRIMARY KEY, s text COMPRESSION lz4)")
        follow(db, origin)
        await_following(db)
        owner.execute("INSERT INTO t SELECT g, repeat(md5(g::text), 1000) FROM generate_series(1, 5000) g")
        has_ended = happens(lambda: outcome(db, "SELECT count(*) FROM t") == [(5000,)] or state(db)[0] == "failed", 30)
        assert has_ended, f"after 30 s the source has neither followed the transaction nor copied the table: {state(db)}"


@case
def a_log_that_is_purged_during_a_new_copy_leads_to_another():
    """CN-8"""
    with Mysql() as origin, Cluster(*SMALL, *SMALL_DELTA) as cluster:
        db = cluster.connect()
        origin.ask("""CREATE TABLE t (id int PRIMARY KEY, s text); CREATE TABLE u (id int PRIMARY KEY);
            INSERT INTO t SELECT seq, repeat(md5(seq), 100) FROM seq_1_to_35000""")
        db.execute(f"CREATE SOURCE s FROM MYSQL '{URL}' FOR ALL TABLES")
        await_following(db)
        db.execute("CHECKPOINT")
        # This only keeps the copy from ending before the purge.
        cluster.store_faults(outage=True)
        origin.ask("ALTER TABLE t ADD COLUMN n int")
        until(lambda: copied(db) > 35000)
        origin.ask("INSERT INTO u VALUES (1); FLUSH LOGS")
        newest = origin.ask("SHOW MASTER STATUS")[0][0].decode()
        until(lambda: origin.ask(f"PURGE BINARY LOGS TO '{newest}'") or len(origin.ask("SHOW BINARY LOGS")) == 1)
        assert state(db)[0] == "copying"
        cluster.store_faults()
        happens(lambda: state(db)[0] == "failed" or outcome(db, "SELECT id FROM u") == [(1,)], 120)
        assert outcome(db, "SELECT id FROM u") == [(1,)], f"a purged log has not led to a new copy: {state(db)}"


@case
def a_source_says_that_a_full_delta_holds_it_up():
    """CN-9"""
    with Origin() as origin, Cluster(*SMALL, *SMALL_DELTA) as cluster:
        db, owner = cluster.connect(), origin.owner()
        owner.execute("CREATE TABLE t (id serial PRIMARY KEY, s text)")
        follow(db, origin)
        await_following(db)
        cluster.store_faults(outage=True)
        for _ in range(50):
            owner.execute("INSERT INTO t (s) SELECT repeat(md5(random()::text), 100) FROM generate_series(1, 700)")
            time.sleep(0.1)
        is_told = happens(lambda: state(db)[1] or outcome(db, "SELECT count(*) FROM t") == [(35000,)], 25)
        assert is_told, f"a full delta has held the source up for 25 s, and it shows {state(db)}"


@case
def a_shards_reload_outlasts_those_of_another():
    """CN-10. The large shard is reloaded once, and the small one whenever its mirror has caught up. Both exceed one commit's deletes."""
    with Origin(*MANY) as origin, Cluster("--query-memory", "1GiB", "--delta-memory", "1GiB") as cluster:
        db, owner = cluster.connect(), origin.owner()

        def version(name):
            return outcome(db, f"SELECT n FROM t WHERE db = '{name}' AND id = 1")

        for name in "small", "large":
            owner.execute(f"""CREATE SCHEMA {name}; CREATE TABLE {name}.t (id int PRIMARY KEY, n int);
                INSERT INTO {name}.t SELECT g, 0 FROM generate_series(1, 270000) g""")
            follow(db, origin, name, f"TABLES ({name}.t) WITH (shard_column = 'db')")
        await_following(db)
        owner.execute("TRUNCATE large.t; INSERT INTO large.t SELECT g, 1 FROM generate_series(1, 1500000) g")
        end, reloads = time.monotonic() + 90, 0
        while version("large") != [(1,)]:
            if version("small") == [(reloads,)] and state(db, "small")[0] == "following":
                reloads += 1
                owner.execute(f"TRUNCATE small.t; INSERT INTO small.t SELECT g, {reloads} FROM generate_series(1, 270000) g")
            error = state(db, "large")[1]
            assert not error and time.monotonic() < end, f"a shard's reload has not arrived, beside {reloads} of another shard: {error}"
            time.sleep(0.2)
