"""Wrong answers that come from the SQL front end and from the optimizer's rules (N)."""

import contextlib
import functools
import math
from decimal import Decimal

from harness import Cluster, Postgres, lasting, outcome, sharing_case

TABLES = """
CREATE TABLE p (id INT PRIMARY KEY, x INT, y INT);
INSERT INTO p VALUES (1, 3, NULL), (2, 1, 2), (3, 1, 5), (4, NULL, 1), (5, 2, 2);
CREATE TABLE q (id INT PRIMARY KEY, x INT, z INT);
INSERT INTO q VALUES (1, 2, 4), (2, NULL, 1), (4, 1, 1), (6, 2, NULL);
CREATE TABLE archive (id INT PRIMARY KEY);
CREATE TABLE sales (id INT PRIMARY KEY, "user" TEXT, price NUMERIC(8,2) NOT NULL, cents BIGINT, day DATE, at TIMESTAMP, seen TIMESTAMPTZ, stamp TEXT);
INSERT INTO sales VALUES
    (1, 'ann', 1.50, 150, '2024-01-01', '2024-01-01 10:30', '2024-01-01 23:30+00', '2024-06-01 10:00+03'),
    (2, 'bob', 2.00, 200, '2024-01-02', '2024-01-02 08:00', '2024-01-02 12:00+00', '2024-01-01 10:00'),
    (3, 'bob', 3.25, 326, '2024-01-03', '2024-01-03 09:00', NULL, NULL);
CREATE TABLE big (id INT PRIMARY KEY, k INT, g INT, at TIMESTAMP);
INSERT INTO big SELECT i, i % 10000, i % 10, timestamp '2024-01-01' + i * interval '1 minute' FROM generate_series(1, 100000) i;
"""


@functools.cache
def servers():
    opened = [lasting(Cluster), lasting(Postgres)]
    connections = [server.connect(prepare_threshold=None) for server in opened]
    for connection in connections:
        connection.execute(TABLES)
    return connections


def same(a, b):
    if isinstance(a, (list, tuple)) and isinstance(b, (list, tuple)):
        return len(a) == len(b) and all(map(same, a, b))
    if isinstance(a, (float, Decimal)) and isinstance(b, (float, Decimal, int)):
        return math.isclose(a, b, rel_tol=1e-12)
    return a == b


def agree(*queries, or_refused=False):
    """Each query has one right answer, in one order. With `or_refused`, a clear error will do."""
    silt, postgres = servers()
    wrong = []
    for query in queries:
        got, truth = outcome(silt, query), outcome(postgres, query)
        if isinstance(truth, str) and len(truth) == 5:
            raise RuntimeError(f"PostgreSQL gives {truth} for {query}")
        refused = or_refused and isinstance(got, str) and got[:2] in ("0A", "42")
        if not refused and not same(got, truth):
            wrong.append(f"{query} gave {got}, not {truth}")
    assert not wrong, f"{len(wrong)} of {len(queries)}: {wrong[0]}"


@contextlib.contextmanager
def rolled_back(*statements):
    """Both servers are in a transaction that began with these statements."""
    try:
        for connection in servers():
            for statement in ("BEGIN", *statements):
                connection.execute(statement)
        yield
    finally:
        for connection in servers():
            connection.execute("ROLLBACK")


@sharing_case
def the_near_misses_agree():
    """The control: each query is one small step from a broken one."""
    agree(
        "SELECT id, price % 2, nullif(price, 0) % 1, s.\"user\" FROM sales s ORDER BY id",
        "SELECT count(*) FROM (SELECT g, count(*) AS n FROM big GROUP BY g ORDER BY g LIMIT 99) s WHERE random() < 0.5 AND n <> 10000",
        "SELECT id, array_agg(id) OVER (ORDER BY id) FROM p ORDER BY id",
        "SELECT count(*) OVER (PARTITION BY x ORDER BY id) AS n FROM p ORDER BY n",
        "SELECT sum(cents) / count(*) FROM sales",
        "SELECT stamp::timestamptz FROM sales ORDER BY id",
        "SELECT ARRAY(SELECT id FROM p ORDER BY x DESC, id)",
        "SELECT * FROM (SELECT at FROM sales UNION ALL SELECT day FROM sales) u WHERE at = '2024-01-01 10:30'",
    )


