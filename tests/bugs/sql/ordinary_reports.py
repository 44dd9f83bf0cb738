"""Queries and statements of an ordinary size end, fit in memory, and are not refused for their spelling."""

from harness import Cluster, case, outcome
from known import both, sql_case
from operator_cases import SMALL


def events(cluster, rows):
    """Half of them are of one account, as with a guest's."""
    db = cluster.connect()
    db.execute("CREATE TABLE events (id BIGINT PRIMARY KEY, account INT, kind TEXT, page TEXT)")
    account, kind = "CASE WHEN i % 2 = 0 THEN 0 ELSE i % 50000 END", "CASE WHEN i % 3 = 0 THEN 'pay' ELSE 'view' END"
    db.execute(f"INSERT INTO events SELECT i, {account}, {kind}, '/reports/page/' || i % 100 FROM generate_series(1, {rows}) i")
    db.execute("CHECKPOINT")
    return db


@case
def in_a_subquery_with_repeated_keys_ends():
    """US-4. There are 80 billion pairs of equal keys, which would take far longer than the timeout to visit."""
    with Cluster(*SMALL, "--set", "engine.threads=1") as cluster:
        db = events(cluster, 1_000_000)
        db.execute("SET statement_timeout = '2min'")
        found = outcome(db, "SELECT count(*) FROM events WHERE account IN (SELECT account FROM events WHERE kind = 'pay')")
        assert found == [(1_000_000,)], f"IN gave {found}"


@case
def small_arrays_in_a_window_fit():
    """US-5"""
    with Cluster(*SMALL) as cluster:
        arrays = "SELECT array_agg(page) OVER (PARTITION BY id % 5000) AS a FROM events"
        found = outcome(events(cluster, 10_000), f"SELECT count(a) FROM ({arrays}) AS paths")
        assert found == [(10_000,)], f"10,000 arrays of two short texts each gave {found}"


def facts(cluster, rows, groups=5):
    db = cluster.connect()
    db.execute("CREATE TABLE facts (k INT PRIMARY KEY, g INT)")
    db.execute(f"INSERT INTO facts SELECT i, i % {groups} FROM generate_series(1, {rows}) i")
    db.execute("CHECKPOINT")
    return db


@case
def a_large_table_is_joined_to_a_series_of_three():
    """OS-4. The table is large enough to be divided among the nodes."""
    with Cluster("--query-memory", "1GiB", "--delta-memory", "1GiB") as cluster:
        got = outcome(facts(cluster, 2_500_000), "SELECT sum(k::bigint * x) FROM facts, generate_series(1, 3) x")
        assert got == [(18_750_007_500_000,)], f"it gave {got}"


@case
def small_sorted_arrays_fit_or_spill():
    """OS-5. The result has 5 MB."""
    with Cluster(*SMALL) as cluster:
        db = facts(cluster, 600_000, groups=997)
        got = outcome(db, "SELECT g, array_agg(k ORDER BY k DESC), array_agg(k ORDER BY k) FROM facts GROUP BY g ORDER BY g")
        keys = [list(range(g or 997, 600_001, 997)) for g in range(997)]
        assert got == [(g, it[::-1], it) for g, it in enumerate(keys)], f"it gave {got!s:.80}"


@case
def over_two_gibibytes_of_distinct_bytes_do_not_panic():
    """OS-6. Each value has 8 kB. The node has the budget for queries of one with 44 GiB."""
    options = "--query-memory", "11GiB", "--delta-memory", "1GiB", "--set", "engine.memory_bytes=16GiB,cache.memory_bytes=128MiB"
    with Cluster("--query-nodes", 1, *options) as cluster:
        values = "SELECT convert_to(k || repeat('x', 8000), 'UTF8') FROM facts GROUP BY 1"
        got = outcome(facts(cluster, 300_000), f"SELECT count(*) FROM ({values}) x")
        assert got in ([(300_000,)], "53200", "54000"), f"it gave {got}"


@sql_case
def statements_within_the_listed_limits_work():
    """LM-11"""
    silt, postgres = both("CREATE TABLE t (id INT PRIMARY KEY)")
    statements = f"COMMENT ON TABLE t IS '{'x' * 100_000}'", " UNION ALL ".join(["SELECT id FROM t"] * 500)
    got, right = ([outcome(db, statement) for statement in statements] for db in (silt, postgres))
    assert got == right, f"a COMMENT of 100 kB and a UNION of 500 gave {got}"
