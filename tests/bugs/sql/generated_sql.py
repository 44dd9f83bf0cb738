"""Forms that dumps, drivers and generators of queries write."""

import time

import psycopg
from psycopg.types.string import StrDumper

from harness import Cluster, case, outcome
from known import agree, both, refuses, sql_case


@case
def a_text_parameter_is_appended_to_an_array():
    """JDBC's `setString` declares a type, and so does this dumper."""
    with Cluster() as cluster:
        c = cluster.connect()
        c.adapters.register_dumper(str, StrDumper)
        c.execute("CREATE TABLE t (id int PRIMARY KEY, tags text[]); INSERT INTO t VALUES (1, '{}'), (2, '{}')")
        append = "UPDATE t SET tags = tags || %s WHERE id = %s RETURNING tags"
        seen = [outcome(c, append, ("red", 1)), outcome(c, append, ("{a,b}", 2))]
        assert seen == [[(["red"],)], [(["{a,b}"],)]], f"it gave {seen}"


@case
def a_uuid_is_joined_to_a_text():
    with Cluster() as cluster:
        seen = outcome(cluster.connect(), "SELECT 'user:' || '00000000-0000-0000-0000-000000000003'::uuid")
        assert seen == [("user:00000000-0000-0000-0000-000000000003",)], f"it gave {seen}"


@case
def a_qualified_cast_gives_a_parameter_its_type():
    """asyncpg's `copy_from_query` sends this for each argument, and then refuses to send an integer as a text."""
    with Cluster() as cluster:
        c = cluster.connect()
        c.pgconn.prepare(b"s", b'SELECT quote_literal($1::"pg_catalog"."int4"::text), $2::pg_catalog.date')
        described = c.pgconn.describe_prepared(b"s")
        assert described.nparams == 2
        types = [described.param_type(index) for index in range(2)]
        assert types == [23, 1082], f"they are described as {types}"


@case
def a_copy_with_a_slow_default_times_out():
    with Cluster() as cluster:
        c = cluster.connect()
        c.execute("CREATE TABLE t (id int, v text DEFAULT md5(repeat(random()::text, 100000)))")
        c.execute("SET statement_timeout = 500")
        began, state = time.monotonic(), None
        try:
            with c.cursor().copy("COPY t (id) FROM STDIN") as copy:
                copy.write("1\n" * 4000)
        except psycopg.Error as error:
            state = error.sqlstate
        took = time.monotonic() - began
        assert state == "57014" and took < 8, f"it ended with {state} after {took:.0f} s"


@sql_case
def a_whole_row_may_be_written_as_a_cast_of_its_wildcard():
    agree(*both("CREATE TABLE a (x INT); INSERT INTO a VALUES (1)"), "SELECT to_json(a.*::record)::text FROM a")


@sql_case
def a_type_may_be_quoted_or_be_an_array_by_its_inner_name():
    agree(*both("CREATE TABLE a (x INT)"), """SELECT 1::"int4", '{1}'::"pg_catalog"."_int4" """)


JOINED = "CREATE TABLE a (k INT NOT NULL); INSERT INTO a VALUES (1), (2), (3); CREATE TABLE b (k INT); INSERT INTO b VALUES (0), (1), (2), (6)"


@sql_case
def distinct_is_kept_over_groups_of_an_outer_join_with_a_distinct_side():
    query = "SELECT DISTINCT x.k FROM b {} (SELECT DISTINCT k FROM a) x ON b.k {} x.k GROUP BY x.k, b.k ORDER BY 1"
    agree(*both(JOINED), query.format("LEFT JOIN", "="), query.format("JOIN", "<"))


@sql_case
def a_window_may_repeat_a_key_that_another_sorts_by():
    frame = "ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"
    query = "SELECT sum(k) OVER (PARTITION BY k, {0}) AS x, sum(k) OVER (PARTITION BY k ORDER BY {0} {1}) AS y FROM a ORDER BY 1"
    agree(*both(JOINED), *(query.format(key, frame) for key in ("k", "a.k", "k % 2")))


@case
def unnest_in_from_may_give_whole_rows():
    agree(
        *both("CREATE TABLE u (k INT PRIMARY KEY, v INT); INSERT INTO u VALUES (2, 2), (5, 5)"),
        "SELECT count(*) FROM unnest((SELECT array_agg(u) FROM u)) i",
        "SELECT i::text FROM unnest((SELECT array_agg(u) FROM u)) i ORDER BY 1",
        "SELECT k FROM u WHERE u IN (SELECT i FROM unnest((SELECT array_agg(u) FROM u)) i) ORDER BY 1",
    )


@sql_case
def the_text_of_a_view_can_be_run_after_its_table_has_moved():
    set_up = "CREATE SCHEMA z", "CREATE TABLE q (k INT PRIMARY KEY)", "CREATE VIEW v AS SELECT public.q.k FROM q"
    for client in reversed(both(*set_up, "ALTER TABLE q SET SCHEMA z", "SET search_path = ''")):
        [(text,)] = outcome(client, "SELECT pg_get_viewdef('public.v')")
        found = outcome(client, f"CREATE VIEW public.restored AS {text}")
        assert found == "CREATE VIEW", f"{text} gave {found}"


