"""Restoring what `pg_dump` wrote, and the SQL that it and other tools send."""

import subprocess
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from harness import Cluster, case, outcome
from known import agree, both, refuses, servers, sql_case
from lesser import upgraded
from storage import ALLOW, Bucket

PG = "/usr/lib/postgresql/15/bin/"


def url_of(server):
    if isinstance(server, Cluster):
        return f"postgresql://silt@{server.nodes('query')[0]['sql']}/silt"
    return f"postgresql://silt@127.0.0.1:{server.port}/postgres"


def run(program, *arguments, given=None):
    return subprocess.run([PG + program, *arguments], input=given, capture_output=True, timeout=120)


def dump(server, *options):
    done = run("pg_dump", *options, url_of(server))
    assert done.returncode == 0, f"pg_dump said {done.stderr}"
    return done.stdout


def check_restores(set_up, *queries, source=0):
    """The dump of one server, which is Silt unless `source` is 1, restores into both and gives the same answers there."""
    connections = both()
    connections[source].execute("CREATE SCHEMA d; CREATE SCHEMA e; SET search_path = d;" + set_up)
    script = dump(servers()[source], "--schema=d", "--schema=e")
    before = [outcome(connections[source], query) for query in queries]
    connections[source].execute("DROP SCHEMA d, e CASCADE")
    for server in servers():
        errors = run("psql", "-Xq", url_of(server), given=script).stderr
        connection = server.connect()
        connection.execute("SET search_path = d")
        after = [outcome(connection, query) for query in queries]
        assert (errors, after) == (b"", before), f"{before} became {after} in {type(server).__name__}, and psql said {errors[:300]}"


CUSTOMERS = """CREATE TABLE c (id INT PRIMARY KEY, name VARCHAR(9), credit NUMERIC(8, 2)); CREATE TABLE o (id INT PRIMARY KEY, c INT, n INT);
    INSERT INTO c VALUES (1, 'Ann', 2.5); INSERT INTO o VALUES (1, 1, 7);"""


@sql_case
def a_view_that_groups_by_a_key_is_restored():
    views = {
        "joined": "SELECT c.id, c.name, count(*) AS n, sum(n) AS total, avg(n)::float8 AS mean FROM c JOIN o ON o.c = c.id GROUP BY c.id",
        "starred": "SELECT c.*, max(o.n) FROM c JOIN o ON o.c = c.id GROUP BY 1",
        "twice": "SELECT x.name, y.n FROM c AS x, o AS y GROUP BY x.id, y.id",
        "rolled": "SELECT credit, n FROM c, o GROUP BY c.id, ROLLUP (n) ORDER BY n",
        "above": "SELECT name FROM joined",
    }
    created = ";".join(f"CREATE VIEW {name} AS {query}" for name, query in views.items())
    check_restores(CUSTOMERS + created, *(f"SELECT * FROM {name} ORDER BY {name}::text" for name in views))


@sql_case
def a_view_is_shown_so_that_it_needs_no_key():
    """If it depended on one, a dump would have a placeholder for it."""
    views = """CREATE VIEW needs_none AS SELECT c.id, c.name, sum(credit) FROM c GROUP BY c.id, c.name;
        CREATE VIEW needs_one AS SELECT c.name, o.id, max(n) FROM c, o GROUP BY c.id, o.id"""
    silt, _ = both(CUSTOMERS + views)
    needs = outcome(silt, "SELECT count(*) FROM pg_depend WHERE classid = 'pg_rewrite'::regclass AND refclassid = 'pg_constraint'::regclass")
    keys = [silt.execute("SELECT pg_get_viewdef(%s::regclass)", [name]).fetchone()[0].split("GROUP BY ")[1] for name in ("needs_none", "needs_one")]
    assert (needs, keys) == ([(0,)], ["c.id, c.name;", 'c.id, o.id, "c"."name";']), f"{needs} keys are needed, and they group by {keys}"


