"""Queries that Silt answers differently from PostgreSQL, or with an internal error (Q)."""

import functools

from harness import Cluster, Postgres, lasting, outcome, sharing_case
from planner import same

TABLES = """
CREATE TABLE p (id INT PRIMARY KEY, x INT, y INT);
INSERT INTO p VALUES (1, 3, NULL), (2, 1, 2), (3, 1, 5), (4, NULL, 1), (5, 2, 2);
CREATE TABLE q (id INT PRIMARY KEY, x INT, z INT);
INSERT INTO q VALUES (1, 2, 4), (2, NULL, 1), (4, 1, 1), (6, 2, NULL);
CREATE TABLE big (id INT PRIMARY KEY, k INT, v INT);
INSERT INTO big SELECT i, i % 100000, i % 7 FROM generate_series(1, 300000) i;
CREATE TABLE prices (id INT PRIMARY KEY, n NUMERIC, t TEXT);
INSERT INTO prices SELECT i, i * 1234.567, (i * 1234.567)::text FROM generate_series(1, 2000) i;
"""


@functools.cache
def servers():
    opened = [lasting(Cluster), lasting(Postgres)]
    connections = [server.connect(prepare_threshold=None) for server in opened]
    for connection in connections:
        connection.execute(TABLES)
    return connections


def agree(*queries, or_refused=False):
    """Each query has one right answer, in one order. With `or_refused`, a clear error will do."""
    silt, postgres = servers()
    wrong = []
    for query in queries:
        got, truth = outcome(silt, query), outcome(postgres, query)
        refused = or_refused and isinstance(got, str) and got[:2] in ("0A", "22", "42")
        if not refused and not same(got, truth):
            wrong.append(f"{query} gave {got}, not {truth}")
    assert not wrong, f"{len(wrong)} of {len(queries)}: {wrong[0]}"


@sharing_case
def the_tables_agree():
    """The control."""
    agree("SELECT * FROM p FULL JOIN q USING (id) ORDER BY id", "SELECT sum(v), count(*) FROM big", "SELECT sum(n) FROM prices")


@sharing_case
def a_grouped_subquery_that_is_joined_is_no_longer_unique():
    """Q-1."""
    pairs = "SELECT p.y, g.x AS k FROM p JOIN (SELECT x FROM q GROUP BY x) g ON p.x = g.x GROUP BY 1, 2"
    agree(
        f"SELECT k, count(*) FROM ({pairs}) s GROUP BY k, y ORDER BY 1, 2",
        f"SELECT DISTINCT k FROM ({pairs}) s ORDER BY 1",
        f"{pairs} ORDER BY 2, 1 DESC LIMIT 1",
        "SELECT DISTINCT t.y, g.z FROM p t LEFT JOIN (SELECT id AS z FROM p WHERE id = x GROUP BY id) g ON t.x = g.z ORDER BY 2 DESC, 1",
        "SELECT n, row_number() OVER (ORDER BY n) FROM (SELECT count(*) AS n FROM p GROUP BY id) s ORDER BY 1, 2 DESC",
    )


@sharing_case
def a_limit_does_not_cut_the_input_of_a_window():
    """Q-2."""
    agree(
        "SELECT k, sum(v) OVER (PARTITION BY k), sum(v) OVER () FROM big ORDER BY k LIMIT 3",
        "SELECT id, count(*) OVER (PARTITION BY id), count(*) OVER () FROM big ORDER BY id LIMIT 3",
    )


@sharing_case
def a_limit_above_a_window_is_kept():
    """Q-3."""
    agree("SELECT z FROM (SELECT y, rank() OVER (PARTITION BY y) AS z FROM p ORDER BY y DESC) w ORDER BY y, 1 LIMIT 2")


@sharing_case
def a_name_in_order_by_or_having_means_what_it_does_in_postgresql():
    """Q-4."""
    agree(
        "SELECT id AS z FROM q ORDER BY -z, 1",
        "SELECT -id AS x FROM p ORDER BY x + 0, id",
        "SELECT id, (SELECT q.id FROM q JOIN p w ON w.x = q.x ORDER BY id DESC LIMIT 1) FROM p ORDER BY 1",
        "SELECT id FROM p WHERE EXISTS (SELECT q.x AS y FROM q GROUP BY q.x HAVING y > 2) ORDER BY 1",
    )


