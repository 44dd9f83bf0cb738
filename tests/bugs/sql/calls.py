"""What random calls of functions, aggregates and windows showed, when they were compared with PostgreSQL (K-130 to K-137, and later)."""

from known import agree, both, refuses, servers, sql_case

# One row for every half hour of three days around each change of the clocks in New York, and two rows without a time.
READINGS = (
    "SET TimeZone = 'America/New_York'",
    "CREATE TABLE r (id INT PRIMARY KEY, at TIMESTAMPTZ, n INT)",
    """INSERT INTO r SELECT d * 1000 + g, TIMESTAMPTZ '2021-03-13 00:00+00' + d * INTERVAL '5712 hours' + g * INTERVAL '30 minutes', nullif(g % 7, 3)
       FROM generate_series(0, 1) d, generate_series(1, 144) g""",
    "INSERT INTO r VALUES (-1, NULL, 1), (-2, NULL, 2)",
)
TRIPS = (
    "CREATE TABLE t (id INT PRIMARY KEY, began TIMESTAMP, ended TIMESTAMP, stay INTERVAL)",
    """INSERT INTO t VALUES (1, '2020-01-01', '2020-01-03 04:00', '1 mon'), (2, '2020-01-01', '2020-01-01 05:00', '40 days'),
       (3, NULL, NULL, NULL), (4, '2020-03-01', '2020-01-01 01:00', '36 hours'), (5, '2020-01-01', '2020-02-01', '1 day')""",
)


def answers_alike(set_up, *queries):
    silt, postgres = both(*set_up)
    for query in queries:
        postgres.execute(query)  # The control: the query is valid.
    agree(silt, postgres, *queries)


@sql_case
def a_frame_of_days_holds_where_the_clocks_change():
    """K-130."""
    frames = (
        "ORDER BY at RANGE '1 day' PRECEDING",
        "ORDER BY at RANGE BETWEEN UNBOUNDED PRECEDING AND '1 day' FOLLOWING",
        "ORDER BY at DESC RANGE BETWEEN '1 day 2 hours' PRECEDING AND '2 hours' PRECEDING",
        "PARTITION BY id % 2 ORDER BY at NULLS FIRST RANGE BETWEEN '1 day' FOLLOWING AND UNBOUNDED FOLLOWING",
        "ORDER BY at RANGE BETWEEN '90 minutes' PRECEDING AND '1 hour' FOLLOWING",
    )
    calls = "count(*) OVER w, sum(n) OVER w, min(at::text) OVER w, first_value(at::text) OVER w, rank() OVER w"
    rows = (f"(SELECT id, {calls} FROM r WINDOW w AS ({frame})) q (id, a, b, c, d, e)" for frame in frames)
    answers_alike(READINGS, *(f"SELECT md5(string_agg(q::text, ' ' ORDER BY id)) FROM {it}" for it in rows))


@sql_case
def a_frame_that_ends_before_it_starts_in_some_months_is_empty():
    """K-131."""
    days = "(SELECT DATE '2021-01-01' + g AS day FROM generate_series(0, 100) g) d"
    frames = ("'1 month' PRECEDING AND '30 days' PRECEDING", "'1 day' PRECEDING AND '72 hours' PRECEDING")
    answers_alike((), *(f"SELECT count(*) OVER (ORDER BY day RANGE BETWEEN {frame}) FROM {days} ORDER BY day" for frame in frames))


@sql_case
def an_array_of_differences_keeps_their_days():
    """K-132."""
    answers_alike(
        TRIPS,
        "SELECT array_agg(ended - began ORDER BY id)::text FROM t",
        "SELECT concat(ARRAY[ended - began]), ARRAY[ARRAY[ended - began]]::text FROM t ORDER BY id",
    )


@sql_case
def intervals_have_a_median():
    """K-133."""
    answers_alike(
        TRIPS,
        "SELECT (percentile_cont(0.5) WITHIN GROUP (ORDER BY ended - began))::text FROM t",
        "SELECT (percentile_cont(ARRAY[0, 0.3, NULL, 0.9]) WITHIN GROUP (ORDER BY stay DESC))::text FROM t",
        "SELECT (percentile_cont(0.5) WITHIN GROUP (ORDER BY stay))::text FROM t GROUP BY id / 2, id = 3 ORDER BY min(id)",
    )


