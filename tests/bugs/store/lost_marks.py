"""A store that has lost one of its two marks, and another object (A-803)."""

import os
import pathlib

from harness import Cluster, case, outcome


def lose(*, a_mark):
    with Cluster("--query-nodes", 1, "--set", "query_history.retention=0s") as cluster:
        client, store = cluster.connect(), pathlib.Path(cluster.dir, "store")
        files = lambda: {it for it in store.rglob("*") if it.is_file()}
        client.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE gone (id int PRIMARY KEY); INSERT INTO gone SELECT generate_series(1, 1000)")
        for statement in "CHECKPOINT", "DROP TABLE gone", "CHECKPOINT":
            client.execute(statement)
        cluster.silt("down")
        [file] = [it for it in files() if it.suffix == ".parquet"]
        os.remove(file)
        marks = sorted(it for it in files() if "line" in it.parts)
        for mark in marks[:-1] * a_mark:
            os.remove(mark)
        cluster.up()
        client = cluster.connect()
        client.execute("INSERT INTO t VALUES (1)")
        found = outcome(client, "CHECKPOINT")
        assert found == "CHECKPOINT", f"with {len(marks[:-1] * a_mark)} mark and a dropped table's file lost, CHECKPOINT gives {found}"


@case
def a_lost_mark_and_a_dropped_tables_lost_file_stop_no_checkpoint():
    lose(a_mark=True)


@case
def a_lost_mark_and_a_dropped_tables_lost_file_stop_no_checkpoint_control():
    lose(a_mark=False)
