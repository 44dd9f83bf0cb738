"""Names in a view that come to mean other columns (X), and calls that see more than their own row (W)."""

import subprocess
from pathlib import Path

from dumps import PG
from harness import Cluster, case, outcome, sharing_case
from lesser import upgraded
from rewrites import ADD_OK, BREAK_W, NUMBERS, owner_under_a_view
from writes import cluster, failed, on_both, sessions

#


def read_after(setup, held_back, blind_change, view):
    """The role holds a change back while it makes a blind one, and while `silt` then makes a view above both."""
    admin, client = owner_under_a_view("ok", setup)
    [(role,)] = client.execute("SELECT current_user")
    client.execute(f"BEGIN; {held_back}")
    admin.execute(f"SET ROLE {role}; {BREAK_W}; {blind_change}")
    admin.execute("RESET ROLE")
    admin.execute(f"CREATE VIEW top AS {view}; GRANT SELECT ON top TO {role}")
    return [outcome(client, "COMMIT"), outcome(client, "SELECT * FROM top")]


@case
def a_replacement_takes_away_no_column_that_a_view_has_gained_meanwhile():
    found = read_after(
        "CREATE VIEW middle AS SELECT * FROM w",
        "CREATE OR REPLACE VIEW middle AS SELECT 1.5 AS x",
        "CREATE OR REPLACE VIEW w AS SELECT 1.5 AS x, 'own' AS secret",
        "SELECT (SELECT secret FROM middle) AS shown FROM secrets",
    )
    assert found == ["40001", [("own",)]], f"it gave {found}"


@case
def a_natural_join_passes_on_no_column_that_its_other_side_has_lost_meanwhile():
    other_side = "CREATE VIEW other AS SELECT 1 AS a, true AS ok FROM w"
    found = read_after(
        f'{other_side}; CREATE VIEW middle AS SELECT * FROM t AS "as altered" NATURAL JOIN other',
        ADD_OK,
        "CREATE OR REPLACE VIEW other AS SELECT 1 AS a",
        "SELECT secret FROM secrets WHERE EXISTS (SELECT 1 FROM middle WHERE ok)",
    )
    assert found == ["40001", []], f"it gave {found}"


@sharing_case
def two_tables_under_one_view_can_gain_columns_at_once():
    """This guards the fixes against refusing too much."""

    def check(server):
        view = "CREATE VIEW v AS WITH pairs AS (SELECT t.n, u.m FROM t JOIN u ON t.id = u.id) SELECT * FROM pairs"
        first, second = sessions(server, f"{NUMBERS}; CREATE TABLE u (id INT, m INT); {view}; CREATE VIEW top AS TABLE v")
        first.execute("BEGIN; ALTER TABLE t ADD c INT")
        second.execute("ALTER TABLE u ADD d INT")
        assert (found := outcome(first, "COMMIT")) == "COMMIT", f"it gave {found}"

    on_both(check)


# W-135


@sharing_case
def a_value_or_a_default_has_no_aggregate_and_no_window():
    def check(server):
        [client] = sessions(server, NUMBERS, count=1)
        for call, state in [("count(*)", "42803"), ("length(json_agg(1)::text)", "42803"), ("row_number() OVER ()", "42P20")]:
            for statement in [
                f"INSERT INTO t VALUES (3, {call}), (4, {call})",
                f"UPDATE t SET n = 1 WHERE id = 1 RETURNING {call}",
                f"CREATE TABLE u (n INT DEFAULT {call})",
                f"ALTER TABLE t ADD c INT DEFAULT {call}",
                f"ALTER TABLE t ALTER n SET DEFAULT {call}",
            ]:
                assert (found := outcome(client, statement)) == state, f"{statement} gave {found}"
        count = "(SELECT count(*) FROM t)"
        found = outcome(client, f"INSERT INTO t VALUES (3, {count} + cardinality(ARRAY(SELECT max(id) FROM t))) RETURNING n")
        assert found == [(3,)], f"it gave {found}"

    on_both(check)


# W-136


@sharing_case
def execute_takes_one_list_of_arguments():
    def check(server):
        [client] = sessions(server, f"{NUMBERS}; PREPARE p (INT) AS INSERT INTO t VALUES ($1)", count=1)
        for rest in ["(3), (4)", "(5) LIMIT 0", "(6) UNION SELECT 7"]:
            assert (found := outcome(client, f"EXECUTE p {rest}")) == "42601", f"{rest} gave {found}"
        assert not failed(found := outcome(client, "EXECUTE p ((length(')') + (7))) -- )")), f"it gave {found}"

    on_both(check)


