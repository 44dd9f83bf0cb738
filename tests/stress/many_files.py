"""What 35,000 files with the most bounds that a file may have cost each node, and each query that skips nearly all of them.

SILT=target/release/silt many_files.py
"""

import pathlib
import sys

sys.path[:0] = map(str, pathlib.Path(__file__).parents[1].glob("bugs/*/"))
from delta import patiently
from harness import Cluster
from overload import peak_mib

FILES, BATCH, QUERIES = 35_000, 5000, 500


def cpu_ms(node):
    return 10 * sum(map(int, pathlib.Path(f"/proc/{node['pid']}/stat").read_text().split()[13:15]))


def main():
    settings = "fold.max_block_bytes=1,fold.checkpoint_interval=2s,fold.max_tablets=16,cache.copy_bytes=0"
    with Cluster("--query-nodes", 1, "--query-memory", "1GiB", "--delta-memory", "1GiB", "--set", settings) as cluster:
        connection, [node] = cluster.connect(), cluster.nodes("query")
        columns = ", ".join(f"c{number} TEXT DEFAULT '{'x' * 64}'" for number in range(29))
        connection.execute(f"CREATE TABLE t (k INT PRIMARY KEY, {columns}) WITH (tablets = 16)")
        for low in range(0, FILES, BATCH):
            insert = f"INSERT INTO t (k) SELECT generate_series({low}, {low + BATCH - 1})"
            assert [patiently(connection, sql) for sql in (insert, "CHECKPOINT")] == [f"INSERT 0 {BATCH}", "CHECKPOINT"]
            [(files,)] = patiently(connection, "SELECT files FROM silt.tables WHERE name = 't'")
            print(files, "files; peak MiB:", {it["name"]: round(peak_mib(it)) for it in cluster.nodes()}, flush=True)
        connection.execute("SET silt.reuse_aggregates = off")
        for condition, expected in [(f"k > {FILES - 4}", 3), ("k = 77", 1)]:
            before = cpu_ms(node)
            for _ in range(QUERIES):
                assert patiently(connection, f"SELECT count(c1) FROM t WHERE {condition}") == [(expected,)]
            print(f"{condition}: {(cpu_ms(node) - before) / QUERIES:.1f} ms of the query node's CPU", flush=True)


if __name__ == "__main__":
    main()
