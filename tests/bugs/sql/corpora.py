"""What later runs of other projects' test files showed (K-90 to K-98, K-180 and K-181)."""

from harness import outcome
from known import agree, both, sql_case

TABLES = (
    "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)",
    "INSERT INTO t VALUES (1, 1, 30), (2, 2, 20), (3, 3, 11)",
    "CREATE TABLE u (id INT PRIMARY KEY, a INT, c INT)",
    "INSERT INTO u VALUES (1, 5, 7), (2, 2, 10)",
)
JOIN = "t JOIN u ON t.id = u.id"


def answers_alike(*queries, set_up=()):
    silt, postgres = both(*TABLES, *set_up)
    for query in queries:
        postgres.execute(query)  # The control: the query is valid.
    agree(silt, postgres, *queries)


def columns_alike(*queries, set_up=()):
    """The results have PostgreSQL's names and types, and its rows in its order."""

    def described(db, query):
        cursor = db.execute(query)
        return [(column.name, column.type_code) for column in cursor.description], cursor.fetchall()

    silt, postgres = both(*TABLES, *set_up)
    for query in queries:
        found, right = described(silt, query), described(postgres, query)
        assert found == right, f"{query} gave {found}, and PostgreSQL {right}"


@sql_case
def a_column_beside_a_wildcard_keeps_its_name():
    """K-90."""
    answers_alike(
        f"SELECT id, EXISTS (SELECT 1 FROM (SELECT t.*, u.c FROM {JOIN}) q WHERE c = 7) FROM u ORDER BY 1",
        f"SELECT c FROM (SELECT t.*, c FROM {JOIN}) q ORDER BY 1",
        f"SELECT q.c FROM (SELECT t.*, u.c::text FROM {JOIN}) q ORDER BY 1",
        f"SELECT c FROM (SELECT t.*, u.c FROM ({JOIN})) q ORDER BY 1",
        f"WITH p AS (SELECT t.*, u.c FROM {JOIN}), q AS (SELECT p.*, c FROM p) SELECT * FROM q ORDER BY 1",
        "WITH q AS (SELECT t.*, c FROM t JOIN u USING (id)) SELECT c, count(*) FROM q GROUP BY c ORDER BY c",
        f"SELECT t.*, u.c::text FROM {JOIN} ORDER BY c",
        f"SELECT t.*, u.a, t.b FROM {JOIN} ORDER BY 1",
        "SELECT c FROM v ORDER BY c",
        set_up=[f"CREATE VIEW v AS SELECT t.*, u.c FROM {JOIN}"],
    )


@sql_case
def a_cast_to_a_wide_numeric_keeps_its_fraction():
    """K-91."""
    answers_alike(
        "SELECT abs(x), floor(x), round(x, 1) FROM (SELECT 125.55::numeric(40, 2) AS x) q",
        "SELECT sum(abs(CAST(a * 1.25 AS decimal(65, 30)))) FROM t",
        "SELECT 125.555::numeric(1000, 2), ARRAY[1.25]::numeric(40, 1)[]",
    )


@sql_case
def a_number_in_the_order_of_an_aggregate_is_no_position():
    """K-92."""
    answers_alike(
        "SELECT array_agg(a ORDER BY 1, b), string_agg(a::text, ',' ORDER BY 1, b) FROM t",
        "SELECT jsonb_agg(a ORDER BY 2, a DESC) FROM t",
        "SELECT count(a ORDER BY 0), array_agg(a ORDER BY 1.5, b) FROM t",
    )


@sql_case
def a_name_that_a_subquery_has_twice_is_ambiguous():
    """K-93."""
    uses = ["a FROM q", "q.a FROM q", "c FROM q WHERE a = 5", "c FROM q ORDER BY a", "1 FROM q GROUP BY a"]
    uses += ["1 FROM q JOIN t ON q.a = t.a", "b AS a FROM q ORDER BY a", "t.a, (SELECT max(a) FROM u) FROM q JOIN t USING (b) ORDER BY 1"]
    queries = [f"WITH q AS (SELECT * FROM {JOIN}) SELECT {use}" for use in uses]
    agree(*both(*TABLES), *queries, f"SELECT a FROM (SELECT t.a, u.a FROM {JOIN}) q")


