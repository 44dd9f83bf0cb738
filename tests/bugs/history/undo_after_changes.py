"""Undoing a mistake after the table has been rewritten, or the cluster upgraded."""

import contextlib
import socket
import subprocess
import tarfile
import tempfile
import threading
from pathlib import Path

import psycopg

from backups_cases import finish, start
from harness import Cluster, case, outcome
from lesser import upgraded
from operator_cases import SMALL, run
from rival_backups import back_up, numbers
from storage import ALLOW, Bucket, parquet
from unsaved_rows import UNTRUNCATE, check_undo

RELEASED = Path(__file__).parents[2] / "formats/fixtures/data-version-16.tar.gz"
REWRITE = "ALTER TABLE t ADD u UUID DEFAULT gen_random_uuid()"
REKEY = "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (k)"
insert = "INSERT INTO t VALUES ({})".format


@case
def an_alter_that_rewrites_a_table_keeps_the_undo_of_its_truncation():
    check_undo(["TRUNCATE t", insert(5), REWRITE, insert(6), "CREATE SNAPSHOT s", REKEY, "ALTER TABLE t DROP u", UNTRUNCATE], [1, 2])


@case
def a_table_that_was_only_altered_has_no_truncation_to_undo():
    check_undo([REWRITE, insert(3), UNTRUNCATE], [1, 2, 3])


@case
def a_truncation_between_two_rewrites_of_one_commit_is_undone():
    check_undo([f"{REKEY}; TRUNCATE t; {insert(5)}; {REKEY}", UNTRUNCATE], [1, 2])


@case
def a_dropped_table_follows_its_schema_to_a_new_name():
    """H-40"""
    drop = ["CREATE SCHEMA a", "ALTER TABLE t SET SCHEMA a", "TRUNCATE a.t", "DROP TABLE a.t; ALTER SCHEMA a RENAME TO b"]
    undo = ["UNDROP TABLE c.t", "ALTER TABLE c.t SET SCHEMA public", UNTRUNCATE]
    check_undo([*drop, "CREATE SNAPSHOT s", "ALTER SCHEMA b RENAME TO c", *undo], [1, 2])


@case
def a_table_is_undropped_in_the_transaction_that_renames_its_schema():
    """H-49"""
    drop = ["CREATE SCHEMA a", "ALTER TABLE t SET SCHEMA a", "DROP TABLE a.t"]
    rename_first, rename_last = "ALTER SCHEMA a RENAME TO b; UNDROP TABLE b.t", "UNDROP TABLE b.t; ALTER SCHEMA b RENAME TO c"
    check_undo([*drop, rename_first, "INSERT INTO b.t VALUES (3)", "DROP TABLE b.t", rename_last, "ALTER TABLE c.t SET SCHEMA public"], [1, 2, 3])


