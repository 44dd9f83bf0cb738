"""A table that no delta node can rebuild, while checkpoints go on. `twin` gets the same statements, and is never damaged."""

import contextlib
import os
import shutil
import tempfile
import threading
import time
from pathlib import Path

import disks
from damaged_new_objects import flip_a_bit
from harness import Cluster, case, happens, outcome, until
from operator_cases import SMALL, Restored, run
from unsaved_rows import KEYS, RARE_CHECKPOINTS, SMALL_LOG, TABLE, objects, restart_delta_nodes

QUICK_COLLECTION = "history.retention=0s,fold.gc_interval=200ms,fold.sweep_interval=1s,fold.horizon_lag=1s"
DIGEST = "SELECT count(*), sum(k), sum(k * v), sum(length(s)) FROM {}"


@contextlib.contextmanager
def cluster_with(*settings):
    with Cluster(*SMALL, "--set", ",".join([RARE_CHECKPOINTS, *settings])) as cluster:
        yield cluster, cluster.connect(options="-c statement_timeout=120s")


def settled(db, query):
    got = []
    until(lambda: got.append(outcome(db, query)) or got[-1] != "40001", 120, "an answer")
    return got[-1]


def snapshot(db, name):
    taken = outcome(db, f"CREATE SNAPSHOT {name}")
    assert taken == "CREATE SNAPSHOT", f"a snapshot gave {taken}"


def checkpoint(db):
    snapshot(db, "brief")
    db.execute("DROP SNAPSHOT brief")


def to_both(db, *statements):
    run(db, *(statement.replace("$t", name) for statement in statements for name in ("t", "twin")))


def upsert(v, keys, width=1):
    return f"INSERT INTO $t (k, v, s) SELECT i, {v}, repeat(md5(i::text), {width}) FROM generate_series({keys}) AS g (i)"


def create_both(cluster, db):
    """Gives the key indexes that the last checkpoint has for `t`."""
    for name in "twin", "t":
        others = objects(cluster, "*.index")
        db.execute(f"CREATE TABLE {name} (k BIGINT PRIMARY KEY, v INT, s TEXT) WITH (tablets = 2, version_column = 'v')")
        run(db, upsert(2, "1, 2000").replace("$t", name), f"DELETE FROM {name} WHERE k <= 100", "CHECKPOINT")
    to_both(db, upsert(3, "1, 2100, 7"))
    checkpoint(db)
    return objects(cluster, "*.index") - others


def damage(cluster, db, paths):
    restart_delta_nodes(cluster, lambda: [flip_a_bit(path) for path in paths])
    assert settled(db, KEYS) == "XX001"


def check_like_twin(db):
    got, expected = (settled(db, DIGEST.format(name)) for name in ("t", "twin"))
    assert isinstance(expected, list) and got == expected, f"the table gives {got}, and its twin {expected}"


@case
def a_mended_table_has_every_kind_of_write_that_checkpoints_passed():
    """Its indexes have markers, so nothing stands in for them. It is folded and split after the last checkpoint that has it whole."""
    with cluster_with(QUICK_COLLECTION, "fold.split_rows=10000", "delta.unspillable_bytes=512MiB") as (cluster, db):
        indexes = create_both(cluster, db)
        to_both(db, upsert(4, "1000, 150000"), "DELETE FROM $t WHERE k % 11 = 0", "CHECKPOINT")
        tablets = lambda: {row[1] for row in outcome(db, "SELECT * FROM silt.tablets") if row[0] == "t"}
        until(lambda: len(tablets()) > 2, 120, "a split")
        to_both(db, "UPDATE $t SET s = 'short' WHERE k % 13 = 0")
        damage(cluster, db, indexes)
        rounds = [upsert(1, "1, 300")], [upsert(5, "1, 200000, 200", 200), "ALTER TABLE $t ADD extra INT"], [], [upsert(6, "5, 5")]
        for statements in rounds:
            to_both(db, *statements)
            checkpoint(db)
        cluster.silt("down")
        cluster.up()
        db = cluster.connect()
        to_both(db, upsert(7, "1, 3000, 3"))
        checkpoint(db)
        for path in indexes:
            flip_a_bit(path)
        check_like_twin(db)
        to_both(db, "DELETE FROM $t WHERE k % 5 = 0")
        checkpoint(db)
        restart_delta_nodes(cluster)
        check_like_twin(db)
        cluster.silt("check")
        assert happens(lambda: not any(map(os.path.exists, indexes)), 60), "the replaced indexes are kept for good"


@case
def a_table_that_is_restored_and_damaged_before_any_checkpoint_is_mended():
    with cluster_with() as (cluster, db):
        indexes = create_both(cluster, db)
        snapshot(db, "s")
        to_both(db, upsert(9, "1, 9"), "RESTORE TABLE $t AS OF 's'", upsert(5, "1, 4000, 3"))
        damage(cluster, db, indexes)
        checkpoint(db)
        restart_delta_nodes(cluster, lambda: [flip_a_bit(path) for path in indexes])
        check_like_twin(db)