@sharing_case
def the_remainder_of_a_numeric_by_one_is_its_fraction():
    """N-1."""
    agree("SELECT id, price % 1, mod(price, 1) FROM sales ORDER BY id", "SELECT id FROM sales WHERE price % 1 <> 0 ORDER BY id")


@sharing_case
def a_delete_of_whole_prices_keeps_the_others():
    """N-1."""
    with rolled_back():
        agree("DELETE FROM sales WHERE price % 1 = 0")


@sharing_case
def a_column_that_is_named_user_is_read_after_its_table():
    """N-2."""
    agree(
        "SELECT s.user, count(*) FROM sales s GROUP BY s.user ORDER BY 1",
        "SELECT id FROM sales WHERE sales.user = 'bob' ORDER BY id",
        "SELECT s.current_date, s.session_user FROM (SELECT 1 AS current_date, 2 AS session_user) s",
        or_refused=True,
    )


@sharing_case
def a_delete_by_a_column_that_is_named_user_keeps_the_other_rows():
    """N-2."""
    with rolled_back():
        agree("DELETE FROM sales s WHERE s.user <> 'bob'", or_refused=True)


@sharing_case
def each_row_of_a_set_has_its_own_random_values():
    """N-3."""
    agree("SELECT count(DISTINCT r) FROM (SELECT generate_series(1, 100), md5(random()::text) AS r) s", or_refused=True)


@sharing_case
def an_insert_of_a_set_with_new_uuids_keeps_every_row():
    """N-3."""
    silt, _ = servers()
    silt.execute("CREATE TABLE tags (id UUID PRIMARY KEY, tag TEXT)")
    told = outcome(silt, "INSERT INTO tags SELECT gen_random_uuid(), unnest(ARRAY['a', 'b', 'c'])")
    stored = outcome(silt, "SELECT tag FROM tags ORDER BY tag")
    assert stored == ([] if told == "0A000" else [("a",), ("b",), ("c",)]), f"{told}, but the table has {stored}"


@sharing_case
def a_random_sample_is_taken_where_the_query_takes_it():
    """N-4. Each answer is the same for every draw, or all but surely so."""
    agree(
        "SELECT count(*) BETWEEN 700 AND 1300 FROM (SELECT DISTINCT k FROM big) s WHERE random() < 0.1",
        "SELECT min(n) FROM (SELECT k, count(*) AS n FROM big GROUP BY k) s WHERE random() < 0.5",
        "SELECT min(n) FROM (SELECT k, count(*) AS n FROM big GROUP BY k HAVING random() < 0.5) s",
        "SELECT count(*) FROM (SELECT id, row_number() OVER (ORDER BY id) AS n FROM big) s WHERE random() < 0.5 AND n <> id",
        "SELECT count(DISTINCT a) FROM generate_series(1, 200) a, generate_series(1, 200) b WHERE random() < 0.3",
        "SELECT count(*) BETWEEN 45000 AND 55000 FROM big a JOIN big b ON a.id = b.id WHERE a.id * 0 + random() < 0.5",
        "SELECT max(r) FROM (SELECT floor(random() * 10)::int AS r, count(*) FROM big GROUP BY 1) s WHERE r < 5",
        or_refused=True,
    )


