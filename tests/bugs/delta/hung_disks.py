"""What a disk that hangs does to other nodes (A)."""

import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Cluster, case, happens, outcome, until
from strain_disk import hangable


@case
def reads_go_to_the_other_replica_when_a_delta_nodes_disk_hangs():
    """A-62. The chunks have spilled, and no query node has read them yet."""
    with Cluster("--query-nodes", 1, "--set", "delta.chunk_memory_bytes=16KiB,log.bootstrap.rules.chunk_rows=512") as cluster:
        connection, tables, answers = cluster.connect(), [f"t{number}" for number in range(12)], []
        connection.execute("ALTER SYSTEM SET folding = off")
        for table in tables:
            connection.execute(f"CREATE TABLE {table} (k INT PRIMARY KEY, s TEXT) WITH (tablets = 1)")
            connection.execute(f"INSERT INTO {table} SELECT k, md5(k::text) FROM generate_series(1, 4000) k")
        time.sleep(3)
        node = cluster.nodes("delta")[0]
        files = [f"--trace-path={path}" for path in Path(node["dir"]).rglob("*") if path.is_file()]
        line = ["strace", "-f", "-o", "/dev/null", "-p", str(node["pid"]), "-e", "inject=pread64:delay_enter=600s", *files]
        with subprocess.Popen(line, stderr=subprocess.PIPE) as tracer:
            try:
                tracer.stderr.readline()
                for table in tables:
                    read = lambda table, reader: answers.append(outcome(reader, f"SELECT sum(length(s)) FROM {table}"))
                    threading.Thread(target=read, args=[table, cluster.connect()], daemon=True).start()
                happens(lambda: len(answers) == len(tables), 30)
                ended, state = len(answers), cluster.nodes("delta")[0]["state"]
                # The control: once that node is dead, the other answers.
                os.kill(node["pid"], signal.SIGKILL)
            finally:
                tracer.kill()
        until(lambda: answers == [[(128000,)]] * len(tables), what="the right answers")
        assert ended == len(tables), f"{ended} of {len(tables)} queries ended in 30 s, and that node was {state}"


@case
def work_goes_on_while_a_hung_disk_has_all_of_a_delta_nodes_threads():
    """K-201. More reads of spilled chunks come than the node has threads. No timeout of a job's comes to the rescue."""
    settings = "delta.chunk_memory_bytes=16KiB,log.bootstrap.rules.chunk_rows=512,fold.index_timeout=1h,fold.job_timeout=1h"
    # Only the disk may hang. Any thread that allocates may read /proc, with the same system call.
    hang = hangable()
    with Cluster("--query-nodes", 1, "--store", "emulator", "--calm", "--set", settings) as cluster:
        db, tables = cluster.connect(options="-c statement_timeout=45s"), [f"t{number}" for number in range(40)]
        db.execute("ALTER SYSTEM SET folding = off")
        for table in tables:
            db.execute(f"CREATE TABLE {table} (k INT PRIMARY KEY, n INT, s TEXT) WITH (tablets = 1)")
            db.execute(f"INSERT INTO {table} SELECT k, 0, repeat(md5(k::text), 20) FROM generate_series(1, 2000) k")
        time.sleep(3)
        node, state = cluster.nodes("delta")[0], lambda: cluster.nodes("delta")[0]["state"]

        def use(table):
            with cluster.connect(options="-c statement_timeout=45s") as session:
                read = outcome(session, f"SELECT sum(length(s)) FROM {table}")
                written = outcome(session, f"UPDATE {table} SET n = n + 1 WHERE k % 100 = 0")
                return read, written

        with hang(node["dir"] + "/disk"):
            with ThreadPoolExecutor(len(tables)) as pool:
                wrong = [got for got in pool.map(use, tables) if got != ([(1280000,)], "UPDATE 20")]
            assert not wrong, f"reads and updates gave {wrong}"
            for statement, tag in ("CHECKPOINT", "CHECKPOINT"), ("DROP TABLE t0", "DROP TABLE"), ("CREATE SNAPSHOT s", "CREATE SNAPSHOT"):
                assert (got := outcome(db, statement)) == tag, f"{statement} gave {got}, and that node was {state()}"
            assert happens(lambda: state() != "up", 30), "it stays up"
        assert happens(lambda: state() == "up", 60), f"its disk answers again, but it is {state()}"