@sharing_case
def a_correlated_with_query_is_right_or_refused():
    """Q-5."""
    agree(
        "SELECT id, (WITH w AS (SELECT p.x) SELECT count(*) FROM q WHERE x IN (SELECT x FROM w)) FROM p ORDER BY 1",
        "SELECT (SELECT count(*) FROM q WHERE t.c IS NULL) FROM (SELECT NULL AS c) t",
        or_refused=True,
    )


@sharing_case
def a_numeric_becomes_the_nearest_float():
    """Q-6."""
    agree(
        "SELECT count(*) FROM prices WHERE n::float8 <> t::float8",
        "SELECT 999999999999999.9999::float8 <= 999999999999999.99999999::float8",
    )


@sharing_case
def a_numeric_that_does_not_fit_is_exact_or_an_error():
    """Q-7."""
    agree(
        "SELECT 170141183460469231731687303715884105727 % 170141183460469231731687303715884105726",
        "SELECT 123456789012345678901234567890123456789.0 = 123456789012345678901234567890123456789.4999",
        "SELECT 10000000000000000000000000000000000001::numeric(38,0) % 0.00000000000000000000000000000000004 = 0",
        "SELECT log(1e4::numeric(9,-4))",
        or_refused=True,
    )


@sharing_case
def text_is_parsed_as_postgresql_parses_it_or_refused():
    """Q-8."""
    agree(
        "SELECT y ISNULL FROM p ORDER BY id",
        "SELECT y NOTNULL FROM p ORDER BY id",
        "SELECT 'a'\n'b'",
        "SELECT @ 2 - 7",
        "SELECT ~ 2 + 7",
        "SELECT |/ 2 + 7",
        "SELECT 'a'::text ~ 'b'::text || 'c'::text",
        "SELECT 7 OPERATOR(pg_catalog.+) 1 | 7",
        "SELECT X'41'::text",
        "SELECT 'abc'::char, 'abc'::text::\"char\"",
        "SELECT count(*) FROM p JOIN q",
        or_refused=True,
    )


@sharing_case
def values_that_are_equal_are_one_group():
    """Q-9."""
    agree(
        "SELECT count(*) FROM (VALUES (interval '1 day'), (interval '24 hours')) t(i) GROUP BY i",
        "SELECT count(*) FROM (SELECT interval '1 mon' UNION SELECT interval '30 days') t",
        "SELECT count(DISTINCT (j, 1)) FROM (VALUES ('1.0'::jsonb), ('1')) t(j)",
        "SELECT sum(x) > 0 FROM (VALUES ('inf'::float8), ('-inf')) t(x)",
        or_refused=True,
    )


@sharing_case
def rare_forms_of_distinct_are_right_or_refused():
    """Q-10."""
    agree(
        "SELECT DISTINCT ON (x) x, count(*), generate_series(1, 2) AS g FROM p GROUP BY x ORDER BY x",
        "SELECT count(*) FROM (SELECT DISTINCT 1 FROM p GROUP BY ROLLUP (1)) s",
        or_refused=True,
    )


@sharing_case
def valid_queries_meet_no_internal_error():
    """Q-11."""
    agree(
        "SELECT DISTINCT ON (x) x, id FROM p ORDER BY x, id, x",
        "SELECT p.y, (SELECT z FROM q WHERE y = z ORDER BY z, 1 LIMIT 1) FROM p ORDER BY p.id",
        "SELECT min(id) OVER (ORDER BY id >= -y) FROM p ORDER BY id",
        "SELECT k FROM (SELECT x AS k FROM p UNION ALL SELECT x::bigint FROM p) u WHERE k >= (SELECT min(z) FROM q WHERE u.k = q.z)",
        "SELECT first_value(id) OVER (ORDER BY id ROWS BETWEEN 18446744073709551615 FOLLOWING AND 18446744073709551615 FOLLOWING) FROM p",
    )