#


def secrets_through(middle, *statements, reader="SELECT secret FROM v"):
    """The `ok` of the view of `silt` is the secret's own, unless the role's view `middle` comes to have one."""
    _, client = owner_under_a_view("EXISTS (SELECT 1 FROM middle WHERE ok)", middle)
    for statement in statements:
        assert (found := outcome(client, statement)) in ["2BP01", "42P16"] or not failed(found)
    return outcome(client, reader)


def diamond(lowest):
    """Views are listed by their names. The one that a caller puts on top reads both `u` and `second`."""
    views = f"CREATE VIEW {lowest} AS SELECT * FROM u; CREATE VIEW second AS SELECT * FROM {lowest}"
    return f"CREATE TABLE u AS SELECT 1 AS a, true AS ok; {views}"


@case
def a_view_is_checked_only_once_all_under_it_have_been_rewritten():
    middle = 'CREATE VIEW middle AS SELECT * FROM (SELECT * FROM u AS "as altered" NATURAL JOIN second) s (x, y)'
    found = [secrets_through(f"{diamond(lowest)}; {middle}", "ALTER TABLE u RENAME ok TO b") for lowest in "az"]
    assert found == [[], []], f"the view gave {found}"


@sharing_case
def a_table_can_be_altered_under_a_view_that_reads_it_through_two_others_too():
    def check(server):
        for lowest in "az":
            middle = "CREATE VIEW middle AS SELECT second.* FROM u JOIN second ON u.a = second.a"
            [client] = sessions(server, f"{diamond(lowest)}; {middle}", count=1)
            for statement in ["ALTER TABLE u ADD c INT", "ALTER TABLE u RENAME ok TO b"]:
                assert not failed(found := outcome(client, statement)), f"{statement} gave {found}"
            assert (found := outcome(client, "SELECT middle.ok, * FROM middle")) == [(True, 1, True)], f"it gave {found}"
            assert not failed(found := outcome(client, f"DROP VIEW {lowest}, middle CASCADE")), f"the drop gave {found}"

    on_both(check)


@case
def a_reader_that_names_tableoid_gives_a_view_no_more_columns():
    shifted = "SELECT * FROM (SELECT * FROM pg_namespace, (SELECT true AS ok) last) s (a, b, c, d, e)"
    reader = "SELECT secret FROM v, pg_namespace WHERE tableoid > 0"
    found = secrets_through(f"CREATE VIEW middle AS {shifted}", reader=reader)
    assert found == [], f"the view gave {found}"


@sharing_case
def a_query_and_its_view_may_each_name_tableoid_or_not():
    def check(server):
        views = "CREATE VIEW named AS SELECT tableoid AS t FROM pg_namespace; CREATE VIEW plain AS SELECT * FROM pg_namespace"
        [client] = sessions(server, views, count=1)
        for query, width in [
            ("SELECT * FROM plain, named", 5),
            ("SELECT * FROM named, pg_namespace", 5),
            ("SELECT plain.*, n.tableoid FROM plain, pg_namespace n", 5),
        ]:
            found = outcome(client, f"{query} LIMIT 1")
            assert len(found[0]) == width, f"{query} gave {found}"

    on_both(check)


@sharing_case
def a_column_of_a_view_is_found_by_the_name_that_it_shows():
    def check(server):
        view = "CREATE VIEW v AS SELECT * FROM (SELECT 1 AS n, 2 AS n) s (first)"
        [client] = sessions(server, view, count=1)
        found = outcome(client, "SELECT (SELECT n FROM v) FROM (SELECT 3 AS n) other")
        assert found == [(2,)], f"it gave {found}"

    on_both(check)


@sharing_case
def a_column_that_could_not_be_found_takes_over_no_name():
    """The planner tells namesakes apart by a suffix, which a client is not shown. The view of `silt` must not change its mind."""
    suffixed = '"ok\x1f1"'
    table = f"CREATE TABLE u AS SELECT 1 AS a; ALTER TABLE u ADD {suffixed} BOOLEAN DEFAULT true"
    for middle, change in [
        (
            "CREATE VIEW middle AS SELECT * FROM (SELECT 1 AS ok, true AS ok) s (x)",
            "CREATE OR REPLACE VIEW middle AS SELECT 1 AS x, true AS ok",
        ),
        (f'{table}; CREATE VIEW middle AS SELECT * FROM u "as altered"', f"ALTER TABLE u RENAME {suffixed} TO ok"),
    ]:
        admin, client = sessions(cluster(), "CREATE TABLE secrets AS SELECT 's' AS secret, false AS ok")
        client.execute(middle)
        admin.execute("CREATE VIEW v AS SELECT secret FROM secrets WHERE EXISTS (SELECT 1 FROM middle WHERE ok)")
        before = outcome(client, "SELECT * FROM v")
        outcome(client, change)
        assert (after := outcome(client, "SELECT * FROM v")) == before, f"the view gave {before}, and then {after}"


