"""Rows that only the log has: those of a table that has just been dropped or truncated, and those of a file that the store has lost."""

import glob
import os
import shutil
from pathlib import Path

import psycopg

import disks
from harness import Cluster, case, happens, outcome, until
from operator_cases import SMALL, run

RARE_CHECKPOINTS = "fold.checkpoint_interval=1h,query_history.retention=0s"
SMALL_LOG = "log.budget_bytes=128MiB,log.retention_bytes=1MiB,log.segment_bytes=8MiB"
TABLE, KEYS = "CREATE TABLE t (k INT PRIMARY KEY)", "SELECT k FROM t ORDER BY k"
UNTRUNCATE = "RESTORE TABLE t BEFORE TRUNCATE"


def objects(cluster, pattern="*"):
    return set(glob.glob(f"{cluster.dir}/store/*/jobs/*/{pattern}"))


def restart_delta_nodes(cluster, meanwhile=lambda: None):
    nodes = cluster.nodes("delta")
    cluster.kill(*nodes)
    for node in nodes:
        shutil.rmtree(f"{cluster.dir}/{node['name']}/disk")
    meanwhile()
    cluster.up()


def message_of(db, statement):
    try:
        return db.execute(statement).statusmessage
    except psycopg.Error as error:
        return str(error)


def check_undo(statements, expected):
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        run(db, TABLE, "INSERT INTO t VALUES (1)", "CHECKPOINT", "INSERT INTO t VALUES (2)")
        said = [message_of(db, statement) for statement in statements]
        got = outcome(db, KEYS)
        assert got == [(k,) for k in expected], f"after {said}, the table has {got}"


@case
def a_table_that_is_truncated_refilled_and_dropped_at_once_comes_back_as_it_was():
    check_undo(["TRUNCATE t; INSERT INTO t VALUES (3); TRUNCATE t; DROP TABLE t", "UNDROP TABLE t"], [1, 2])


@case
def a_scratch_table_does_not_displace_the_one_that_its_commit_dropped():
    check_undo([f"TRUNCATE t; DROP TABLE t; {TABLE}; INSERT INTO t VALUES (3); DROP TABLE t", "UNDROP TABLE t"], [1, 2])


@case
def a_table_that_gains_a_key_and_is_dropped_at_once_comes_back():
    keyless = ["DROP TABLE t", "CREATE TABLE t (k INT)", "INSERT INTO t VALUES (7)"]
    check_undo([*keyless, "ALTER TABLE t ADD PRIMARY KEY (k); DROP TABLE t", "UNDROP TABLE t"], [7])


@case
def a_truncation_is_undone_after_the_drop_that_followed_it():
    check_undo(["TRUNCATE t", "DROP TABLE t", "UNDROP TABLE t", UNTRUNCATE], [1, 2])


@case
def a_truncation_that_is_repeated_is_still_undone():
    check_undo(["TRUNCATE t", "TRUNCATE t", "CREATE SNAPSHOT s", "TRUNCATE t", UNTRUNCATE], [1, 2])


@case
def a_truncation_that_is_repeated_is_still_undone_control():
    check_undo(["TRUNCATE t; INSERT INTO t VALUES (3)", "TRUNCATE t", UNTRUNCATE], [3])


@case
def a_truncation_that_is_repeated_after_an_undrop_is_still_undone():
    check_undo(["TRUNCATE t", *["DROP TABLE t", "UNDROP TABLE t", "TRUNCATE t"] * 2, UNTRUNCATE], [1, 2])


@case
def rows_that_an_undrop_brings_back_count_as_written():
    check_undo(["TRUNCATE t", "INSERT INTO t VALUES (3)", "TRUNCATE t; DROP TABLE t", "UNDROP TABLE t", "TRUNCATE t", UNTRUNCATE], [3])


