"""A cluster that is moved to an incomplete copy of its store says so."""

import contextlib
import shutil
import subprocess
from pathlib import Path

from harness import Cluster, case, happens, outcome

SMALL = ("--query-memory", "1GiB", "--delta-memory", "1GiB")


def check_warns_after_move(left_out, damaged_marks=0):
    """The cluster's folder is moved, and so its store. The copy lacks what `left_out` picks, from the files of two generations and `line/`."""
    with Cluster(*SMALL) as cluster:
        db, store, generations = cluster.connect(), Path(cluster.dir, "store"), []
        db.execute("CREATE TABLE t (k INT PRIMARY KEY, v INT)")
        for v in 1, 2:
            for statement in f"INSERT INTO t SELECT generate_series(1, 100), {v}", "CHECKPOINT", f"CREATE SNAPSHOT s{v}":
                db.execute(statement)
            generations.append(set(store.glob("*/jobs/*/*")).difference(*generations))
        cluster.silt("down")
        lacking, moved = left_out(*generations, {store / "line"}), cluster.dir + "-moved"
        is_left = lambda path: path in lacking or path.name.startswith(("query-", "delta-"))
        shutil.copytree(cluster.dir, moved, ignore=lambda folder, names: [name for name in names if is_left(Path(folder, name))])
        for mark in sorted(Path(moved).glob("store/line/*/*"), reverse=True)[:damaged_marks]:
            mark.write_bytes(mark.read_bytes()[:-1])
        cluster.dir = moved
        with contextlib.suppress(RuntimeError, subprocess.TimeoutExpired):
            cluster.silt("up", timeout=40)
        marks = lambda root: {path.name for path in Path(root).glob("line/*/*")}
        has_adopted = happens(lambda: marks(moved + "/store") - marks(store), 25)
        if has_adopted:
            db = cluster.connect()
            db.execute("SET statement_timeout = '20s'")
            seen = [outcome(db, it) for it in ("CHECKPOINT", "SELECT sum(v * k) FROM t", "SET silt.as_of = 's1'", "SELECT sum(v * k) FROM t")]
            has_warned = any("incomplete copy" in log.read_text() for log in Path(moved).glob("log-*/node.log"))
            assert has_warned, f"the copy became the store with no warning: CHECKPOINT gave {seen[0]}, the table {seen[1]}, its snapshot {seen[3]}"


@case
def a_copy_that_was_interrupted_in_order_of_name_is_not_taken_for_whole():
    """A-271. `line/` comes after every file."""
    check_warns_after_move(lambda old, new, line: new | line)


@case
def a_copy_that_lacks_the_files_of_a_snapshot_is_not_taken_for_whole():
    """A-272"""
    check_warns_after_move(lambda old, new, line: old)


@case
def a_copy_that_lacks_files_control():
    check_warns_after_move(lambda old, new, line: new)


@case
def a_copy_whose_last_mark_is_damaged_is_not_taken_for_whole():
    """H-45"""
    check_warns_after_move(lambda old, new, line: old, damaged_marks=1)