@case
def a_large_table_is_restored_with_its_key():
    with Cluster("--query-nodes", 1, "--query-memory", "1GiB") as cluster:
        connection = cluster.connect()
        connection.execute("CREATE TABLE t (k BIGINT PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 5000000)")
        script = dump(cluster)
        connection.execute("DROP TABLE t")
        errors = run("psql", "-Xq", url_of(cluster), given=script).stderr
        assert errors == b"", f"psql said {errors}"


def restore_over(set_up, *options):
    with Cluster("--query-nodes", 1) as cluster:
        connection = cluster.connect()
        connection.execute(set_up)
        done = run("pg_restore", "--clean", *options, "-d", url_of(cluster), given=dump(cluster, "-Fc"))
        assert done.returncode == 0, f"pg_restore said {done.stderr}"
        assert outcome(connection, "SELECT count(*) FROM t") == [(1,)], "the row is gone"


@case
def a_serial_column_is_restored_over_itself():
    restore_over("CREATE TABLE t (k SERIAL PRIMARY KEY); INSERT INTO t DEFAULT VALUES", "--single-transaction")


@case
def a_table_with_a_version_is_restored_over_itself():
    set_up = "CREATE TABLE t (k INT PRIMARY KEY, v INT) WITH (version_column = 'v'); INSERT INTO t VALUES (1, 1)"
    restore_over(set_up, "--if-exists", "--single-transaction")


@case
def a_row_of_no_columns_is_restored():
    restore_over("CREATE TABLE t (); INSERT INTO t DEFAULT VALUES")


@case
def a_dump_may_quote_all_names():
    with Cluster("--query-nodes", 1) as cluster:
        dump(cluster, "--quote-all-identifiers")


@sql_case
def two_sequences_of_one_name_are_restored():
    check_restores("CREATE TABLE a_b (c SERIAL, x INT); CREATE TABLE a (b_c SERIAL, x INT)", "INSERT INTO a_b (x) VALUES (1)", "INSERT INTO a (x) VALUES (1)")


@sql_case
def the_sequence_of_a_table_that_postgresql_renamed_is_restored():
    check_restores("CREATE TABLE t (k SERIAL, x INT); ALTER TABLE t RENAME TO u", "INSERT INTO u (x) VALUES (1)", source=1)


ORDERS = "CREATE TABLE orders (k INT); CREATE TABLE e.orders (k INT); INSERT INTO orders VALUES (1), (2); INSERT INTO e.orders VALUES (1);"


@sql_case
def a_wildcard_follows_its_renamed_table_into_a_dump():
    check_restores(ORDERS + "CREATE VIEW v AS SELECT d.orders.* FROM d.orders; ALTER TABLE orders RENAME TO sales", "SELECT * FROM v ORDER BY 1")


@sql_case
def a_namesake_does_not_capture_the_columns_of_a_renamed_table_in_a_dump():
    view = "CREATE VIEW v AS SELECT k FROM d.orders WHERE EXISTS (SELECT FROM e.orders WHERE e.orders.k = d.orders.k);"
    check_restores(ORDERS + view + "ALTER TABLE orders RENAME TO sales", "SELECT * FROM v ORDER BY 1")


COLUMNS_OF_T = "SELECT attname::text FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0"


@sql_case
def a_view_stays_bound_to_a_regclass():
    connections = both(f"CREATE SCHEMA s; CREATE TABLE t (a INT); CREATE TABLE s.t (x INT, y INT); CREATE VIEW v AS {COLUMNS_OF_T}")
    for step in "SET search_path = s, public", "RESET search_path", "ALTER TABLE t RENAME TO u", "CREATE TABLE t (z INT)", "ALTER TABLE u ADD b INT":
        agree(*connections, step, "SELECT * FROM v ORDER BY 1")
    agree(*connections, "DROP TABLE u", "DROP TABLE t")
    agree(*connections, "CREATE VIEW w AS SELECT true AS x", "CREATE OR REPLACE VIEW w AS SELECT 'w'::text::regclass::oid > 0 AS x", "SELECT * FROM w")
    refuses(connections[0], "0A000", "CREATE OR REPLACE VIEW w AS SELECT 'w'::regclass::oid > 0 AS x")


