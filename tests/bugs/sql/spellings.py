"""Equal values with several spellings in a recursion or in grouping sets, and answers that were only listed as differences (S-124, D-140 to D-160)."""

import psycopg

from harness import case, outcome
from known import agree, both, refuses, sql_case

VALUES = """CREATE TABLE f (k INT PRIMARY KEY, v FLOAT8, j JSONB, s TEXT);
            INSERT INTO f VALUES (1, '-0', '1.0', '1.0'), (2, 0, '1', '1'), (3, 2, '{"a": [1.50, "1.0"]}', 'j'), (4, NULL, NULL, NULL),
                (5, 2, '{"a": [1.5, "1.0"]}', 'j'), (6, 4, '{"a": [1.5, "1"]}', '')"""


def recursion(value):
    """Its first round has the spellings that must be shown."""
    rounds = f"SELECT {value} FROM f WHERE k IN (1, 3) UNION SELECT {value} FROM r, f"
    return f"WITH RECURSIVE r (x) AS ({rounds}) SELECT x::text FROM r ORDER BY 1"


@sql_case
def a_recursive_union_finds_the_repeats_of_jsonb_by_value():
    """S-124."""
    silt, postgres = both(VALUES)
    agree(silt, postgres, *map(recursion, ["j", "ARRAY[j]", "ROW(s, j)", "ARRAY[ROW(j)]", "ROW(ARRAY[j], k / 3)"]))
    # A marked term must not hide a column that loses digits.
    halves = "WITH RECURSIVE r (n, x) AS (SELECT 1.0, '1'::jsonb UNION SELECT n * 0.5, x FROM r WHERE n > 0.2) SELECT sum(n)::float8 FROM r"
    agree(silt, postgres, halves, may_refuse=True)


@sql_case
def a_path_goes_through_any_member_of_a_repeated_name():
    """D-140."""
    document = """'{"a": {"b": 1, "c": 1, "d": 1}, "a": {"c": 2}, "a": {"d": null}, "a": [3], "a": 4}'"""
    calls = ["d #> '{a}'", "d #> '{a,b}'", "d #>> '{a,c}'", "d #>> '{a,d}'", "d #> '{a,0}'", "json_extract_path(d::json, 'a', 'b')", "d -> 'a' -> 'b'"]
    agree(*both(), *(f"SELECT {call} FROM (SELECT {document}::{kind} AS d) s" for call in calls for kind in ("json", "jsonb")))


@sql_case
def an_array_keeps_the_sign_of_its_zero_in_a_recursion_and_in_grouping_sets():
    """D-141."""
    sets = "SELECT x::text, grouping(x), count(*) FROM (SELECT {} AS x FROM f WHERE k <> 2) s GROUP BY ROLLUP (x) ORDER BY 1, 2"
    agree(*both(VALUES), *(query(value) for query in (recursion, sets.format) for value in ("ARRAY[v]", "ROW(v, k / 3)")))


@sql_case
def a_literal_with_a_large_exponent_is_multiplied_exactly():
    """D-143."""
    agree(*both(), "SELECT 1e-30 * 3 = 3e-30", may_refuse=True)


@sql_case
def a_product_of_extreme_constants_is_the_nearest_float():
    """D-143."""
    values = ["(1e-30 * 3)::float8", "(-1e-30 * 3 * 2)::float8", "(1e40 * 3)::float8", "1e-30 * 3 > 3e-30", "1e-30 + 1 > 1"]
    agree(*both(), *(f"SELECT {value}" for value in values))


@sql_case
def a_column_is_multiplied_exactly_by_an_extreme_literal():
    """D-143."""
    agree(*both(VALUES), "SELECT k FROM f WHERE k * 1e-30 = 3e-30", may_refuse=True)


@sql_case
def the_clock_moves_during_a_statement():
    """D-144."""
    agree(*both(), "SELECT count(DISTINCT clock_timestamp()) > 1 FROM generate_series(1, 100000)")


TIMES = """CREATE TABLE t (k INT PRIMARY KEY, at TIMESTAMPTZ DEFAULT clock_timestamp());
           INSERT INTO t (k) SELECT generate_series(1, 20000)"""


