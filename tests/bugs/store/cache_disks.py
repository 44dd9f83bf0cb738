"""A query node's cache disk that fails writes for a while."""

import glob
import re
import subprocess
import time
import urllib.request

from harness import Cluster, case, happens, outcome

QUERY = "SELECT count(*) FROM t WHERE ascii(s) + random() > 0"


@case
def the_disk_cache_is_used_again_once_its_disk_takes_writes():
    with Cluster("--query-nodes", 1, "--set", "cache.memory_bytes=8MiB,cache.disk_bytes=64MiB") as c:
        connection, [node] = c.connect(), c.nodes("query")
        connection.execute("CREATE TABLE t (id bigint PRIMARY KEY, s text)")
        connection.execute("INSERT INTO t SELECT g, md5(g::text) || md5((-g)::text) FROM generate_series(1, 1500000) g")
        connection.execute("CHECKPOINT")

        def scan():
            """Returns how many bytes the disk cache has been given so far."""
            rows = outcome(connection, QUERY)
            assert rows == [(1500000,)], f"a scan gave {rows}"
            metrics = urllib.request.urlopen(f"http://{node['http']}/metrics").read().decode()
            return sum(map(int, re.findall(r"^silt_cache_disk_written_bytes_total (\d+)", metrics, re.M)))

        assert happens(scan, 30)
        files = [f"--trace-path={path}" for path in glob.glob(f"{c.dir}/query-1/cache/*")]
        line = ["strace", "-f", "-o", "/dev/null", "-p", str(node["pid"]), "-e", "trace=pwrite64", "-e", "inject=pwrite64:error=EIO", *files]
        tracer = subprocess.Popen(line, stderr=subprocess.DEVNULL)
        time.sleep(2)
        for _ in range(30):
            scan()
        tracer.terminate()
        tracer.wait()
        before = [scan() for _ in range(30)][-1]
        assert happens(lambda: scan() > before, 15), "15 s after its disk had recovered, nothing was written to the disk cache"
