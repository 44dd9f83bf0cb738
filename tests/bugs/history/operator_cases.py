"""The operator's tools: snapshots, undoing a mistake, backups, restores and scaling (H).

    .venv/bin/python tests/bugs/run.py target/debug/silt CASE…
"""

import subprocess
import tempfile
from pathlib import Path

from harness import SILT, Cluster, case, outcome
from lesser import upgraded

SMALL = ("--query-nodes", 1, "--query-memory", "1GiB", "--delta-memory", "1GiB")


class Restored(Cluster):
    """A cluster that `silt restore` makes with these arguments."""

    def __init__(self, *how):
        super().__init__(*SMALL)
        self.how = how

    def up(self):
        self.silt("restore", *self.how, *self.options)


def restored_in_place(cluster):
    cluster.silt("down", "--now")
    return Restored("--in-place", "--accept-loss", "--store", f"{cluster.dir}/store")


def run(db, *statements):
    for statement in statements:
        db.execute(statement)


# H-1


def undo_after_scaling(mistake, undo, delta_nodes):
    with Cluster(*SMALL, "--delta-nodes", 4) as cluster:
        db, names = cluster.connect(), [f"t{i}" for i in range(8)]
        for name in names:
            run(db, f"CREATE TABLE {name} (k INT PRIMARY KEY)", f"INSERT INTO {name} VALUES (1)")
        db.execute("CHECKPOINT")
        for name in names:
            run(db, f"INSERT INTO {name} VALUES (2)", mistake.format(name))
        cluster.silt("scale", "--role", "delta", delta_nodes)
        got = {name: (outcome(db, undo.format(name)), outcome(db, f"SELECT k FROM {name} ORDER BY k")) for name in names}
        lost = {name: both for name, both in got.items() if both[1] != [(1,), (2,)]}
        assert not lost, f"{len(lost)} of 8 tables did not come back: {lost}"


@case
def a_dropped_table_outlasts_the_retirement_of_its_replicas():
    undo_after_scaling("DROP TABLE {}", "UNDROP TABLE {}", 2)


@case
def a_truncated_table_outlasts_the_retirement_of_its_replicas():
    undo_after_scaling("TRUNCATE {}", "RESTORE TABLE {} BEFORE TRUNCATE", 2)


@case
def a_dropped_table_outlasts_the_retirement_of_its_replicas_control():
    undo_after_scaling("DROP TABLE {}", "UNDROP TABLE {}", 3)


# H-2


def restore_after(replacement):
    """The three steps of "Undo a mistake". The last may be refused."""
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        run(db, "CREATE TABLE orders (k INT PRIMARY KEY)", "INSERT INTO orders VALUES (1), (2)", "CREATE TABLE staging (k INT PRIMARY KEY)")
        run(db, "CREATE SNAPSHOT before_it", "INSERT INTO staging VALUES (9)", replacement, "SET silt.as_of = 'before_it'")
        then = outcome(db, "SELECT k FROM orders ORDER BY k")
        db.execute("RESET silt.as_of")
        if outcome(db, "RESTORE TABLE orders AS OF 'before_it'") == "RESTORE TABLE":
            now = outcome(db, "SELECT k FROM orders ORDER BY k")
            assert now == then, f"orders has {then} in the snapshot, and {now} once it is restored from that"


@case
def a_swapped_table_is_restored_as_the_snapshot_shows_it():
    restore_after("DROP TABLE orders; ALTER TABLE staging RENAME TO orders")


@case
def a_swapped_table_is_restored_as_the_snapshot_shows_it_control():
    restore_after("DROP TABLE orders; CREATE TABLE orders (k INT PRIMARY KEY); INSERT INTO orders SELECT * FROM staging")


@case
def a_view_of_a_swapped_table_agrees_with_it_in_the_past():
    with Cluster(*SMALL) as cluster:
        db, view = cluster.connect(), "CREATE VIEW counted AS SELECT count(*) FROM orders"
        run(db, "CREATE TABLE orders (k INT PRIMARY KEY)", "INSERT INTO orders VALUES (1), (2)", "CREATE TABLE staging (k INT PRIMARY KEY)", view)
        run(db, "CREATE SNAPSHOT s", "DROP TABLE orders CASCADE; ALTER TABLE staging RENAME TO orders", view, "SET silt.as_of = 's'")
        got = outcome(db, "SELECT (SELECT count(*) FROM orders), * FROM counted")
        assert isinstance(got, str) or got[0][0] == got[0][1], f"the table and its view count {got}"


