"""Queries that outgrow their memory, and must spill."""

from harness import Cluster, case, outcome


@case
def a_sort_of_wide_rows_spills_and_succeeds():
    """400 MB in rows of 1 kB, on a node of 1 GiB whose disk has room for them."""
    with Cluster("--query-nodes", 1, "--query-memory", "1GiB") as cluster:
        connection = cluster.connect()
        query = "SELECT g FROM generate_series(1, {0}) g ORDER BY repeat(md5(g::text), 31) OFFSET {0} - 1"
        assert len(connection.execute(query.format(4000)).fetchall()) == 1
        found = outcome(connection, query.format(400_000))
        assert not isinstance(found, str), f"the sort gave {found}"


def assert_spills(query, few, many, answer):
    """A query may hold 16 MiB here. `query` and `answer` are functions of a number of rows."""
    with Cluster("--query-nodes", 1, "--query-memory", "1GiB", "--set", "engine.memory_bytes=32MiB,engine.threads=2") as cluster:
        connection = cluster.connect()
        assert outcome(connection, query(few)) == [(answer(few),)]
        found = outcome(connection, query(many))
        assert found == [(answer(many),)], f"it gave {found}"


def kilobyte_rows(count):
    return f"(SELECT g, repeat(md5(g::text), 32) AS v FROM generate_series(1, {count}) g)"


@case
def a_join_of_two_large_sides_spills():
    """Each side has 40 MB."""
    query = lambda rows: f"SELECT count(*) FROM {kilobyte_rows(rows)} a JOIN {kilobyte_rows(rows)} b ON a.v = b.v"
    assert_spills(query, 100, 40_000, lambda rows: rows)


@case
def a_distinct_count_of_texts_spills_beside_a_function():
    """The distinct texts have 40 MB."""
    texts = "(SELECT repeat(md5(g::text), 3) AS v FROM generate_series(1, {}) g) t".format
    query = lambda rows: f"SELECT count(DISTINCT lower(v)) + length(max(upper(v))) FROM {texts(rows)}"
    assert_spills(query, 100, 420_000, lambda rows: rows + 96)


@case
def a_join_on_an_inequality_spills():
    """The side that it keeps has 40 MB."""
    query = lambda rows: f"SELECT sum(length(v)) FROM {kilobyte_rows(rows)} a LEFT JOIN generate_series(1, 2) b ON g < b"
    assert_spills(query, 100, 40_000, lambda rows: rows * 1024)


@case
def a_window_holds_only_the_texts_of_its_frame():
    """The one window partition has 40 MB, and the call needs two rows at a time."""
    query = lambda rows: f"SELECT sum(length(x)) FROM (SELECT lag(v) OVER (ORDER BY g) AS x FROM {kilobyte_rows(rows)} a) b"
    assert_spills(query, 100, 40_000, lambda rows: (rows - 1) * 1024)


@case
def one_long_value_is_joined_to_each_of_many_rows():
    """The first batch of results has 640 MB, so the query fails before it learns that its rows are wide."""
    long = "(SELECT repeat(max(i)::text, 80000) FROM generate_series(1, 2) i)"
    query = lambda rows: f"SELECT min(length(g || {long})) FROM generate_series(1, {rows}) g"
    assert_spills(query, 10, 8000, lambda rows: 80001)


@case
def every_kind_of_join_spills_on_two_nodes_however_its_keys_are_spread():
    """A query may hold 16 MiB on each node, and each table has 50 MB. A third of one has one key, and a third of the other has nulls."""
    rows = 400_000
    keys = [[0 if i % 3 == 0 else i for i in range(rows)], [None if i % 3 == 1 else 2 * i for i in range(rows)]]
    others = [set(side) - {None} for side in reversed(keys)]
    lone_a, lone_b = (sum(key not in other for key in side) for side, other in zip(keys, others))
    pairs = rows - lone_a
    with Cluster("--query-memory", "1GiB", "--set", "engine.memory_bytes=32MiB,engine.threads=2") as cluster:
        db = cluster.connect()
        for table, key in (("a", "CASE WHEN i % 3 = 0 THEN 0 ELSE i END"), ("b", "CASE WHEN i % 3 <> 1 THEN 2 * i END")):
            db.execute(f"CREATE TABLE {table} AS SELECT {key} AS k, repeat(md5(i::text), 3) AS v FROM generate_series(0, {rows - 1}) i")
        db.execute("CHECKPOINT")
        expected = {
            "count(a.v), count(b.v) FROM a JOIN b USING (k)": (pairs, pairs),
            "count(a.v), count(b.v) FROM a LEFT JOIN b USING (k)": (rows, pairs),
            "count(a.v), count(b.v) FROM a FULL JOIN b USING (k)": (rows, pairs + lone_b),
            "count(v) FROM a WHERE k IN (SELECT k FROM a)": (rows,),
            "count(v) FROM b WHERE NOT EXISTS (SELECT 1 FROM a WHERE a.k = b.k AND a.v <> '')": (lone_b,),
            "count(v) FROM b WHERE k NOT IN (SELECT k FROM a)": (lone_b - keys[1].count(None),),
        }
        for mode in ("never", "shuffle"):
            db.execute(f"SET silt.distribute = {mode}")
            for query, answer in expected.items():
                found = outcome(db, f"SELECT {query}")
                assert found == [answer], f"{query} gave {found} with {mode}, for {answer}"