@sql_case
def results_that_share_a_name_are_shown_with_it():
    """K-93."""
    columns_alike(
        f"SELECT * FROM (SELECT * FROM {JOIN}) q ORDER BY c DESC",
        f"SELECT * FROM {JOIN} UNION SELECT * FROM {JOIN} ORDER BY c DESC",
    )


@sql_case
def a_case_and_a_cast_have_the_names_of_postgresql():
    """K-94."""
    case = "CASE WHEN a = 1 THEN 0 ELSE b::int END"
    columns_alike(
        f"SELECT {case} FROM t ORDER BY b",
        f"SELECT * FROM (SELECT *, {case} FROM t) q ORDER BY 1",
        "SELECT CASE WHEN false THEN 0 ELSE sum(b) END, DATE '2020-01-01'::text, 'a'::char(2) FROM t",
        "SELECT (SELECT 1 AS k UNION SELECT 1), (CASE WHEN true THEN 1 END)::text",
        "SELECT * FROM v ORDER BY 1",
        set_up=[f"CREATE VIEW v AS SELECT {case} FROM t ORDER BY b LIMIT 2"],
    )


@sql_case
def a_small_integer_with_a_sign_or_in_mod_is_an_int():
    """K-95."""
    columns_alike(
        "SELECT to_hex(a * (-1)), to_hex(mod(-a, 2)), mod(a, 2), (-1), +1, least((3), (-1)) FROM t ORDER BY id",
        "SELECT sum(a * (2)), sum(a * +2) FROM t",
    )


@sql_case
def a_cross_join_of_a_long_series_and_two_short_ones_fits_in_memory():
    """K-96."""
    answers_alike("SELECT sum(a + b + c) FROM generate_series(1, 20000) a, generate_series(1, 5) b, generate_series(1, 5) c")


@sql_case
def rare_subqueries_and_clauses_are_answered():
    """K-97."""
    answers_alike(
        "SELECT ((SELECT 2) UNION SELECT 2)",
        "SELECT id FROM t WHERE id = ANY ((SELECT 1) UNION (SELECT 1))",
        "SELECT (VALUES (1))",
        "SELECT b FROM t ORDER BY b FETCH FIRST 2 ROWS ONLY OFFSET 1",
        "SELECT count(*) FROM t GROUP BY GROUPING SETS (GROUPING SETS (()))",
        "SELECT id, id > ALL (VALUES (1), (2)), (VALUES (id)) FROM t ORDER BY 1",
        "SELECT a, count(*) FROM t GROUP BY GROUPING SETS (a, GROUPING SETS ((a, b), ROLLUP (b))) ORDER BY 1, 2",
        "SELECT array_agg((SELECT 1) ORDER BY id) FROM t",
        "SELECT * FROM v",
        set_up=["CREATE VIEW v AS SELECT ((SELECT 2) UNION SELECT 2) AS x, 2 = ANY ((SELECT 1) UNION (SELECT 2)) AS y"],
    )


@sql_case
def fetch_may_come_before_a_computed_offset():
    """K-97."""
    answers_alike(
        "SELECT b FROM t ORDER BY b FETCH FIRST 2 ROWS ONLY OFFSET 1 + 1",
        "SELECT * FROM (SELECT b FROM t ORDER BY b FETCH NEXT ROW ONLY OFFSET (3 - 2) ROWS) s ORDER BY 1;",
    )


@sql_case
def more_rare_syntax_is_answered():
    """K-97."""
    answers_alike(
        "SELECT * FROM ROWS FROM (generate_series(1, 1), generate_series(3, 3))",
        "SELECT j.id FROM t JOIN u USING (id) AS j ORDER BY 1",
        "SELECT 'a' LIKE 'a' ESCAPE a::text FROM t",
        "SELECT string_agg(DISTINCT a::text, b::text) FROM t WHERE id = 1",
    )


@sql_case
def more_rare_values_are_those_of_postgresql():
    """K-98."""
    query = "SELECT max(1), array_agg(DISTINCT 1 ORDER BY 1), (SELECT * FROM (SELECT 1 AS z) q)"
    columns_alike(query, "SELECT * FROM v", "SELECT lead('1', 1, 2) OVER ()", set_up=[f"CREATE VIEW v AS {query}"])


