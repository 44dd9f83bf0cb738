"""Undoing a mistake after the table has been rewritten, or the cluster upgraded."""

import tarfile
from pathlib import Path

import psycopg

from harness import Cluster, case, outcome
from lesser import upgraded
from operator_cases import run
from rival_backups import back_up, numbers
from unsaved_rows import UNTRUNCATE, check_undo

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
def a_table_that_the_release_undropped_is_not_its_former_owners_to_undrop():
    """On `1cfe6aed`, ann dropped her tables `t` and `u`, and undropped `t`."""
    with upgraded(Path(__file__).with_name("old-undropped.tar.gz")) as db:
        run(db, "ALTER TABLE t OWNER TO bob", "ALTER TABLE t RENAME TO bobs")
        ann = psycopg.connect(db.info.dsn, user="ann", autocommit=True)
        got = [outcome(ann, f"UNDROP TABLE {name}") for name in "tu"]
        assert got == ["42501", "UNDROP TABLE"], f"undropping t and u gave {got}"


def back_up_after_the_upgrade(name):
    """`1cfe6aed` backed up `original` to `place`, and then elsewhere. `copy` is from before both."""
    cluster = Cluster("--query-memory", "1GiB", "--delta-memory", "1GiB")
    cluster.options[:2] = "--port", 18000
    with tarfile.open(Path(__file__).with_name("old-copied.tar.gz")) as archive:
        archive.extractall(cluster.dir)
    place, cluster.dir = f"{cluster.dir}/place", f"{cluster.dir}/{name}"
    with cluster:
        run(cluster.connect(), *[insert(9)] * 200)
        cluster.silt("backup", "--to", f"{place}-new")
        return back_up(cluster, place, "--keep", 1)[0], numbers(place)


@case
def an_upgraded_copy_spares_the_backups_of_the_release():
    got = back_up_after_the_upgrade("copy")
    assert got == (1, [1]), f"the backup's exit code and the snapshots are {got}"


@case
def an_upgraded_original_goes_on_with_the_backups_of_the_release():
    got = back_up_after_the_upgrade("original")
    assert got == (0, [2]), f"the backup's exit code and the snapshots are {got}"
