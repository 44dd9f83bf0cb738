"""Rollups and caches change no answer."""

import time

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