@sql_case
def a_subquery_compares_unlike_types_as_an_operator_does():
    """K-134."""
    set_up = (
        "CREATE TABLE n (id INT PRIMARY KEY, f FLOAT8, r REAL, d NUMERIC(12, 2), i INT)",
        "INSERT INTO n VALUES (1, 0.30000000000000004, 0.1, 0.1, 16777217), (2, 1e-20, 16777216, 0.3, 2), (3, 0.1, 2, 0, 0), (4, 1e20, 0.5, 0.5, 1)",
        "ALTER TABLE n ADD day DATE DEFAULT '9999-12-31', ADD at TIMESTAMP DEFAULT '9999-12-31 01:00'",
        "UPDATE n SET day = '2020-01-01', at = '2020-01-01' WHERE id = 1",
    )
    pairs = (("f", "d"), ("d", "f"), ("r", "d"), ("d", "r"), ("r", "i"), ("i", "r"), ("day", "at"), ("at", "day"))
    tests = ("{} IN (SELECT {} FROM n m)", "{} NOT IN (SELECT {} FROM n m)", "{} <= ALL (SELECT {} FROM n m WHERE m.id = n.id)")
    conditions = [test.format(*pair) for pair in pairs for test in tests]
    answers_alike(set_up, *(f"SELECT id FROM n WHERE {it} ORDER BY id" for it in conditions), f"SELECT {', '.join(conditions)} FROM n ORDER BY id")


@sql_case
def values_of_two_types_take_the_wider():
    """K-135."""
    day, instant = "DATE '2021-03-14'", "TIMESTAMPTZ '2021-11-07 05:30+00'"
    answers_alike(
        ("SET TimeZone = 'America/New_York'",),
        f"SELECT x::text, x = {instant} FROM (VALUES (1, {day}), (2, {instant})) v (i, x) ORDER BY i",
        f"SELECT x > '2021-03-14 01:00+00', (SELECT x > {day}) FROM (VALUES ({day}), ({instant})) v (x) ORDER BY x",
        f"SELECT x::text FROM (VALUES (1, ARRAY[{instant}]), (2, ARRAY[{day}])) v (i, x) ORDER BY i",
        f"SELECT (lag({day}, 1, {instant}) OVER ())::text, (lag(ARRAY[{instant}], 0, ARRAY[{day}]) OVER ())::text",
        f"SELECT coalesce(ARRAY[{instant}], ARRAY[{day}])::text, coalesce(ARRAY[1e-20::float8], ARRAY[1.25])::text",
        f"SELECT (ARRAY[ARRAY[{instant}]] || ARRAY[ARRAY[{day}]])::text",
        "SELECT x::text FROM (VALUES (DATE '9999-12-31'), (TIMESTAMP '2020-01-01')) v (x) ORDER BY 1",
        "SELECT x::text FROM (SELECT 0.1::real EXCEPT SELECT 0.1::float8) q (x)",
        "SELECT x::text FROM (SELECT ARRAY[9007199254740993] EXCEPT SELECT ARRAY[0.1::float8]) q (x)",
        "SELECT x::text FROM (SELECT ARRAY[1.25] UNION ALL SELECT ARRAY[1e-20::float8]) q (x) ORDER BY 1",
        "SELECT nullif(16777217, 0.1::real)::text",
    )


@sql_case
def rare_calls_are_right_or_refused():
    """K-136."""
    silt, postgres = both(*TRIPS, "CREATE TABLE a (id INT PRIMARY KEY, d NUMERIC(6, 2)[])", "INSERT INTO a VALUES (1, '{1.25}')")
    agree(silt, postgres, "SELECT min(ARRAY[stay])::text, max(ARRAY[stay])::text FROM t WHERE id < 3")
    agree(
        silt,
        postgres,
        "SELECT (max(ARRAY[stay]) OVER ())::text FROM t WHERE id < 3",
        "SELECT bit_xor(nullif(id, 2)) OVER (ORDER BY id ROWS CURRENT ROW) FROM t ORDER BY id",
        "SELECT to_char(12.4, '99V00')",
        "SELECT x[1]::float8 FROM (SELECT d FROM a UNION ALL SELECT '{0.123}') q (x) ORDER BY 1",
        may_refuse=True,
    )


@sql_case
def an_array_is_sought_in_a_subquery_that_refers_to_it():
    """K-137."""
    set_up = ("CREATE TABLE l (id INT PRIMARY KEY, a INT[])", "INSERT INTO l VALUES (1, '{1}'), (2, '{2,NULL}'), (3, NULL)")
    answers_alike(set_up, "SELECT a IN (SELECT m.a FROM l m WHERE m.a = l.a) FROM l ORDER BY id")