@case
def the_past_and_a_backup_have_a_table_as_it_was_while_it_was_damaged():
    """An earlier backup has the object whole."""
    with cluster_with() as (cluster, db), tempfile.TemporaryDirectory() as place:
        index = min(create_both(cluster, db))
        cluster.silt("backup", "--to", place)
        damage(cluster, db, [index])
        to_both(db, upsert(4, "1, 3000, 3"))
        snapshot(db, "during")
        to_both(db, upsert(5, "1, 3000, 5"))
        cluster.silt("backup", "--to", place, "--keep", 1)
        flip_a_bit(index)
        check_like_twin(db)
        said = [outcome(db, f"CREATE TABLE {name}_then CLONE {name} AS OF 'during'") for name in ("t", "twin")]
        got, expected = (outcome(db, DIGEST.format(name)) for name in ("t_then", "twin_then"))
        assert isinstance(expected, list) and got == expected, f"the clones give {said}, and then {got} and {expected}"
        db.execute("SET silt.as_of = 'during'")
        check_like_twin(db)
        cluster.silt("down", "--now")
        with Restored("--from", place) as new:
            check_like_twin(new.connect())


@case
def a_damaged_table_is_closed_to_writes_before_any_other():
    with cluster_with(SMALL_LOG, "delta.unspillable_bytes=128MiB") as (cluster, db):
        run(db, "CREATE TABLE t (k INT PRIMARY KEY, v BYTEA)", "INSERT INTO t VALUES (0)", "CHECKPOINT", "CREATE SNAPSHOT s")
        [index] = objects(cluster, "*.index")
        db.execute("CREATE TABLE other (k INT PRIMARY KEY, v BYTEA)")
        damage(cluster, db, [index])
        write = lambda table, k: outcome(db, f"INSERT INTO {table} VALUES ({k}, %b)", [os.urandom(1 << 20)])
        assert {write("t", k) for k in range(1, 21)} == {"INSERT 0 1"}
        checkpoint(db)
        assert write("t", 21) == "53000", "the table takes more writes than a delta node could apply"
        assert all(happens(lambda: write("other", 1) == "INSERT 0 1", 60) for _ in range(160)), "the log is full"
        flip_a_bit(index)
        got = settled(db, KEYS)
        checkpoint(db)
        assert (got, write("t", 21)) == ([(k,) for k in range(21)], "INSERT 0 1"), f"the mended table has {got}, or takes no write"


@case
def a_damaged_table_keeps_no_pack_that_has_anothers_erased_row():
    with cluster_with(QUICK_COLLECTION) as (cluster, db):
        run(db, TABLE, "INSERT INTO t VALUES (1)", "CHECKPOINT", "CREATE TABLE other (k INT PRIMARY KEY)")
        run(db, "INSERT INTO t VALUES (2)", "INSERT INTO other VALUES (7)")
        checkpoint(db)
        [index], packs = objects(cluster, "*.index"), list(Path(cluster.dir).glob("store/**/*.pack"))
        assert packs
        damage(cluster, db, [index])
        run(db, "DELETE FROM other", "VACUUM FULL other")
        assert happens(lambda: not any(map(Path.exists, packs)), 60), "a pack from before the vacuum is kept"
        flip_a_bit(index)
        got = settled(db, KEYS)
        assert got == [(1,), (2,)], f"the table gives {got}"


@case
def damaged_tables_that_were_written_can_be_truncated_restored_and_dropped():
    with cluster_with() as (cluster, db):
        for name in "tuv":
            run(db, f"CREATE TABLE {name} (k INT PRIMARY KEY)", f"INSERT INTO {name} VALUES (1)")
        run(db, "CHECKPOINT", "CREATE SNAPSHOT s")
        sound = objects(cluster, "*.index")
        run(db, *(f"INSERT INTO {name} VALUES (2)" for name in "tuv"), "CHECKPOINT", "CREATE SNAPSHOT later")
        indexes = objects(cluster, "*.index") - sound
        damage(cluster, db, indexes)
        run(db, *(f"INSERT INTO {name} VALUES (3)" for name in "tuv"))
        checkpoint(db)
        run(db, "TRUNCATE t", "RESTORE TABLE u AS OF 's'", "DROP TABLE v", "INSERT INTO t VALUES (4)")
        checkpoint(db)
        restart_delta_nodes(cluster)
        got = [settled(db, it) for it in (KEYS, "SELECT k FROM u")]
        for path in indexes:
            flip_a_bit(path)
        got += [settled(db, it) for it in ("UNDROP TABLE v", "SELECT sum(k) FROM v")]
        assert got == [[(4,)], [(1,)], "UNDROP TABLE", [(6,)]], f"the tables give {got}"


