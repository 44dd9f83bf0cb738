"""Tables with more files than anyone can look for within one deadline, and transactions that put back very many tables."""

import contextlib
import time

import disks
from harness import Cluster, case, outcome
from operator_cases import SMALL, run

# A node looks for 16 objects at a time, and a witness has ten seconds. So 256 objects at 0.8 s stand for 8,000 at 50 ms.
FEW_LOOKS = "store.max_requests=64,store.request_timeout=5s"
TABLE, ROWS = "CREATE TABLE t (k INT PRIMARY KEY) WITH (tablets = 128)", 5000


@contextlib.contextmanager
def cluster_and_store():
    with disks.Store() as store, Cluster(*SMALL, "--allow-location=s3://silt/in", "--store=s3://silt/own", "--set", FEW_LOOKS) as cluster:
        yield cluster.connect(), store


def slow_look(request):
    if "/jobs/" in request.path and request.headers.get("range") == "bytes=0-0":
        time.sleep(0.8)


def check_rows(db, statement):
    said = outcome(db, statement)
    got = outcome(db, "SELECT count(*) FROM t")
    assert got == [(ROWS,)], f"with no fault, {statement} gives {said}, and the table {got}"


@case
def a_table_of_many_files_is_undropped():
    with cluster_and_store() as (db, store):
        run(db, TABLE, f"INSERT INTO t SELECT generate_series(1, {ROWS})", "CHECKPOINT", "CREATE SNAPSHOT s", "DROP TABLE t", "CREATE SNAPSHOT later")
        store.hook = slow_look
        check_rows(db, "UNDROP TABLE t")


@case
def a_table_of_many_files_is_bulk_loaded():
    with cluster_and_store() as (db, store):
        store.s3.put_object(Bucket="silt", Key="in/rows.csv", Body="".join(f"{k}\n" for k in range(ROWS)))
        db.execute(TABLE)
        store.hook = slow_look
        check_rows(db, "COPY t FROM 's3://silt/in/' (FORMAT csv)")


@case
def more_tables_are_restored_together_than_loads_may_run():
    with Cluster(*SMALL) as cluster:
        db, names = cluster.connect(), [f"t{i}" for i in range(1025)]
        for first in range(0, len(names), 100):
            db.execute(";".join(f"CREATE TABLE {name} (k INT PRIMARY KEY)" for name in names[first : first + 100]))
        run(db, "INSERT INTO t0 VALUES (1)", "INSERT INTO t1024 VALUES (1)", "CREATE SNAPSHOT s", "DELETE FROM t0", "DELETE FROM t1024")
        said = outcome(db, ";".join(f"RESTORE TABLE {name} AS OF 's'" for name in names))
        got = outcome(db, "SELECT * FROM t0, t1024")
        assert got == [(1, 1)], f"{len(names)} restores in one transaction give {said}, and the tables {got}"
