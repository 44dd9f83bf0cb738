"""A write has one answer from each subquery that does not refer to its rows, in every clause, batch and recheck."""

from gates import GatedCluster
from harness import Cluster, at_the_end, case, lasting, outcome, sharing_case
from raced_rows import raced
from writes import sessions

SETUP = """CREATE TABLE t (k INT PRIMARY KEY, n INT, a UUID, b UUID); INSERT INTO t SELECT i, 100 FROM generate_series(1, 2000) i;
    CREATE VIEW raffle AS SELECT k FROM t ORDER BY random() LIMIT 1000"""
WINNERS = "t.k IN (SELECT k FROM raffle)", "EXISTS (SELECT FROM raffle r WHERE r.k = t.k)", "(SELECT count(*) FROM raffle r WHERE r.k = t.k) = 1"
STAMPS = "a = (SELECT gen_random_uuid()), b = (SELECT gen_random_uuid())"
STAMPED = "SELECT count(DISTINCT a), count(DISTINCT b), count(*) FILTER (WHERE a = b) FROM t"
COUNTS = "SELECT n, count(*) FROM t GROUP BY n ORDER BY n"


@sharing_case
def a_merge_chooses_each_rows_clause_once():
    [client] = sessions(lasting(Cluster), SETUP + "; CREATE VIEW coins AS SELECT random() AS side FROM generate_series(1, 9)", count=1)
    merge = "MERGE INTO t USING generate_series(1, 2000) s (i) ON t.k = s.i WHEN MATCHED AND {} THEN UPDATE SET n = {}"
    for condition in WINNERS:
        for value in "t.n + 50", "(SELECT o.n + 50 FROM t o WHERE o.k = t.k)":
            client.execute("UPDATE t SET n = 100")
            seen = outcome(client, merge.format(condition, value)), outcome(client, COUNTS)
            assert seen == ("MERGE 1000", [(100, 1000), (150, 1000)]), f"{condition} and {value} gave {seen}"
    client.execute("UPDATE t SET n = 100")
    tag = outcome(client, merge.format("(SELECT k % 2 FROM raffle r WHERE r.k <> t.k AND r.k % 50 = t.k % 50 LIMIT 1) = 0", "t.n + 50"))
    counts = dict(outcome(client, COUNTS))
    assert tag == f"MERGE {counts.get(150)}" and None not in counts, f"a correlated limit gave {tag} and {counts}"


@case
def a_recheck_has_the_answers_of_the_first_run():
    half = "UPDATE t SET n = n + 1 WHERE k % 2 = 0"
    numbers = "SELECT k, row_number() OVER (ORDER BY random()) AS i FROM t"
    due = [
        (f"UPDATE t SET {STAMPS} WHERE n > 0 AND GATE", STAMPED, ("UPDATE 2000", [(1, 1, 0)])),
        (f"UPDATE t SET n = x.i FROM ({numbers}) x WHERE x.k = t.k AND GATE", "SELECT count(DISTINCT n) FROM t", ("UPDATE 2000", [(2000,)])),
        ("DELETE FROM t USING raffle r WHERE r.k = t.k AND n > 0 AND GATE", "SELECT count(*) FROM t", ("DELETE 1000", [(1000,)])),
        *((f"DELETE FROM t WHERE {it} AND n > 0 AND GATE", "SELECT count(*) FROM t", ("DELETE 1000", [(1000,)])) for it in WINNERS),
    ]
    with GatedCluster(gates=len(due)) as cluster:
        for statement, check, result in due:
            seen = raced(cluster, SETUP, statement, half, check=check)
            assert seen == result, f"{statement} gave {seen}"


