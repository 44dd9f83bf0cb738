"""Dumps that `pg_dump` makes, and the SQL that they need."""

import subprocess

from harness import Cluster, case, outcome
from known import agree, both, sql_case

PG = "/usr/lib/postgresql/15/bin/"


def restored(setup, *queries):
    """Dumps a cluster after `setup`, and restores that into a new one. Returns psql's errors, and the answers before and after."""
    with Cluster("--query-nodes", 1) as source:
        connection = source.connect()
        connection.execute(setup)
        url = f"postgresql://silt@{source.nodes('query')[0]['sql']}/silt"
        dump = subprocess.run([PG + "pg_dump", url], capture_output=True, text=True, check=True).stdout
        before = [outcome(connection, query) for query in queries]
    with Cluster("--query-nodes", 1) as target:
        url = f"postgresql://silt@{target.nodes('query')[0]['sql']}/silt"
        errors = subprocess.run([PG + "psql", "-Xq", url], input=dump, capture_output=True, text=True).stderr
        connection = target.connect()
        return errors, before, [outcome(connection, query) for query in queries]


def check(setup, *queries):
    errors, before, after = restored(setup, *queries)
    errors = "".join(line for line in errors.splitlines(keepends=True) if not line.startswith("NOTICE:  a read of "))
    assert (errors, after) == ("", before), f"the original gave {before}, and the restored cluster {after}. psql said: {errors[:300]}"


TABLE = "CREATE TABLE t (k INT PRIMARY KEY, top INT); INSERT INTO t VALUES (1, 5), (2, 6);"


@case
def a_view_keeps_its_condition_after_an_alias_that_other_dialects_reserve():
    aliases = "settings", "top", "start", "cluster", "format", "sort"
    views = ";".join(f"CREATE VIEW v_{alias} AS SELECT k FROM t {alias} WHERE k = 1" for alias in aliases)
    check(TABLE + views, *(f"SELECT * FROM v_{alias} ORDER BY 1" for alias in aliases))


@case
def a_view_that_only_silts_grammar_reads_is_restored():
    check(
        TABLE + "CREATE VIEW a AS SELECT top FROM t; CREATE VIEW b AS SELECT k FROM t WHERE k IN ((SELECT 1), 2)",
        "SELECT * FROM a ORDER BY 1",
        "SELECT * FROM b ORDER BY 1",
    )


@case
def a_wildcard_finds_a_table_that_is_named_with_its_schema():
    with Cluster("--query-nodes", 1) as cluster:
        connection = cluster.connect()
        connection.execute("CREATE SCHEMA shop; CREATE TABLE shop.items (k INT); CREATE TABLE orders (k INT)")
        connection.execute("INSERT INTO shop.items VALUES (1); INSERT INTO orders VALUES (1)")
        assert outcome(connection, "SELECT orders.* FROM orders") == [(1,)]
        for query in (
            "SELECT items.* FROM shop.items",
            "SELECT orders.* FROM public.orders",
            "SELECT orders.* FROM public.orders JOIN shop.items USING (k)",
            "SELECT public.orders.* FROM orders",
            "SELECT orders.* FROM silt.public.orders",
        ):
            answer = outcome(connection, query)
            assert answer == [(1,)], f"{query} gave {answer}"


@case
def a_table_with_a_version_column_is_restored():
    check(
        """CREATE TABLE feed (k INT PRIMARY KEY, v BIGINT, note TEXT) WITH (version_column = 'v');
        CREATE TABLE plain (k INT PRIMARY KEY); INSERT INTO feed VALUES (1, 5, 'new'); INSERT INTO plain VALUES (1)""",
        "INSERT INTO feed VALUES (1, 4, 'late')",
        "SELECT * FROM feed",
        "SELECT * FROM plain",
    )


@case
def a_table_that_is_ordered_by_a_quoted_name_is_restored():
    check(
        """CREATE TABLE t (k INT PRIMARY KEY, "createdAt" DATE) WITH (order_by = '"createdAt"'); INSERT INTO t VALUES (1, '2020-01-01')""",
        "SELECT * FROM t",
    )


@case
def a_default_of_minus_zero_is_restored():
    check("CREATE TABLE t (k INT, f FLOAT8 DEFAULT '-0')", "INSERT INTO t (k) VALUES (1) RETURNING f::text")


@case
def a_qualifier_with_another_schema_is_refused():
    with Cluster("--query-nodes", 1) as cluster:
        connection = cluster.connect()
        connection.execute("CREATE SCHEMA shop; CREATE TABLE shop.t (k INT); CREATE TABLE t (k INT); INSERT INTO t VALUES (1)")
        answers = [outcome(connection, f"SELECT shop.t.{item} FROM t") for item in "k*"]
        assert answers == ["42P01"] * 2, f"shop.t is not in FROM, and the queries gave {answers}"


@sql_case
def a_qualifier_means_the_table_of_its_own_schema_in_queries_and_writes():
    tables = "CREATE SCHEMA shop; CREATE TABLE shop.t (k INT PRIMARY KEY, n INT); CREATE TABLE t (k INT PRIMARY KEY, n INT)"
    statements = (
        "SELECT {}.t.k FROM t ORDER BY {}.t.n",
        "SELECT {}.t.k FROM t WHERE EXISTS (SELECT FROM shop.t)",
        "SELECT (SELECT {}.t.k) FROM t",
        "SELECT {}.t.k FROM t AS t",
        "UPDATE t SET n = {}.t.n + 1 RETURNING n",
        "DELETE FROM t WHERE k = 0 RETURNING {}.t.k",
        "INSERT INTO t VALUES (1) ON CONFLICT (k) DO UPDATE SET n = {}.t.n",
        "MERGE INTO shop.t USING (SELECT * FROM t) s ON {}.t.k = s.k WHEN MATCHED THEN UPDATE SET n = s.n",
        "CREATE OR REPLACE VIEW v AS SELECT {}.t.k FROM t",
    )
    agree(
        *both(tables, "INSERT INTO t VALUES (1, 1); INSERT INTO shop.t VALUES (1, 5)", "CREATE TEMP TABLE mine (k INT)"),
        *(statement.replace("{}", schema) for statement in statements for schema in ("shop", "public")),
        "SELECT pg_temp.mine.k FROM mine",
        "SELECT pg_catalog.pg_class.relname::text FROM pg_class WHERE relname = 'mine'",
    )
