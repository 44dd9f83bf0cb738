"""What the advisor remembers of queries: A-704."""

import random

from harness import Cluster, case
from security import resident_mib


@case
def aggregates_with_long_texts_do_not_fill_the_node():
    """The advisor would keep twice each text, which is 400 MB in all."""
    with Cluster("--query-nodes", 1, "--query-memory", "1GiB", "--delta-memory", "1GiB") as cluster:
        db, pid = cluster.connect(prepare_threshold=None), cluster.nodes("query")[0]["pid"]
        db.execute("CREATE TABLE o (id BIGINT PRIMARY KEY, customer BIGINT, sku TEXT, cents INT)")
        db.execute("INSERT INTO o SELECT g, g % 1000, 's' || g % 7, g FROM generate_series(1, 600000) g; CHECKPOINT")
        db.execute("SET plan_cache_mode = force_custom_plan")

        def least_after(queries):
            sizes = []
            for _ in range(queries):
                db.execute(f"SELECT sku, sum(cents) FILTER (WHERE sku <> '{random.randbytes(450_000).hex()}') FROM o WHERE customer = 5 GROUP BY 1")
                sizes.append(resident_mib(pid))
            return min(sizes[-20:])

        before, after = least_after(30), least_after(220)
        assert after < before + 150, f"the node grew from {before} MiB to {after}"
