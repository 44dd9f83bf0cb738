"""Wrong answers and hangs that come from how queries are planned and spread (S). Every setting is the default."""

import contextlib
import time

from harness import Cluster, at_the_end, case, outcome

ROWS = 2_400_000  # A table is spread over the query nodes once it has 2,097,152 rows.
_shared = []


def shop():
    """One cluster of two query nodes for all the cases, with two big tables and a small one."""
    if not _shared:
        cluster = at_the_end.enter_context(Cluster())
        c = cluster.connect()
        c.execute("CREATE TABLE orders (id BIGINT PRIMARY KEY, region INT, game INT, cents BIGINT, amount FLOAT8, note TEXT)")
        c.execute("CREATE TABLE items (id BIGINT PRIMARY KEY, quantity INT)")
        for first in range(1, ROWS, 400_000):
            ids = f"generate_series({first}, {first + 399_999}::bigint) AS ids (i)"
            c.execute(f"""INSERT INTO orders SELECT i, i % 16, i % 499, i % 1000, (i * 7919 % 100003) / 100::float8,
                          'a note of some length about the order, as people write them ' || i FROM {ids}""")
            c.execute(f"INSERT INTO items SELECT i, i % 7 FROM {ids}")
        c.execute("CREATE TABLE small (id INT PRIMARY KEY, team INT, score INT)")
        c.execute("INSERT INTO small SELECT i, i % 2, i * 7 % 31 FROM generate_series(1, 30) AS ids (i)")
        c.execute("CHECKPOINT")
        _shared.append(cluster)
    return _shared[0]


def connect(timeout="40s", **settings):
    c = shop().connect()
    c.execute(f"SET statement_timeout = '{timeout}'")
    for name, value in settings.items():
        c.execute(f"SET silt.{name} = '{value}'")
    return c


def answers(c, query, times):
    """The different outcomes of a query. A refusal with 0A000 is honest, and is left out."""
    return {str(it) for it in (outcome(c, query) for _ in range(times)) if it != "0A000"}


@case
def a_delete_of_a_limited_batch_deletes_no_more_than_the_batch():
    """The usual way to delete in batches. It has a table of its own, and commits, to show that the rows are really gone."""
    with connect() as c:
        c.execute("CREATE TABLE events (id BIGINT PRIMARY KEY, kind INT)")
        c.execute("INSERT INTO events SELECT i, i % 3 FROM generate_series(1, 3000000) AS ids (i)")
        c.execute("CHECKPOINT")
        lost, count = [], lambda: c.execute("SELECT count(*) FROM events").fetchone()[0]
        for _ in range(10):
            before = count()
            if outcome(c, "DELETE FROM events WHERE id IN (SELECT id FROM events WHERE kind = 1 LIMIT 20000)") != "0A000":
                lost.append(before - count())
        c.execute("DROP TABLE events")
    assert set(lost) <= {20000}, f"batches of 20000 deleted {lost} rows"


@case
def every_worker_joins_the_same_rows_of_a_limit():
    """Each item has exactly one order, so any 50,000 items make 50,000 rows."""
    query = "SELECT count(*) FROM orders JOIN (SELECT id FROM items LIMIT 50000) AS some_items USING (id)"
    with connect(distribute="never") as control:
        if answers(control, query, 3) != {"[(50000,)]"}:
            raise RuntimeError("the control is wrong")
    with connect() as c:
        found = answers(c, query, 30)
    assert found <= {"[(50000,)]"}, f"the counts were {sorted(found)}"


def check(*pairs):
    """Each query must give these rows, in this order, or be refused with 0A000."""
    with connect() as c:
        found = [(query, outcome(c, query), expected) for query, expected in pairs]
    wrong = [f"{rows[:8]} ({len(rows)} rows), and not {expected[:8]}" for _, rows, expected in found if rows not in (expected, "0A000")]
    assert not wrong, f"{len(wrong)} of {len(pairs)} are wrong: " + "; ".join(wrong)


SMALL = [(i, i % 2, i * 7 % 31) for i in range(1, 31)]  # Each score occurs once.


@case
def a_page_that_is_sorted_again_keeps_its_rows():
    """An ORDER BY or a window over a subquery with LIMIT and OFFSET, which is how an ORM fetches a page."""
    page = "(SELECT id FROM small ORDER BY id LIMIT 10 OFFSET {}) AS page"
    check(
        (f"SELECT * FROM {page.format(3)} ORDER BY id", [(i,) for i in range(4, 14)]),
        (f"SELECT * FROM {page.format(10)} ORDER BY id", [(i,) for i in range(11, 21)]),
        (f"SELECT id, row_number() OVER (ORDER BY id) FROM {page.format(10)} ORDER BY id", [(i, i - 10) for i in range(11, 21)]),
    )


