"""Tries history, backups, caches, sources and automatic rollups beside each other. Each trial has its own cluster. It needs root.

    SILT=target/release/silt python tests/audit/pairs.py [TRIAL…]
"""

import contextlib
import itertools
import shutil
import subprocess
import sys
import tempfile
import threading
import time

import psycopg

import cuts  # noqa: F401 (It puts tests/bugs on the path.)
from harness import SILT, Cluster, happens, outcome, until, verdict_of
from netfaults import isolate
from sources import Origin, expect_mirror, state

HURRIED = "--set=fold.checkpoint_interval=1s,fold.gc_interval=1s,fold.sweep_interval=2s,engine.max_rollup_save_interval=1s"
ROWS = 600_000


def fill(db, factor=1):
    db.execute("CREATE TABLE t (k INT PRIMARY KEY, g INT, v BIGINT NOT NULL, pad TEXT) WITH (tablets = 2)")
    db.execute(f"INSERT INTO t SELECT k, k % 5, {factor} * k, md5(k::text) FROM generate_series(1, {ROWS}) k")
    db.execute("CHECKPOINT")


def add_view(db):
    db.execute("CREATE MATERIALIZED VIEW m AS SELECT g, count(*) AS n, sum(v) AS v FROM t GROUP BY g")
    await_rollups(db)


def await_rollups(db):
    until(lambda: outcome(db, "SELECT DISTINCT state FROM silt.rollups") == [("ready",)], what="the rollups")


def expect(db, sql, due):
    assert (found := outcome(db, sql)) == due, f"{sql} gave {found}, and not {due}"


