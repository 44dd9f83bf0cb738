"""What a disk that hangs does to other nodes (A)."""

import os
import signal
import subprocess
import threading
import time
from pathlib import Path

from harness import Cluster, case, happens, outcome, until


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
