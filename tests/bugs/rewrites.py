"""Rewritten tables, and tables as the transaction that has changed them sees them (W)."""

from harness import case, outcome
from writes import cluster, exchange, failed, message, on_both, parse_bind_execute, refused, sessions

#

PADDED = """CREATE TABLE t (id INT PRIMARY KEY, b BPCHAR, bs BPCHAR[], c CHAR(3), n INT);
            INSERT INTO t VALUES (1, 'b  ', '{"b "}', 'c', 0)"""


@case
def a_bpchar_keeps_its_spaces_when_its_table_is_written_again():
    def check(server):
        for change in ["ALTER TABLE t ADD s SERIAL", "INSERT INTO t (id) VALUES (2); UPDATE t SET n = 1"]:
            [client] = sessions(server, PADDED, count=1)
            client.execute(change)
            found = outcome(client, "SELECT concat(b, bs, c) FROM t WHERE id = 1")
            assert found == [('b  {"b "}c  ',)], f"{found} after {change}"

    on_both(check)


@case
def a_bpchar_leaves_the_other_types_of_a_changed_table_alone():
    def check(server):
        for columns in ["", "ALTER TABLE t ADD j JSONB"]:
            [client] = sessions(server, f"{PADDED}; {columns}", count=1)
            client.execute("BEGIN; INSERT INTO t (id, c) VALUES (2, 'c')")
            found = outcome(client, "SELECT count(*) FROM t WHERE c = 'c ' AND (b = 'b ' OR b IS NULL)")
            assert found == [(2,)], f"it gave {found}"

    on_both(check)


# W-91


@case
def a_view_means_the_same_after_its_table_is_rewritten():
    def check(server):
        for view, alteration in [
            ("SELECT id, name FROM t GROUP BY id", "DROP CONSTRAINT t_pkey"),
            ("SELECT id, name FROM t GROUP BY id", "DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (code)"),
            ("SELECT count(*) FROM t WHERE name = 'a'", "ALTER name TYPE CHAR(3)"),
            ("SELECT count(*) FROM t WHERE code = 'c '", "ALTER code TYPE TEXT"),
            ("SELECT count(*) FROM t WHERE code LIKE 'c_'", "ALTER code TYPE CHAR(3)"),
        ]:
            table = "CREATE TABLE t (id INT PRIMARY KEY, name TEXT, code CHAR(2)); INSERT INTO t VALUES (1, 'a ', 'c')"
            [client] = sessions(server, f"{table}; CREATE VIEW v AS {view}", count=1)
            before = outcome(client, "SELECT * FROM v")
            outcome(client, f"ALTER TABLE t {alteration}")
            after = outcome(client, "SELECT * FROM v")
            assert after == before, f"{view} gave {before}, and {after} after {alteration}"

    on_both(check)


@case
def a_table_can_be_rewritten_under_views_that_do_not_mind():
    """This guards the fix against refusing too much."""

    def check(server):
        table = "CREATE TABLE t (id INT PRIMARY KEY, name TEXT); INSERT INTO t VALUES (1, 'a'); CREATE VIEW whole AS SELECT * FROM t"
        views = "ALTER TABLE t ADD note TEXT; CREATE VIEW v AS SELECT id, name FROM t GROUP BY id"
        [client] = sessions(server, f"{table}; {views}", count=1)
        for statement in [
            "ALTER TABLE t ALTER note TYPE CHAR(3)",
            "ALTER TABLE t ADD s SERIAL",
            "DROP VIEW v; ALTER TABLE t DROP CONSTRAINT t_pkey",
            "ALTER TABLE t ADD PRIMARY KEY (name)",
        ]:
            assert not refused(outcome(client, statement)), f"{statement} was refused"
            assert outcome(client, "SELECT * FROM whole") == [(1, "a")], f"the view changed after {statement}"

    on_both(check)


# W-92


@case
def a_repeatable_read_write_reads_no_rows_from_before_a_rewrite():
    """It would read nulls in a column that has never had one."""
    tables = "CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1); CREATE TABLE u (n INT)"
    for statement in ["INSERT INTO u SELECT s FROM t", "UPDATE t SET id = id"]:
        client, other = sessions(cluster(), tables)
        client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO u VALUES (0)")
        other.execute("ALTER TABLE t ADD s SERIAL")
        found = outcome(client, statement)
        assert found == "40001", f"{statement} gave {found}"


# W-93