@sql_case
def the_clock_moves_in_writes_and_views():
    """D-144. The last calls it where a volatile function is refused."""
    silt, postgres = both(TIMES, "CREATE VIEW v AS SELECT clock_timestamp() FROM t")
    agree(
        silt,
        postgres,
        "SELECT count(DISTINCT at) > 1 FROM t",
        "UPDATE t SET at = clock_timestamp() WHERE at <= clock_timestamp()",
        "SELECT count(DISTINCT at) > 1 FROM t",
        "SELECT count(DISTINCT clock_timestamp) > 1, min(clock_timestamp) >= now() FROM v",
        "SELECT clock_timestamp(1)",
        "SELECT count(*) FROM v WHERE clock_timestamp <> clock_timestamp",
        "SELECT count(*) FROM t WHERE (k, at) < (0, clock_timestamp())",
        "SELECT count(*) FROM t a WHERE k % 2 IN (SELECT k % 3 FROM t WHERE k = a.k AND at < clock_timestamp())",
    )
    refuses(
        silt,
        "0A000",
        "SELECT count(clock_timestamp) FROM (SELECT clock_timestamp() FROM t WHERE (at, k) < (clock_timestamp(), 0)) s",
    )


@sql_case
def the_clock_moves_while_a_column_is_added():
    """D-144."""
    silt, postgres = both(TIMES, "ALTER TABLE t ADD COLUMN added TIMESTAMPTZ DEFAULT clock_timestamp()")
    agree(silt, postgres, "SELECT count(DISTINCT added) > 1 FROM t")


@case
def a_cast_to_name_cuts_a_text_beside_a_catalog():
    """D-145."""
    agree(*both(), "SELECT length(repeat('a', 70)::name) FROM pg_class LIMIT 1")


@sql_case
def a_cast_to_name_spares_only_the_names_of_objects():
    """D-145."""
    schema, column, key, alias, other = (letter * 70 for letter in "sckao")
    set_up = f"""CREATE SCHEMA {schema}; CREATE TABLE t ({column} INT CONSTRAINT {key} PRIMARY KEY);
                 CREATE VIEW v AS SELECT 1 AS {alias.upper()}, 2 AS "{alias.upper()}" """
    agree(
        *both(set_up),
        f"SELECT count(*) FROM pg_namespace WHERE nspname = '{schema}'::name",
        f"SELECT count(*) FROM pg_constraint WHERE conname = '{key}'::name",
        "SELECT count(*) FROM pg_attribute WHERE attname::text::name <> attname",
        f"SELECT (ARRAY['{other}', repeat('é', 40), NULL]::name[])::text, 't'::regclass::text",
    )


@sql_case
def a_group_shows_the_random_key_that_it_was_found_by():
    """D-146."""
    draw = "floor(random() * 2)"
    keys = [f"to_jsonb({draw})", f"ARRAY[{draw}]", f"ROW({draw})", f"{draw} * INTERVAL '1 day'", f"{draw}::text::bpchar"]
    groups = "SELECT {} AS x, n % 50 AS m FROM generate_series(1, 1000) n GROUP BY 1, 2"
    repeats = [f"SELECT m FROM ({groups.format(key)}) s GROUP BY m, x::text HAVING count(*) > 1" for key in keys]
    zeros = "SELECT x::text FROM (SELECT ARRAY[-floor(random())] AS x GROUP BY ROLLUP (1)) s ORDER BY 1"
    agree(*both(), *repeats, zeros)


def rounds(first, later, union="UNION"):
    terms = f"SELECT 0, {first} {union} SELECT 1, {later} FROM r WHERE n = 0"
    return f"WITH RECURSIVE r (n, x) AS ({terms}) SELECT n, x::text FROM r ORDER BY 1"


@sql_case
def a_recursion_of_json_takes_a_null_and_a_quoted_literal():
    """D-147."""
    literals = ["NULL", """'{"b":1,  "a":2}'""", "'{'"]
    queries = [rounds("'1'::jsonb", it) for it in literals] + [rounds("'1'::json", it, "UNION ALL") for it in literals]
    agree(*both(), *queries, rounds("ARRAY['1'::jsonb]", "NULL"))


@sql_case
def format_type_shows_a_modifier_that_it_cannot_interpret():
    """D-148."""
    types = "unnest(ARRAY[16, 17, 20, 23, 25, 26, 701, 1009, 1043, 1082, 1700, 2950, 3802]) o"
    agree(*both(), f"SELECT format_type(o, m) FROM {types}, unnest(ARRAY[-1, 0, 1, NULL]) m ORDER BY o, m")


@case
def a_text_of_digits_is_the_name_of_a_relation():
    """D-149."""
    silt, postgres = both('CREATE TABLE "2" (k INT)')
    values = ["'2'::text", "'2'::varchar", "'1259'::text", "'-'::text", "('1259')", "1259", "'1259'::oid", "to_regclass('2')"]
    agree(
        silt,
        postgres,
        *(f"SELECT {value}::regclass::text" for value in values),
        "SELECT to_regclass('1259')::text",
        "SELECT relname::text::regclass::text, relname::regclass::text FROM pg_class WHERE relname = '2'",
    )
    assert outcome(silt, "SELECT %s::regclass::text", ["1259"]) == [("pg_class",)]