@case
def a_dropped_table_is_saved_by_nodes_that_never_held_it():
    """Its replicas stay down. It has files, tombstones and rows in packs, and a fold since the last checkpoint."""
    with Cluster(*SMALL, "--delta-nodes", 4, "--set", RARE_CHECKPOINTS) as cluster:
        db, query = cluster.connect(), "SELECT count(*), sum(k) FROM t"
        run(db, TABLE, "INSERT INTO t SELECT generate_series(1, 9000)", "CHECKPOINT", "INSERT INTO t VALUES (0)", "CREATE SNAPSHOT s")
        run(db, "DELETE FROM t WHERE k % 7 = 1", "CHECKPOINT", "DELETE FROM t WHERE k % 7 = 2", "INSERT INTO t VALUES (-5)")
        expected, replicas = outcome(db, query), {row[2] for row in outcome(db, "SELECT * FROM silt.tablets")}
        db.execute("DROP TABLE t")
        assert len(replicas) == 2
        cluster.kill(*(node for node in cluster.nodes("delta") if node["name"] in replicas))
        got = message_of(db, "UNDROP TABLE t"), outcome(db, query)
        assert got[1] == expected, f"UNDROP gave {got}, and not {expected}"


def undrop_without(pattern, *statements):
    """Gives the outcomes of the statements and then of `UNDROP`, after checking that it names an object which was lost."""
    with Cluster(*SMALL, "--set", RARE_CHECKPOINTS) as cluster:
        run(cluster.connect(), TABLE, "INSERT INTO t VALUES (1)", "CHECKPOINT", "CREATE SNAPSHOT s", "INSERT INTO t VALUES (2)")
        lost = objects(cluster, pattern)
        restart_delta_nodes(cluster, lambda: [os.remove(path) for path in lost])
        cluster.connect().execute("DROP TABLE t")
        said = message_of(cluster.connect(), "UNDROP TABLE t")
        assert any(Path(path).name in said for path in lost), f"UNDROP gave: {said}"
        return [outcome(cluster.connect(), it) for it in (*statements, "UNDROP TABLE t")]


@case
def a_dropped_table_outlasts_damage_which_its_owner_is_told_of():
    with Cluster(*SMALL, "--set", RARE_CHECKPOINTS) as cluster:
        run(cluster.connect(), TABLE, "INSERT INTO t VALUES (1)", "CHECKPOINT", "CREATE SNAPSHOT s", "INSERT INTO t VALUES (2)")
        lost = {Path(path): Path(path).read_bytes() for path in objects(cluster)}
        restart_delta_nodes(cluster, lambda: [path.unlink() for path in lost])
        db = cluster.connect()
        db.execute("DROP TABLE t")
        said = message_of(db, "UNDROP TABLE t")
        assert any(path.name in said for path in lost), f"UNDROP gave: {said}"
        for path, contents in lost.items():
            path.write_bytes(contents)
        got = outcome(db, "CREATE SNAPSHOT later"), outcome(db, "UNDROP TABLE t"), outcome(db, KEYS)
        assert got == ("CREATE SNAPSHOT", "UNDROP TABLE", [(1,), (2,)]), f"with the objects back, it gives {got}"


@case
def a_dropped_table_is_given_up_for_damage_only_by_an_operator():
    got = undrop_without("*", "UNDROP TABLE t", "DROP UNSAVED TABLES", "CREATE SNAPSHOT later")
    assert got == ["XX001", "DROP UNSAVED TABLES", "CREATE SNAPSHOT", "55000"], f"it gives {got}"


@case
def an_undrop_that_lacks_an_object_does_not_ask_for_a_retry():
    [code] = undrop_without("*.index")
    assert code == "XX001", f"UNDROP gave {code}"


@case
def checkpoints_wait_for_a_dropped_table_until_an_operator_gives_it_up():
    with disks.Store() as store, Cluster(*SMALL, "--store=s3://silt/own", "--set", RARE_CHECKPOINTS) as cluster:
        db = cluster.connect()
        store.hook = lambda request: request.command == "PUT" and request.path.endswith(".pack") and (200, {"etag": '"0"'}, b"")
        run(db, TABLE, "CREATE ROLE other LOGIN", "CREATE SNAPSHOT first", "INSERT INTO t VALUES (1)", "DROP TABLE t")
        waited = outcome(cluster.connect(options="-c statement_timeout=30s"), "CREATE SNAPSHOT early")
        assert waited == "57014", f"a snapshot gave {waited} while the table could not be saved"
        assert outcome(cluster.connect(user="other"), "DROP UNSAVED TABLES") == "42501", "any role can give rows up"
        got = [message_of(db, it) for it in ("DROP UNSAVED TABLES", "CREATE SNAPSHOT late", "UNDROP TABLE t")]
        assert got[1] == "CREATE SNAPSHOT" and "DROP UNSAVED TABLES gave them up" in got[2], f"giving it up led to {got}"


