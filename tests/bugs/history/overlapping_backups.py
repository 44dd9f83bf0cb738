"""Checkpoints beside a damaged table, and backups that overlap each other or a checkpoint."""

import signal
import tempfile
import threading
import time

import disks
from backups_cases import finish, start
from damaged_new_objects import flip_a_bit
from harness import Cluster, case, outcome, until
from operator_cases import SMALL, restored_in_place, run
from rival_backups import back_up
from unsaved_rows import KEYS, RARE_CHECKPOINTS, TABLE, objects, restart_delta_nodes


def back_up_to_two_places(at_once):
    """History is off, which stands for the hour or the day after which it forgets a checkpoint."""
    settings = "history.retention=0s,fold.horizon_lag=300ms,fold.scheduler_interval=100ms"
    with Cluster(*SMALL, "--set", settings) as cluster, tempfile.TemporaryDirectory() as top:
        db, places, deltas = cluster.connect(), [f"{top}/weekly", f"{top}/hourly"], cluster.nodes("delta")
        run(db, TABLE, "INSERT INTO t VALUES (1)")
        if at_once:
            # The signals only make sure that both begin before the next checkpoint does, and that the hourly one ends last.
            cluster.kill(*deltas)
            commands = [start("backup", "--dir", cluster.dir, "--to", place) for place in places]
            time.sleep(3)
            commands[1].send_signal(signal.SIGSTOP)
            cluster.up()
            endings = [finish(commands[0])]
            commands[1].send_signal(signal.SIGCONT)
            endings.append(finish(commands[1]))
        else:
            endings = [back_up(cluster, place) for place in places]
        assert [code for code, _ in endings] == [0, 0]
        weekly, hourly = places
        for _ in range(32):
            assert back_up(cluster, hourly, "--keep", 3)[0] == 0
        code, said = back_up(cluster, weekly)
        assert code == 0, f"the second weekly backup says: {said}"


@case
def a_weekly_backup_that_began_with_an_hourly_one_goes_on():
    """A-450"""
    back_up_to_two_places(at_once=True)


@case
def a_weekly_backup_that_began_with_an_hourly_one_goes_on_control():
    back_up_to_two_places(at_once=False)


def snapshot_beside_a_quiet_damaged_table(*statements, settings="", seconds=0):
    with Cluster(*SMALL, "--set", RARE_CHECKPOINTS + settings) as cluster:
        db = cluster.connect()
        run(db, TABLE, "INSERT INTO t VALUES (1)", "CHECKPOINT")
        [index] = objects(cluster, "*.index")
        run(db, "CREATE TABLE other (k INT PRIMARY KEY)", "INSERT INTO other VALUES (1)", "INSERT INTO t VALUES (2)", "CREATE SNAPSHOT s")
        restart_delta_nodes(cluster, lambda: flip_a_bit(index))
        until(lambda: disks.answer(cluster, KEYS) == "XX001", what="the damage to show")
        outcome(cluster.connect(options="-c statement_timeout=40s"), "CREATE SNAPSHOT passes")
        for statement in statements:
            outcome(cluster.connect(options="-c statement_timeout=10s"), statement)
        time.sleep(seconds)
        taken = outcome(cluster.connect(options="-c statement_timeout=40s"), "CREATE SNAPSHOT later")
        assert taken == "CREATE SNAPSHOT", f"nobody has written the damaged table, and a snapshot gave {taken}"


@case
def checkpoints_pass_a_quiet_damaged_table_whose_fold_comes_due():
    """A-451. By default that takes an hour."""
    snapshot_beside_a_quiet_damaged_table(settings=",fold.max_delta_age=20s", seconds=20)


@case
def checkpoints_pass_a_quiet_damaged_table_after_a_checkpoint_statement():
    """A-451"""
    snapshot_beside_a_quiet_damaged_table("CHECKPOINT")


@case
def checkpoints_pass_a_quiet_damaged_table_after_another_is_vacuumed():
    """A-452"""
    snapshot_beside_a_quiet_damaged_table("DELETE FROM other", "VACUUM FULL other")


@case
def checkpoints_pass_a_quiet_damaged_table_control():
    snapshot_beside_a_quiet_damaged_table("DELETE FROM other", seconds=20)


def back_up_after_a_restore_in_place(is_long):
    """History is off, and the backup's own snapshot is dropped. That stands for the hour after which both have expired."""
    place, turn, settings = "s3://silt/backup", threading.Lock(), ["--set", f"{RARE_CHECKPOINTS},history.retention=0s"]
    with disks.Store() as store, Cluster(*SMALL, *settings) as old:
        db, pending = old.connect(), ["CREATE SNAPSHOT meanwhile"] * is_long
        run(db, TABLE, "INSERT INTO t VALUES (1)")

        def checkpoint_meanwhile(request):
            with turn:
                if request.command == "PUT" and pending:
                    db.execute(pending.pop())

        store.hook = checkpoint_meanwhile
        assert back_up(old, place)[0] == 0
        new = restored_in_place(old)
        new.options += settings
        with new:
            db = new.connect()
            for (name,) in outcome(db, "SELECT name FROM silt.snapshots WHERE name IS NOT NULL"):
                db.execute(f'DROP SNAPSHOT "{name}"')
            code, said = back_up(new, place)
            assert code == 0, f"the cluster has all that the backup has, and its backup says: {said}"


@case
def a_cluster_whose_log_was_lost_just_after_a_long_backup_adds_to_it():
    """A-453"""
    back_up_after_a_restore_in_place(is_long=True)


@case
def a_cluster_whose_log_was_lost_just_after_a_long_backup_adds_to_it_control():
    back_up_after_a_restore_in_place(is_long=False)