# H-3


def undrop_after(*mistakes):
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        run(db, "CREATE TABLE t (v TEXT PRIMARY KEY)", "INSERT INTO t VALUES ('of an earlier table')", "DROP TABLE t")
        run(db, "CREATE TABLE t (v TEXT)", "INSERT INTO t VALUES ('of the last table')", *mistakes)
        got = outcome(db, "UNDROP TABLE t"), outcome(db, "SELECT v FROM t")
        assert got[1] in ([], [("of the last table",)]), f"UNDROP gave {got}"


@case
def a_table_that_is_truncated_and_dropped_at_once_is_the_one_undropped():
    undrop_after("BEGIN; TRUNCATE t; DROP TABLE t; COMMIT")


@case
def a_table_that_is_truncated_and_dropped_at_once_is_the_one_undropped_control():
    undrop_after("TRUNCATE t", "DROP TABLE t")


# H-4


def read_after_restore(*statements):
    with Cluster(*SMALL) as old:
        run(old.connect(), "CREATE TABLE t (k INT PRIMARY KEY)", "INSERT INTO t VALUES (1)", *statements)
        with restored_in_place(old) as new:
            db = new.connect()
            got = outcome(db, "SET silt.as_of = 'before_it'"), outcome(db, "SELECT k FROM t")
            assert got == ("SET", [(1,)]), f"after a restore in place, choosing the snapshot gave {got[0]}"


@case
def a_snapshot_with_a_lifetime_outlasts_a_restore_in_place():
    read_after_restore("CREATE SNAPSHOT before_it FOR 3 DAYS")


@case
def a_snapshot_with_a_lifetime_outlasts_a_restore_in_place_control():
    read_after_restore("CREATE SNAPSHOT before_it FOR 3 DAYS", "CREATE SNAPSHOT later")


# H-5


def undrop_after_restore(*snapshots):
    with Cluster(*SMALL) as old:
        run(old.connect(), "CREATE TABLE t (k INT PRIMARY KEY)", "INSERT INTO t VALUES (1)", "CHECKPOINT", "INSERT INTO t VALUES (2)", "DROP TABLE t")
        run(old.connect(), *(f"CREATE SNAPSHOT {name}" for name in snapshots))
        with restored_in_place(old) as new:
            db = new.connect()
            got = outcome(db, "UNDROP TABLE t"), outcome(db, "SELECT k FROM t ORDER BY k")
            assert got[1] == [(1,), (2,)], f"after a restore in place, UNDROP gave {got[0]}"


@case
def a_table_that_the_last_checkpoint_saved_is_undropped_after_a_restore():
    undrop_after_restore("one")


@case
def a_table_that_the_last_checkpoint_saved_is_undropped_after_a_restore_control():
    undrop_after_restore("one", "another")


# H-6


def read_past_through_view(columns_then, *later):
    """The reader may see only the accounts that `shared` lists, and it has never listed any."""
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        run(db, "CREATE TABLE accounts (account INT PRIMARY KEY, secret TEXT)", "INSERT INTO accounts VALUES (1, 'one'), (2, 'two')")
        run(db, f"CREATE TABLE shared ({columns_then})", "INSERT INTO shared (id) VALUES (7)", "CREATE ROLE reader")
        run(db, "CREATE VIEW visible AS SELECT secret FROM accounts WHERE false", "GRANT SELECT ON visible TO reader", "CREATE SNAPSHOT s", *later)
        run(db, "CREATE OR REPLACE VIEW visible AS SELECT secret FROM accounts WHERE account IN (SELECT account FROM shared)", "SET ROLE reader")
        assert (outcome(db, "SELECT * FROM visible"), outcome(db, "SELECT * FROM accounts")) == ([], "42501")
        db.execute("SET silt.as_of = 's'")
        got = outcome(db, "SELECT * FROM visible ORDER BY 1")
        assert got == [] or isinstance(got, str), f"a view that has never shown a row shows {got} in the past"