@case
def an_empty_string_commits_the_pipeline_before_it():
    def check(server):
        client, other = sessions(server, "CREATE TABLE t (id INT PRIMARY KEY)")
        assert not exchange(client, [*parse_bind_execute("INSERT INTO t VALUES (1)"), message(b"Q", b"-- ping\0")])
        assert outcome(other, "SELECT id FROM t") == [(1,)], "the session is idle, but its row has not been committed"

    on_both(check)


# W-94 and W-95

NUMBERS = "CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0), (2, 0)"


@case
def a_write_has_windows_only_in_its_subqueries():
    def check(server):
        [client] = sessions(server, NUMBERS, count=1)
        for statement in [
            "UPDATE t SET n = row_number() OVER (ORDER BY id)",
            "UPDATE t SET n = 1 RETURNING count(*) OVER ()",
            "INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = count(*) OVER ()",
            "MERGE INTO t USING t AS s ON t.id = s.id WHEN MATCHED THEN UPDATE SET n = count(*) OVER ()",
        ]:
            assert (found := outcome(client, statement)) == "42P20", f"{statement} gave {found}"
        window = "(SELECT count(*) OVER () FROM t LIMIT 1)"
        found = outcome(client, f"UPDATE t SET n = {window} WHERE id = 1 RETURNING n, {window}")
        assert found == [(2, 2)], f"it gave {found}"

    on_both(check)


@case
def an_update_may_say_only():
    def check(server):
        [client] = sessions(server, NUMBERS, count=1)
        statements = ["UPDATE ONLY t SET n = 1 WHERE id = 1", "DELETE FROM ONLY t USING ONLY t AS s WHERE t.id = s.n"]
        found = [outcome(client, statement) for statement in statements]
        assert found == ["UPDATE 1", "DELETE 1"], f"it gave {found}"

    on_both(check)


#

# `w` can be planned only while `base` has a decimal place.
BREAK_W, MEND_W = (f"CREATE OR REPLACE VIEW base AS SELECT 1::numeric(3, {places}) AS x" for places in (0, 1))


def secrets_after(condition, *statements):
    """The view hides the secret behind its own column `ok`. The role owns the other relations that it reads."""
    admin, client = sessions(cluster(), "CREATE TABLE secrets (secret TEXT, ok BOOLEAN); INSERT INTO secrets VALUES ('s', false)")
    [(name,)] = admin.execute("SELECT current_schema()")
    admin.execute(f"CREATE ROLE {name}; GRANT ALL ON SCHEMA {name} TO {name}")
    client.execute(f"SET ROLE {name}")
    client.execute(f"CREATE TABLE t AS SELECT 1 AS a; {MEND_W}; CREATE VIEW w AS SELECT lag(x, 1, '1.5') OVER () AS x FROM base")
    admin.execute(f"CREATE VIEW v AS SELECT secret FROM secrets WHERE {condition}; GRANT SELECT ON v TO {name}")
    assert outcome(client, "SELECT * FROM v") == []
    for statement in statements:
        assert (found := outcome(client, statement)) == "2BP01" or not failed(found)
    return outcome(client, "SELECT * FROM v")


@case
def a_new_column_takes_over_no_name_in_a_view_that_cannot_be_planned():
    uses_both = "EXISTS (SELECT 1 FROM t, w WHERE ok)"
    add, replace = "ALTER TABLE t ADD ok BOOLEAN DEFAULT true", "CREATE OR REPLACE VIEW w AS SELECT 1.5 AS x, true AS ok"
    found = [
        secrets_after(f"{uses_both} AND DATE '01/02/2020' > '2000-01-01'", "SET DateStyle = 'ISO, DMY'", add, "RESET DateStyle"),
        secrets_after(uses_both, BREAK_W, add, MEND_W),
        secrets_after(uses_both, BREAK_W, replace, MEND_W),
    ]
    assert found == [[], [], []], f"the view gave {found}"


# W-96


@case
def a_deep_view_that_cannot_be_planned_fails_soon():
    """Each level doubled the time that it took."""
    chain = "".join(f"CREATE VIEW d{level + 1} AS SELECT x FROM d{level};" for level in range(64))
    [client] = sessions(cluster(), f"CREATE VIEW d0 AS SELECT 1 AS x; {chain}", count=1)
    client.execute("SET statement_timeout = '30s'")
    assert (found := outcome(client, "SELECT x FROM d64")) == "54001", f"it gave {found}"