@sharing_case
def a_random_value_is_drawn_once_where_it_is_written():
    """N-5. Each answer is the same for every draw."""
    agree(
        "SELECT count(*) FROM big WHERE CASE WHEN random() < 0.5 THEN id > 0 ELSE g >= 0 END",
        "SELECT count(c) FROM (SELECT coalesce(CASE WHEN random() < 0.5 THEN k END, g) AS c FROM big) s",
        "SELECT count(*) FROM generate_series(1, 300) k, generate_series(1, (random() * 10)::int + k * 0) WITH ORDINALITY g(i, n) "
        "WHERE i IS DISTINCT FROM n",
        "SELECT count(*) FROM generate_series(1, 300) k, "
        "jsonb_each_text(jsonb_build_object(k::text, k, CASE WHEN random() < 0.5 THEN 'a' ELSE 'bbbbb' END, 0)) e "
        "WHERE (e.key = k::text) <> (e.value = k::text)",
        "SELECT count(*) FROM (SELECT row_number() OVER (PARTITION BY (id + floor(random() * 3)::int) % 3) AS n FROM big) s WHERE n = 1",
        "WITH a AS (SELECT random() AS r), b AS (SELECT * FROM a) SELECT b1.r = b2.r FROM b b1, b b2",
        "WITH RECURSIVE s AS (SELECT random() AS v), r(n, v) AS (SELECT 1, NULL::float8 UNION ALL SELECT n + 1, s.v FROM r, s WHERE n < 5) "
        "SELECT count(DISTINCT v) FROM r",
        or_refused=True,
    )


@sharing_case
def a_correlated_subquery_draws_for_each_outer_row():
    """N-5. There are 300 outer rows with one key."""
    agree(
        "SELECT count(DISTINCT pick) FROM (SELECT (SELECT id FROM p WHERE p.x = t.g ORDER BY random() LIMIT 1) AS pick "
        "FROM big t WHERE g = 1 AND id < 3000) s",
        "SELECT count(*) BETWEEN 50 AND 250 FROM big t WHERE g = 1 AND id < 3000 AND EXISTS (SELECT FROM q WHERE q.x = t.g AND random() < 0.5)",
        or_refused=True,
    )


@sharing_case
def a_window_collects_its_values_in_its_own_order():
    """N-6."""
    latest = "row_number() OVER (PARTITION BY x ORDER BY id DESC)"
    whole = "ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"
    agree(
        f"SELECT id, array_agg(id) OVER (PARTITION BY x ORDER BY id), {latest} FROM p ORDER BY id",
        f"SELECT id, string_agg(id::text, '>') OVER (PARTITION BY x ORDER BY id {whole}), {latest} FROM p ORDER BY id",
        f"SELECT id, jsonb_agg(id) OVER (PARTITION BY x ORDER BY id) FROM (SELECT *, {latest} AS n FROM p) s WHERE n < 9 ORDER BY id",
    )


@sharing_case
def a_moving_count_is_not_taken_to_be_sorted():
    """N-7."""
    agree(
        "SELECT count(*) OVER (PARTITION BY x ORDER BY id ROWS 1 PRECEDING) AS n FROM p ORDER BY n",
        "SELECT count(*) OVER (PARTITION BY g ORDER BY id ROWS 6 PRECEDING) AS n FROM big ORDER BY n LIMIT 3",
        "SELECT count(x) OVER (ORDER BY x ROWS 1 PRECEDING) AS n FROM p ORDER BY n",
    )


@sharing_case
def times_of_day_are_not_taken_to_be_sorted_as_their_timestamps_are():
    """N-8."""
    gaps = "(SELECT at, id - lag(id) OVER (ORDER BY at) AS gap FROM big) s"
    agree(
        "SELECT at::time, lag(id) OVER (ORDER BY at) FROM sales ORDER BY 1",
        f"SELECT at::time, sum(gap) FROM {gaps} GROUP BY 1 ORDER BY 2, 1 LIMIT 2",
        "SELECT count(*) FROM (SELECT DISTINCT at::time FROM (SELECT at FROM big ORDER BY at LIMIT 20000) a) s",
        f"SELECT max(n) FROM (SELECT count(*) OVER (PARTITION BY at::time) AS n FROM {gaps} WHERE gap > 0) z",
    )


@sharing_case
def a_limit_leaves_two_moving_windows_their_later_rows():
    """N-9."""
    frame = "OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING)"
    agree(f"SELECT id, avg(a) {frame} FROM (SELECT id, avg(id * id) {frame} AS a FROM p) s ORDER BY id LIMIT 2")