def expect_factor(db, factor, table="t"):
    """By a rollup if there is one, by a scan, and by enough look-ups to have files copied to disk."""
    expect(db, f"SELECT count(*), sum(v) FROM {table}", [(ROWS, factor * ROWS * (ROWS + 1) // 2)])
    expect(db, f"SELECT count(*) FROM {table} WHERE v = {factor} * k AND pad = md5(k::text)", [(ROWS,)])
    for k in range(1, ROWS, ROWS // 20):
        expect(db, f"SELECT v FROM {table} WHERE k = {k}", [(factor * k,)])


def rewrite(db, factor, table="t"):
    db.execute(f"UPDATE {table} SET v = {factor} * k")
    db.execute(f"VACUUM FULL {table}")


class Restored(Cluster):
    def __init__(self, place, *options):
        super().__init__(*options)
        self.silt("restore", "--from", place, *self.options)


def a_backup_under_writes_has_whole_transactions():
    with Cluster(HURRIED, "--set=history.retention=0s") as cluster, tempfile.TemporaryDirectory() as place:
        db, done, over = cluster.connect(), [0], threading.Event()
        fill(db)
        add_view(db)
        db.execute("CREATE TABLE receipts (n INT PRIMARY KEY); CREATE TABLE twin CLONE t")

        def write(writer):
            while not over.is_set():
                n = done[0] + 1
                writer.execute(f"INSERT INTO receipts VALUES ({n}); UPDATE t SET v = v + 1 WHERE k = {n * 7919 % ROWS + 1}")
                done[0] = n

        def vacuum(cleaner):
            while not over.is_set():
                cleaner.execute("VACUUM FULL t")

        threads = [threading.Thread(target=work, args=(cluster.connect(1),), daemon=True) for work in (write, vacuum)]
        for thread in threads:
            thread.start()
        for _ in range(4):
            time.sleep(1)
            before = done[0]
            cluster.silt("backup", "--to", place, "--keep", 2)
        cluster.silt("check")
        assert before and all(thread.is_alive() for thread in threads)
        over.set()
        for thread in threads:
            thread.join()
        subprocess.run([SILT, "check", "--from", place], check=True, capture_output=True)
        with Restored(place) as restored:
            db = restored.connect()
            [(count, last)] = outcome(db, "SELECT count(*), max(n) FROM receipts")
            assert count == last >= before, f"it has {count} receipts up to {last}, and {before} were acknowledged"
            await_rollups(db)
            expect(db, "SELECT sum(v) FROM m", [(ROWS * (ROWS + 1) // 2 + count,)])
            expect(db, "SELECT sum(v - k) FROM t", [(count,)])
            expect_factor(db, 1, "twin")


def a_cache_from_another_past_is_not_believed():
    """The query nodes' caches outlive a return of all else to a copy of the folder, and then a restore."""
    options = HURRIED, "--set=cache.memory_bytes=16MiB"

    def transplant(caches, cluster):
        for name in ("query-1", "query-2"):
            shutil.rmtree(f"{cluster.dir}/{name}/cache")
            shutil.copytree(f"{caches}/{name}/cache", f"{cluster.dir}/{name}/cache")

    def restart_and_expect(cluster, factor):
        cluster.up()
        for db in map(cluster.connect, range(2)):
            await_rollups(db)
            expect_factor(db, factor)
        return db

    with Cluster(*options) as cluster, tempfile.TemporaryDirectory() as aside:
        fill(db := cluster.connect())
        add_view(db)
        cluster.silt("backup", "--to", f"{aside}/backup")
        cluster.silt("down")
        shutil.copytree(cluster.dir, f"{aside}/early")
        rewrite(db := restart_and_expect(cluster, 1), 2)
        for _ in range(3):
            expect_factor(db, 2)
        cluster.silt("down")
        shutil.move(cluster.dir, f"{aside}/late")
        shutil.move(f"{aside}/early", cluster.dir)
        assert int(subprocess.check_output(["du", "-sk", f"{aside}/late/query-2/cache"]).split()[0]) > 1000
        with Restored(f"{aside}/backup", *options) as restored:
            for heir, factor in [(restored, 3), (cluster, 4)]:
                rewrite(restart_and_expect(heir, 1), factor)
                heir.silt("down")
                transplant(f"{aside}/late", heir)
                restart_and_expect(heir, factor)


def a_clone_outlives_its_table_and_the_collector():
    with Cluster(HURRIED, "--set=history.retention=0s") as cluster:
        fill(db := cluster.connect())
        db.execute("UPDATE t SET v = v WHERE k % 50 = 0")
        db.execute("CREATE TABLE a CLONE t")
        db.execute("CREATE TABLE b CLONE a")
        db.execute("DELETE FROM t WHERE k % 3 = 0")
        db.execute("CREATE SNAPSHOT s")
        rewrite(db, 2, "a")
        db.execute("CREATE TABLE c CLONE a AS OF 's'")
        for sql in ["DROP SNAPSHOT s", "VACUUM FULL t", "DROP TABLE t", "CHECKPOINT"]:
            db.execute(sql)
        files = {name.split("/")[-1] for [name] in outcome(db, "SELECT object FROM silt.files")}
        listing = ["find", f"{cluster.dir}/store", "-name", "*.parquet", "-printf", "%f\n"]
        assert happens(lambda: set(subprocess.check_output(listing, text=True).split()) == files, 90), "garbage stays, or files have gone"
        cluster.silt("down")
        for node in cluster.nodes("query") + cluster.nodes("delta"):
            shutil.rmtree(node["dir"])
        cluster.up()
        for table, factor in [("a", 2), ("b", 1), ("c", 1)]:
            expect_factor(cluster.connect(), factor, table)
        cluster.silt("check")


def an_automatic_rollup_keeps_to_rights_and_columns():
    with Cluster("--set=engine.auto_rollup_interval=200ms") as cluster:
        fill(db := cluster.connect())
        db.execute("CREATE USER ann; CREATE USER bob; GRANT SELECT ON t TO ann")
        db.execute("CREATE VIEW shown AS SELECT g, v FROM t WHERE g = ascii(current_user) - 97; GRANT SELECT ON shown TO PUBLIC")
        ann, bob = cluster.connect(user="ann"), cluster.connect(user="bob")
        sql, sums = "SELECT g, sum(v) FROM t GROUP BY 1 ORDER BY 1", [(g, sum(range(g, ROWS + 1, 5))) for g in range(5)]
        until(lambda: expect(ann, sql, sums) or outcome(db, "SELECT 1 FROM silt.rollups WHERE uses > 9"), what="an automatic rollup")
        expect(bob, sql, "42501")
        expect(bob, "SELECT name FROM silt.rollups", [])
        assert "auto_" not in str(outcome(bob, "EXPLAIN SELECT g, sum(v) FROM shown GROUP BY 1")), "EXPLAIN names it"
        for reader, g in [(ann, 0), (bob, 1)] * 8:
            expect(reader, "SELECT g, sum(v) FROM shown GROUP BY 1", [sums[g]])
        cluster.connect(1).execute("REVOKE SELECT ON t FROM ann")
        expect(ann, sql, "42501")
        db.execute("DROP VIEW shown; ALTER TABLE t DROP v; ALTER TABLE t ADD v BIGINT DEFAULT 1")
        for _ in range(20):
            expect(db, sql, [(g, ROWS // 5) for g in range(5)])
            time.sleep(0.1)


def a_mirror_keeps_its_rollup_and_its_past_through_new_copies():
    with Origin() as origin, Cluster(HURRIED) as cluster, tempfile.TemporaryDirectory() as place:
        owner, db = origin.owner(), cluster.connect(prepare_threshold=None)
        view = "SELECT date_trunc('day', at) AS day, d, count(*) AS n, sum(v) AS v, max(at) AS last FROM t GROUP BY 1, 2"
        owner.execute("CREATE TABLE t (k INT PRIMARY KEY, at TIMESTAMP, d DATE, v INT)")
        owner.execute("INSERT INTO t VALUES (1, 'infinity', '-infinity', 1), (2, '-infinity', 'infinity', 2), (3, '2027-01-01', NULL, 3)")
        owner.execute(f"CREATE VIEW m AS {view}")
        db.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR TABLES (t)")
        db.execute(f"CREATE MATERIALIZED VIEW m AS {view}; CREATE USER ann; GRANT SELECT ON t, m TO ann")
        expect_mirror(db, owner, "t", "m")
        db.execute("CREATE SNAPSHOT early")
        db.execute("CREATE TABLE twin CLONE t")
        expect(db, "DELETE FROM twin WHERE k = 1", "DELETE 1")
        for sql in ["RESTORE TABLE t AS OF 'early'", "DELETE FROM t WHERE k = 1", "UPDATE t SET v = 0 WHERE k = 1"]:
            expect(db, sql, "55000")
        owner.execute("ALTER TABLE t ALTER k TYPE BIGINT; UPDATE t SET v = v * 10")
        expect_mirror(db, owner, "t", "m")
        cluster.silt("backup", "--to", place)
        with Restored(place, "--source-key-file", f"{cluster.dir}/source.key") as restored:
            other = restored.connect()
            assert happens(lambda: state(other)[0] == "paused", 30), "a restored source runs beside its original"
            other.execute("ALTER SOURCE s RESUME")
            owner.execute("DELETE FROM t WHERE k = 2")
            expect_mirror(other, owner, "t", "m")
            other.execute("DROP SOURCE s")
        owner.execute("UPDATE t SET at = 'infinity'")
        expect_mirror(db, owner, "t", "m")
        for user in ("silt", "ann"):
            with contextlib.closing(cluster.connect(user=user)) as reader:
                reader.execute("SET silt.as_of = 'early'")
                expect(reader, "SELECT sum(v) FROM t", [(6,)])
                expect(reader, "SELECT sum(v) FROM m", [(6,)])


def a_mirrors_rollup_is_at_one_commit_while_zones_fail():
    sql = "SELECT sum(n), sum(v), sum(moves) - 2 * (SELECT n FROM clock), (SELECT n FROM clock) FROM m"
    with Origin() as origin, Cluster(HURRIED, "--zones", 3, "--query-nodes", 3) as cluster:
        owner, db, over, reads = origin.owner(), cluster.connect(), threading.Event(), []
        owner.execute("CREATE TABLE t (k INT PRIMARY KEY, g INT, v INT, moves INT); CREATE TABLE clock (k INT PRIMARY KEY, n INT)")
        owner.execute("INSERT INTO t SELECT k, k % 7, 0, 0 FROM generate_series(0, 99999) k; INSERT INTO clock VALUES (1, 0)")
        db.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR ALL TABLES")
        db.execute("CREATE MATERIALIZED VIEW m AS SELECT g, count(*) AS n, sum(v) AS v, sum(moves) AS moves FROM t GROUP BY g")
        expect_mirror(db, owner, "t", "clock")

        def write(writer):
            move = "UPDATE t SET v = v + {}, g = (g + 1) % 9, moves = moves + 1 WHERE k = {};"
            for n in itertools.takewhile(lambda _: not over.wait(0.002), itertools.count()):
                writer.execute(move.format(n % 99, n % 3) + move.format(-(n % 99), n * 7919 % 100_000) + "UPDATE clock SET n = n + 1")

        def read():
            for i in itertools.takewhile(lambda _: not over.is_set(), itertools.cycle(range(3))):
                with contextlib.suppress(psycopg.OperationalError), cluster.connect(i) as reader:
                    reads.extend(outcome(reader, sql) for _ in range(20))

        threads = [threading.Thread(target=write, args=(origin.owner(),), daemon=True), threading.Thread(target=read, daemon=True)]
        for thread in threads:
            thread.start()
        for turn, zone in enumerate(sorted({node["zone"] for node in cluster.nodes()}) * 3):
            if turn % 2:
                until(lambda: outcome(cluster.connect(), "ALTER SOURCE s RECOPY TABLE t") == "ALTER SOURCE", what="a new copy")
            time.sleep(turn / 4)
            cluster.kill(*(node for node in cluster.nodes() if node["zone"] == zone))
            time.sleep(5)
            cluster.up()
            until(lambda: all(node["state"] == "up" for node in cluster.nodes()), what="the zone")
            time.sleep(3)
        assert all(thread.is_alive() for thread in threads)
        over.set()
        for thread in threads:
            thread.join()
        answers = [rows[0] for rows in reads if isinstance(rows, list)]
        codes, clock = {code for code in reads if isinstance(code, str)}, [row[3] for row in answers]
        assert codes <= {"40001", "53000", "57P01", "broken connection"}, f"reads failed with {codes}"
        assert not (wrong := [row for row in answers if row[:3] != (100_000, 0, 0)]), f"no commit had {wrong[:3]}"
        assert clock == sorted(clock), "a read went back in time"
        expect_mirror(db := cluster.connect(), owner, "t", "clock")
        zones = "SELECT count(DISTINCT n.zone) FROM silt.tablets t JOIN silt.nodes n ON n.name = t.node GROUP BY table_name, tablet"
        assert set(outcome(db, zones)) == {(2,)}, "a tablet's replicas share a zone"
        uses = sum(outcome(cluster.connect(i), "SELECT uses FROM silt.rollups")[0][0] for i in range(3))
        print(f"{len(answers)} answers at {len(set(clock))} commits; {uses} uses of the rollup since the last restarts")
        assert len(set(clock)) > 20 and uses


TRIALS = [
    a_backup_under_writes_has_whole_transactions,
    a_cache_from_another_past_is_not_believed,
    a_clone_outlives_its_table_and_the_collector,
    an_automatic_rollup_keeps_to_rights_and_columns,
    a_mirror_keeps_its_rollup_and_its_past_through_new_copies,
    a_mirrors_rollup_is_at_one_commit_while_zones_fail,
]


def run_trials(*trials):
    isolate()
    verdicts = []
    for trial in trials:
        if trial.__name__ in (sys.argv[1:] or [trial.__name__]):
            verdicts.append(verdict_of(trial))
            print(trial.__name__, *verdicts[-1])
    raise SystemExit(not verdicts or any(verdict != "holds" for verdict, _ in verdicts))


if __name__ == "__main__":
    run_trials(*TRIALS)
