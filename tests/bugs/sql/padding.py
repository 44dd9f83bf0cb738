"""The trailing spaces of `CHAR(n)` and `BPCHAR`."""

from pathlib import Path

from harness import case, outcome
from known import agree, both, is_refusal, refuses, servers, sql_case
from lesser import answers_alike, upgraded


@sql_case
def a_column_that_is_altered_to_char_ignores_trailing_spaces():
    """D-37."""
    db = servers()[0].connect()
    db.execute("CREATE TABLE d37 (code VARCHAR(3)); INSERT INTO d37 VALUES ('US ')")
    if not is_refusal(outcome(db, "ALTER TABLE d37 ALTER code TYPE CHAR(4)")):
        found = outcome(db, "SELECT count(*) FROM d37 WHERE code = 'US'")
        assert found == [(1,)], f"it gave {found}"


@sql_case
def a_char_ignores_the_trailing_spaces_of_a_computed_array():
    """D-37."""
    agree(*both(), "SELECT 'US'::char(3) = ANY(ARRAY(SELECT 'US '::varchar))")


@sql_case
def a_bpchar_parameter_ignores_the_padding_of_a_varchar():
    """X-55. PostgreSQL compares the two as `bpchar`."""
    db = servers()[0].connect()
    db.execute("CREATE TABLE t (v VARCHAR(3)); INSERT INTO t VALUES ('a ')")
    found = db.pgconn.exec_params(b"SELECT v FROM t WHERE v = $1", [b"a"], [1042])
    assert found.ntuples == 1, "the row was missed"


@case
def an_old_char_column_can_be_altered_to_char():
    """K-42. This is the way out."""
    with upgraded() as db:
        db.execute("ALTER TABLE orders_folded ALTER code TYPE CHAR(3)")
        found = db.execute("SELECT code FROM orders_folded WHERE code = 'US'").fetchall()
        assert found == [("US ",)], f"it gave {found}"


@sql_case
def a_char_keeps_its_padding_in_a_row_and_in_a_choice_by_order():
    """K-55."""
    agree(
        *both("CREATE TABLE t (c CHAR(3), d CHAR(5))", "INSERT INTO t VALUES ('US', 'DE')"),
        "SELECT t::text FROM t",
        "SELECT greatest(c, d) FROM t",
        "SELECT max(coalesce(c, d)) FROM t",
        "SELECT coalesce(c, d) FROM t GROUP BY ROLLUP (1) ORDER BY 1",
        "SELECT array_agg(DISTINCT coalesce(c, d)) FROM t",
        "SELECT mode() WITHIN GROUP (ORDER BY coalesce(c, d)) FROM t",
        "SELECT r::text FROM (SELECT c, '1'::jsonb FROM t) r",
        "SELECT r::text FROM (SELECT coalesce(c, d) FROM t) r",
        "SELECT r::text FROM (SELECT ROW(c) AS r FROM t UNION ALL SELECT ROW(d) FROM t) q ORDER BY 1",
        "SELECT CASE WHEN c = 'US' THEN ROW(c) ELSE ROW(d) END::text FROM t",
        "SELECT coalesce(c, d), grouping(coalesce(c, d)) FROM t GROUP BY ROLLUP (1) ORDER BY 2",
        "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY coalesce(c, d)) FROM t",
        "SELECT array_replace(ARRAY[c, d], 'US', 'x '), array_remove(ARRAY[c, d], 'US') FROM t",
        # Values that differ only in their padding are still equal.
        "SELECT cardinality(array_agg(DISTINCT b)), count(DISTINCT r) FROM (VALUES ('a'::bpchar), ('a '::bpchar)) r (b)",
    )


@sql_case
def rows_that_differ_in_padding_are_one_distinct_value_of_json():
    """K-55."""
    agree(
        *both("CREATE TABLE t (b BPCHAR)", "INSERT INTO t VALUES ('a'), ('a ')"),
        "SELECT json_array_length(json_agg(DISTINCT r)) FROM (SELECT b FROM t) r",
    )


