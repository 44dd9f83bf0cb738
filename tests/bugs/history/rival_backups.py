"""Several clusters, or several commands, that back up to one place."""

import contextlib
import os
import shutil
import subprocess
import tempfile
import threading
from pathlib import Path

import disks
from backups_cases import finish, start
from harness import Cluster, case, outcome, until
from operator_cases import SMALL, Restored, restored_in_place, run


def back_up(cluster, place, *options):
    return finish(start("backup", "--dir", cluster.dir, "--to", place, *options))


def numbers(place):
    return sorted(int(name) for name in os.listdir(f"{place}/snapshots"))


@contextlib.contextmanager
def original_and_restored():
    with Cluster(*SMALL) as original, tempfile.TemporaryDirectory() as place:
        run(original.connect(), "CREATE TABLE t (v TEXT PRIMARY KEY)", "INSERT INTO t VALUES ('first')", "CHECKPOINT")
        original.silt("backup", "--to", place)
        with Restored("--from", place) as restored:
            run(restored.connect(), "UPDATE t SET v = 'restored'", "CHECKPOINT")
            yield original, restored, place


def check_restores_as(place, values, *choice):
    code, said = finish(start("check", "--from", place))
    assert code == 0, f"the check says: {said}"
    with Restored("--from", place, *choice) as new:
        got = outcome(new.connect(), "SELECT v FROM t ORDER BY v")
        assert got == [(value,) for value in values], f"the backup restores as {got}"


@case
def a_rehearsal_that_backs_up_first_drops_nothing_and_does_not_shut_out_the_original():
    with original_and_restored() as (original, rehearsal, place):
        back_up(rehearsal, place, "--keep", 1)
        assert 1 in numbers(place), "the rehearsal has dropped the original's only snapshot"
        original.connect().execute("INSERT INTO t VALUES ('second')")
        codes = [back_up(cluster, place, "--keep", 1)[0] for cluster in (original, rehearsal)]
        assert codes == [0, 1], f"the original and then the rehearsal exited with {codes}"
        check_restores_as(place, ["first", "second"])


@case
def a_cluster_that_has_replaced_another_backs_up_to_its_place_and_takes_it_over():
    with original_and_restored() as (original, successor, place):
        code, said = back_up(successor, place, "--keep", 1)
        assert code == 0 and "--take-over" in said, f"the successor's backup says: {said}"
        code, said = back_up(successor, place, "--keep", 1, "--take-over")
        assert code == 0 and numbers(place) == [3], f"the place has {numbers(place)} after: {said}"
        assert back_up(original, place)[0] == 1, "the old cluster can still add to the place"
        check_restores_as(place, ["restored"])


@case
def deletes_that_are_delayed_do_not_reach_a_file_that_a_later_snapshot_needs():
    """The file leaves the backup with its dropped table, and returns by `UNDROP` while that delete is on its way."""
    place, holds, goes = "s3://silt/backup", threading.Event(), threading.Event()

    def hold_the_delete(request):
        if request.command in ("POST", "DELETE") and ".parquet" in f"{request.path}{request.body}":
            holds.set()
            goes.wait()

    with disks.Store() as store, Cluster(*SMALL, "--set", "query_history.retention=0s") as cluster:
        db = cluster.connect()
        run(db, "CREATE TABLE t (v TEXT PRIMARY KEY)", "INSERT INTO t VALUES ('first')", "CHECKPOINT")
        assert back_up(cluster, place)[0] == 0
        db.execute("DROP TABLE t")
        store.hook = hold_the_delete
        first = start("backup", "--dir", cluster.dir, "--to", place, "--keep", 1)
        assert holds.wait(60)
        db.execute("UNDROP TABLE t")
        assert back_up(cluster, place)[0] == 0
        goes.set()
        finish(first)
        check_restores_as(place, ["first"])
        db.execute("DROP TABLE t")
        assert back_up(cluster, place, "--keep", 1)[0] == 0
        left = [key for key in store.keys("backup/") if key.endswith(".parquet")]
        assert not left, f"the backup keeps {left} for no snapshot"


@case
def damage_to_the_mark_of_a_backup_is_found_and_lets_no_stranger_in():
    with Cluster(*SMALL) as owner, Cluster(*SMALL) as stranger, tempfile.TemporaryDirectory() as place:
        owner.silt("backup", "--to", place)
        Path(place, "silt-backup").write_bytes(b"damaged")
        assert back_up(stranger, place, "--keep", 1)[0] == 1, "another cluster has backed up there"
        code, said = finish(start("check", "--from", place))
        assert code == 1 and "silt-backup" in said, f"the check says: {said}"