@case
def an_undrop_whose_index_is_damaged_does_not_ask_for_a_retry():
    """H-46"""
    with cluster_with() as (cluster, db):
        run(db, TABLE, "INSERT INTO t VALUES (1)", "CHECKPOINT", "DROP TABLE t", "CREATE SNAPSHOT s")
        restart_delta_nodes(cluster, lambda: flip_a_bit(*objects(cluster, "*.index")))
        got = outcome(db, "UNDROP TABLE t")
        assert got == "XX001", f"UNDROP gave {got}"


@case
def a_query_node_does_not_wait_to_warm_a_damaged_table():
    """H-47"""
    with cluster_with() as (cluster, db):
        indexes = create_both(cluster, db)
        for _ in range(100):
            db.execute(KEYS)
            time.sleep(0.1)
        cluster.silt("down")
        for path in indexes:
            flip_a_bit(path)
        for node in cluster.nodes("delta"):
            shutil.rmtree(f"{cluster.dir}/{node['name']}/disk")
        cluster.up()
        assert settled(cluster.connect(), KEYS) == "XX001"
        assert "in time" not in Path(cluster.dir, "query-1/node.log").read_text(), "the node served nothing until its warming timed out"


def check_restores(db, name):
    """A-640"""
    got = [settled(db, it) for it in ("DELETE FROM t", f"RESTORE TABLE t AS OF '{name}'", KEYS)]
    assert got[2] == [(1,), (2,)], f"restoring it gave {got}"


def snapshot_after_losing(harm):
    with cluster_with() as (cluster, db):
        run(db, TABLE, "INSERT INTO t VALUES (1), (2)", "CHECKPOINT")
        restart_delta_nodes(cluster, lambda: [harm(path) for path in objects(cluster)])
        db.execute("CREATE SNAPSHOT after")
        check_restores(db, "after")


@case
def a_snapshot_that_has_made_lost_files_again_can_be_restored():
    snapshot_after_losing(os.remove)


@case
def a_snapshot_that_has_made_lost_files_again_can_be_restored_control():
    snapshot_after_losing(lambda _: None)


def damage_write_and_mend(cluster, db):
    run(db, TABLE, "INSERT INTO t VALUES (1)", "CHECKPOINT", "CREATE SNAPSHOT s")
    [index] = objects(cluster, "*.index")
    damage(cluster, db, [index])
    db.execute("INSERT INTO t VALUES (2)")
    time.sleep(20)
    flip_a_bit(index)


@case
def a_snapshot_from_after_the_object_is_back_can_be_restored():
    with cluster_with() as (cluster, db):
        damage_write_and_mend(cluster, db)
        time.sleep(2)
        db.execute("CREATE SNAPSHOT after")
        check_restores(db, "after")


@case
def a_quiet_cluster_saves_a_mended_table():
    with Cluster(*SMALL, "--set", "fold.checkpoint_interval=2s") as cluster:
        damage_write_and_mend(cluster, db := cluster.connect())
        assert settled(db, KEYS) == [(1,), (2,)]
        is_saved = lambda: outcome(db, f"RESTORE TABLE t AS OF '{db.execute('SELECT now()::text').fetchone()[0]}'") == "RESTORE TABLE"
        assert happens(is_saved, 60), "the last snapshot still has the table as damaged"


@case
def one_carried_tablet_is_restored_while_another_waits_for_the_store():
    """A-641. The tables share a pack, which is lost. Each read of it then waits until half of the tables' spans are being read."""
    names, waiting, have_met, is_late = [f"t{n}" for n in range(24)], set(), threading.Event(), threading.Event()
    absent = 404, {}, b"<Error><Code>NoSuchKey</Code></Error>"
    with disks.Store() as store, Cluster(*SMALL, "--store=s3://silt/own", "--set", RARE_CHECKPOINTS) as cluster:
        db = cluster.connect()
        run(db, *(f"CREATE TABLE {name} (k INT PRIMARY KEY); INSERT INTO {name} VALUES (1)" for name in names), "CREATE SNAPSHOT first")
        lost = {f"/silt/{key}" for key in store.keys("own/") if key.endswith(".pack")}
        run(db, *(f"INSERT INTO {name} VALUES (2)" for name in names))
        store.hook = lambda request: request.path in lost and absent
        restart_delta_nodes(cluster)
        checkpoint(db)

        def wait_for_others(request):
            if request.path in lost and not is_late.is_set():
                waiting.add(request.headers.get("range"))
                if len(waiting) >= len(names) / 2:
                    have_met.set()
                if not have_met.wait(30):
                    is_late.set()
            return request.path in lost and absent

        restart_delta_nodes(cluster, lambda: setattr(store, "hook", wait_for_others))
        assert have_met.is_set(), "the tablets were restored one at a time"
