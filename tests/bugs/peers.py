"""What is left of the differences that other projects' test files showed."""

from known import agree, both, sql_case

TABLE = "CREATE TABLE t (id INT PRIMARY KEY, x INT)", "INSERT INTO t VALUES (1, 3), (2, 4)"


def answers_alike(*queries):
    silt, postgres = both(*TABLE)
    for query in queries:
        postgres.execute(query)  # The control: the query is valid.
    agree(silt, postgres, *queries)


@sql_case
def rare_values_are_those_of_postgresql():
    """S-50."""
    answers_alike(
        "SELECT 'ς' ILIKE 'σ', 'İ' ILIKE 'i'",
        "SELECT to_jsonb((ROW('[1]'::jsonb)).f1)::text",
        "SELECT has_schema_privilege(12345, 'USAGE')",
        """SELECT ARRAY['abc']::"char"[]::text""",
        "SELECT INTERVAL '1.999999999999999999 days'::text",
        "SELECT sum(f ORDER BY abs(f)) FROM (VALUES (9007199254740992::float8), (1), (1)) v (f)",
    )


@sql_case
def a_table_made_with_no_data_has_its_own_tag():
    """S-50."""
    agree(*both(*TABLE), "CREATE TABLE u AS SELECT 1 AS n WITH NO DATA")


@sql_case
def rare_syntax_is_answered():
    """S-51."""
    answers_alike(
        "SELECT (1, 2) IN (SELECT id, x FROM t)",
        "SELECT *, * FROM t ORDER BY 1",
        "SELECT s.* FROM t, LATERAL (SELECT t.*) s ORDER BY 1",
        "SELECT count(*) FROM (t CROSS JOIN (SELECT 1) s) AS j",
        "SELECT sum(x) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 2 PRECEDING) FROM t",
        "SELECT trim(LEADING FROM ' a')",
        "SELECT (SELECT t.x GROUP BY t.x) FROM t ORDER BY (SELECT t.id FROM t u ORDER BY 1 LIMIT 1)",
        "SELECT 'true' OR 'false', NULL || NULL",
    )


@sql_case
def objects_that_silt_lacks_have_their_names():
    """S-50."""
    answers_alike("SELECT format_type(600, NULL)", "SELECT '1178'::regproc::text")


@sql_case
def an_on_sees_only_the_tables_before_it():
    """S-51."""
    answers_alike(
        "SELECT count(*) FROM t JOIN (SELECT 1 AS j) b ON id = j FULL JOIN t u USING (id)",
        "SELECT count(*) FROM t JOIN t u USING (id) JOIN (SELECT 1 AS j) b ON id = j JOIN t v ON true",
    )


@sql_case
def an_insert_takes_values_in_parentheses():
    """S-51."""
    agree(*both(*TABLE), "INSERT INTO t (VALUES (3, 5))")


@sql_case
def rare_orders_and_names_are_answered():
    """S-51."""
    answers_alike(
        "SELECT DISTINCT ON (x, x) id FROM t",
        "SELECT *, x AS x FROM t ORDER BY x",
        "SELECT count(*) FROM t AS u (x)",
        "SELECT id FROM t ORDER BY unnest(ARRAY[x]), id",
        "SELECT (percentile_cont(ARRAY[0.25, 0.75]) WITHIN GROUP (ORDER BY x))::text FROM t",
    )