#


@sharing_case
def a_column_may_be_called_top():
    def check(server):
        [client] = sessions(server, "CREATE TABLE top AS SELECT 1 AS top", count=1)
        assert not failed(found := outcome(client, "CREATE VIEW v AS SELECT top FROM top")), f"it gave {found}"
        for query in ["SELECT top FROM v", "SELECT DISTINCT top.top FROM top", "SELECT top * 1 top FROM v top"]:
            assert (found := outcome(client, query)) == [(1,)], f"{query} gave {found}"

    on_both(check)


#


def assert_keeps_its_meaning(subqueries, changes=(("DROP a", "2BP01"), ("RENAME a TO z", "ALTER TABLE"))):
    """Each subquery is in a view of `secrets`, whose `a` and `c` it must not come to read, nor cease to."""
    tables = "CREATE TABLE secrets AS SELECT 2 AS a, 2 AS c, ARRAY[2] AS list; CREATE TABLE u AS SELECT 3 AS a, ARRAY[3] AS list"
    tables += "; CREATE TABLE t AS SELECT 1 AS a, 1 AS b, ARRAY[1] AS list"

    def check(server):
        for subquery in subqueries:
            [client] = sessions(server, f"{tables}; CREATE VIEW v AS SELECT ({subquery}) AS n FROM secrets s", count=1)
            assert not failed(before := outcome(client, "SELECT * FROM v"))
            for change, expected in changes:
                found = [outcome(client, f"ALTER TABLE t {change}"), outcome(client, "SELECT * FROM v")]
                assert found == [expected, before], f"{change} under {subquery} gave {found}, after {before}"

    on_both(check)


@sharing_case
def a_name_in_a_join_condition_is_not_hidden_by_a_table_outside_that_join():
    join = "(SELECT 1) i JOIN (SELECT 2) j ON"
    lists = [f"{join} a = 1, u", f"u, {join} a = 1", f"{join} EXISTS (SELECT 1 WHERE a = 1) JOIN u ON true"]
    assert_keeps_its_meaning([f"SELECT (SELECT count(*) FROM {items}) FROM t" for items in lists])


@sharing_case
def a_name_in_a_join_condition_is_hidden_by_a_table_of_that_join():
    """This guards the fix against refusing too much."""
    lists = ["(SELECT 1) i, u JOIN (SELECT 2) j ON a = 3", "(SELECT 1) i JOIN (SELECT 2) j ON true, u WHERE a = 3"]
    assert_keeps_its_meaning([f"SELECT (SELECT count(*) FROM {items}) FROM t" for items in lists], [("DROP a", "ALTER TABLE")])


@sharing_case
def a_sort_key_after_parentheses_keeps_its_meaning():
    nearest = "(SELECT n FROM (VALUES (1), (2)) numbers (n), t) ORDER BY abs(n - {}) LIMIT 1"
    assert_keeps_its_meaning([nearest.format("a")])
    assert_keeps_its_meaning([nearest.format("c")], [("ADD c INT DEFAULT 1", "ALTER TABLE")])


@case
def a_name_that_the_alias_of_a_join_has_taken_away_hides_no_other():
    join = "(u s CROSS JOIN (SELECT 1 AS one) i) j"
    assert_keeps_its_meaning([f"SELECT (SELECT s.a FROM {join}) FROM t s", f"SELECT (SELECT a FROM {join} (p)) FROM t"])


@sharing_case
def an_item_of_an_array_keeps_its_table():
    changes = [("DROP list", "2BP01"), ("RENAME list TO z", "ALTER TABLE")]
    assert_keeps_its_meaning(["SELECT (SELECT s.list[1] FROM u) FROM t s"], changes)


#