@case
def a_moved_cluster_goes_on_with_its_backup_and_a_stale_copy_does_not():
    with Cluster(*SMALL) as original, tempfile.TemporaryDirectory() as place:
        original.silt("backup", "--to", place)
        original.silt("down")
        copies, codes = [Cluster(*SMALL), Cluster(*SMALL)], []
        for copy in copies:
            shutil.copytree(original.dir, copy.dir, dirs_exist_ok=True, ignore=shutil.ignore_patterns("query-*", "delta-*"))
            copy.options = original.options
            with copy:
                codes.append(back_up(copy, place, "--keep", 1)[0])
        assert (codes, numbers(place)) == ([0, 1], [1, 2]), f"the copies exited with {codes}, and left {numbers(place)}"


@case
def a_check_reads_a_snapshot_that_has_a_lifetime():
    with Cluster(*SMALL, "--set", "query_history.retention=0s") as cluster:
        db = cluster.connect()
        run(db, "CREATE TABLE t (v TEXT PRIMARY KEY)", "INSERT INTO t VALUES ('first')", "CHECKPOINT", "CREATE SNAPSHOT s FOR 3 DAYS")
        [file] = Path(cluster.dir).glob("store/*/jobs/*/*.parquet")
        run(db, "UPDATE t SET v = 'second'", "VACUUM FULL t")
        file.unlink()
        code, said = finish(start("check", "--dir", cluster.dir))
        assert code == 1 and file.name in said, f"the check says: {said}"


@case
def a_rehearsal_that_backs_up_first_is_not_what_a_restore_gives():
    """A replacement that has not taken over looks the same, so a restore may not give the original's unasked either."""
    with original_and_restored() as (_, rehearsal, place), tempfile.TemporaryDirectory() as new:
        back_up(rehearsal, place)
        code, said = finish(start("restore", "--from", place, "--dir", new, *SMALL))
        assert code == 1 and "--snapshot 1" in said and "--snapshot 2" in said and not os.listdir(new), f"the restore says: {said}"
        check_restores_as(place, ["first"], "--snapshot", 1)
        check_restores_as(place, ["restored"], "--snapshot", 2)


@case
def nodes_restore_the_snapshot_that_they_are_given():
    """H-43"""
    with original_and_restored() as (_, rehearsal, place):
        assert back_up(rehearsal, place)[0] == 0
        os.environ.update(SILT_RESTORE_FROM=place, SILT_RESTORE_SNAPSHOT="1")
        new = Cluster(*SMALL)
        assert disks.comes_up(new, 120), "the nodes do not restore it"
        got = disks.answer(new, "SELECT v FROM t")
        assert got == [("first",)], f"the backup restores as {got}"


@case
def a_cluster_that_was_restored_in_place_is_known_to_be_no_rehearsal():
    with Cluster(*SMALL) as old, tempfile.TemporaryDirectory() as place:
        run(old.connect(), "CREATE TABLE t (v TEXT PRIMARY KEY)", "INSERT INTO t VALUES ('first')")
        old.silt("backup", "--to", place)
        with restored_in_place(old) as new:
            new.connect().execute("INSERT INTO t VALUES ('second')")
            code, said = back_up(new, place)
            assert code == 0, f"its backup says: {said}"
        check_restores_as(place, ["first", "second"])


@case
def an_old_image_of_a_machine_adds_nothing_to_its_backup():
    """It has the original's folder and store, a higher LSN, and a later backup in another place."""
    with Cluster(*SMALL) as cluster, tempfile.TemporaryDirectory() as scratch:
        place, image = f"{scratch}/place", f"{scratch}/image"
        cluster.connect().execute("CREATE TABLE t (v TEXT PRIMARY KEY)")
        cluster.silt("backup", "--to", place)
        cluster.silt("down")
        shutil.copytree(cluster.dir, image, ignore=shutil.ignore_patterns("query-*", "delta-*"))
        cluster.up()
        cluster.connect().execute("INSERT INTO t VALUES ('real')")
        cluster.silt("backup", "--to", place)
        cluster.silt("down")
        shutil.rmtree(cluster.dir)
        shutil.move(image, cluster.dir)
        cluster.up()
        run(cluster.connect(), *["INSERT INTO t VALUES ('of the image')"] * 300)
        cluster.silt("backup", "--to", f"{scratch}/other")
        code, said = back_up(cluster, place, "--keep", 1)
        assert (code, numbers(place)) == (1, [1, 2]), f"the place has {numbers(place)} after: {said}"