@case
def a_limit_over_a_sorted_subquery_is_applied_and_in_its_own_place():
    """The first query's LIMIT is lost. The second's is moved below the filter, so that no row is left."""
    even = next(row for row in sorted(SMALL, key=lambda row: row[2])[:5] if row[0] % 2 == 0)
    check(
        ("""SELECT id FROM (SELECT id, lag(score) OVER (ORDER BY id) AS before FROM small ORDER BY before) AS s
            ORDER BY id LIMIT 2""", [(1,), (2,)]),
        ("""SELECT * FROM (SELECT * FROM (SELECT * FROM small ORDER BY score LIMIT 5) AS best WHERE id % 2 = 0 ORDER BY team) AS s
            ORDER BY score LIMIT 1""", [even]),
    )


@case
def a_union_with_a_constant_label_is_not_taken_to_be_sorted():
    """A running total for each side of a UNION ALL, which is then sorted or totalled by another column."""
    both = "(SELECT 'web' AS channel, id, score FROM small UNION ALL SELECT 'shop', id, 1 FROM small) AS sales"
    running = f"SELECT channel, id, sum(score) OVER (PARTITION BY channel ORDER BY id) AS so_far FROM {both}"
    check(
        (f"{running} ORDER BY id, channel LIMIT 4", [("shop", 1, 1), ("web", 1, 7), ("shop", 2, 2), ("web", 2, 21)]),
        (f"SELECT min(total) FROM (SELECT sum(so_far) OVER (PARTITION BY id) AS total FROM ({running}) AS r) AS t", [(8,)]),
    )


@case
def rows_that_unnest_makes_of_one_group_stay_distinct():
    """After `unnest`, a GROUP BY's key no longer identifies a row."""
    spread = "(SELECT team, unnest(array_agg(score ORDER BY id)) AS score FROM small GROUP BY team) AS spread"
    check(
        (f"SELECT count(*) FROM (SELECT team, score FROM {spread} GROUP BY team, score) AS g", [(30,)]),
        (f"SELECT count(*) FROM (SELECT team, count(*) FROM {spread} GROUP BY team, score) AS g", [(30,)]),
        (f"SELECT DISTINCT team FROM {spread} ORDER BY team", [(0,), (1,)]),
        (f"SELECT * FROM {spread} ORDER BY team, score", sorted(row[1:] for row in SMALL)),
    )


@case
def rows_in_order_of_a_timestamp_are_not_taken_to_be_in_order_of_its_time_of_day():
    """Three visits on three days, each earlier in the day than the last, and a fourth at the same hour as the first."""
    with connect() as c:
        c.execute("CREATE TABLE visits (id INT PRIMARY KEY, at TIMESTAMP)")
        c.execute("INSERT INTO visits VALUES (1, '2026-01-01 18:00'), (2, '2026-01-02 12:00'), (3, '2026-01-03 06:00'), (4, '2026-01-04 18:00')")
    first = "(SELECT * FROM visits ORDER BY at LIMIT 100) AS first"
    check(
        ("SELECT rank() OVER (ORDER BY at) FROM visits WHERE id < 4 ORDER BY at::time", [(3,), (2,), (1,)]),
        (f"SELECT id, count(*) OVER (PARTITION BY at::time) FROM {first} ORDER BY id", [(1, 2), (2, 1), (3, 1), (4, 2)]),
    )


@case
def a_moving_count_is_not_taken_to_be_sorted():
    """The count starts again in each team, so the two lowest are both 1."""
    check(("SELECT count(*) OVER (PARTITION BY team ORDER BY id ROWS 2 PRECEDING) AS n FROM small ORDER BY n LIMIT 4", [(1,), (1,), (2,), (2,)]))


@case
def keys_that_are_equal_below_a_cube_are_not_taken_to_be_equal_above_it():
    """Each grouping set makes other keys null."""
    check((
        "SELECT id, coalesce(id, 0) FROM small WHERE id <= 3 GROUP BY CUBE (id, coalesce(id, 0)) ORDER BY 1, 2",
        [(1, 1), (1, None), (2, 2), (2, None), (3, 3), (3, None), (None, 1), (None, 2), (None, 3), (None, None)],
    ))


@case
def a_with_query_that_has_a_limit_gives_the_same_rows_to_both_readers():
    """PostgreSQL runs a WITH query once, so each of its rows is IN it, whichever of the tied rows it chose."""
    query = """WITH top AS (SELECT id FROM orders ORDER BY cents DESC LIMIT 100)
               SELECT count(*) FROM top WHERE id IN (SELECT id FROM top)"""
    with connect() as c:
        found = answers(c, query, 40)
    assert found <= {"[(100,)]"}, f"the counts were {sorted(found)}"


