"""What delta nodes keep on their disks for the past gives way to the present."""

import contextlib
import shutil
import time

import disks
from harness import Cluster, case, outcome, until
from operator_cases import SMALL, run
from unsaved_rows import KEYS, RARE_CHECKPOINTS, TABLE


def patient(cluster, seconds):
    return cluster.connect(options=f"-c statement_timeout={seconds}s")


#


@contextlib.contextmanager
def on_delta_disks(size, *options):
    cluster = Cluster(*SMALL, *options)
    with disks.small_disk(f"{cluster.dir}/delta-1/disk", size), disks.small_disk(f"{cluster.dir}/delta-2/disk", size), cluster:
        yield cluster


def work_after_a_query(as_of):
    """Each disk has a quarter more than the delta's budget. The snapshot had 100 MB in its delta, and so has the present."""
    memory = "delta.chunk_memory_bytes=8MiB,delta.unspillable_bytes=24MiB"
    with on_delta_disks("160m", "--delta-budget", "128MiB", "--set", memory) as cluster:
        db, reader = patient(cluster, 10), patient(cluster, 10)
        fill = [f"INSERT INTO wide SELECT g, repeat('x', 2000) || g FROM generate_series({i}, {i + 4999}) g" for i in range(0, 50000, 5000)]
        run(db, "ALTER SYSTEM SET folding = off", TABLE, "CREATE TABLE wide (k BIGINT PRIMARY KEY, v TEXT)")
        run(cluster.connect(), *fill, "CREATE SNAPSHOT old", "CHECKPOINT")
        until(lambda: all(shutil.disk_usage(f"{cluster.dir}/delta-{i}/disk").used < 8 << 20 for i in (1, 2)), what="the horizon")
        run(db, *fill)
        if as_of:
            reader.execute(f"SET silt.as_of = '{as_of}'")
        outcome(reader, "SELECT sum(k) FROM wide")
        reader.close()
        time.sleep(15)
        got = outcome(db, "INSERT INTO t VALUES (1)"), outcome(db, KEYS), [node["state"] for node in cluster.nodes("delta")]
        assert got == ("INSERT 0 1", [(1,)], ["up", "up"]), f"15 s after the query, a write, a read and the delta nodes give {got}"


@case
def a_query_of_the_past_takes_no_delta_node_down():
    work_after_a_query("old")


@case
def a_query_of_the_past_takes_no_delta_node_down_control():
    work_after_a_query(None)


#


def work_after_queries(are_of_the_past):
    """The table's key index takes a seventh of each disk. It has been rewritten before each snapshot."""
    with on_delta_disks("42m", "--delta-budget", "32MiB") as cluster:
        db, total = cluster.connect(), "SELECT sum(v) FROM t"
        key = " || ".join(f"md5(g || '{letter}')" for letter in "abcd")

        def rewrite(value):
            write = f"INSERT INTO t SELECT {key}, {value} FROM generate_series(1, 50000) g"
            until(lambda: outcome(db, write) == "INSERT 0 50000", what="room")
            outcome(patient(cluster, 10), "CHECKPOINT")

        db.execute("CREATE TABLE t (k TEXT PRIMARY KEY, v INT)")
        for i in range(9):
            rewrite(i)
            db.execute(f"CREATE SNAPSHOT s{i}")
        until(lambda: all(shutil.disk_usage(f"{cluster.dir}/delta-{i}/disk").used < 10 << 20 for i in (1, 2)), what="the horizon")
        with patient(cluster, 1) as reader:
            for i in range(9):
                if are_of_the_past:
                    reader.execute(f"SET silt.as_of = 's{i}'")
                for query in total, "SELECT v FROM t WHERE k = 'a'", "SELECT v FROM t WHERE k = 'b'":
                    if outcome(reader, query) == "57014":
                        break
        rewrite(10)
        time.sleep(12)
        db = patient(cluster, 5)
        got = outcome(db, total), [node["state"] for node in cluster.nodes("delta")]
        assert got == ([(500000,)], ["up", "up"]), f"after the next fold, the table and the delta nodes give {got}"


@case
def old_key_indexes_give_way_to_a_folds():
    work_after_queries(True)


@case
def old_key_indexes_give_way_to_a_folds_control():
    work_after_queries(False)


#


@contextlib.contextmanager
def shrunk_after_a_drop(waits_for_a_checkpoint):
    """The table's key indexes fit on four nodes, and not on two. So it is dropped first."""
    with on_delta_disks("24m", "--delta-nodes", 4, "--delta-budget", "16MiB", "--set", RARE_CHECKPOINTS) as cluster:
        db, key = cluster.connect(), " || ".join(f"md5(g || '{letter}')" for letter in "abcd")

        def write(table, first):
            statement = f"INSERT INTO {table} SELECT {key} FROM generate_series({first}, {first + 24999}) g"
            until(lambda: outcome(db, statement) == "INSERT 0 25000", what="room")

        run(db, "CREATE TABLE big (k TEXT PRIMARY KEY) WITH (tablets = 16)", "CREATE TABLE other (k TEXT PRIMARY KEY)")
        for first in range(0, 250000, 25000):
            write("big", first)
        run(db, "CHECKPOINT", "CREATE SNAPSHOT first")
        time.sleep(4)  # A delta that is still half full would bring the next checkpoint forward.
        run(db, "DROP TABLE big", *["CREATE SNAPSHOT saved"] * waits_for_a_checkpoint)
        cluster.silt("scale", "--role", "delta", 2)
        yield cluster, write


def shrink_after_a_drop(waits_for_a_checkpoint):
    with shrunk_after_a_drop(waits_for_a_checkpoint) as (cluster, write):
        outcome(patient(cluster, 5), "CREATE SNAPSHOT next")
        write("other", 0)
        outcome(patient(cluster, 25), "CHECKPOINT")
        got = outcome(patient(cluster, 15), "SELECT count(*) FROM other")
        assert got == [(25000,)], f"another table gives {got}, and the delta nodes are {[it['state'] for it in cluster.nodes('delta')]}"


@case
def saving_a_dropped_table_stops_no_other():
    shrink_after_a_drop(False)


@case
def saving_a_dropped_table_stops_no_other_control():
    shrink_after_a_drop(True)


@case
def a_dropped_table_is_saved_although_its_key_indexes_no_longer_fit():
    with shrunk_after_a_drop(False) as (cluster, _):
        got = outcome(patient(cluster, 30), "CREATE SNAPSHOT next")
        assert got == "CREATE SNAPSHOT", f"the next checkpoint gave {got}"
