"""Backups, restores and checks work over a slow link, on a slow disk, and beside a query node that is paused."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import disks
from damaged_history import table, tool
from harness import Cluster, case, outcome, until
from operator_cases import SMALL, run

# OP-6


def link_of(bytes_per_second):
    """A hook by which all requests and replies share one link."""
    link = threading.Lock()

    def carry(request):
        reply = request.forward()
        with link:
            time.sleep((len(request.body) + len(reply[2])) / bytes_per_second)
        return reply

    return carry


@case
def a_backup_and_its_restore_work_over_a_slow_link():
    """64 files of 1 MB take 26 s at 20 Mbit/s, and none may take over six."""
    with Cluster(*SMALL) as cluster, disks.Store() as store:
        db = cluster.connect()
        db.execute("CREATE TABLE t (k INT PRIMARY KEY, v BYTEA) WITH (tablets = 64)")
        with db.cursor().copy("COPY t FROM STDIN (FORMAT binary)") as copy:
            copy.set_types(["int4", "bytea"])
            for k in range(16_000):
                copy.write_row((k, os.urandom(4000)))
        db.execute("CHECKPOINT")
        store.hook = link_of(2_500_000)
        code, said = tool("backup", "--dir", cluster.dir, "--to", "s3://silt/backup")
        assert code == 0, f"a backup over a sound link says: {said[-200:]}"
        cluster.silt("down", "--now")
        code, said = tool("restore", "--from", "s3://silt/backup", "--no-start", "--store", "local", "--dir", f"{cluster.dir}/new")
        assert code == 0, f"a restore over a sound link says: {said[-200:]}"


# OP-7


@case
def a_backup_in_a_folder_that_is_slow_to_list_is_restored():
    """Each read of a folder's names takes 0.3 s, as on a cold disk, so that the whole listing takes over five seconds."""
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        for number in range(10):
            table(db, f"t{number}", 1)
        run(db, "CHECKPOINT")
        cluster.silt("backup", "--to", f"{cluster.dir}/backup")
        cluster.silt("down", "--now")
        slowed = "strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=getdents64", "-e", "inject=getdents64:delay_enter=300000"
        code, said = tool("restore", "--from", f"{cluster.dir}/backup", "--no-start", "--store", "local", "--dir", f"{cluster.dir}/new", before=slowed)
        assert code == 0, f"a sound backup cannot be restored: {said[-200:]}"


# OP-8


@case
def commands_pass_over_a_query_node_that_is_paused():
    with Cluster("--query-nodes", 2, "--query-memory", "1GiB", "--delta-memory", "1GiB") as cluster:
        table(cluster.connect(), "t", 1)
        nodes = cluster.nodes("query")
        cluster.pause(nodes[0])
        url = f"postgresql://{nodes[0]['sql']},{nodes[1]['sql']}"
        for line in ("sql", "--url", url, "SELECT 1"), ("backup", "--dir", cluster.dir, "--to", f"{cluster.dir}/backup"):
            code, said = tool(*line, seconds=120)
            assert code == 0, f"one of two query nodes is paused, and `silt {line[0]}` says: {said}"


@case
def a_backup_ends_if_its_query_node_is_paused_while_it_takes_the_snapshot():
    """AU-4. With the delta nodes paused, no checkpoint finishes."""
    with Cluster("--query-nodes", 2, "--query-memory", "1GiB", "--delta-memory", "1GiB") as cluster, ThreadPoolExecutor() as pool:
        table(db := cluster.connect(1), "t", 1)
        first, deltas = cluster.nodes("query")[0], cluster.nodes("delta")
        cluster.pause(*deltas)
        backup = pool.submit(tool, "backup", "--url", f"postgresql://{first['sql']}", "--to", f"{cluster.dir}/backup", seconds=200)
        until(lambda: outcome(db, "SELECT 1 FROM pg_stat_activity WHERE query LIKE 'CREATE SNAPSHOT%' AND state = 'active'") == [(1,)])
        cluster.pause(first)
        code, said = backup.result()
        assert code == 1 and "has not answered" in said, f"its query node is paused, and the backup says: {said}"