@sql_case
def a_dump_shows_the_present_name_of_a_regclass():
    check_restores(f"CREATE TABLE t (a INT); CREATE VIEW v AS {COLUMNS_OF_T}; ALTER TABLE t RENAME TO u; CREATE TABLE t (z INT)", "SELECT * FROM v")


@sql_case
def a_view_stays_bound_to_a_name_that_is_a_regclass_without_a_cast():
    connections = both("CREATE TABLE t (a INT); CREATE VIEW v AS SELECT pg_relation_size('t') >= 0 AS has_size; ALTER TABLE t RENAME TO u")
    agree(*connections, "SELECT * FROM v")


@case
def a_constant_separator_takes_no_more_memory_than_a_literal():
    with Cluster("--query-nodes", 1) as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE m AS SELECT g AS n, g % 1440 AS k, md5(g::text) AS s FROM generate_series(1, 200000) g")
        for separator in "','", "','::text", "(','::character varying)::text", "chr(10)":
            answer = outcome(connection, f"SELECT sum(length(x)) FROM (SELECT string_agg(s, {separator} ORDER BY n) AS x FROM m GROUP BY k) z")
            assert answer == [(6598560,)], f"with {separator}, it gave {answer}"


@case
def a_computed_separator_takes_little_memory():
    with Cluster("--query-nodes", 1) as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE m AS SELECT g AS n, g % 1440 AS k, md5(g::text) AS s FROM generate_series(1, 200000) g")
        answer = outcome(connection, "SELECT sum(length(x)) FROM (SELECT string_agg(s, repeat(',', 1) ORDER BY n) AS x FROM m GROUP BY k) z")
        assert answer == [(6598560,)], f"it gave {answer}"


ARRAYS = "CREATE TABLE a (x INT, v INT[]); INSERT INTO a VALUES (1, '{2,1}'), (2, '{3}')"


@sql_case
def a_constant_key_does_not_replace_a_literal_in_another_item():
    sets = "FROM a GROUP BY GROUPING SETS ((1::integer), (x))"
    agree(
        *both(ARRAYS),
        f"SELECT x + 1 {sets} ORDER BY 1",
        f"SELECT 1 AS k, x + 1 {sets} ORDER BY 2",
        f"SELECT 1 AS k, x + 1 {sets} ORDER BY x, 1::integer",
        "SELECT 1.5, x FROM a GROUP BY GROUPING SETS ((1.5::numeric), (x)) ORDER BY 2",
        "SELECT x * 1.5::numeric(3, 1) FROM a GROUP BY GROUPING SETS ((1.5::numeric(3, 1)), (x)) ORDER BY 1",
        f"SELECT 1::integer, x + 1, GROUPING(1::integer, x) {sets} HAVING GROUPING(1::integer) >= 0 ORDER BY GROUPING(1::integer), x",
        "SELECT 'k'::text AS k, 'k'::text || x::text, count(*) FROM a GROUP BY ROLLUP ('k'::text, x) ORDER BY count(*), 2, GROUPING('k'::text)",
        "SELECT 'k' AS k, x FROM a GROUP BY ROLLUP ('k'::text, x) ORDER BY 2",
    )


@sql_case
def a_sort_may_repeat_an_item_that_returns_a_set():
    agree(
        *both(ARRAYS),
        "SELECT unnest(a.v) AS u FROM a ORDER BY (unnest(a.v))",
        "SELECT DISTINCT x, generate_series(1, x) FROM a ORDER BY generate_series(1, x) DESC, x",
    )