@case
def digits_are_a_name_in_an_array_and_as_an_argument():
    """D-149."""
    agree(
        *both('CREATE TABLE "2" (k INT)'),
        "SELECT '{2}'::text[]::regclass[]::text",
        "SELECT '{1259,pg_class}'::regclass[]::text, ARRAY[1259]::regclass[]::text",
        "SELECT pg_relation_size('2'::text) IS NULL, has_table_privilege('2'::text, 'SELECT')",
        "SELECT pg_relation_size(oid) IS NULL, pg_relation_size(quote_ident(relname)) IS NULL FROM pg_class WHERE relname = '2'",
    )


@case
def rare_forms_with_jsonb_are_answered():
    """D-150."""
    row = "ROW(s::char(4), j)"
    agree(
        *both(VALUES),
        "SELECT (ARRAY[j] || j)::text FROM f ORDER BY k",
        rounds("ARRAY['1'::jsonb]", "'{2}'"),
        f"SELECT {row}::text, grouping({row}) FROM f WHERE k = 1 GROUP BY ROLLUP ({row}) ORDER BY 2",
    )


@sql_case
def a_write_with_a_with_may_compare_a_row_with_the_clock():
    """D-151. The clock is refused where it would be read twice, and `now()` is not."""
    silt, postgres = both(TIMES)
    due = "WITH due AS (SELECT k FROM t WHERE k < 4 AND (at, k) < (CLOCK, 0))"
    once, past = "WITH once AS (SELECT clock_timestamp() AS c)", "(at, k) < (CLOCK, 0)"
    update, is_same = "UPDATE t SET at = (SELECT c FROM once) WHERE k = 1", "at = (SELECT c FROM once)"
    writes = (
        f"{due} UPDATE t SET at = now() WHERE k IN (SELECT k FROM due) RETURNING (SELECT count(*) FROM due)",
        f"{due} INSERT INTO t SELECT k FROM due ON CONFLICT (k) DO UPDATE SET at = (SELECT now() FROM due LIMIT 1)",
        f"{once} {update} AND {past} RETURNING {is_same}",
        f"{once} {update} RETURNING {is_same}, {past.replace('CLOCK', 'CLOCK + make_interval(1)')}",
        f"{due} DELETE FROM t USING due WHERE due.k = t.k",
    )
    refuses(silt, "0A000", *(write.replace("CLOCK", "clock_timestamp()") for write in writes))
    agree(silt, postgres, *(write.replace("CLOCK", "now()") for write in writes))


@sql_case
def a_limit_may_read_the_clock():
    """D-152."""
    count = "sign(extract(epoch FROM clock_timestamp()))::int"
    page = f"SELECT k FROM t ORDER BY k LIMIT {count} OFFSET {count}"
    moves = f"SELECT count(DISTINCT c) > 1 FROM (SELECT clock_timestamp() AS c FROM t OFFSET {count}) s"
    agree(*both(TIMES), page, f"CREATE VIEW v AS {page}", "SELECT * FROM v", moves)


@case
def a_correlated_with_may_read_a_view_of_the_clock():
    """D-153."""
    view = "CREATE VIEW v AS SELECT k FROM t WHERE at < clock_timestamp()"
    twice = "WITH w AS (SELECT * FROM v WHERE v.k = t.k) SELECT 1 FROM w a JOIN w b USING (k)"
    agree(*both(TIMES, view), f"SELECT count(*) FROM t WHERE EXISTS ({twice})")


@sql_case
def a_negative_index_goes_through_a_repeated_name():
    """D-154."""
    silt, postgres = both()
    repeated, plain = """'{"a": [1, 2], "a": [3, 4, 5]}'""", """'{"b": 1, "b": 2, "a": [3, 4, 5]}'"""
    refuses(silt, "0A000", f"SELECT {repeated}::json #>> '{{a,-1}}'", f"SELECT json_extract_path({repeated}, 'a', '-1')")
    paths = (f"{repeated}::json #>> '{{a,1}}'", f"{repeated}::jsonb #>> '{{a,-1}}'", f"{plain}::json #>> '{{a,-1}}'")
    agree(silt, postgres, *(f"SELECT {path}" for path in paths), f"SELECT {repeated}::json -> 'a' ->> -1")