@case
def every_batch_has_the_answers_of_the_first():
    with Cluster("--set=txn.batch_bytes=5000") as cluster:
        [client] = sessions(cluster, SETUP, count=1)
        upsert = "INSERT INTO t SELECT i, 0 FROM generate_series(1, 2000) i ON CONFLICT (k) DO UPDATE SET"
        returned = set(outcome(client, f"{upsert} {STAMPS} RETURNING a, (SELECT gen_random_uuid())"))
        assert outcome(client, STAMPED) == [(1, 1, 0)], f"two subqueries of DO UPDATE gave {outcome(client, STAMPED)}"
        assert len(returned) == 1 and len(set(returned.pop())) == 2, "the subquery of RETURNING did not have one value of its own"
        tag = outcome(client, f"{upsert} n = (SELECT e FROM (SELECT ARRAY[k] AS ks FROM t) o, unnest(o.ks) e ORDER BY e LIMIT 1)")
        assert tag == "INSERT 0 2000", f"a subquery with a lateral item gave {tag}"
        for branches in "{} UNION ALL {}", "{1} UNION ALL {0}", "{1} UNION {0}":
            both = branches.format("SELECT 0 * t.k", "(SELECT k FROM t o ORDER BY random() LIMIT 1)")
            tag, counts = outcome(client, f"{upsert} n = (SELECT max(v) FROM ({both}) x (v))"), outcome(client, COUNTS)
            assert tag == "INSERT 0 2000" and len(counts) == 1, f"{both} gave {tag} and {counts}"
        for condition in WINNERS:
            for _ in range(3):
                tag = outcome(client, f"{upsert} n = 1 WHERE {condition}")
                assert tag == "INSERT 0 1000", f"DO UPDATE … WHERE {condition} gave {tag}"
                returned = outcome(client, f"UPDATE t SET n = 2 RETURNING {condition}")
                assert returned.count((True,)) == 1000, f"RETURNING {condition} held for {returned.count((True,))} rows"


@sharing_case
def a_key_of_distinct_on_is_the_value_that_is_selected():
    [client] = sessions(lasting(Cluster), SETUP, count=1)
    for condition in WINNERS:
        for key in "1", "won", condition:
            for _ in range(5):
                rows = outcome(client, f"SELECT DISTINCT ON ({key}) {condition} AS won, k FROM t ORDER BY {key}, k")
                assert [row[0] for row in rows] == [False, True], f"DISTINCT ON ({key}) gave {rows}"


@case
def a_kept_subquery_fails_only_if_a_row_needs_it():
    [client] = sessions(at_the_end.enter_context(Cluster("--set=txn.batch_bytes=5000")), SETUP, count=1)
    failing = "(SELECT k / (n - 100) FROM t LIMIT 1)"
    for statement in "UPDATE t SET n = {}", "INSERT INTO t SELECT generate_series(1, 2000) ON CONFLICT (k) DO UPDATE SET n = {}":
        for value, due in (f"coalesce(t.n, {failing})", False), (f"coalesce(nullif(t.n, 100), {failing})", True), (f"(t.k IN {failing})::int", True):
            seen = outcome(client, statement.format(value))
            assert (seen == "22012") == due and seen[0] in "2UI", f"{statement.format(value)} gave {seen}"
    assert outcome(client, COUNTS) == [(100, 2000)], "a statement that failed has written"


@sharing_case
def a_write_of_one_query_computes_only_the_rows_of_a_view_that_it_needs():
    sales = "CREATE TABLE sales (k INT, amount FLOAT8, units INT); INSERT INTO sales VALUES (1, 10, 2), (2, 6, 0)"
    price = "CREATE VIEW price AS SELECT k, sum(amount) / sum(units) AS each FROM sales GROUP BY k"
    [client] = sessions(lasting(Cluster), f"{SETUP}; {sales}; {price}", count=1)
    due = {
        "UPDATE t SET n = p.each FROM price p WHERE p.k = t.k AND t.k = 1": "UPDATE 1",
        "DELETE FROM t WHERE k = 9 AND EXISTS (SELECT 1 / units FROM sales LIMIT 5)": "DELETE 1",
        "INSERT INTO t VALUES (1) ON CONFLICT (k) DO UPDATE SET n = 0 WHERE EXISTS (SELECT 1 / units FROM sales LIMIT 5)": "INSERT 0 1",
        "UPDATE t SET k = -2 WHERE k = 2 RETURNING EXISTS (SELECT 1 / units FROM sales LIMIT 5)": [(True,)],
    }
    seen = {statement: outcome(client, statement) for statement in due}
    assert seen == due, f"one product has no units, and they gave {seen}"


@case
def a_recheck_of_only_the_assignments_does_not_start_over():
    """To start over would choose the key 0."""
    setup = "CREATE TABLE t (k INT PRIMARY KEY, n INT); INSERT INTO t VALUES (0, 0), (1, 0); CREATE TABLE u (i INT); INSERT INTO u VALUES (1)"
    update = "UPDATE t SET n = n + 1 WHERE k IN (SELECT i FROM u ORDER BY i LIMIT 1) AND GATE"
    with GatedCluster() as cluster:
        seen = raced(cluster, setup, update, "INSERT INTO u VALUES (0); UPDATE t SET n = 100 WHERE k = 1")
        assert seen == ("UPDATE 1", [(0, 0), (1, 101)]), f"it gave {seen}"