@sharing_case
def a_wildcard_in_parentheses_lists_columns():
    def check(server):
        setup = "CREATE TABLE t AS SELECT 1 AS a, 2 AS b; CREATE VIEW v AS SELECT DISTINCT (t.*) FROM t"
        [client] = sessions(server, setup, count=1)
        for query, rows in [
            ("SELECT DISTINCT(t.*) FROM t, generate_series(1, 2)", [(1, 2)]),
            ("SELECT 0, ((t.*)) AS unused FROM t", [(0, 1, 2)]),
            ("SELECT (SELECT a FROM (SELECT (t.*) FROM t) s) FROM (SELECT 3 AS a) other", [(1,)]),
            ("SELECT b FROM v", [(2,)]),
            ("SELECT count(DISTINCT (t.*)), max((t.*)::text) FROM t", [(1, "(1,2)")]),
        ]:
            assert (found := outcome(client, query)) == rows, f"{query} gave {found}"

    on_both(check)


#


@sharing_case
def a_wildcard_in_parentheses_lists_columns_in_a_row_and_in_returning():
    def check(server):
        setup = "CREATE TABLE t (a INT PRIMARY KEY, b INT); CREATE VIEW v AS SELECT ROW((t.*))::text FROM t"
        [client] = sessions(server, setup, count=1)
        for statement, expected in [
            ("INSERT INTO t VALUES (1, 2), (3, 4) RETURNING (t.*)", [(1, 2), (3, 4)]),
            ("UPDATE t SET b = 5 WHERE a = 3 RETURNING 0, ((t.*))", [(0, 3, 5)]),
            ("DELETE FROM t WHERE a = 3 RETURNING (t.*) AS unused", [(3, 5)]),
            ("SELECT ROW((t.*))::text, ((t.*), 0)::text, ROW(t, (t))::text FROM t", [("(1,2)", "(1,2,0)", '("(1,2)","(1,2)")')]),
            ("ALTER TABLE t ADD c INT", "ALTER TABLE"),
            ("SELECT * FROM v", [("(1,2)",)]),
        ]:
            assert (found := outcome(client, statement)) == expected, f"{statement} gave {found}"

    on_both(check)


#


@sharing_case
def a_name_is_not_hidden_by_the_side_that_a_semi_join_leaves_out():
    """PostgreSQL has no such joins, so there is no control."""
    tables = "CREATE TABLE secrets AS SELECT 2 AS a; CREATE TABLE u AS SELECT 3 AS a; CREATE TABLE t AS SELECT 1 AS a, 1 AS b"
    for join in ["(SELECT 1) i LEFT SEMI JOIN u ON true", "u RIGHT ANTI JOIN (SELECT 1) i ON false"]:
        view = f"CREATE VIEW v AS SELECT (SELECT (SELECT a FROM {join}) FROM t) AS n FROM secrets"
        [client] = sessions(cluster(), f"{tables}; {view}", count=1)
        for change, expected in [("DROP a", "2BP01"), ("RENAME a TO z", "ALTER TABLE"), ("DROP b", "ALTER TABLE")]:
            found = [outcome(client, f"ALTER TABLE t {change}"), outcome(client, "SELECT * FROM v")]
            assert found == [expected, [(1,)]], f"{change} under {join} gave {found}"


#


@sharing_case
def a_sort_key_that_stays_outside_its_parentheses_keeps_its_meaning():
    """PostgreSQL refuses these queries, so there is no control."""
    tables = "CREATE TABLE secrets AS SELECT 2 AS a; CREATE TABLE u AS SELECT 3 AS a; CREATE TABLE t AS SELECT 1 AS a, 1 AS b"
    numbers = "SELECT n FROM (VALUES (1), (2), (3)) numbers (n)"
    for subquery in [
        f"SELECT (({numbers}, u LIMIT 5) ORDER BY abs(n - a) LIMIT 1) FROM t",
        f"SELECT (({numbers}, u ORDER BY n) ORDER BY abs(n - a) LIMIT 1) FROM t",
    ]:
        [client] = sessions(cluster(), f"{tables}; CREATE VIEW v AS SELECT ({subquery}) AS n FROM secrets", count=1)
        for change, expected in [("DROP a", "2BP01"), ("RENAME a TO z", "ALTER TABLE"), ("DROP b", "ALTER TABLE")]:
            found = [outcome(client, f"ALTER TABLE t {change}"), outcome(client, "SELECT * FROM v")]
            assert found == [expected, [(1,)]], f"{change} under {subquery} gave {found}"


#