def lose_what_jobs_wrote(settings, pattern="*", restarts=False, mistake=(), undo=(), harm=os.remove):
    """Two folds follow the last checkpoint. The table has deleted keys with versions, and gains a column between them."""
    with Cluster(*SMALL, "--set", f"{RARE_CHECKPOINTS},{settings}") as cluster:
        db, query = cluster.connect(), "SELECT count(*), sum(k * v), sum(length(s)), sum(extra) FROM t"
        write = "INSERT INTO t (k, v, s) SELECT i, {}, md5(i::text) FROM generate_series({}) AS g (i)".format
        db.execute("CREATE TABLE t (k BIGINT PRIMARY KEY, v INT, s TEXT) WITH (tablets = 2, version_column = 'v', order_by = 's')")
        run(db, write(1, "1, 50000"), "CHECKPOINT", write(2, "1, 60000, 11"), "CREATE SNAPSHOT s")
        before = objects(cluster)
        run(db, write(3, "49000, 400000"), "DELETE FROM t WHERE k % 13 = 0", "CHECKPOINT")
        run(db, "ALTER TABLE t ADD COLUMN extra INT DEFAULT 3", write(4, "1, 400000, 17"), "CHECKPOINT", write(5, "1, 9"))
        expected = outcome(db, query)
        run(db, *mistake)
        lost = objects(cluster, pattern) - before
        assert lost
        lose = lambda: [harm(path) for path in lost]
        restart_delta_nodes(cluster, lose) if restarts else lose()
        taken = outcome(cluster.connect(options="-c statement_timeout=200s"), "CREATE SNAPSHOT later")
        assert taken == "CREATE SNAPSHOT", f"a snapshot gave {taken}"
        cluster.silt("down")
        cluster.up()
        got = [message_of(cluster.connect(), it) for it in undo], disks.answer(cluster, query)
        assert got[1] == expected, f"the table gives {got}, and not {expected}"
        cluster.silt("check")


@case
def lost_files_indexes_and_bitmaps_are_made_again():
    lose_what_jobs_wrote("fold.small_tablet_bytes=0,fold.min_file_bytes=1MiB")


@case
def a_lost_file_that_was_made_from_another_is_made_again_after_a_restart():
    lose_what_jobs_wrote("fold.small_tablet_bytes=16MiB", restarts=True)


@case
def a_dropped_tables_lost_file_is_made_again():
    lose_what_jobs_wrote("fold.sort_buffer_bytes=1MiB", "*.parquet", mistake=["DROP TABLE t"], undo=["UNDROP TABLE t"])


@case
def writes_are_refused_before_the_rows_of_a_lost_file_are_given_up():
    """The store does not keep the file when it is made again either. Dropping its table gives it up."""
    with disks.Store() as store, Cluster(*SMALL, "--store=s3://silt/own", "--set", f"{RARE_CHECKPOINTS},{SMALL_LOG}") as cluster:
        db = cluster.connect()
        run(db, TABLE, "CREATE TABLE other (k INT PRIMARY KEY, v BYTEA)", "INSERT INTO t VALUES (1)", "CHECKPOINT")
        [file] = [key for key in store.keys("own/") if key.endswith(".parquet")]
        store.hook = lambda request: request.command == "PUT" and Path(file).name in request.path and (200, {"etag": '"0"'}, b"")
        store.s3.delete_object(Bucket="silt", Key=file)
        write = lambda: outcome(db, "INSERT INTO other VALUES (1, %b)", [os.urandom(1 << 20)]) == "INSERT 0 1"
        assert not all(write() for _ in range(200)), "the log was let go"
        until(lambda: outcome(db, "DROP TABLE IF EXISTS t") == "DROP TABLE", what="the drop")
        assert happens(write, 120), "writes are still refused"


@case
def a_new_file_that_is_cut_short_is_made_again():
    with Cluster(*SMALL, "--set", RARE_CHECKPOINTS) as cluster:
        run(cluster.connect(), TABLE, "INSERT INTO t VALUES (1), (2)", "CHECKPOINT")
        [file] = objects(cluster, "*.parquet")
        os.truncate(file, 1)
        outcome(cluster.connect(options="-c statement_timeout=60s"), "CREATE SNAPSHOT s")
        cluster.silt("down")
        shutil.rmtree(f"{cluster.dir}/query-1")
        cluster.up()
        got = disks.answer(cluster, KEYS)
        assert got == [(1,), (2,)], f"the table gives {got}"