@sharing_case
def a_total_is_not_answered_from_statistics_that_are_not_true():
    """N-10."""
    agree(
        "SELECT min(source) FROM (SELECT 'archive' AS source FROM archive UNION ALL SELECT 'live' FROM p) s",
        "SELECT count(DISTINCT n), count(DISTINCT top) FROM (SELECT count(*) AS n, max(y) AS top FROM p GROUP BY x) s WHERE n = 7 AND top = 9",
        "SELECT count(DISTINCT a), count(DISTINCT b) FROM (SELECT 'a' AS a, 'b' AS b FROM p JOIN q USING (id) WHERE p.x = 77) s",
        "SELECT min(t::time), max(t::time) FROM (SELECT timestamp '2024-01-01 23:00' AS t UNION ALL SELECT timestamp '2024-01-02 01:00') s",
    )


@sharing_case
def a_cast_to_timestamp_is_not_taken_for_one_to_timestamptz():
    """N-11."""
    agree(
        "SELECT stamp::timestamp::text, stamp::timestamptz::text FROM sales ORDER BY id",
        "SELECT (stamp::timestamptz AT TIME ZONE 'UTC') - stamp::timestamp FROM sales ORDER BY id",
    )


@sharing_case
def two_series_with_other_bounds_are_two_tables():
    """N-11."""
    agree(
        "SELECT id FROM p WHERE id IN (SELECT i FROM generate_series(1, 2) i) OR id IN (SELECT i FROM generate_series(4, 5) i) ORDER BY id",
        "SELECT id FROM p WHERE id IN (SELECT i FROM generate_series(1, 4) i) AND id IN (SELECT i FROM generate_series(4, 5) i) ORDER BY id",
        "SELECT sum((SELECT max(i) FROM generate_series(1, 4) i)), sum((SELECT max(i) FROM generate_series(1, 2) i)) FROM p",
        or_refused=True,
    )


@sharing_case
def two_sets_that_print_alike_are_two_sets():
    """N-12."""
    agree(
        "SELECT unnest(ARRAY(SELECT id FROM p ORDER BY id)), unnest(ARRAY(SELECT id FROM q ORDER BY id)) ORDER BY 1",
        "SELECT generate_series(1, (id + 1) * 2), generate_series(1, id + 1 * 2) FROM p WHERE id = 1 ORDER BY 1",
        "SELECT unnest(ARRAY[id / 2]), unnest(ARRAY[id / 2::float8]) FROM p WHERE id = 1",
        or_refused=True,
    )


@sharing_case
def a_filter_stays_above_a_window_that_is_partitioned_by_a_cast_of_its_column():
    """N-12."""
    hour = "date_trunc('hour', at)"
    agree(
        f"SELECT * FROM (SELECT {hour} AS h, sum(count(*)) OVER (PARTITION BY {hour}::date) FROM big GROUP BY 1) s WHERE h = '2024-01-02 05:00'",
        "SELECT * FROM (SELECT max(at) AS last, count(*) OVER (PARTITION BY max(at)::date) FROM big GROUP BY k) s WHERE last = '2024-03-06 05:00'",
    )


@sharing_case
def a_quotient_of_a_sum_keeps_its_fraction_in_a_subquery():
    """N-13."""
    totals = "(SELECT sum(cents) AS total, count(*) AS n FROM sales) t"
    agree(
        f"SELECT mean FROM {totals}, LATERAL (SELECT t.total / t.n AS mean) l",
        f"SELECT (SELECT t.total / count(*) FROM p WHERE p.id <= t.n) FROM {totals}",
        "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY total) / 100 FROM (SELECT sum(cents) AS total FROM sales) t",
        "SELECT sum(u) / 4 FROM unnest(ARRAY[1, 2, 4]::bigint[]) u",
        or_refused=True,
    )


@sharing_case
def a_literal_takes_the_type_of_a_whole_union():
    """N-14."""
    times = "(SELECT day AS t FROM sales UNION ALL SELECT at FROM sales) u"
    agree(
        f"SELECT t FROM {times} WHERE t = '2024-01-01 10:30'",
        f"SELECT count(*) FROM {times} WHERE t >= '2024-01-02 09:00'",
        "SELECT count(*) FROM (SELECT at FROM sales UNION ALL SELECT seen FROM sales) u WHERE at = '2024-01-02 08:30+09'",
        "SELECT count(*) FROM (SELECT NULL AS i UNION ALL SELECT interval '25 hours') u WHERE i > interval '1 day'",
        or_refused=True,
    )


