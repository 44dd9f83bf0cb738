"""Where reports and schemas put the `NUMERIC`s that `extract` and `sum` give, and the counts of nulls."""

from known import agree, both, refuses, sql_case

DAYS = "CREATE TABLE t (id BIGINT, day DATE, p NUMERIC); INSERT INTO t VALUES (1, '2024-01-01', 1.5), (2, '2026-03-01', 2.49), (3, NULL, NULL)"
NUMERIC_OID = 1700
NAMES = "(ARRAY['Sun', 'Mon', 'Tue', 'Wed', 'Thu', 'Fri', 'Sat'])"


def as_text(query):
    return f"SELECT g::text, pg_typeof(g)::text FROM ({query}) s (g) ORDER BY s.g"


@sql_case
def a_subscript_may_be_any_number():
    subscripts = ("extract(dow FROM day) + 1", "date_part('dow', day) + 1", "p", "id", "'2'", "NULL", "p:p + 1", "ceil(id / 2.0):", "p * 1e10")
    agree(*both(DAYS), *(f"SELECT {NAMES}[{subscript}] FROM t ORDER BY id" for subscript in subscripts))


@sql_case
def a_series_may_be_of_numerics():
    silt, postgres = both(DAYS)
    years = "(SELECT min(extract(year FROM day)) FROM t), (SELECT max(extract(year FROM day)) FROM t)"
    constants = ("2024, extract(year FROM DATE '2026-01-01')", "0, 1, 0.25", "1.0, 0, -0.5", "2.5, 1", "1.5, NULL", "0, 1, 0.0", "'NaN', 1.5")
    agree(
        silt,
        postgres,
        *(as_text(f"SELECT {star} generate_series({bounds})") for bounds in (years, *constants) for star in ("", "* FROM")),
        as_text("SELECT g FROM t, generate_series(p, 3) g"),
        as_text("SELECT generate_series(1, sum(id)) FROM t"),
        "SELECT (SELECT sum(g) FROM generate_series(0, 1.0) g), (SELECT sum(g) FROM generate_series(0, 2.0) g)",
    )
    refuses(silt, "0A000", "SELECT generate_series(1e100, 2e100)")
    refuses(silt, "54000", "SELECT generate_series(1, 1e7)")
    for star in (b"", b"* FROM"):
        silt.pgconn.prepare(b"", b"SELECT %s generate_series(0, $1, 0.5)" % star)
        described = silt.pgconn.describe_prepared(b"").param_type(0)
        assert described == NUMERIC_OID, f"a driver is asked for the type {described}, and would cut a fraction"


@sql_case
def a_check_may_count_the_columns_that_are_set():
    agree(
        *both(),
        "CREATE TABLE t (id INT PRIMARY KEY, a INT, b TEXT, CHECK (num_nonnulls(a, b) = 1))",
        *(f"INSERT INTO t VALUES {row}" for row in ("(1, 1, NULL)", "(2, NULL, 'b')", "(3, 1, 'b')", "(4, NULL, NULL)")),
        "UPDATE t SET a = 2",
        "SELECT num_nulls(a, b, NULL), num_nonnulls(id, a, 'x', ARRAY[a]), num_nulls(a), num_nonnulls(NULL) FROM t ORDER BY id",
        "SELECT t.id FROM t LEFT JOIN t u ON u.id = t.id + 1 WHERE num_nulls(u.id) = 1",
    )