@sql_case
def a_column_may_be_declared_with_the_word_array():
    """The first is what `adbc_ingest` sends for an Arrow list."""
    agree(
        *both(),
        'CREATE TABLE "public" . "t" ("a" int4 ARRAY, "b" text ARRAY)',
        "CREATE TABLE u (a numeric(5, 2) ARRAY[3] NOT NULL, b double precision ARRAY DEFAULT ARRAY[1.5], c int[] DEFAULT ARRAY[1], d text ARRAY)",
        "INSERT INTO u (a) VALUES ('{1}')",
        "SELECT * FROM u",
        "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid IN ('t'::regclass, 'u'::regclass) AND attnum > 0 ORDER BY 1",
    )


@sql_case
def rare_statements_of_drivers_and_dumps_are_understood():
    agree(
        *both(ARRAYS),
        "SET CONSTRAINTS ALL DEFERRED",
        "SET SESSION AUTHORIZATION DEFAULT",
        "ALTER TABLE a ADD w INT ARRAY",
        "SELECT (a.*::record)::text FROM a ORDER BY 1",
        "SELECT count(ctid) FROM a",
        "BEGIN; DECLARE c CURSOR FOR SELECT 1; FETCH 0 FROM c; COMMIT",
    )


@case
def a_result_says_which_column_of_a_table_it_shows():
    with Cluster("--query-nodes", 1) as cluster, cluster.connect() as connection:
        connection.execute(ARRAYS)
        assert connection.execute("SELECT v FROM a").pgresult.ftablecol(0) == 2, "the description has no column number"


@case
def an_export_says_that_a_column_has_uuids():
    with Bucket() as bucket, Cluster(*ALLOW) as cluster:
        cluster.connect().execute("COPY (SELECT gen_random_uuid() AS u) TO 's3://data/out'")
        (key,) = bucket.keys("out")
        file = pq.ParquetFile(pa.BufferReader(bucket.s3.get_object(Bucket="data", Key=key)["Body"].read()))
        assert file.schema.column(0).logical_type.type == "UUID", "the column has no logical type"


@case
def a_bind_may_not_have_more_values_than_its_statement_has_parameters():
    with Cluster("--query-nodes", 1) as cluster, cluster.connect() as connection:
        connection.execute(ARRAYS)
        connection.pgconn.prepare(b"delete", b"DELETE FROM a WHERE x = $1")
        connection.pgconn.exec_prepared(b"delete", [b"1", b"2"])
        assert outcome(connection, "SELECT count(*) FROM a") == [(2,)], "the statement ran"


@sql_case
def a_view_that_groups_by_a_key_and_an_expression_is_restored():
    """A year is an `INT` in Silt and a `NUMERIC` in PostgreSQL, where such a view therefore cannot replace a placeholder."""
    year = "extract(year FROM day)"
    views = {
        "repeated": f"SELECT id, {year} AS y FROM t GROUP BY id, {year} HAVING {year} > 0 ORDER BY {year} + 1",
        "counted": f"SELECT id, {year} AS y FROM t GROUP BY 1, 2",
        "named": f"SELECT id, {year} AS y FROM t GROUP BY id, y",
        "rolled": f"SELECT id, {year} AS y FROM t GROUP BY id, ROLLUP (2)",
        "needy": "SELECT id, length(note) AS y, day FROM t GROUP BY 1, 2",
        "hidden": "SELECT id, length(note) AS y, lower(note) AS day FROM t GROUP BY id, y, day",
    }
    table = "CREATE TABLE t (id INT PRIMARY KEY, day DATE, note TEXT); INSERT INTO t VALUES (1, '2020-01-01', 'x');"
    created = ";".join(f"CREATE VIEW {name} AS {query}" for name, query in views.items())
    check_restores(table + created, *(f"SELECT id, y::int FROM {name} ORDER BY 2" for name in views))


