"""A `REPEATABLE READ` clone has rows from after its snapshot, if its table is dropped while it waits for its checkpoint."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, case, outcome
from operator_cases import SMALL, run


def check_clones(meanwhile):
    """The store's latency makes a clone take about three seconds, and the swap must come in their midst."""
    with Cluster(*SMALL, "--store", "emulator") as cluster, ThreadPoolExecutor() as pool:
        db, other = cluster.connect(), cluster.connect()
        run(db, "CHECKPOINT")
        for i, delay in enumerate([1, 1.5, 0.6]):
            run(other, f"CREATE TABLE t{i} (id INT PRIMARY KEY)", f"INSERT INTO t{i} VALUES (1)")
            run(db, "BEGIN ISOLATION LEVEL REPEATABLE READ", f"CREATE TABLE seen{i} AS SELECT * FROM t{i}")
            run(other, f"INSERT INTO t{i} VALUES (2)")
            cloning = pool.submit(outcome, db, f"CREATE TABLE c{i} CLONE t{i}")
            time.sleep(delay)
            run(other, meanwhile.format(t=f"t{i}"))
            said = cloning.result(), outcome(db, "COMMIT")
            assert said[0] in ("CREATE TABLE", "40001", "42P01"), said
            if said == ("CREATE TABLE", "COMMIT"):
                seen, rows = (outcome(db, f"SELECT id FROM {name}{i} ORDER BY id") for name in ("seen", "c"))
                assert rows == seen, f"the snapshot had {seen}, and its clone has {rows} (a delay of {delay} s)"


SWAP = "CREATE TABLE {t}_new (LIKE {t} INCLUDING ALL); INSERT INTO {t}_new SELECT * FROM {t}; %s; ALTER TABLE {t}_new RENAME TO {t}"


@case
def a_repeatable_clone_of_a_table_that_is_rebuilt_meanwhile_has_its_snapshot():
    """A-921"""
    check_clones(SWAP % "DROP TABLE {t}")


@case
def a_repeatable_clone_of_a_table_that_is_rebuilt_meanwhile_has_its_snapshot_control():
    check_clones(SWAP % "ALTER TABLE {t} RENAME TO {t}_old")