@case
def a_fresh_image_of_a_machine_drops_none_of_the_originals_snapshots():
    """H-48"""
    with Cluster(*SMALL) as cluster, tempfile.TemporaryDirectory() as scratch:
        place, original = f"{scratch}/place", f"{scratch}/original"
        cluster.silt("backup", "--to", place)
        cluster.silt("down")
        shutil.move(cluster.dir, original)
        shutil.copytree(original, cluster.dir, ignore=shutil.ignore_patterns("query-*", "delta-*"))
        cluster.up()
        back_up(cluster, place, "--keep", 1)
        assert 1 in numbers(place), "the image has dropped the original's only snapshot"


@case
def an_image_on_other_hardware_drops_none_of_the_originals_snapshots():
    """The folder is the very same. Only this case's own mount namespace sees the made-up machine."""
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/sys/class"], check=True)
    machine = Path("/sys/class/dmi/id/product_uuid")
    machine.parent.mkdir(parents=True)
    with Cluster(*SMALL) as cluster, tempfile.TemporaryDirectory() as place:
        kept = []
        for name in "original", "original", "image":
            machine.write_text(name)
            back_up(cluster, place, "--keep", 1)
            kept.append(numbers(place))
        assert kept == [[1], [2], [2, 3]], f"the place had the snapshots {kept}"


@case
def an_image_that_is_backed_up_by_its_address_drops_none_of_the_originals_snapshots():
    """The command sees neither the folder nor the machine."""
    with Cluster(*SMALL, "--store", "emulator", "--calm") as cluster, tempfile.TemporaryDirectory() as scratch:
        place, original = f"{scratch}/place", f"{scratch}/original"
        os.environ.update(AWS_ACCESS_KEY_ID="silt", AWS_SECRET_ACCESS_KEY="silt", AWS_REGION="us-east-1", AWS_ALLOW_HTTP="true")
        os.environ.update(AWS_ENDPOINT_URL=cluster.status()["emulator"]["url"])
        command = "backup", "--url", f"postgresql://silt@{cluster.nodes('query')[0]['sql']}/silt?sslmode=disable", "--to", place, "--keep", 1
        assert finish(start(*command))[0] == 0
        cluster.silt("down")
        shutil.move(cluster.dir, original)
        shutil.copytree(original, cluster.dir, ignore=shutil.ignore_patterns("query-*", "delta-*"))
        cluster.up()
        finish(start(*command))
        assert 1 in numbers(place), "the image has dropped the original's only snapshot"


@case
def a_fresh_copy_with_the_same_store_url_drops_nothing_and_does_not_shut_out_the_original():
    with Cluster(*SMALL, "--store", "emulator", "--calm") as original, tempfile.TemporaryDirectory() as place:
        original.silt("backup", "--to", place)
        original.silt("down")
        copy = Cluster()
        copy.options = original.options
        shutil.copytree(original.dir, copy.dir, dirs_exist_ok=True, ignore=shutil.ignore_patterns("query-*", "delta-*"))
        with copy:
            back_up(copy, place, "--keep", 1)
        original.up()
        code, said = back_up(original, place)
        assert code == 0 and 1 in numbers(place), f"the place has {numbers(place)}, and the original's backup says: {said}"


@case
def a_backup_that_is_killed_as_it_commits_does_not_shut_out_its_own_cluster():
    """History is off, so the cluster no longer keeps that snapshot when the next backup begins."""
    place, committing, is_killed = "s3://silt/backup", threading.Event(), threading.Event()

    def hold_the_commit(request):
        if request.command == "PUT" and "/snapshots/" in request.path:
            committing.set()
            is_killed.wait()

    with disks.Store() as store, Cluster(*SMALL, "--set", "history.retention=0s") as cluster:
        store.hook = hold_the_commit
        first = start("backup", "--dir", cluster.dir, "--to", place)
        assert committing.wait(60)
        first.kill()
        is_killed.set()
        until(lambda: store.keys("backup/snapshots/"), what="the commit")
        code, said = back_up(cluster, place, "--keep", 1)
        assert code == 0 and "dropped: 1" in said, f"the next backup says: {said}"
