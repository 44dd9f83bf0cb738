"""Cases about batches of writes."""
import time

import psycopg

from harness import Cluster, case, outcome

TAKE, RUNS = "UPDATE stock SET n = n - 1 WHERE k = %s", [(i % 2,) for i in range(1500)]


def take_stock(db, is_batch, timeout="150ms"):
    db.execute("CREATE TABLE stock (k int PRIMARY KEY, n int CHECK (n >= 0)); INSERT INTO stock VALUES (0, 1000), (1, 1000)")
    db.execute(f"SET statement_timeout = '{timeout}'")
    began, error = time.monotonic(), None
    try:
        with db.transaction():
            db.cursor().executemany(TAKE, RUNS) if is_batch else [db.execute(TAKE, run, prepare=True) for run in RUNS]
    except psycopg.Error as it:
        error = it
    assert not error, f"{len(RUNS)} short updates got {error.sqlstate} after {time.monotonic() - began:.2f} s: {error}"
    assert outcome(db, "SELECT sum(n) FROM stock") == [(500,)], "the updates do not add up"


@case
def each_run_of_a_batch_has_its_own_timeout():
    """R-1"""
    with Cluster() as cluster:
        take_stock(cluster.connect(), is_batch=True)


@case
def each_run_of_a_batch_has_its_own_timeout_control():
    with Cluster() as cluster:
        take_stock(cluster.connect(), is_batch=False)