@case
def a_later_column_in_a_view_is_not_taken_for_an_outer_one():
    read_past_through_view("id INT PRIMARY KEY", "ALTER TABLE shared ADD COLUMN account INT")


@case
def a_later_column_in_a_view_is_not_taken_for_an_outer_one_control():
    read_past_through_view("id INT PRIMARY KEY, account INT")


# H-7


def restore_after_rehearsal(backs_up_the_copy):
    with Cluster(*SMALL) as original, tempfile.TemporaryDirectory() as place:
        run(original.connect(), "CREATE TABLE t (v TEXT PRIMARY KEY)", "INSERT INTO t VALUES ('first')")
        original.silt("backup", "--to", place)
        with Restored("--from", place) as rehearsal:
            rehearsal.connect().execute("INSERT INTO t VALUES ('of the rehearsal')")
            original.connect().execute("INSERT INTO t VALUES ('second')")
            original.silt("backup", "--to", place)
            if backs_up_the_copy:  # This may be refused.
                subprocess.run([SILT, "backup", "--dir", rehearsal.dir, "--to", place, "--keep", "1"], capture_output=True, check=False)
        original.silt("down", "--now")
        with Restored("--from", place) as new:
            got = outcome(new.connect(), "SELECT v FROM t ORDER BY v")
            assert got == [("first",), ("second",)], f"the original's backup now restores as {got}"


@case
def a_rehearsal_does_not_take_over_the_backup_of_a_cluster_that_went_on():
    restore_after_rehearsal(True)


@case
def a_rehearsal_does_not_take_over_the_backup_of_a_cluster_that_went_on_control():
    restore_after_rehearsal(False)


# H-8


def search_backup(*statements):
    with Cluster(*SMALL, "--set", "query_history.retention=0s") as cluster, tempfile.TemporaryDirectory() as place:
        db = cluster.connect()
        run(db, *(f"CREATE TABLE kept{i} (k INT); INSERT INTO kept{i} VALUES (1)" for i in range(6)))  # To share its pack.
        run(db, "CREATE TEMPORARY TABLE t (v TEXT)", "INSERT INTO t SELECT 'only in a ' || 'temporary table'", *statements)
        cluster.silt("backup", "--to", place)
        found = [path.suffix for path in Path(place).rglob("*") if path.is_file() and b"only in a temporary table" in path.read_bytes()]
        assert not found, f"the backup has a temporary table's row, in {found}"


@case
def a_backup_has_no_temporary_table():
    search_backup()


@case
def a_backup_has_no_temporary_table_control():
    search_backup("DROP TABLE t")


# H-9


def read_restored(*options):
    with tempfile.TemporaryDirectory() as place:
        with Cluster(*SMALL, "--delta-nodes", 4) as old:
            run(old.connect(), *(f"CREATE TABLE t{i} (k INT PRIMARY KEY); INSERT INTO t{i} VALUES (1)" for i in range(8)))
            old.silt("backup", "--to", place)
        with Restored("--from", place, *options) as new:
            db = new.connect()
            got = [outcome(db, f"SELECT k FROM t{i}") for i in range(8)]
            assert got == [[(1,)]] * 8, f"once the restore had said that Silt was up, the tables gave {got}"


@case
def a_restore_with_fewer_delta_nodes_serves_once_it_is_up():
    read_restored()


@case
def a_restore_with_fewer_delta_nodes_serves_once_it_is_up_control():
    read_restored("--delta-nodes", 4)


# H-10


def undrop_old(name):
    with upgraded() as db:
        before = db.execute(f"SELECT count(*) FROM {name}").fetchall()
        db.execute(f"DROP TABLE {name} CASCADE")
        got = outcome(db, f"UNDROP TABLE {name}"), outcome(db, f"SELECT count(*) FROM {name}")
        assert got[1] == before, f"UNDROP gave {got[0]}"


@case
def an_old_table_with_a_long_name_in_it_is_undropped():
    undrop_old("long_folded")


@case
def an_old_table_with_a_long_name_in_it_is_undropped_control():
    undrop_old("documents_folded")
