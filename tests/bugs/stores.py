"""What is left of the ways to give a node the wrong store (L)."""

import subprocess
import time

from harness import SILT, Cluster, case, happens, outcome


@case
def a_node_on_a_copy_of_an_idle_clusters_store_takes_no_rows_with_it():
    """L-22. The log makes only one mark between the copy and the node's first fold."""
    with Cluster("--query-memory", "1GiB", "--delta-memory", "1GiB") as cluster:
        db, port = cluster.connect(), cluster.options[1] + 900
        db.execute("CREATE TABLE t (id INT PRIMARY KEY)")
        time.sleep(5)
        subprocess.run(["cp", "-a", f"{cluster.dir}/store", f"{cluster.dir}/copy"])
        line = [SILT, "node", "--role", "delta", "--name", "added", "--memory", "1GiB", "--data-dir", f"{cluster.dir}/added"]
        line += ["--join", ",".join(node["rpc"] for node in cluster.nodes("log")), "--store", f"{cluster.dir}/copy"]
        line += ["--listen", f"127.0.0.1:{port}", "--http-listen", f"127.0.0.1:{port + 1}"]
        added = subprocess.Popen(line, stderr=subprocess.DEVNULL)
        try:
            happens(lambda: outcome(db, "SELECT 1 FROM silt.nodes WHERE name = 'added' AND state = 'up'"), 10)
            db.execute("INSERT INTO t SELECT generate_series(1, 1000)")
            db.execute("SET statement_timeout = '40s'")
            outcome(db, "CHECKPOINT")
            total = outcome(db, "SELECT sum(id) FROM t")
            assert total == [(500500,)], f"after a fold, the table gives {total}"
        finally:
            added.kill()