@sql_case
def a_view_whose_computed_key_contains_another_is_restored():
    year = "extract(year FROM day)"
    table = "CREATE TABLE t (id INT PRIMARY KEY, day DATE, n INT); INSERT INTO t VALUES (1, '2020-01-01', 2);"
    view = f"CREATE VIEW v AS SELECT id, {year} AS y, {year} + n AS later FROM t GROUP BY 1, 2, 3"
    check_restores(table + view, "SELECT id, y::int, later::int FROM v")


@sql_case
def a_view_whose_alias_is_a_column_of_a_joined_table_is_restored():
    view = "CREATE VIEW v AS SELECT c.id, lower(name) AS n FROM c JOIN o ON o.c = c.id GROUP BY c.id, n"
    check_restores(CUSTOMERS + view, "SELECT * FROM v")


DAYS = "CREATE TABLE t (id INT PRIMARY KEY, day DATE, n INT); INSERT INTO t VALUES (1, '2020-01-01', 2);"


@sql_case
def a_view_that_spells_a_computed_key_in_two_ways_is_restored():
    view = "CREATE VIEW v AS SELECT id, t.day::text::name AS y FROM t GROUP BY id, day::text::name"
    check_restores(DAYS + view, "SELECT id, y::text FROM v")


@sql_case
def a_view_whose_subquery_needs_a_key_for_an_outer_expression_is_restored():
    subquery = "SELECT n + 1 FROM t AS x GROUP BY x.id"
    check_restores(DAYS + f"CREATE VIEW v AS SELECT ({subquery}) AS later FROM t GROUP BY n + 1", "SELECT * FROM v")


@sql_case
def distinct_on_a_constant_key_may_be_sorted_by_it():
    query = "SELECT DISTINCT ON ('a'::text) k FROM t GROUP BY 'a'::text, ROLLUP (k) ORDER BY 'a'::text, k"
    agree(*both("CREATE TABLE t (k INT); INSERT INTO t VALUES (1), (2)"), query)


@case
def a_role_cannot_pin_a_table_in_a_schema_that_it_may_not_use():
    with Cluster("--query-nodes", 1) as cluster:
        connection = cluster.connect()
        connection.execute("CREATE SCHEMA closed; CREATE TABLE closed.t (k INT); CREATE ROLE guest; GRANT CREATE ON SCHEMA public TO guest")
        connection.execute("SET ROLE guest")
        outcome(connection, "CREATE VIEW pin AS SELECT 'closed.t'::regclass AS t")
        connection.execute("RESET ROLE")
        assert outcome(connection, "DROP TABLE closed.t") == "DROP TABLE", "the guest's view keeps the table from being dropped"


@sql_case
def distinct_on_may_ask_whether_a_constant_key_is_grouped():
    query = "SELECT DISTINCT ON (grouping('a'::text)) grouping('a'::text) FROM t GROUP BY ROLLUP ('a'::text, k)"
    agree(*both("CREATE TABLE t (k INT); INSERT INTO t VALUES (1), (2)"), f"SELECT * FROM ({query}) AS q ORDER BY 1")


@sql_case
def a_view_that_needs_a_key_is_restored_where_its_types_differ():
    view = "CREATE VIEW v AS SELECT c.name, sum(n)::text::name AS total FROM c JOIN o ON o.c = c.id GROUP BY c.id"
    check_restores(CUSTOMERS + view, "SELECT name, total::text FROM v")


@sql_case
def a_whole_row_of_a_renamed_table_with_a_namesake_is_restored():
    set_up = """CREATE TABLE d.t (k INT); CREATE TABLE e.t (k INT); INSERT INTO d.t VALUES (1); INSERT INTO e.t VALUES (1);
        CREATE VIEW v AS SELECT to_jsonb(t)::text AS whole FROM d.t WHERE d.t.k IN (SELECT k FROM e.t); ALTER TABLE d.t RENAME TO u"""
    check_restores(set_up, "SELECT * FROM v")