@sql_case
def the_text_of_a_subquery_is_not_joined_to_bytes_as_digits():
    for client in reversed(both("CREATE TABLE f (k INT PRIMARY KEY, g TEXT, b BYTEA); INSERT INTO f VALUES (1, 'cd', 'a')")):
        found = outcome(client, "UPDATE f SET b = b || (SELECT max(g) FROM f) RETURNING b")
        assert found in ("42804", "0A000"), f"it gave {found}"
        assert outcome(client, "UPDATE f SET b = b || (SELECT convert_to(max(g), 'UTF8') FROM f) RETURNING b") == [(b"acd",)]


@case
def distinct_on_may_have_a_window_over_a_constant_grouping_key():
    rank = "rank() OVER (ORDER BY 'all'::text)"
    agree(
        *both("CREATE TABLE f (k INT PRIMARY KEY); INSERT INTO f VALUES (1)"),
        f"SELECT DISTINCT ON ({rank}) 'all'::text FROM f GROUP BY ROLLUP (1) ORDER BY {rank}",
    )


NAMESAKES = "CREATE TABLE a (k INT); INSERT INTO a VALUES (1), (2), (3); CREATE TABLE b (k INT); INSERT INTO b VALUES (1), (2), (6); CREATE TABLE c (k INT); INSERT INTO c VALUES (1), (2)"


@sql_case
def a_position_in_distinct_on_is_not_taken_for_an_outer_column():
    agree(
        *both(NAMESAKES),
        "SELECT k FROM a WHERE k IN (SELECT DISTINCT ON (1) b.k AS k FROM b JOIN c ON b.k = c.k) ORDER BY 1",
        "SELECT k, (SELECT count(*) FROM (SELECT DISTINCT ON (1) b.k AS k FROM b, c) z) FROM a ORDER BY 1",
        "SELECT k FROM a WHERE k IN (SELECT DISTINCT ON (1) b.k AS k FROM b JOIN c ON b.k = c.k ORDER BY 1) ORDER BY 1",
    )


@sql_case
def a_cast_of_a_key_of_grouping_sets_is_matched_as_in_postgresql():
    silt, postgres = both("CREATE TABLE g (i INT, n BIGINT, t TEXT, at TIMESTAMP); INSERT INTO g VALUES (5, 5, 'ab', '2020-01-02 03:00')")
    rolled = "SELECT {0} AS a, {1} AS b FROM g GROUP BY ROLLUP ({0}, {1}) ORDER BY 1, 2".format
    refuses(
        silt,
        "0A000",
        *(rolled(*keys) for keys in (("n", "n::bigint"), ("t", "t::text"), ("at::timestamp", "at"), ("i::numeric", "i"))),
        "SELECT i::bigint AS c, coalesce(i, 0::bigint) FROM g GROUP BY GROUPING SETS ((i, i::bigint), (i)) ORDER BY 1",
    )
    agree(
        silt,
        postgres,
        *(rolled(*keys) for keys in (("at::date", "at"), ("n::text", "n"), ("i::bigint", "n"), ("left(t, 1)", "t"))),
        "SELECT n, c FROM (SELECT n, n::bigint AS c FROM g) s GROUP BY ROLLUP (n, c) ORDER BY 1, 2",
    )


SIGNED_TABLES = "CREATE TABLE a (k INT); INSERT INTO a VALUES (1), (2), (3); CREATE TABLE b (k INT); INSERT INTO b VALUES (1), (2), (6); CREATE TABLE c (k INT); INSERT INTO c VALUES (1), (2)"


@sql_case
def distinct_on_may_have_a_column_with_and_without_a_plus():
    agree(
        *both(SIGNED_TABLES),
        "SELECT k FROM a WHERE k IN (SELECT p FROM (SELECT DISTINCT ON (1, 2) b.k AS k, +b.k AS k FROM b, c) z(p)) ORDER BY 1",
        "SELECT * FROM (SELECT DISTINCT ON (b.k, +b.k) b.k FROM b) z ORDER BY 1",
    )


ROLLED_TABLES = "CREATE TABLE a (k INT); INSERT INTO a VALUES (1), (2), (3); CREATE TABLE b (k INT); INSERT INTO b VALUES (1), (2), (6); CREATE TABLE c (k INT); INSERT INTO c VALUES (1), (2)"


@sql_case
def a_column_with_a_plus_is_a_grouping_key_of_its_own():
    silt, postgres = both(ROLLED_TABLES)
    rolled = "SELECT * FROM (SELECT k, {0}k AS x FROM b GROUP BY ROLLUP ({1})) z ORDER BY 1, 2".format
    refuses(silt, "0A000", rolled("+", "k, +k"), rolled("+", "1, 2"))
    agree(silt, postgres, rolled("-", "k, -k"), rolled("+", "k"))


@sql_case
def a_column_in_parentheses_is_a_grouping_key_of_its_own_by_position():
    agree(
        *both(ROLLED_TABLES),
        "SELECT * FROM (SELECT k, (k) AS x FROM b GROUP BY ROLLUP (1, 2)) z ORDER BY 1, 2",
        "SELECT * FROM (SELECT k + 1 AS w, (b.k) + 1 AS x FROM b GROUP BY ROLLUP (1, 2)) z ORDER BY 1, 2",
        "SELECT * FROM (SELECT k, k AS x FROM b FULL JOIN b c USING (k) GROUP BY ROLLUP (1, 2)) z ORDER BY 1, 2",
    )
