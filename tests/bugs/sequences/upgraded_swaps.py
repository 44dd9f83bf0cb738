"""The sequences that `89f9c351` shared, or let part, are one counter after an upgrade.

    SILT=silt-89f9c351 tests/bugs/python tests/bugs/sequences/upgraded_swaps.py     makes the archive again
"""

import concurrent.futures
import subprocess
import tarfile
from pathlib import Path

from harness import Cluster, case, outcome
from operator_cases import SMALL, Restored, run
from random_swaps import STEPS, fill

ARCHIVE = Path(__file__).with_name("old-swaps.tar.xz")
PORT = 25000  # A cluster cannot change its port.
OPTIONS = *SMALL[2:], "--query-nodes", 2, "--set", "history.retention=876000h,fold.checkpoint_interval=1h"
# A pair stands for so many keys from a table. Each history is made twice: before the last checkpoint, and in the log's tail.
HISTORIES = {
    "shared": [("t", 50), ("staging", 50)],
    "swapped": [STEPS["swap"], ("t", 50), STEPS["drop"], STEPS["swap"], ("staging", 50)],
    "parted": [STEPS["self"], STEPS["swap"], STEPS["drop"], ("t", 50), ("staging", 3000)],
    "parted_and_dropped": [STEPS["self"], STEPS["swap"], STEPS["drop"], ("t", 50), ("staging", 3000), "DROP TABLE staging"],
    "lender_dropped": [("t", 50), "DROP TABLE t", ("staging", 3000)],
    "borrower_dropped": [("staging", 50), "DROP TABLE staging", ("t", 3000)],
    "both_dropped": [("t", 50), "DROP TABLE t", ("staging", 3000), "DROP TABLE staging"],
    "undropped": [("t", 50), "DROP TABLE t", ("staging", 500), "UNDROP TABLE t", ("t", 3000)],
}


def old_cluster():
    cluster = Cluster(*OPTIONS)
    cluster.options[:2] = "--port", PORT
    return cluster


def make_archive():
    with old_cluster() as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE public.drawn (history TEXT, furthest INT)")
        for place in "saved", "tail":
            # An `UNDROP` brings on a checkpoint, so that history comes first.
            for name, steps in reversed(HISTORIES.items()):
                run(db, f"CREATE SCHEMA {place}_{name}", f"SET search_path = {place}_{name}")
                run(db, "CREATE TABLE t (id SERIAL PRIMARY KEY, v TEXT)", "CREATE TABLE staging (LIKE t INCLUDING ALL)")
                run(db, *[f"CREATE SNAPSHOT before_{name}"] * (place == "saved"))
                for number, step in enumerate(steps):
                    if isinstance(step, str):
                        db.execute(step)
                        continue
                    with cluster.connect(number % 2, options=f"-c search_path={place}_{name}") as node:
                        [furthest] = max(node.execute(fill(*step) + " RETURNING id").fetchall())
                    db.execute(f"INSERT INTO public.drawn VALUES ('{place}_{name}', {furthest})")
            if place == "saved":
                db.execute("CHECKPOINT")
                cluster.silt("backup", "--to", f"{cluster.dir}/backup")
        pack(cluster, ARCHIVE)


def pack(cluster, path):
    cluster.kill(*cluster.nodes())
    cluster.silt("down", "--now")
    left_out = [f"--exclude={name}" for name in ("*.log", "pid", "*.pid", "lock", "cache")]
    subprocess.run(["tar", "-C", cluster.dir, "--owner=0", "--group=0", *left_out, "-cJf", path, "."], check=True)


def unpacked(path=ARCHIVE):
    cluster = old_cluster()
    with tarfile.open(path) as archive:
        archive.extractall(cluster.dir)
    return cluster


def check_joined(cluster, histories, tables=("t", "staging")):
    """The tables draw at once, each on another node if there are two."""
    count = len(cluster.nodes("query"))
    sessions = [cluster.connect(number % count) for number in range(len(tables))]
    for history in histories:
        with concurrent.futures.ThreadPoolExecutor() as pool:
            drawn = list(pool.map(lambda db, table: outcome(db, fill(f"{history}.{table}", 100) + " RETURNING id"), sessions, tables))  # noqa: B023
        assert all(isinstance(keys, list) for keys in drawn), f"in {history} the inserts gave {[keys[:5] for keys in drawn]}"
        keys = {key for keys in drawn for (key,) in keys}
        [(furthest,)] = outcome(sessions[0], f"SELECT max(furthest) FROM drawn WHERE history = '{history}'")
        assert len(keys) == 100 * len(tables), f"in {history} two tables drew the same keys"
        assert min(keys) > furthest, f"in {history} it gave {min(keys)}, and had given {furthest} before the upgrade"


def undrop(cluster, histories, tables):
    """A table that is there already is passed over."""
    db = cluster.connect()
    for history in histories:
        for table in tables:
            got = outcome(db, f"UNDROP TABLE {history}.{table}")
            assert got in ("UNDROP TABLE", "42P07", "42P01"), f"in {history} the undrop of {table} gave {got}"


def histories_in(*places):
    return [f"{place}_{name}" for place in places for name in HISTORIES]


@case
def an_upgrade_joins_shared_sequences():
    with unpacked() as cluster:
        check_joined(cluster, ["tail_parted", "saved_parted", "tail_swapped", "tail_undropped"])
        check_joined(cluster, ["saved_parted_and_dropped", "tail_parted_and_dropped"], ["t"])
        undrop(cluster, histories_in("saved"), ["t", "staging"])
        undrop(cluster, histories_in("tail"), ["staging", "t"])
        check_joined(cluster, histories_in("saved", "tail"))
        cluster.kill(*cluster.nodes())
        cluster.up()
        check_joined(cluster, histories_in("saved", "tail"))
        cluster.silt("check")


@case
def an_old_checkpoint_shares_the_joined_counter():
    with unpacked() as cluster:
        db, histories = cluster.connect(), histories_in("saved")
        db.execute("SET silt.as_of = 'before_shared'")
        got = outcome(db, "SELECT pg_get_serial_sequence('saved_shared.staging', 'id'), count(*) FROM pg_sequences WHERE schemaname = 'saved_shared'")
        assert got == [("saved_shared.staging_id_seq", 1)], f"the old checkpoint shows {got}"
        db.execute("RESET silt.as_of")
        for name in HISTORIES:
            db.execute(f"CREATE TABLE saved_{name}.c CLONE saved_{name}.staging AS OF 'before_{name}'")
        check_joined(cluster, histories, ["c"])
        undrop(cluster, histories, ["t", "staging"])
        db.execute("RESTORE TABLE saved_swapped.t AS OF 'before_swapped'")
        check_joined(cluster, histories, ["t", "staging", "c"])


@case
def an_old_backup_is_restored_with_its_sequences_joined():
    with Restored("--from", f"{unpacked().dir}/backup") as cluster:
        # A backup has no dropped tables.
        check_joined(cluster, ["saved_parted", "saved_shared", "saved_swapped", "saved_undropped"])
        check_joined(cluster, ["saved_parted_and_dropped", "saved_borrower_dropped"], ["t"])
        check_joined(cluster, ["saved_lender_dropped"], ["staging"])


@case
def an_old_bucket_is_restored_with_its_sequences_joined():
    with Restored("--in-place", "--accept-loss", "--store", f"{unpacked().dir}/store") as cluster:
        undrop(cluster, histories_in("saved"), ["t", "staging"])
        check_joined(cluster, histories_in("saved"))


if __name__ == "__main__":
    make_archive()