@sql_case
def a_frame_of_days_does_not_hold_its_whole_partition():
    """K-150. The rows become wide only after their sort, and then add up to twice what a query may hold."""
    times = "SELECT TIMESTAMPTZ '2021-01-01' + g * INTERVAL '10 minutes' AS at FROM generate_series(1, 150000) g"
    counted = f"SELECT at, count(*) OVER (ORDER BY at RANGE '1 day' PRECEDING) AS n FROM ({times}) t"
    wide = f"SELECT at, n, {', '.join(f'(n + {i})::numeric(30, 0) AS c{i}' for i in range(60))} FROM ({counted}) c"
    largest = ", ".join(f"max(c{i})" for i in range(60))
    frames = ("'7 days' PRECEDING AND '1 day' FOLLOWING", "UNBOUNDED PRECEDING AND '1 day' PRECEDING")
    totals = (f"SELECT *, sum(n) OVER (ORDER BY at RANGE BETWEEN {frame}) AS total FROM ({wide}) w" for frame in frames)
    answers_alike(("SET TimeZone = 'America/New_York'",), *(f"SELECT sum(total)::text, {largest} FROM ({it}) q" for it in totals))


@sql_case
def a_frame_of_days_counts_the_rows_that_it_has_dropped():
    """K-150. The first rows with a time have only the rows without one in their frames."""
    frame = "ORDER BY at NULLS FIRST RANGE BETWEEN UNBOUNDED PRECEDING AND '1 day' PRECEDING"
    answers_alike(READINGS, f"SELECT sum(n) OVER ({frame}) FROM r WHERE id < 10 ORDER BY id")


@sql_case
def a_default_may_have_a_zero_after_v():
    """K-151."""
    table = "CREATE TABLE d (id INT PRIMARY KEY, cents TEXT DEFAULT to_char(12.4, '99V00'))"
    templates = ("99V00", "000V00", "999V90", "999V09", "FM9990V909", "S999V0")
    calls = (f"SELECT to_char(12.45, '{it}'), to_char(-7, '{it}'), to_char(0.26::float8, '{it}')" for it in templates)
    agree(*both(), table, "INSERT INTO d (id) VALUES (1) RETURNING cents", *calls)


@sql_case
def bit_xor_takes_a_moving_frame():
    """K-152."""
    frames = ("ROWS 1 PRECEDING", "ROWS BETWEEN 2 FOLLOWING AND 3 FOLLOWING", "RANGE CURRENT ROW", "ROWS UNBOUNDED PRECEDING")
    calls = "bit_xor(nullif(n / 3, 0)) OVER w, bit_xor(id::bigint) FILTER (WHERE n > 4) OVER w"
    answers_alike(READINGS, *(f"SELECT {calls} FROM r WINDOW w AS (ORDER BY id {frame}) ORDER BY id" for frame in frames))


@sql_case
def a_sum_keeps_the_sign_of_its_zero():
    """K-153."""
    set_up = ("CREATE TABLE z (id INT PRIMARY KEY, g INT, x FLOAT8)", "INSERT INTO z VALUES (1, 1, '-0'), (2, 1, '-0'), (3, 2, '-0'), (4, 2, 0), (5, 1, NULL)")
    answers_alike(
        set_up,
        "SELECT sum(x), avg(x), sum(x ORDER BY id), avg(x ORDER BY id), sum(DISTINCT x) FROM z WHERE g = 1",
        "SELECT sum(x), avg(x) FROM z GROUP BY g ORDER BY g",
        "SELECT sum(x) OVER (ORDER BY id), avg(x) OVER (ORDER BY id ROWS 1 PRECEDING) FROM z ORDER BY id",
    )


@sql_case
def an_average_of_intervals_has_the_right_last_microsecond():
    """K-154."""
    one_of_many = "CASE g WHEN 1 THEN INTERVAL '126 months 318829 days' ELSE INTERVAL '0' END"
    answers_alike((), f"SELECT avg({one_of_many})::text FROM generate_series(1, 2047) g")