@case
def a_with_query_that_sums_floats_gives_the_same_sums_to_both_readers():
    """TPC-H's query 15, on floats. Some game has the highest revenue, so the count is never 0."""
    query = """WITH revenue AS (SELECT game, sum(amount * quantity) AS total FROM orders JOIN items USING (id) GROUP BY game)
               SELECT count(*) FROM revenue WHERE total = (SELECT max(total) FROM revenue)"""
    with connect() as c:
        found = answers(c, query, 20)
    assert found <= {"[(1,)]"}, f"the counts were {sorted(found)}"


def reviews():
    """200 MB of reviews, which is more than a join may hold on a node of 2 GiB, and four ranges that a filter picks out.

    Neither table is large enough to be spread. Only the first range has any review in it, and it has ten."""
    c = connect(timeout="60s")
    if outcome(c, "SELECT count(*) FROM reviews") == "42P01":
        c.execute("CREATE TABLE reviews (id BIGINT PRIMARY KEY, body TEXT)")
        c.execute("CREATE TABLE ranges (id BIGINT PRIMARY KEY, low BIGINT, high BIGINT)")
        c.execute("INSERT INTO ranges SELECT i, i - 5, i + 4 FROM generate_series(1, 2000000) AS ids (i)")
        for first in range(1, 100_000, 20_000):
            c.execute(f"INSERT INTO reviews SELECT i, repeat(md5(i::text), 60) FROM generate_series({first}, {first + 19_999}) AS ids (i)")
        c.execute("CHECKPOINT")
    return c


def rows_of(c, query):
    """How many rows it returns, or None if it is refused for lack of memory, which is honest."""
    found = outcome(c, query)
    return None if found in ("53200", "53000") else len(found) if isinstance(found, list) else found


@case
def a_range_join_that_is_short_of_memory_returns_each_unmatched_row_once():
    """LEFT JOIN and NOT EXISTS on an inequality. Without `body` the same rows fit in memory, which is the control."""
    on = "r.id % 500000 = 50 AND v.id BETWEEN low AND high"
    with reviews() as c:
        joined = f"FROM reviews v LEFT JOIN ranges r ON {on}"
        unmatched = f"FROM reviews v WHERE NOT EXISTS (SELECT FROM ranges r WHERE {on})"
        if [rows_of(c, f"SELECT v.id {rest}") for rest in (joined, unmatched)] != [100_000, 99_990]:
            raise RuntimeError("the control is wrong")
        found = [rows_of(c, f"SELECT v.id, length(body) {rest}") for rest in (joined, unmatched)]
    assert found[0] in (100_000, None) and found[1] in (99_990, None), f"{found} rows, and not [100000, 99990]"


@case
def a_range_join_that_is_short_of_memory_loses_no_unmatched_row():
    """The other direction: one range has ten reviews and three have none, so there are 13 rows."""
    rest = "FROM ranges r LEFT JOIN reviews v ON v.id BETWEEN low AND high WHERE r.id % 500000 = 50"
    with reviews() as c:
        if rows_of(c, f"SELECT r.id, v.id {rest}") != 13:
            raise RuntimeError("the control is wrong")
        found = [rows_of(c, f"SELECT r.id, length(body) {rest}") for _ in range(25)]
    assert set(found) <= {13, None}, f"it returned {found} rows"


@case
def a_large_sorted_result_of_a_query_in_stages_comes_to_an_end():
    """An ORDER BY over a window. The OFFSET only spares the client the rows. The control shows how long it should take."""
    query = f"""SELECT id, note, row_number() OVER (PARTITION BY region ORDER BY id) FROM orders
                ORDER BY region, id OFFSET {ROWS - 1}"""
    with connect(distribute="never") as control:
        began = time.monotonic()
        expected, seconds = control.execute(query).fetchall(), time.monotonic() - began
    with connect(timeout=f"{int(20 + 10 * seconds)}s") as c:
        found = outcome(c, query)
    assert found == expected, f"one node answers in {seconds:.1f} s, and two gave {found} after {int(20 + 10 * seconds)} s"


@case
def idle_cursors_do_not_stop_the_queries_of_other_connections():
    """A few clients stop reading large results. Another connection's join must still be answered, or be refused."""
    query = "SELECT count(*) FROM orders JOIN items USING (id)"
    with contextlib.ExitStack() as stack:
        c = stack.enter_context(connect(timeout="20s"))
        c.execute(query)
        for count in range(1, 8):
            reader = stack.enter_context(connect(timeout="10s"))
            stack.callback(reader.close)
            reader.execute("BEGIN")
            reader.execute("DECLARE c CURSOR FOR SELECT * FROM orders UNION ALL SELECT * FROM orders")
            outcome(reader, "FETCH 10 FROM c")
            time.sleep(2)
            found = outcome(c, query)
            if found == "57014":
                # The control: the node is not merely busy, since it still answers a gather.
                c.execute("SELECT region, sum(cents) FROM orders GROUP BY region")
            assert found != "57014", f"with {count} idle cursors, the join had no answer after 20 s"