@sql_case
def a_view_is_refused_a_reading_of_one_that_names_it_as_a_regclass():
    """PostgreSQL lets two views depend on each other in this way."""
    silt, _ = both("CREATE VIEW v AS SELECT 1 AS a; CREATE VIEW w AS SELECT 2 AS a, 'v'::regclass AS name")
    got = [outcome(silt, it) for it in ("CREATE OR REPLACE VIEW v AS SELECT a FROM w", "SELECT * FROM v")]
    assert got == ["42P16", [(1,)]], f"replacing it and reading it gave {got}"


@case
def one_repeated_key_among_many_rows_is_found():
    with Cluster("--query-nodes", 1, "--set", "txn.working_bytes=8MiB") as cluster:
        connection = cluster.connect()
        connection.execute("CREATE TABLE t (k BIGINT, n INT); INSERT INTO t SELECT generate_series(1, 300000); INSERT INTO t VALUES (123456, 1)")
        got = [outcome(connection, it) for it in ("ALTER TABLE t ADD PRIMARY KEY (k)", "DELETE FROM t WHERE n = 1", "ALTER TABLE t ADD PRIMARY KEY (k)")]
        assert got == ["23505", "DELETE 1", "ALTER TABLE"], f"adding the key with and without the repeat gave {got}"


@sql_case
def a_view_is_refused_a_regclass_that_it_cannot_be_bound_to():
    silt, postgres = both("CREATE TABLE t (k SERIAL PRIMARY KEY); CREATE TEMP TABLE mine (k INT)")
    view = "CREATE OR REPLACE VIEW v AS SELECT {}::text AS name".format
    refuses(silt, "0A000", *(view(f"'{name}'::regclass") for name in ("t_pkey", "t_k_seq", "mine")), view("pg_relation_size('t_pkey')"))
    for name in ("'t_pkey'::text::regclass", "'pg_class'::regclass", "'information_schema.tables'::regclass", "'1259'::regclass"):
        agree(silt, postgres, view(name), "SELECT * FROM v")


@case
def an_old_view_that_is_not_bound_to_a_regclass_is_refused_until_it_is_made_again():
    """`0ea95f3a` made the table `t`, and the view `sized` as below."""
    with upgraded(Path(__file__).parents[1] / "sql/old-0ea95f3a.tar.gz") as db:
        refuses(db, "55000", "SELECT * FROM sized")
        db.execute("CREATE OR REPLACE VIEW sized AS SELECT pg_relation_size('t') >= 0 AS has_size; ALTER TABLE t RENAME TO u")
        assert outcome(db, "SELECT * FROM sized") == [(True,)]


@sql_case
def views_of_years_and_of_sums_of_bigints_are_restored_through_a_key():
    """Their items have PostgreSQL's types, so L-196 and L-200 do not touch them."""
    years = "CREATE VIEW years AS SELECT id, extract(year FROM t.day) AS y FROM t GROUP BY id, extract(year FROM day)"
    sums = "CREATE VIEW sums AS SELECT c.name, sum(n::bigint) AS total FROM c JOIN o ON o.c = c.id GROUP BY c.id"
    check_restores(f"{DAYS}{CUSTOMERS}{years}; {sums}", "SELECT * FROM years", "SELECT * FROM sums")


@sql_case
def a_view_of_postgresql_replaces_its_placeholder_whatever_its_types():
    views = """CREATE VIEW v AS SELECT c.name, sum(n)::text::name AS total, pg_typeof(c.id) AS ty FROM c JOIN o ON o.c = c.id GROUP BY c.id;
        CREATE VIEW above AS SELECT name, total::text, ty::text FROM v"""
    check_restores(CUSTOMERS + views, "SELECT * FROM above", source=1)


@sql_case
def whole_rows_are_restored_from_postgresql():
    view = "CREATE VIEW v AS SELECT row_to_json(x)::text AS j, x::text AS t, x IS NULL AS n, ROW(x, 1)::text AS r FROM (SELECT id, name FROM c) x"
    check_restores(CUSTOMERS + view, "SELECT * FROM v", source=1)