@sql_case
def a_frame_that_ends_before_a_null_has_all_its_peers():
    """K-165. The rows without a key, or with an infinite one, are more than a batch holds."""
    keys = "nullif(g % 2, 1) * g AS n, DATE '2021-01-01' + nullif(g % 2, 1) * g AS d, coalesce(nullif(g % 2, 1)::float8, 'Infinity') AS f"
    table = f"CREATE TABLE t AS SELECT g, {keys} FROM generate_series(1, 100000) g"
    calls = (
        "count(*) OVER (ORDER BY n RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)",
        "sum(g) OVER (PARTITION BY g % 3 ORDER BY d NULLS FIRST RANGE BETWEEN '7 days' PRECEDING AND '1 day' PRECEDING)",
        "count(*) OVER (ORDER BY f RANGE BETWEEN 2 PRECEDING AND 1 PRECEDING)",
    )
    answers_alike((table,), *(f"SELECT DISTINCT {call} FROM t ORDER BY 1" for call in calls))


@sql_case
def an_aggregate_of_distinct_floats_keeps_the_sign_of_its_zero():
    """K-170."""
    set_up = ("CREATE TABLE z (g INT, x FLOAT8)", "INSERT INTO z VALUES (1, '-0'), (1, '-0')")
    answers_alike(set_up, "SELECT sum(DISTINCT x) FROM z GROUP BY g", "SELECT array_agg(DISTINCT x) FROM z GROUP BY g")


def executions_alike(*pairs):
    """Each pair is a statement and its arguments. The row has an integer 7, a bigint 5, a real 0.1 and a date."""
    table = "CREATE TABLE t (n INT, b BIGINT, r REAL, d DATE); INSERT INTO t VALUES (7, 5, 0.1, '2020-01-02')"
    prepared = (f"PREPARE p{at} AS {statement}" for at, (statement, _) in enumerate(pairs))
    answers_alike((table, *prepared), *(f"EXECUTE p{at}({arguments})" for at, (_, arguments) in enumerate(pairs)))


def executions_are_refused(*pairs):
    """The same, after `executions_alike` has made the table."""
    silt = servers()[0].connect(prepare_threshold=None)
    for at, (statement, arguments) in enumerate(pairs):
        silt.execute(f"PREPARE p{at} AS {statement}")
        refuses(silt, "42P18", f"EXECUTE p{at}({arguments})")


@sql_case
def an_argument_of_execute_is_assigned_to_the_type_of_its_place():
    """K-171."""
    executions_alike(
        ("SELECT n / $1 FROM t", "2"),
        ("SELECT n / $1 FROM t", "2.0"),
        ("SELECT n / $1 FROM t", "'2'"),
        ("SELECT n / $1 FROM t", "NULL"),
        ("SELECT (n / $1::numeric)::float8 FROM t", "2.5"),
        ("SELECT n FROM t WHERE r = $1", "0.1"),
        ("SELECT count(*) FROM generate_series(1, least($1, 9))", "2"),
        ("SELECT n FROM t WHERE b = ANY ($1) LIMIT $2", "ARRAY[4, 5], 1"),
        ("SELECT n FROM t WHERE d = $1", "DATE '2020-01-02'"),
        ("SELECT n FROM t WHERE d::timestamp < $1", "now()"),
        ("UPDATE t SET n = $1, b = $2, r = $3, d = $4 RETURNING *", "7, 5, 0.1, '2020-01-02'"),
    )
    executions_are_refused(
        ("SELECT n / $1 FROM t", "2.5"),
        ("SELECT n FROM t WHERE n = $1", "7.2"),
        ("SELECT n FROM t WHERE d = $1", "TIMESTAMP '2020-01-02 10:00'"),
    )


@sql_case
def an_argument_of_execute_is_not_rounded_for_a_wide_place():
    """K-171. These places are wider than DataFusion takes them to be."""
    executions_alike(
        ("SELECT least(sum(b), $1) FROM t", "2.4"),
        ("SELECT sum(b) < $1 FROM t", "5.4"),
        ("SELECT extract(day FROM d) < $1 FROM t", "2.4"),
        ("SELECT n IN ($1, 2.5) FROM t", "7.2"),
        ("SELECT n = ANY (ARRAY[$1, 2.5]) FROM t", "7.2"),
        ("SELECT n < $1 FROM t JOIN (VALUES (9.5)) v (x) ON x > $1", "7.2"),
    )


@sql_case
def an_undeclared_parameter_of_prepare_has_the_type_of_its_place():
    """K-171."""
    executions_alike(("SELECT $1", "true"), ("SELECT $1", "42"), ("UPDATE t SET b = n / $1 RETURNING b", "2"))
    executions_are_refused(("SELECT n IN ($1, 2) FROM t", "7.2"), ("UPDATE t SET b = n / $1 RETURNING b", "2.5"))