@sql_case
def a_bpchar_keeps_its_padding_where_its_bytes_are_compared():
    """K-55. Or else the query is refused, but only for a value that has padding."""
    silt, postgres = both("CREATE TABLE t (k INT, b BPCHAR, c CHAR(3))", "INSERT INTO t VALUES (1, 'a ', 'a'), (2, 'b', 'bcd')")
    shown = [
        "SELECT r::text FROM (SELECT ROW(b) AS r FROM {}) q GROUP BY r ORDER BY 1",
        "SELECT concat((r).f1) FROM (SELECT ROW(b) AS r FROM {}) q ORDER BY 1",
        "SELECT (SELECT ROW(k, b) AS r FROM {} ORDER BY r LIMIT 1)::text",
        "SELECT quote_literal(r) FROM (SELECT DISTINCT ROW(b) AS r FROM {}) q ORDER BY 1",
        "SELECT array_agg(DISTINCT ROW(k, c))::text FROM {}",
        "SELECT array_to_string(array_agg(DISTINCT ROW(k, c)), '|') FROM {}",
        "SELECT r::text FROM (SELECT DISTINCT ROW(ROW(c), k) AS r FROM {}) q ORDER BY 1",
        "SELECT r::text FROM (SELECT DISTINCT ROW(c, '1'::jsonb) AS r FROM {}) q ORDER BY 1",
    ]
    agree(silt, postgres, *(query.format("t") for query in shown), may_refuse=True)
    agree(
        silt,
        postgres,
        *(query.format("(SELECT * FROM t WHERE k = 2) t") for query in shown),
        "SELECT count(DISTINCT t), count(DISTINCT ROW(b)) FROM t",
        "SELECT array_agg(ROW(k::text, k) ORDER BY k)::text, count(DISTINCT ROW(c, k)) FROM t",
        "SELECT r::text FROM (SELECT DISTINCT ROW(k, c) AS r FROM t) q ORDER BY 1",
        "SELECT (r).f1 FROM (SELECT ROW(k, b) AS r FROM t) q ORDER BY r",
        "SELECT (r).f2 = 'a  ', (r).f2::text, length((r).f2) FROM (SELECT ROW(k, b) AS r FROM t) q ORDER BY (r).f2",
    )


@sql_case
def a_key_does_not_lose_its_padding():
    """K-55."""
    silt, postgres = both("CREATE TABLE t (b CHAR(3) PRIMARY KEY)", "INSERT INTO t VALUES ('a ')")
    refuses(silt, "0A000", "CREATE TABLE u (b BPCHAR PRIMARY KEY)", "ALTER TABLE t ALTER b TYPE BPCHAR")
    agree(silt, postgres, "SELECT b FROM t")


@sql_case
def a_key_that_was_computed_from_a_char_may_be_added_and_loaded():
    """S-151. Its type is `BPCHAR`, so it must first be given a length."""
    computed = "CREATE TABLE t AS SELECT coalesce(c, '?') AS c, 1 AS n FROM s"
    silt, postgres = both("CREATE TABLE s (c CHAR(3))", "INSERT INTO s VALUES ('a'), (NULL)", computed)
    refuses(silt, "0A000", "ALTER TABLE t ADD PRIMARY KEY (c)")
    agree(
        silt,
        postgres,
        "ALTER TABLE t ALTER c TYPE CHAR(3)",
        "ALTER TABLE t ADD PRIMARY KEY (c)",
        "INSERT INTO s VALUES ('b')",
        "INSERT INTO t SELECT c, 2 FROM s WHERE c IS NOT NULL ON CONFLICT (c) DO UPDATE SET n = excluded.n",
        "INSERT INTO t VALUES ('c ', 3)",
        "INSERT INTO t VALUES ('a ', 4), ('d ', 4) ON CONFLICT DO NOTHING",
        "SELECT c::text, n FROM t ORDER BY c",
    )


@sql_case
def an_array_keeps_its_padding_in_a_recursive_union():
    """K-55."""
    rounds = "WITH RECURSIVE r (a) AS ({}) SELECT a, a[1] AS first, a = '{{a,NULL}}' FROM r ORDER BY a"
    agree(
        *both("CREATE TABLE t (a BPCHAR[], s TEXT[])", """INSERT INTO t VALUES ('{"a ",NULL}', '{"a "}'), (NULL, '{a}')"""),
        rounds.format("SELECT a FROM t UNION SELECT a FROM r"),
        rounds.format("SELECT a FROM t UNION SELECT ARRAY['a   ', NULL]::bpchar[] FROM r"),
        rounds.format("SELECT a FROM t UNION SELECT a || 'b '::bpchar FROM r WHERE cardinality(a) < 4"),
        rounds.format("SELECT s FROM t UNION SELECT a FROM r"),
    )


@sql_case
def some_rare_forms_of_strings_and_arrays_have_the_answers_of_postgresql():
    """K-59."""
    answers_alike(
        """SELECT '5'::"char"::int""",
        "SELECT 'a'::char(2) IN ('a '::text, 'b')",
        "SELECT ARRAY[NULL::int[]] = ARRAY['{}'::int[]]",
        "SELECT to_char(12, '999.MI')",
        r"SELECT ('a' || chr(769)) ~ 'a\M'",
    )