@sharing_case
def a_correlated_total_of_no_rows_has_its_right_value():
    """N-15."""
    with rolled_back("SET LOCAL TimeZone = 'America/New_York'"):
        agree(
            "SELECT (SELECT coalesce(max(seen), timestamptz '2024-01-02 01:00+00')::date FROM sales s WHERE s.id = p.id) FROM p ORDER BY id",
            "SELECT (SELECT CASE WHEN 1 = 0 THEN count(*) ELSE 7 END FROM q WHERE q.x = p.x) FROM p ORDER BY id",
        )


@sharing_case
def an_array_of_a_sorted_query_is_sorted():
    """N-16."""
    latest = "SELECT DISTINCT ON (g) id FROM big ORDER BY g DESC, id"
    agree(
        f"SELECT ARRAY({latest})",
        f"SELECT string_agg(id::text, ',') FROM ({latest}) s",
        "SELECT ARRAY(SELECT unnest(ARRAY[id, -id]) FROM (SELECT id FROM p ORDER BY id DESC) s)",
        "SELECT ARRAY(WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 20) SELECT n FROM r)",
        "SELECT md5(string_agg(e, ',')) FROM unnest(ARRAY(SELECT id::text FROM big ORDER BY big.id)) e",
    )


@sharing_case
def a_recursive_query_does_not_round_its_later_rows():
    """N-17."""
    rounds = "WITH RECURSIVE r(i, v) AS (SELECT 1, {} UNION ALL SELECT i + 1, {} FROM r WHERE i < 3) SELECT {} FROM r WHERE i = 3".format
    agree(
        rounds("0::numeric", "0.5", "v"),
        rounds("ARRAY[1.5]", "v || 1.555", "v"),
        rounds("0::numeric", "v + (SELECT sum(cents) / 8 FROM sales)", "v"),
        rounds("timestamp '2024-01-02' - timestamp '2024-01-01'", "v + interval '1 month'", "v::text"),
        or_refused=True,
    )


@sharing_case
def a_quoted_number_is_not_rounded_to_its_neighbours_scale():
    """N-17."""
    agree(
        "SELECT lag(price, 1, '1.555') OVER (ORDER BY id) FROM sales ORDER BY id",
        "SELECT ARRAY[price] @> '{1.504}', array_append(ARRAY[price], '1.555') FROM sales WHERE id = 1",
        "SELECT price FROM sales EXCEPT SELECT '1.504' ORDER BY 1",
        or_refused=True,
    )


@sharing_case
def rare_forms_are_right_or_refused():
    """N-18."""
    agree(
        "SELECT id FROM p WHERE NOT (x <> 1 AND x <> 2) AND x NOT IN (1, NULL, 7, 8)",
        "SELECT f = 0 AND f <> '-0'::float8 FROM (VALUES (0::float8), (1)) t(f)",
        "SELECT count(*) FROM (VALUES (0.1::real), (2.5)) t(r) WHERE r IN (0.1, 2.5)",
        "SELECT k / 2 FROM (SELECT id AS k FROM p) a JOIN (SELECT id::numeric AS k FROM q) b USING (k) ORDER BY 1",
        "WITH RECURSIVE r AS (SELECT id FROM q), q AS (SELECT 9 AS id) SELECT max(id) FROM r",
        "SELECT (SELECT id FROM q WINDOW w AS (ORDER BY id DESC) ORDER BY row_number() OVER (w) LIMIT 1) FROM p WINDOW w AS (ORDER BY 1)",
        "SELECT (SELECT sum(u) FROM p, (SELECT u FROM unnest(ARRAY[p.x]) u) d) FROM p ORDER BY id",
        "SELECT 2 ^ -3 ^ 2",
        or_refused=True,
    )
