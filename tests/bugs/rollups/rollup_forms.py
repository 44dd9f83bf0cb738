"""Rollups and caches change no answer."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, case, happens, outcome, until

ONE_OF_EACH = "SELECT DISTINCT ON (shop) shop, card, voucher FROM payments"


def until_ready(db):
    until(lambda: db.execute("SELECT DISTINCT state FROM silt.rollups").fetchall() == [("ready",)], what="the rollups")


def pick_a_payment(absent, has_view):
    """A payment is by card or by voucher, and never by both."""
    with Cluster() as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE payments (id INT PRIMARY KEY, shop INT, card TEXT, voucher TEXT)")
        db.execute(f"""INSERT INTO payments SELECT i, i % 3, CASE WHEN i % 2 = 0 THEN 'visa' ELSE {absent} END,
            CASE WHEN i % 2 = 1 THEN 'gift' ELSE {absent} END FROM generate_series(1, {600 if has_view else 1_000_000}) i""")
        db.execute("CHECKPOINT")
        real = db.execute("SELECT shop, card, voucher FROM payments WHERE id <= 6").fetchall()

        def check():
            rows = db.execute(ONE_OF_EACH).fetchall()
            assert len(rows) == 3 and set(rows) <= set(real), f"DISTINCT ON gave {rows}, but the table has only {real}"

        def has_own_rollup():
            check()
            return ("ready",) in outcome(db, "SELECT state FROM silt.rollups")

        if has_view:
            db.execute("CREATE MATERIALIZED VIEW v AS SELECT shop, card, voucher, count(*) FROM payments GROUP BY 1, 2, 3")
            until_ready(db)
        else:
            # Silt makes one after about 40 s, unless it has learned that this query can have none.
            happens(has_own_rollup, 75)
        for _ in range(5):
            check()
            time.sleep(0.2)


@case
def distinct_on_gives_a_row_that_exists():
    """A-230"""
    pick_a_payment("NULL", has_view=True)


@case
def distinct_on_gives_a_row_that_exists_control():
    pick_a_payment("'none'", has_view=True)


@case
def distinct_on_gives_a_row_that_exists_with_no_view():
    """A-230"""
    pick_a_payment("NULL", has_view=False)


@case
def distinct_on_gives_a_row_that_exists_with_no_view_control():
    pick_a_payment("'none'", has_view=False)


def group_by_first_day(key):
    with Cluster() as cluster:
        db = cluster.connect()
        db.execute("SET DateStyle = 'ISO, DMY'")
        db.execute("CREATE TABLE t (id INT PRIMARY KEY, days TEXT[]); INSERT INTO t VALUES (1, '{01/02/2020}')")
        report = f"SELECT {key}::text AS day, count(*) FROM t GROUP BY 1"
        assert outcome(db, report) == [("2020-02-01", 1)]
        db.execute(f"CREATE MATERIALIZED VIEW v AS SELECT {key} AS day, count(*) FROM t GROUP BY 1")
        until_ready(db)
        got = [outcome(db, query) for query in (report, "SELECT day::text, count FROM v")]
        assert got == 2 * [[("2020-02-01", 1)]], f"the table and the view give {got}, but a scan gives the first of February"


@case
def an_array_of_dates_is_read_in_the_readers_order():
    """A-231"""
    group_by_first_day("(days::date[])[1]")


@case
def an_array_of_dates_is_read_in_the_readers_order_control():
    group_by_first_day("days[1]::date")


def average_wide_numbers(rows):
    with Cluster() as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE t (id INT PRIMARY KEY, g INT, amount NUMERIC(38, 18))")
        db.execute(f"INSERT INTO t SELECT i, i % 2, 1e19 FROM generate_series(1, {rows}) i")
        report = "SELECT avg(amount), max(g) FROM t"
        assert outcome(db, report) == [(10**19, 1)]
        db.execute("CREATE MATERIALIZED VIEW v AS SELECT g, sum(amount) FROM t GROUP BY 1")
        until_ready(db)
        got = outcome(db, report)
        assert got == [(10**19, 1)], f"an average that a scan computes gives {got} once there is a view"


@case
def a_rollup_fails_no_average():
    """A-232"""
    average_wide_numbers(12)


@case
def a_rollup_fails_no_average_control():
    average_wide_numbers(8)


def count_buyers(buyers, has_view):
    """All of the 100 customers have bought in the one shop that is online."""
    report = f"SELECT {buyers} AS buyers, min(day) AS since, max(cents) AS most FROM orders JOIN shops USING (shop)"
    with Cluster() as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE shops (shop INT PRIMARY KEY, online BOOL); INSERT INTO shops VALUES (0, true), (1, false), (2, false)")
        db.execute("CREATE TABLE orders (id INT PRIMARY KEY, shop INT, customer INT, day INT, cents INT)")
        rows = 6000 if has_view else 1_000_000
        db.execute(f"INSERT INTO orders SELECT i, i % 3, i % 100, i % 7, i % 11 FROM generate_series(1, {rows}) i")
        db.execute("CHECKPOINT")
        assert outcome(db, report) == [(100, 0, 10)]

        def check(query):
            got = db.execute(query).fetchall()
            assert got == [(100, 0, 10)], f"{query} gives {got}, but there are 100 customers"

        def uses_own_rollups():
            check(report)
            return " is used" in str(outcome(db, f"EXPLAIN {report}"))

        if has_view:
            db.execute(f"CREATE MATERIALIZED VIEW v AS {report}")
            until_ready(db)
            check("SELECT * FROM v")
        else:
            happens(uses_own_rollups, 120)
        check(report)


@case
def a_distinct_count_may_be_filtered_by_a_joined_table():
    """A-233"""
    count_buyers("count(DISTINCT customer) FILTER (WHERE online)", has_view=True)


@case
def a_distinct_count_may_be_filtered_by_a_joined_table_control():
    count_buyers("count(DISTINCT CASE WHEN online THEN customer END)", has_view=True)


@case
def a_distinct_count_may_be_filtered_by_a_joined_table_with_no_view():
    """A-233"""
    count_buyers("count(DISTINCT customer) FILTER (WHERE online)", has_view=False)


@case
def a_distinct_count_may_be_filtered_by_a_joined_table_with_no_view_control():
    count_buyers("count(DISTINCT CASE WHEN online THEN customer END)", has_view=False)


def correct_a_date(typo):
    view = "CREATE OR REPLACE VIEW current AS SELECT * FROM t WHERE valid_until = '{}'"
    with Cluster() as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE t (id INT PRIMARY KEY, valid_until DATE); INSERT INTO t VALUES (1, 'infinity'), (2, '2020-01-01')")
        db.execute(view.format(typo))
        db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM current")
        until_ready(db)
        if outcome(db, view.format("infinity")) == "0A000":
            return
        for _ in range(15):
            until_ready(db)
            got = outcome(db, "SELECT * FROM v")
            assert got == [(1,)], f"the view gives {got}, but one row is valid for ever"
            time.sleep(0.2)


@case
def a_view_that_is_replaced_tells_the_infinities_apart():
    """A-234"""
    correct_a_date("-infinity")


@case
def a_view_that_is_replaced_tells_the_infinities_apart_control():
    correct_a_date("9999-12-31")


def read_through_holders(pause_s):
    """The view is slow to sum only so that a small commit keeps it behind for a while. The reader's node is no holder."""
    slow = " + ".join(f"ascii(md5(repeat(id || '{i}', 300)))" for i in range(60))
    with Cluster("--query-nodes", 3) as cluster, ThreadPoolExecutor() as pool:
        db, nodes = cluster.connect(), cluster.nodes("query")
        db.execute("CREATE TABLE t (id INT PRIMARY KEY, g INT, x INT)")
        db.execute(f"CREATE MATERIALIZED VIEW v AS SELECT g, sum(x), sum({slow}) AS slow FROM t GROUP BY 1")

        def holders():
            names = outcome(db, "SELECT node FROM silt.metrics WHERE name ~ 'rollup_(builds|copies)_total' AND value > 0")
            return [node for node in nodes if (node["name"],) in names]

        until(lambda: len(holders()) == 2, what="two holders")
        held = holders()
        reader = cluster.connect(next(i for i, node in enumerate(nodes) if node not in held))
        until_ready(reader)
        reader.execute("SET silt.distribute = never")
        db.execute("INSERT INTO t SELECT i, i % 4, 1 FROM generate_series(1, 900000) i")
        began, answer = time.monotonic(), pool.submit(outcome, reader, "SELECT sum(x) FROM t")
        while not happens(answer.done, 8) and time.monotonic() < began + 90:
            for number in [signal.SIGSTOP, signal.SIGCONT] if pause_s else []:
                for node in held:
                    cluster.signal(node, number)
                time.sleep(pause_s)
        took = time.monotonic() - began
        assert answer.result() == [(900_000,)]
        assert took < 16, f"one aggregate waited {took:.0f} s for one rollup"


@case
def a_reader_waits_ten_seconds_for_all_holders_together():
    """A-235"""
    read_through_holders(0.8)


@case
def a_reader_waits_ten_seconds_for_all_holders_together_control():
    read_through_holders(0)