def check_repeatable_clone(*migration):
    with Cluster(*SMALL) as cluster:
        reader, cloner, other = (cluster.connect() for _ in range(3))
        run(other, "CREATE TABLE t (k INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 1)")
        run(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1")
        run(cloner, "BEGIN ISOLATION LEVEL REPEATABLE READ", "CREATE TABLE first (k INT)")
        run(other, *migration)
        said = outcome(cloner, "CREATE TABLE c CLONE t; COMMIT")
        read, cloned = outcome(reader, "SELECT * FROM t"), outcome(other, "SELECT * FROM c")
        assert said == "40001" or cloned == read, f"the query gave {read}, and the clone has {cloned}"


@case
def a_repeatable_clone_has_what_a_repeatable_query_has():
    """H-50"""
    check_repeatable_clone("ALTER TABLE t DROP v", "ALTER TABLE t ADD v INT DEFAULT 7")


@case
def a_repeatable_clone_has_a_column_that_was_dropped_since():
    """A-845"""
    check_repeatable_clone("ALTER TABLE t DROP v")


@case
def a_renamed_schemas_dropped_table_displaces_no_other():
    drops = ["CREATE SCHEMA a", "CREATE TABLE a.t AS SELECT 7 AS k", "CREATE SCHEMA b", "ALTER TABLE t SET SCHEMA b", "DROP SCHEMA b CASCADE"]
    undo = ["UNDROP TABLE b.t", "CREATE SCHEMA a", "UNDROP TABLE a.t", "CREATE VIEW t AS SELECT k FROM b.t UNION ALL SELECT -k FROM a.t"]
    check_undo([*drops, "DROP TABLE a.t", "ALTER SCHEMA a RENAME TO b", *undo], [-7, 1, 2])


@case
def an_empty_table_that_is_truncated_refilled_and_dropped_at_once_comes_back_empty():
    """H-41"""
    undo = ["UNDROP TABLE t", "CREATE TABLE returned AS SELECT k FROM t", UNTRUNCATE, "INSERT INTO t SELECT -k FROM returned"]
    check_undo(["TRUNCATE t", f"TRUNCATE t; {insert(3)}; DROP TABLE t", *undo], [1, 2])


@case
def a_table_that_the_release_undropped_is_not_its_former_owners_to_undrop():
    """On `1cfe6aed`, ann dropped her tables `t` and `u`, and undropped `t`."""
    with upgraded(Path(__file__).with_name("old-undropped.tar.gz")) as db:
        run(db, "ALTER TABLE t OWNER TO bob", "ALTER TABLE t RENAME TO bobs")
        ann = psycopg.connect(db.info.dsn, user="ann", autocommit=True)
        got = [outcome(ann, f"UNDROP TABLE {name}") for name in "tu"]
        assert got == ["42501", "UNDROP TABLE"], f"undropping t and u gave {got}"


def unpacked(fixture, old_store):
    """A folder that is made now is that of a copy. So the store that stands for an original's is on a file system with no such times."""
    cluster = Cluster("--query-memory", "1GiB", "--delta-memory", "1GiB")
    cluster.options[:2] = "--port", 18000
    if old_store:
        Path(cluster.dir, old_store).mkdir(parents=True)
        subprocess.run(["mount", "-t", "ramfs", "ramfs", Path(cluster.dir, old_store)], check=True)
    with tarfile.open(Path(__file__).with_name(fixture)) as archive:
        archive.extractall(cluster.dir)
    return cluster


def back_up_after_the_upgrade(name, is_fresh=False):
    """`1cfe6aed` backed up `original` to `place`, and then elsewhere. `copy` is from before both."""
    cluster = unpacked("old-copied.tar.gz", not is_fresh and f"{name}/store")
    place, cluster.dir = f"{cluster.dir}/place", f"{cluster.dir}/{name}"
    with cluster:
        run(cluster.connect(), *[insert(9)] * 200)
        cluster.silt("backup", "--to", f"{place}-new")
        code, said = back_up(cluster, place, "--keep", 1)
        # Only what it takes for its own is spared for a limited time.
        return code, numbers(place), "30 days" in said


@case
def an_upgraded_copy_spares_the_backups_of_the_release():
    got = back_up_after_the_upgrade("copy")
    assert got == (1, [1], False), f"the backup's exit code, the snapshots and the notice are {got}"


@case
def an_upgraded_original_goes_on_with_the_backups_of_the_release():
    """The last one is spared for a while, since an image of the original looks the same (H-48)."""
    got = back_up_after_the_upgrade("original")
    assert got == (0, [1, 2], True), f"the backup's exit code, the snapshots and the notice are {got}"


@case
def a_fresh_copy_that_is_upgraded_spares_the_backups_of_the_release():
    """H-48"""
    got = back_up_after_the_upgrade("original", is_fresh=True)
    assert got == (0, [1, 2], False), f"the backup's exit code, the snapshots and the notice are {got}"


@case
def a_backup_refuses_a_snapshot_that_an_older_build_took():
    """H-42. A proxy has the command find one of `1cfe6aed`'s in place of its own, as it would if the cluster still ran that release."""

    def relay(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data.replace(b"WHERE name = $1", b"WHERE name <>$1"))

    def serve(listener, address):
        while True:
            ends = listener.accept()[0], socket.create_connection(address)
            for way in ends, ends[::-1]:
                threading.Thread(target=relay, args=way, daemon=True).start()

    with upgraded(RELEASED) as db, tempfile.TemporaryDirectory() as place:
        for (name,) in outcome(db, "SELECT name FROM silt.snapshots WHERE name IS NOT NULL")[1:]:
            db.execute(f'DROP SNAPSHOT "{name}"')
        threading.Thread(target=serve, args=[socket.create_server(("127.0.0.1", 9000)), (db.info.host, db.info.port)], daemon=True).start()
        code, said = finish(start("backup", "--url", "postgresql://silt@127.0.0.1:9000/silt?sslmode=disable", "--to", place))
        left = list(Path(place).iterdir())
        assert code == 1 and "older build" in said and not left, f"the backup left {left}, and says: {said}"


@case
def a_truncation_by_the_release_is_still_undone_after_it_is_repeated():
    """A-545"""
    with upgraded(RELEASED) as db:
        run(db, "TRUNCATE emptied_folded", "RESTORE TABLE emptied_folded BEFORE TRUNCATE")
        got = outcome(db, "SELECT count(*) FROM emptied_folded")
        assert got == [(5,)], f"the table has {got} rows"


@case
def a_truncation_by_the_release_is_still_undone_after_an_undrop():
    with upgraded(RELEASED) as db:
        run(db, "DROP TABLE emptied_folded", "UNDROP TABLE emptied_folded", "TRUNCATE emptied_folded", "RESTORE TABLE emptied_folded BEFORE TRUNCATE")
        got = outcome(db, "SELECT count(*) FROM emptied_folded")
        assert got == [(5,)], f"the table has {got} rows"


def back_up_after_an_interrupted_one(*options):
    """`1cfe6aed`'s command was killed as it put its entry in `backup`, and the cluster has forgotten that checkpoint."""
    with unpacked("old-unnoted-backup.tar.gz", "store") as cluster:
        endings = [back_up(cluster, f"{cluster.dir}/backup", *given) for given in (options, ())]
        assert [code for code, _ in endings] == [0, 0], f"the backups ended with {endings}"
        assert "warning" not in endings[0][1] + endings[1][1], f"the backups ended with {endings}"


@case
def an_upgraded_cluster_goes_on_after_an_interrupted_backup():
    """A-565"""
    back_up_after_an_interrupted_one()


@case
def an_upgraded_cluster_goes_on_after_an_interrupted_backup_control():
    back_up_after_an_interrupted_one("--take-over")


@case
def a_cluster_that_ran_on_after_an_interrupted_backup_adds_snapshots_and_spares_that_one():
    """The same cluster, after `1cfe6aed` has taken later checkpoints. Nothing tells it from a copy any more."""
    with unpacked("old-forgotten-backup.tar.gz", "store") as cluster:
        place = f"{cluster.dir}/backup"
        got = [(back_up(cluster, place, "--keep", 1, *given)[0], numbers(place)) for given in ((), (), ["--take-over"])]
        assert got == [(0, [1, 2]), (0, [1, 3]), (0, [4])], f"the backups' exit codes and the snapshots are {got}"


@case
def a_failed_load_leaves_the_dropped_table_of_its_name():
    """A-742"""
    with Bucket() as bucket, Cluster(*SMALL, *ALLOW) as cluster:
        bucket.put("x/a", parquet({"k": [1, None]}))
        db, name = cluster.connect(), '"A b".t'
        run(db, 'CREATE SCHEMA "A b"', f"CREATE TABLE {name} AS SELECT 7 AS k", f"DROP TABLE {name}")
        code, said = finish(start("load", "--dir", cluster.dir, "--create", "--key", "k", name, "s3://data/x/"))
        assert code == 1 and "23502" in said
        got = [outcome(db, step) for step in (f"UNDROP TABLE {name}", f"SELECT k FROM {name}")]
        assert got == ["UNDROP TABLE", [(7,)]], f"UNDROP and the query gave {got}"
