"""Appends from several locations make a table that holds them all, and an append never waits for ever."""

import disks
from damaged_history import tool
from harness import Cluster, case, outcome
from operator_cases import SMALL, run

OPTIONS = *SMALL, "--allow-location=s3://silt/in", "--store=s3://silt/own"


@case
def a_table_that_an_append_makes_holds_the_values_of_every_location():
    """TO-1"""
    with disks.Store() as store, Cluster(*OPTIONS, "--set", "fold.checkpoint_interval=2s") as cluster:
        store.s3.put_object(Bucket="silt", Key="in/1/a.csv", Body="id,price,at\n1,10,2026-01-01\n")
        store.s3.put_object(Bucket="silt", Key="in/2/a.csv", Body="id,price,at\n2,19.49,2026-01-02 17:30:00\n")
        cluster.silt("load", "t", "s3://silt/in/1/", "s3://silt/in/2/", "--append", "--create", "--key=id", "--format=csv")
        got = outcome(cluster.connect(), "SELECT price::text, at::text FROM t WHERE id = 2")
        assert got == [("19.49", "2026-01-02 17:30:00")], f"the second location was loaded as {got}"


@case
def an_append_drops_no_partition_in_silence():
    """TO-1"""
    with disks.Store() as store, Cluster(*OPTIONS, "--set", "fold.checkpoint_interval=2s") as cluster:
        (db := cluster.connect()).execute("CREATE TABLE t (id INT PRIMARY KEY)")
        for day in 1, 2:
            store.s3.put_object(Bucket="silt", Key=f"in/day={day}/a.csv", Body=f"id\n{day}\n")
        line = "load", "--dir", cluster.dir, "t", "s3://silt/in/day=1/", "s3://silt/in/day=2", "--append", "--format=csv"
        code, said = tool(*line)
        assert code == 1 and 'no column "day"' in said and outcome(db, "TABLE t") == [], f"the table lacks day, and the load says: {said}"
        code, said = tool(*line, "--columns=id")
        assert outcome(db, "SELECT id FROM t ORDER BY id") == [(1,), (2,)], f"with its columns listed, the load says: {said}"


@case
def an_append_drops_no_partition_below_its_locations_in_silence():
    """AR-3"""
    with disks.Store() as store, Cluster(*OPTIONS, "--set", "fold.checkpoint_interval=2s") as cluster:
        cluster.connect().execute("CREATE TABLE t (id INT PRIMARY KEY)")
        store.s3.put_object(Bucket="silt", Key="in/jan/region=eu/a.csv", Body="id\n1\n")
        store.s3.put_object(Bucket="silt", Key="in/feb/region=us/a.csv", Body="id\n2\n")
        code, said = tool("load", "--dir", cluster.dir, "t", "s3://silt/in/jan/", "s3://silt/in/feb/", "--append", "--format=csv")
        assert code == 1 and 'no column "region"' in said, f"the table lacks region, and the load says: {said}"


@case
def a_table_is_made_for_locations_that_differ_in_format():
    """AR-4"""
    with disks.Store() as store, Cluster(*OPTIONS, "--set", "fold.checkpoint_interval=2s") as cluster:
        store.s3.put_object(Bucket="silt", Key="in/a.csv", Body="id,v\n1,10\n")
        store.s3.put_object(Bucket="silt", Key="in/b.jsonl", Body='{"id":2,"v":20}\n')
        _, said = tool("load", "--dir", cluster.dir, "t", "s3://silt/in/a.csv", "s3://silt/in/b.jsonl", "--create", "--key=id", "--append")
        assert outcome(cluster.connect(), "TABLE t ORDER BY 1") == [(1, 10), (2, 20)], f"the load says: {said}"


@case
def an_append_does_not_wait_for_ever_for_a_checkpoint():
    """TO-3. The store takes no manifest. The settings shorten the wait from over five minutes."""
    with disks.Store() as store, Cluster(*OPTIONS, "--set", "fold.checkpoint_interval=2s,fold.job_timeout=2s") as cluster:
        store.s3.put_object(Bucket="silt", Key="in/a.csv", Body="2\n")
        store.hook = lambda request: request.command == "PUT" and request.path.endswith(".manifest") and (200, {"etag": '"0"'}, b"")
        db = cluster.connect(options="-c statement_timeout=150s")
        run(db, "CREATE TABLE t (k INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
        got = outcome(db, "COPY t FROM 's3://silt/in/' (FORMAT csv, APPEND)"), outcome(db, "SELECT k FROM t")
        assert got == ("40001", [(1,)]), f"while no checkpoint finishes, an append and the table give {got}"