@sql_case
def a_char_is_padded_for_patterns_and_keeps_its_type_in_the_catalog():
    """K-43. `pg_dump` takes a column's type from `format_type`."""
    agree(
        *both("CREATE TABLE t (c CHAR(3))", "INSERT INTO t VALUES ('US')"),
        "SELECT c LIKE 'US_', c LIKE 'US' FROM t",
        "SELECT c ~ ' $' FROM t",
        "SELECT c FROM t",
        "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 't'::regclass AND attname = 'c'",
    )


@sql_case
def a_char_from_unnest_or_from_a_cast_ignores_trailing_spaces():
    """K-44."""
    agree(
        *both("CREATE TABLE t (c CHAR(3), s TEXT, a CHAR(3)[])", "INSERT INTO t VALUES ('US', 'US ', ARRAY['US '])"),
        "SELECT u = 'US ' FROM t, unnest(a) u",
        "SELECT s::bpchar = 'US' FROM t",
        "SELECT c = ANY(ARRAY['US ']::bpchar[]) FROM t",
    )


PADDED_ROWS = "CREATE TABLE t (k INT, b BPCHAR)", "INSERT INTO t VALUES (1, 'a '), (2, 'b')"


@sql_case
def a_view_is_not_refused_for_padding_that_it_does_not_show():
    """S-150. A view is refused only where its query would be."""
    latest = "SELECT max((r).f2) AS b FROM (SELECT ROW(k, {}) AS r FROM t) q".format
    silt, postgres = both(*PADDED_ROWS, f"CREATE VIEW unsure AS {latest('b')}")
    refuses(silt, "0A000", latest("b"), "SELECT * FROM unsure")
    agree(
        silt,
        postgres,
        f"CREATE VIEW latest AS {latest('b::char(3)')}",
        "CREATE VIEW above AS SELECT b FROM latest",
        "SELECT * FROM latest",
        "SELECT * FROM above",
        "INSERT INTO t SELECT 3, b FROM latest RETURNING b",
    )


@sql_case
def a_row_of_a_view_keeps_its_padding():
    """K-55."""
    view = "CREATE VIEW {} AS SELECT r::text AS shown FROM (SELECT DISTINCT ROW(k, {}) AS r FROM t) q".format
    silt, postgres = both(*PADDED_ROWS, view("v", "b"), view("w", "b::char(3)"))
    refuses(silt, "0A000", "SELECT * FROM v ORDER BY 1")
    agree(silt, postgres, "SELECT * FROM w ORDER BY 1")


@case
def an_old_bpchar_key_takes_no_padding_until_it_has_a_length():
    """K-55. `0ea95f3a` made `padded (b BPCHAR PRIMARY KEY, n INT)`, with the keys `a` and `b`."""
    with upgraded(Path(__file__).with_name("old-0ea95f3a.tar.gz")) as db:
        refuses(db, "0A000", "INSERT INTO padded VALUES ('c ', 3)")
        db.execute("INSERT INTO padded VALUES ('d', 4); UPDATE padded SET n = 0 WHERE b = 'a '; DELETE FROM padded WHERE b = 'b '")
        db.execute("ALTER TABLE padded ALTER b TYPE CHAR(2); INSERT INTO padded VALUES ('c ', 3)")
        assert outcome(db, "SELECT * FROM padded ORDER BY b") == [("a ", 0), ("c ", 3), ("d ", 4)]


@sql_case
def a_list_of_three_kinds_of_text_keeps_its_spaces():
    """PostgreSQL makes a `name` of each value. Silt refuses a `name` beside a `CHAR`, where it would make a `CHAR` of each."""
    silt, postgres = both()
    lists = [
        "ANY (ARRAY['b'::char(2), {}, 'a '::text])",
        "coalesce(NULL::char(2), nullif({}, 'c'), 'a '::text)",
        "CASE WHEN true THEN 'a '::text WHEN false THEN {} ELSE 'b'::char(2) END",
        "greatest('a'::char(2), {}, 'a '::text)",
        "ANY (VALUES ('b'::char(2)), ({}), ('a '::text))",
        "ANY (SELECT 'b'::char(2) UNION ALL SELECT {} UNION ALL SELECT 'a '::text)",
    ]
    query = "SELECT 'a '::text = {} FROM (SELECT 'c'::name AS n) AS s".format
    refuses(silt, "0A000", *(query(form.format(name)) for form in lists[:4] for name in ("'c'::name", "n", "lower('C')::name")))
    refuses(silt, "0A000", *(query(form.format("'c'::name")) for form in lists[4:]))
    agree(silt, postgres, *(query(form.format("'c'::name::text")) for form in lists), "SELECT 'a '::name = 'a'::char(2), ARRAY['a'::name, 'b']::text")
