"""What is left of the differences that other projects' test files showed."""

from harness import outcome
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
        "SELECT to_jsonb((r).f2)::text, to_json((ROW(j)).f1)::text FROM (SELECT ROW(1, '[1]'::jsonb) r, '[2]'::json j) s",
        "SELECT has_table_privilege(1234567, 'SELECT'), has_schema_privilege(11, 'USAGE')",
        """SELECT '{abc,NULL}'::"char"[]::text, ARRAY[x + 94]::"char"[]::text FROM t ORDER BY id""",
        "SELECT sum(f ORDER BY f DESC), avg(f ORDER BY f), sum(DISTINCT f ORDER BY f), sum(f ORDER BY f) FILTER (WHERE f < 0)"
        " FROM (VALUES (9007199254740992::float8), (1), (1), (3)) v (f)",
    )


@sql_case
def an_empty_path_keeps_the_spaces_before_a_scalar():
    documents = " 0 ", '  "a" ', " null ", " true", " [1, 2] ", ' {"a": 1} '
    answers_alike(*(f"SELECT '{it}'::json #>> '{{}}', ('{it}'::json #> '{{}}')::text, '{it}'::jsonb #>> '{{}}'" for it in documents))


@sql_case
def a_table_made_with_no_data_has_its_own_tag():
    """S-50."""
    agree(*both(*TABLE), "CREATE TABLE u AS SELECT 1 AS n WITH NO DATA", "CREATE TABLE v AS SELECT 1 AS n LIMIT 0")


@sql_case
def rare_syntax_is_answered():
    """S-51."""
    answers_alike(
        "SELECT (1, 2) IN (SELECT id, x FROM t)",
        "SELECT *, * FROM t ORDER BY 1",
        "SELECT s.* FROM t, LATERAL (SELECT t.*) s ORDER BY 1",
        "SELECT count(*) FROM (t CROSS JOIN (SELECT 1) s) AS j",
        "SELECT trim(LEADING FROM ' a')",
        "SELECT (SELECT t.x GROUP BY t.x) FROM t ORDER BY (SELECT t.id FROM t u ORDER BY 1 LIMIT 1)",
        "SELECT 'true' OR 'false', NULL || NULL",
        "SELECT NULL || id, CASE WHEN 't' THEN 1 END FROM t JOIN (SELECT 1) s ON 'yes' WHERE NOT 'f'",
        "SELECT (id, x) IN (VALUES (1, 3), (2, NULL)), (id, x) NOT IN (SELECT 1, NULL::int) FROM t ORDER BY id",
        "SELECT u.*, * FROM t FULL JOIN t u USING (id) ORDER BY 1",
        "SELECT j.x, y FROM (t JOIN (SELECT 1 AS id, 2 AS y) s USING (id)) AS j",
        "SELECT (SELECT t.x) FROM t ORDER BY (SELECT -t.id)",
    )


@sql_case
def objects_that_silt_lacks_have_their_names():
    """S-50."""
    answers_alike("SELECT format_type(600, NULL), format_type(1561, 3), 650::regtype::text, format_type(9999, NULL)")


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
    agree(
        *both(*TABLE),
        "INSERT INTO t (VALUES (3, 5))",
        "INSERT INTO public.t AS u (VALUES (4, DEFAULT), (5, '1')) ON CONFLICT DO NOTHING RETURNING id",
        "INSERT INTO t (WITH w AS (SELECT 6) SELECT * FROM w)",
        "INSERT INTO t ((SELECT 7))",
        "INSERT INTO t (VALUES (8)) UNION (VALUES (9))",
        "SELECT * FROM t ORDER BY id",
    )


@sql_case
def rare_orders_and_names_are_answered():
    """S-51."""
    answers_alike(
        "SELECT DISTINCT ON (x, x) id FROM t",
        "SELECT DISTINCT ON (x, x) id FROM t ORDER BY x",
        "SELECT DISTINCT ON (x, t.x, 2) id, x FROM t ORDER BY x, t.x DESC, id",
        "SELECT *, x AS x FROM t ORDER BY x",
        "SELECT count(*) FROM t AS u (x)",
        "SELECT (percentile_cont(ARRAY[0.25, 0.75]) WITHIN GROUP (ORDER BY x))::text FROM t",
        "SELECT percentile_disc(ARRAY[0, NULL, 1]) WITHIN GROUP (ORDER BY nullif(x, 3)) FROM t GROUP BY id ORDER BY id",
    )


@sql_case
def exotic_forms_are_refused_as_unsupported():
    """S-50 and S-51. docs/sql.md lists each."""
    silt, postgres = both(*TABLE)
    for query in (
        "SELECT '1178'::regproc::text",
        "SELECT sum(x) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 2 PRECEDING) FROM t",
        "SELECT id FROM t ORDER BY unnest(ARRAY[x]), id",
        "SELECT (min(id), 3) IN (SELECT id, x FROM t) FROM t",
    ):
        postgres.execute(query)  # The control: the query is valid.
        assert (got := outcome(silt, query)) == "0A000", f"{query} gave {got}"


@sql_case
def a_json_field_of_a_row_keeps_its_type():
    """S-50. It was refused until S-101."""
    answers_alike("SELECT to_json((r).f1)::text FROM (SELECT ROW('[1]'::json) AS r) s")


@sql_case
def a_column_beside_a_wildcard_keeps_its_name():
    """S-70."""
    joined = "FROM t JOIN (VALUES (1, 9), (2, 10)) u (k, y) ON k = id"
    answers_alike(
        f"SELECT y FROM (SELECT t.*, u.y {joined}) s ORDER BY 1",
        f"WITH a AS (SELECT t.*, y {joined}), b AS (SELECT a.*, z FROM a, (SELECT 1 AS z) s) SELECT y, z FROM b ORDER BY 1",
        f"SELECT t.*, y::text {joined} ORDER BY y",
    )


@sql_case
def a_name_that_a_subquery_repeats_is_kept():
    """S-71."""
    query = "SELECT * FROM (SELECT * FROM t JOIN t u ON true) s"
    ours, theirs = ([column.name for column in db.execute(query).description] for db in both(*TABLE))
    assert ours == theirs, f"the columns are {ours}"