@sql_case
def rare_values_of_the_catalogs_types_are_those_of_postgresql():
    """K-98."""
    answers_alike(
        "SELECT (-1)::regclass::text",
        "SELECT length(repeat('x', 64)::name)",
        "SELECT has_type_privilege(12345, 'USAGE')",
        "SELECT format_type(1700, 2490371)",
        f"SELECT count(*) FROM pg_class WHERE relname IN ('{'x' * 70}'::name, 't') AND relname::name::text::regclass = oid",
        set_up=[f"CREATE TABLE {'x' * 70} (a INT)"],
    )


@sql_case
def rare_arguments_that_postgresql_refuses_are_refused():
    """K-98."""
    silt, postgres = both(*TABLES)
    queries = ["SELECT ''::varchar(0)", "SELECT 1::float(0)", "SELECT lead('a', 1, 2) OVER ()"]
    agree(silt, postgres, *queries)


@sql_case
def a_long_name_is_found_in_a_catalog_after_a_cast():
    """K-120."""
    name = "x" * 70
    answers_alike(
        f"WITH p AS (SELECT '{name}'::name AS n) SELECT count(*) FROM pg_class, p WHERE relname = n",
        f"SELECT count(*) FROM pg_class JOIN unnest(ARRAY['{name}']::name[]) v (n) ON relname = n",
        f"SELECT count(*) FROM information_schema.tables WHERE table_name IN (SELECT '{name}'::name)",
        f"SELECT to_regclass('{name}'::name::text) IS NULL",
        f"SELECT has_table_privilege('{name}'::name::text, 'SELECT')",
        set_up=[f"CREATE TABLE {name} (a INT)"],
    )
    silt, _ = both()
    found = outcome(silt, f"SELECT count(*) FROM silt.tables WHERE name = '{name}'::name")
    assert found == [(1,)], f"silt.tables gave {found}"


@sql_case
def a_catalogs_names_keep_their_casts_and_privileges():
    """K-120."""
    columns_alike("SELECT relname::varchar FROM pg_class WHERE relname = 't'", "SELECT has_type_privilege('timetz', 'USAGE')")


@sql_case
def only_a_quoted_value_of_lag_takes_the_type_of_its_default():
    """K-121. PostgreSQL refuses the view, but earlier versions have stored such ones."""
    silt, postgres = both(*TABLES)
    silt.execute("CREATE VIEW v AS SELECT lag('a' || id, 1, 0) OVER (ORDER BY id) AS x FROM t")
    found = outcome(silt, "SELECT x FROM v ORDER BY x")
    assert found == [("0",), ("a1",), ("a2",)], f"the view gave {found}"
    agree(silt, postgres, "SELECT lead('1.25', 0, 2.5) OVER ()", "SELECT lag('7', 1, b) OVER (ORDER BY id) + 1 FROM t ORDER BY id")


@sql_case
def a_wide_cast_that_is_a_key_of_groups_is_compared():
    """K-123."""
    key = "a::numeric(65, 30)"
    answers_alike(
        f"SELECT {key} > 1, count(*) FROM t GROUP BY {key} ORDER BY 1",
        f"SELECT {key}::int FROM t GROUP BY ROLLUP ({key}) ORDER BY ({key}) > 1, 1",
        f"SELECT count(*) FROM (SELECT {key} FROM t GROUP BY 1 HAVING {key} > 1) q",
        f"SELECT count(*) FROM (SELECT {key} AS x FROM t GROUP BY x HAVING t.{key} > 1) q",
    )


@sql_case
def a_with_query_reads_an_outer_column_past_a_table_of_the_same_name():
    """K-180."""
    answers_alike(
        "SELECT (WITH w AS (SELECT c + b AS n FROM u t) SELECT max(n) FROM w) FROM t ORDER BY id",
        "SELECT (WITH w AS (SELECT a + b AS n FROM u t WHERE t.id = 1) SELECT n FROM w) FROM t ORDER BY id",
        "SELECT (WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT n + 1 FROM t WHERE n < b) SELECT max(n) FROM t) FROM t ORDER BY id",
        # The name has an alias for the sake of the first `b`, and the second is in a LATERAL subquery.
        "SELECT (WITH w AS (SELECT b) SELECT * FROM w), n FROM t, LATERAL (SELECT c + b AS n FROM u t) s ORDER BY 1, 2",
    )


@sql_case
def a_bit_string_is_refused_as_unsupported():
    """K-181."""
    silt, _ = both(*TABLES)
    for query in ("SELECT B'1010'", "SELECT b'1' = b'0'", "SELECT X'41'"):
        assert (got := outcome(silt, query)) == "0A000", f"{query} gave {got}"