@sharing_case
def a_sort_key_after_parentheses_sees_the_with_queries_inside_them():
    def check(server):
        [client] = sessions(server, "CREATE TABLE t AS SELECT 2 AS a", count=1)
        inner = "WITH t AS (SELECT 1 AS a) SELECT n FROM (VALUES (1), (2)) numbers (n)"
        recursive = "WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t WHERE n < 3) SELECT n FROM t"
        for query in [
            f"({inner}) ORDER BY abs(n - (SELECT a FROM t)) LIMIT 1",
            f"(({inner} LIMIT 1)) ORDER BY abs(n - (SELECT a FROM t))",
            f"({recursive} UNION SELECT 4) ORDER BY n LIMIT 1",
            f"SELECT * FROM (({inner} ORDER BY n) LIMIT 1) first",
        ]:
            found = [outcome(client, query), outcome(client, f"CREATE OR REPLACE VIEW v AS {query}"), outcome(client, "TABLE v")]
            assert found == [[(1,)], "CREATE VIEW", [(1,)]], f"{query} gave {found}"

    on_both(check)


#


@sharing_case
def unnest_in_from_lists_the_columns_of_a_tables_rows():
    def check(server):
        [client] = sessions(server, "CREATE TABLE t AS SELECT 1 AS a, 2 AS b", count=1)
        found = outcome(client, "SELECT * FROM unnest((SELECT array_agg(t) FROM t)) items")
        assert found in ([(1, 2)], "0A000"), f"it gave {found}"

    on_both(check)


@sharing_case
def unnest_in_from_lists_the_columns_of_a_views_rows():
    def check(server):
        [client] = sessions(server, "CREATE VIEW v AS SELECT 1 AS a, 2 AS b", count=1)
        found = outcome(client, "SELECT * FROM unnest((SELECT array_agg(v) FROM v)) items")
        assert found in ([(1, 2)], "0A000"), f"it gave {found}"

    on_both(check)


#


def assert_may_change(query, change):
    def check(server):
        [client] = sessions(server, f"CREATE TABLE t AS SELECT 1 AS a, 2 AS b; CREATE VIEW v AS {query}", count=1)
        assert (found := outcome(client, f"ALTER TABLE t {change}")) == "ALTER TABLE", f"it gave {found}"

    on_both(check)


@case
def a_column_that_is_unused_under_an_aliased_join_can_be_dropped():
    assert_may_change("SELECT b FROM (t CROSS JOIN (SELECT 1 AS one) i) j", "DROP a")


@case
def a_column_can_be_added_with_the_name_of_a_row_that_a_view_reads():
    assert_may_change("SELECT (SELECT to_json(s) FROM t) AS shown FROM (SELECT 1 AS one) s", "ADD s INT")


@case
def a_column_whose_name_a_view_has_only_as_an_alias_can_be_dropped():
    assert_may_change("SELECT DISTINCT ON (a) b AS a FROM t", "DROP a")


#


@case
def an_old_view_with_a_wildcard_in_parentheses_is_restored_as_it_was():
    """`ca3d9625` made the views. The page of the bug has their queries."""
    read = lambda db: [outcome(db, f"SELECT * FROM {view} ORDER BY 1") for view in ("whole", "complete")]
    url = lambda db: f"postgresql://silt@{db.info.host}:{db.info.port}/silt"
    with Cluster("--query-nodes", 1) as target, upgraded(Path(__file__).with_name("old-wildcards.tar.gz")) as old:
        assert (before := read(old)) == [[("(1,2)",), ("(2,)",)], [(1,), (2,)]]
        dump = subprocess.run([PG + "pg_dump", url(old)], capture_output=True, check=True).stdout
        subprocess.run([PG + "psql", "-Xq", url(new := target.connect())], input=dump, capture_output=True, check=True)
        assert (after := read(new)) == before, f"the views gave {before}, and once restored {after}"


#


@sharing_case
def the_source_of_an_insert_may_be_sorted_after_its_parentheses():
    def check(server):
        [client] = sessions(server, "CREATE TABLE t (a INT PRIMARY KEY)", count=1)
        found = outcome(client, "INSERT INTO t (WITH w (a) AS (VALUES (1), (2)) SELECT a FROM w) ORDER BY a DESC LIMIT 1 RETURNING a")
        assert found == [(2,)], f"it gave {found}"

    on_both(check)


@case
def the_fields_of_a_row_may_be_in_parentheses():
    def check(server):
        [client] = sessions(server, "CREATE TABLE t AS SELECT 1 AS a, 2 AS b", count=1)
        assert (found := outcome(client, "SELECT ((t).*) FROM t")) == [(1, 2)], f"it gave {found}"

    on_both(check)
