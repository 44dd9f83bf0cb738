"""Compiled regular expressions that outlive their queries: A-783."""

from harness import Cluster, case, happens, outcome, until
from overload import metric


@case
def large_patterns_do_not_outlive_their_queries():
    """Each takes about 60 MiB, and each thread would keep eight."""
    with Cluster("--query-nodes", 1, "--query-memory", "1GiB", "--delta-memory", "1GiB") as cluster:
        db = cluster.connect(prepare_threshold=None)
        db.execute("CREATE TABLE u (id INT PRIMARY KEY, email TEXT)")
        db.execute("INSERT INTO u SELECT g, 'ann' || g || '@example.com' FROM generate_series(1, 20) g")
        node = cluster.nodes("query")[0]

        def allocated_mib():
            return int(metric(node, "silt_memory_allocated_bytes")) >> 20

        before = until(allocated_mib)
        for number in range(8):
            pattern = rf"^(\w{{1,64}})@(\w{{1,63}})\.(\w{{2,{number + 3}}})$"
            got = outcome(db, f"SELECT count(regexp_match(email, '{pattern}')) FROM u")
            assert got == [(20,)], f"query {number} gave {got}"
        assert happens(lambda: allocated_mib() < before + 200, 20), f"the idle node went from {before} MiB to {allocated_mib()}"