@sql_case
def a_clock_that_is_read_once_does_not_go_back():
    """D-155. Where it would be read twice, it is refused."""
    silt, postgres = both(TIMES, "CREATE VIEW v AS SELECT k, clock_timestamp() AS at FROM t")
    statements = ("UPDATE t SET at = clock_timestamp() WHERE k = 1 RETURNING {}", "SELECT count(*) FROM v WHERE {}")
    refuses(silt, "0A000", *(statement.format("(at, k) <= (clock_timestamp(), k)") for statement in statements))
    agree(silt, postgres, *(statement.format("(k, at) <= (k, clock_timestamp())") for statement in statements))


@sql_case
def a_window_sees_the_null_of_a_constant_grouping_key():
    """D-156."""
    silt, postgres = both(VALUES)
    refuses(silt, "0A000", "SELECT 'a'::text, rank() OVER (ORDER BY 'a'::text) FROM f GROUP BY ROLLUP (1) ORDER BY 1")
    agree(silt, postgres, "SELECT k, rank() OVER (ORDER BY k) FROM f GROUP BY ROLLUP (1) ORDER BY 1")


@sql_case
def a_window_finds_a_constant_grouping_key_however_it_is_written():
    """D-156."""
    silt, postgres = both(VALUES)
    refuses(
        silt,
        "0A000",
        "SELECT rank() OVER (ORDER BY 'a'::text) FROM f GROUP BY ROLLUP ('a'::text) ORDER BY 1",
        "SELECT 'a'::text, rank() OVER (ORDER BY ('a'::text)) FROM f GROUP BY ROLLUP (1) ORDER BY 1",
        "SELECT 5, count(*) OVER (PARTITION BY 5) FROM f GROUP BY ROLLUP (1) ORDER BY 1",
        "SELECT 'a'::text FROM f GROUP BY ROLLUP (1) ORDER BY rank() OVER (ORDER BY 'a'::text)",
    )
    agree(
        silt,
        postgres,
        "SELECT 'a'::text, k, rank() OVER (PARTITION BY 'a'::text ORDER BY k) FROM f GROUP BY 1, ROLLUP (2) ORDER BY 2",
        "SELECT a, rank() OVER (ORDER BY a) FROM (SELECT 'a'::text AS a FROM f GROUP BY ROLLUP (1)) s ORDER BY 1",
    )


@sql_case
def a_write_that_reads_the_clock_once_computes_only_the_rows_that_it_reads():
    """D-157."""
    silt, postgres = both(TIMES)
    shares = "WITH shares AS (SELECT k, 10 / (k - 2) AS share FROM t)"
    update = f"{shares} UPDATE t SET at = now() FROM shares s WHERE s.k = t.k AND s.k = 1 AND share < 0 AND {{}} RETURNING t.k"
    assert outcome(silt, update.format("at < clock_timestamp()")) == [(1,)]
    refuses(silt, "0A000", update.format("(at, t.k) < (clock_timestamp(), 0)"))
    agree(silt, postgres, update.format("(at, t.k) < (now(), 0)"))


@case
def a_parameter_that_is_declared_as_a_regclass_is_one():
    """D-158."""
    silt, postgres = both()
    regclass = psycopg.postgres.types["regclass"].oid
    for query in (b"SELECT x::regclass::text FROM (SELECT $1 AS x) s", b"SELECT $1::text"):
        got, right = (server.pgconn.exec_params(query, [b"1259"], [regclass]) for server in (silt, postgres))
        assert right.get_value(0, 0) == b"pg_class"
        shown = got.get_value(0, 0) if got.ntuples else got.error_message
        assert shown == b"pg_class", f"{query} gave {shown}"


@case
def a_quoted_name_may_be_chosen_beside_a_regclass():
    """D-159."""
    values = ("coalesce(to_regclass('absent'), 'pg_class')", "CASE WHEN true THEN 'pg_class' ELSE 'pg_type'::regclass END")
    agree(*both(), *(f"SELECT ({value})::text" for value in values))


@case
def the_digits_of_a_name_or_a_char_are_an_oid():
    """D-160."""
    agree(*both(), *(f"SELECT '1259'::{kind}::regclass::text" for kind in ("name", "char(4)")))


@case
def prepare_may_declare_a_regclass():
    """D-158."""
    agree(*both(), "PREPARE named (regclass) AS SELECT $1::regclass::text", "EXECUTE named ('pg_class')")


@sql_case
def digits_are_a_name_in_a_parameter_that_is_declared_as_text():
    """D-149."""
    agree(*both('CREATE TABLE "2" (k INT)'), "PREPARE digits (text) AS SELECT $1::regclass::text", "EXECUTE digits ('2')")
