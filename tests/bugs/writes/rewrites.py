"""Rewritten tables, and tables as the transaction that has changed them sees them (W)."""

import threading

from harness import case, outcome, sharing_case
from writes import cluster, copy_in, exchange, failed, in_parallel, message, on_both, parse_bind_execute, refused, sessions

#

PADDED = """CREATE TABLE t (id INT PRIMARY KEY, b BPCHAR, bs BPCHAR[], c CHAR(3), n INT);
            INSERT INTO t VALUES (1, 'b  ', '{"b "}', 'c', 0)"""


@sharing_case
def a_bpchar_keeps_its_spaces_when_its_table_is_written_again():
    def check(server):
        for change in ["ALTER TABLE t ADD s SERIAL", "INSERT INTO t (id) VALUES (2); UPDATE t SET n = 1"]:
            [client] = sessions(server, PADDED, count=1)
            client.execute(change)
            found = outcome(client, "SELECT concat(b, bs, c) FROM t WHERE id = 1")
            assert found == [('b  {"b "}c  ',)], f"{found} after {change}"

    on_both(check)


@sharing_case
def a_bpchar_leaves_the_other_types_of_a_changed_table_alone():
    def check(server):
        for columns in ["", "ALTER TABLE t ADD j JSONB"]:
            [client] = sessions(server, f"{PADDED}; {columns}", count=1)
            client.execute("BEGIN; INSERT INTO t (id, c) VALUES (2, 'c')")
            found = outcome(client, "SELECT count(*) FROM t WHERE c = 'c ' AND (b = 'b ' OR b IS NULL)")
            assert found == [(2,)], f"it gave {found}"

    on_both(check)


# W-91


@sharing_case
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


@sharing_case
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


@sharing_case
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


@sharing_case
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


@sharing_case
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


def owner_under_a_view(condition, setup=""):
    """The view hides the secret behind its own column `ok`. The role owns the other relations that it reads."""
    admin, client = sessions(cluster(), "CREATE TABLE secrets (secret TEXT, ok BOOLEAN); INSERT INTO secrets VALUES ('s', false)")
    [(name,)] = admin.execute("SELECT current_schema()")
    admin.execute(f"CREATE ROLE {name}; GRANT ALL ON SCHEMA {name} TO {name}")
    client.execute(f"SET ROLE {name}")
    client.execute(f"CREATE TABLE t AS SELECT 1 AS a; {MEND_W}; CREATE VIEW w AS SELECT (ARRAY[x] || '{{1.5}}')[1] AS x FROM base")
    client.execute(setup)
    admin.execute(f"CREATE VIEW v AS SELECT secret FROM secrets WHERE {condition}; GRANT SELECT ON v TO {name}")
    assert outcome(client, "SELECT * FROM v") == []
    return admin, client


def secrets_after(condition, *statements, setup=""):
    _, client = owner_under_a_view(condition, setup)
    for statement in statements:
        assert (found := outcome(client, statement)) == "2BP01" or not failed(found)
    return outcome(client, "SELECT * FROM v")


@case
def a_new_column_takes_over_no_name_in_a_view_that_cannot_be_planned():
    _, client = owner_under_a_view("false")
    assert outcome(client, BREAK_W) == "CREATE VIEW" and outcome(client, "SELECT * FROM w") == "0A000"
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


#

READS_T, ADD_OK = "EXISTS (SELECT 1 FROM t WHERE ok)", "ALTER TABLE t ADD ok BOOLEAN DEFAULT true"


@case
def a_view_does_not_read_the_rows_that_a_statement_has_written():
    admin, client = owner_under_a_view(READS_T)
    admin.execute(f"GRANT CREATE ON SCHEMA public TO {client.execute('SELECT current_user').fetchone()[0]}")
    client.execute('ALTER TABLE t SET SCHEMA public; ALTER TABLE public.t RENAME TO "written rows"; CREATE TABLE u (ok BOOLEAN)')
    found = outcome(client, "INSERT INTO u VALUES (true) RETURNING (SELECT secret FROM v)")
    assert found == [(None,)], f"the view gave {found}"


#


@case
def a_first_column_takes_over_no_name():
    found = secrets_after(READS_T, "ALTER TABLE t DROP a", ADD_OK)
    assert found == [], f"the view gave {found}"


@case
def a_new_column_takes_over_no_qualified_name():
    found = secrets_after("EXISTS (SELECT 1 FROM t AS secrets WHERE secrets.ok)", ADD_OK)
    assert found == [], f"the view gave {found}"


#


@case
def a_view_that_cannot_be_planned_passes_on_no_new_column():
    """The alias is the one that marks a table as already rewritten."""
    passes_on = 'CREATE VIEW middle AS SELECT * FROM t AS "as altered", w'
    found = secrets_after("EXISTS (SELECT 1 FROM middle WHERE ok)", BREAK_W, ADD_OK, MEND_W, setup=passes_on)
    assert found == [], f"the view gave {found}"


@case
def a_view_that_is_made_meanwhile_stops_a_blind_replacement():
    admin, client = owner_under_a_view("ok", setup='CREATE VIEW middle AS SELECT * FROM w AS "as altered"')
    client.execute(f"BEGIN; {BREAK_W}; CREATE OR REPLACE VIEW w AS SELECT 1.5 AS x, true AS ok")
    admin.execute("CREATE OR REPLACE VIEW v AS SELECT secret FROM secrets WHERE EXISTS (SELECT 1 FROM middle WHERE ok)")
    found = [outcome(client, "COMMIT"), outcome(client, "SELECT * FROM v")]
    assert found == ["40001", []], f"it gave {found}"


#


@case
def a_blind_change_stops_a_view_that_has_yet_to_commit():
    for middle, changes in [
        ("SELECT * FROM w", [BREAK_W, "CREATE OR REPLACE VIEW w AS SELECT 1.5 AS x, true AS ok"]),
        ('SELECT * FROM t AS "as altered", w', [BREAK_W, ADD_OK, MEND_W]),
    ]:
        admin, client = owner_under_a_view("ok", setup=f"CREATE VIEW middle AS {middle}")
        admin.execute("BEGIN; CREATE OR REPLACE VIEW v AS SELECT secret FROM secrets WHERE EXISTS (SELECT 1 FROM middle WHERE ok)")
        for change in changes:
            client.execute(change)
        found = [outcome(admin, "COMMIT"), outcome(client, "SELECT * FROM v")]
        assert found == ["40001", []], f"over {middle}, it gave {found}"


#

BLIND_CHANGE = f"{BREAK_W}; CREATE OR REPLACE VIEW w AS SELECT 1.5 AS x, true AS ok"


@case
def a_blind_change_stops_a_replacement_under_another_roles_view():
    setup = "CREATE VIEW low AS SELECT * FROM w AS \"as altered\"; CREATE VIEW middle AS SELECT 1.5 AS x"
    admin, client = owner_under_a_view("EXISTS (SELECT 1 FROM middle WHERE ok)", setup)
    client.execute("BEGIN; CREATE OR REPLACE VIEW middle AS SELECT * FROM low")
    admin.execute(f"SET ROLE {client.execute('SELECT current_user').fetchone()[0]}; {BLIND_CHANGE}")
    found = [outcome(client, "COMMIT"), outcome(client, "SELECT * FROM v")]
    assert found == ["40001", []], f"it gave {found}"


@case
def a_view_that_gets_another_owner_stops_a_blind_change():
    view = "CREATE VIEW top AS SELECT secret FROM secrets WHERE EXISTS (SELECT 1 FROM w WHERE ok)"
    for takeover in [f"DROP VIEW top; {view}", "ALTER VIEW top OWNER TO silt"]:
        admin, client = owner_under_a_view("ok", view)
        client.execute(f"BEGIN; {BLIND_CHANGE}")
        admin.execute(takeover)
        found = [outcome(client, "COMMIT"), outcome(admin, "SELECT * FROM top")]
        assert found == ["40001", []], f"after {takeover}, it gave {found}"


# W-105


@sharing_case
def a_string_with_a_syntax_error_commits_nothing():
    def check(server):
        [client] = sessions(server, "CREATE TABLE t (id INT PRIMARY KEY)", count=1)
        for rest in ["COMMIT; SELEC 1", "END; SELECT 1; SELECT 1 +", "COMMIT; UPDATE t SET"]:
            found = [outcome(client, f"BEGIN; INSERT INTO t VALUES (1); {rest}"), outcome(client, "SELECT * FROM t")]
            assert found == ["42601", []], f"{rest} gave {found}"
        found = [outcome(client, "INSERT INTO t VALUES (1); COMMIT; SELECT nothing_here"), outcome(client, "SELECT * FROM t")]
        assert found == ["42703", [(1,)]], f"another error gave {found}"

    on_both(check)


@case
def a_mistake_in_a_grant_after_a_commit_commits_nothing():
    def check(server):
        [client] = sessions(server, "CREATE TABLE t (id INT PRIMARY KEY)", count=1)
        mistakes = """GRANT SELECT t; GRANT SELECT ON absent TO; REVOKE ALL ON SCHEMA absent FROM r r; CREATE ROLE r LOGIN 1
            DROP OWNED BY absent r; COPY t FROM STDIN (; COPY (SELECT 1 +) TO STDOUT; LOCK t IN ACCESS SHARE MODE t; LOCK t IN MODE
            PREPARE p AS SELECT 1 +; DECLARE c CURSOR FOR SELECT 1 +; EXECUTE p (1 +); CREATE SEQUENCE s START; DROP SCHEMA s s
            COMMENT ON TABLE t 'x'; ALTER TABLE t RENAME TO"""
        for mistake in mistakes.replace("\n", ";").split(";"):
            found = [outcome(client, f"INSERT INTO t VALUES (1); COMMIT; {mistake}"), outcome(client, "SELECT * FROM t")]
            assert found == ["42601", []], f"{mistake} gave {found}"
        # Names are looked up only in their turn.
        sound = """CREATE ROLE w105; CREATE SCHEMA w105; CREATE TABLE w105.u (id INT); GRANT SELECT ON w105.u TO w105, CURRENT_USER;
            GRANT USAGE ON SCHEMA w105 TO w105; REVOKE ALL ON ALL TABLES IN SCHEMA w105 FROM w105; LOCK w105.u IN ACCESS SHARE MODE;
            LOCK w105.u IN SHARE ROW EXCLUSIVE MODE NOWAIT; PREPARE p AS SELECT $1::int; EXECUTE p (1); DECLARE c CURSOR FOR TABLE t;
            REASSIGN OWNED BY w105 TO CURRENT_USER; DROP OWNED BY w105; DROP ROLE w105; DROP SCHEMA w105 CASCADE"""
        assert not failed(found := outcome(client, f"BEGIN; COMMIT; {sound}")), f"a sound string gave {found}"
        found = [outcome(client, "INSERT INTO t VALUES (1); COMMIT; GRANT SELECT ON absent TO PUBLIC"), outcome(client, "TABLE t")]
        assert found == ["42P01", [(1,)]], f"another error gave {found}"

    on_both(check)


# W-106


@sharing_case
def a_key_that_is_given_twice_returns_each_of_its_rows():
    [client] = sessions(cluster(), "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)", count=1)
    found = [
        outcome(client, "INSERT INTO t VALUES (1, 1, 1), (1, 2, 2) RETURNING a, b"),
        outcome(client, "INSERT INTO t VALUES (1, 3, 3), (1, 4, 4) ON CONFLICT (id) DO UPDATE SET a = EXCLUDED.a RETURNING a, b"),
        outcome(client, "SELECT a, b FROM t"),
    ]
    assert found == [[(1, 1), (2, 2)], [(3, 2), (4, 2)], [(4, 2)]], f"it gave {found}"


# W-107, W-108


def check_default(column, alterations, expected):
    def check(server):
        [client] = sessions(server, f"CREATE TABLE t (id INT PRIMARY KEY, c {column})", count=1)
        for alteration in alterations:
            assert (found := outcome(client, f"ALTER TABLE t {alteration}")) == "ALTER TABLE", f"{alteration} gave {found}"
        found = outcome(client, "INSERT INTO t (id) VALUES (1) RETURNING concat(c)")
        assert found == [(expected,)], f"{alterations} gave {found}"

    on_both(check)


@sharing_case
def a_default_is_set_after_the_other_alterations():
    check_default("INT DEFAULT 5", ["ALTER c SET DEFAULT 1, ALTER c DROP DEFAULT"], "1")
    check_default("VARCHAR(2)", ["ALTER c SET DEFAULT 'long', ALTER c TYPE VARCHAR(4)"], "long")


@sharing_case
def a_retyped_default_gains_no_padding():
    check_default("CHAR(3) DEFAULT 'a'", ["ALTER c TYPE BPCHAR"], "a")


@sharing_case
def a_retyped_default_keeps_the_spaces_that_were_written():
    check_default("TEXT DEFAULT 'a '", ["ALTER c TYPE CHAR(3)", "ALTER c TYPE TEXT"], "a ")
    check_default("CHAR(3) DEFAULT 'a '", ["ALTER c TYPE BPCHAR"], "a ")
    check_default("CHAR(3) DEFAULT 'a '", ["ALTER c TYPE TEXT"], "a")
    check_default("CHAR(3) DEFAULT 'a '", ["ALTER c TYPE TEXT", "ALTER c TYPE BPCHAR"], "a ")
    check_default("CHAR(3) DEFAULT 'a '::text", ["ALTER c TYPE TEXT"], "a ")
    check_default("CHAR(3) DEFAULT 'a'::char(2)", ["ALTER c TYPE BPCHAR"], "a ")
    check_default("CHAR(1) DEFAULT '   '", [], " ")
    check_default("BPCHAR DEFAULT 'a'' '", ["ALTER c TYPE TEXT", "ALTER c TYPE BPCHAR"], "a' ")
    check_default("VARCHAR(4) DEFAULT 'a   '", ["ALTER c TYPE CHAR(2)"], "a ")


@sharing_case
def a_default_that_is_set_beside_a_new_type_keeps_its_spaces():
    check_default("BPCHAR", ["ALTER c SET DEFAULT 'x ', ALTER c TYPE TEXT"], "x ")
    check_default("CHAR(3) DEFAULT 'abc'", ["ALTER c TYPE CHAR(2), ALTER c SET DEFAULT 'x'"], "x ")


# W-109


@sharing_case
def execute_takes_one_argument_for_each_parameter():
    def check(server):
        [client] = sessions(server, "PREPARE one AS SELECT $1::int, '$2'; PREPARE two (int, int) AS SELECT $1", count=1)
        found = [outcome(client, f"EXECUTE {call}") for call in ["one (1)", "one (1, 2)", "one", "two (1)", "two (1, 2)"]]
        assert found == [[(1, "$2")], "42601", "42601", "42601", [(1,)]], f"it gave {found}"

    on_both(check)


# W-110


def check_succeeds(statement):
    def check(server):
        [client] = sessions(server, "CREATE TABLE t (id INT PRIMARY KEY, a INT[]); PREPARE p (int) AS SELECT $1", count=1)
        assert not failed(found := outcome(client, statement)), f"it gave {found}"

    on_both(check)


@sharing_case
def execute_rounds_a_fraction_for_an_integer():
    check_succeeds("EXECUTE p (1.6)")


@case
def an_update_may_assign_to_an_element():
    check_succeeds("UPDATE t SET a[1] = 2")


@sharing_case
def the_target_of_on_conflict_may_have_a_condition():
    check_succeeds("INSERT INTO t VALUES (1) ON CONFLICT (id) WHERE id > 0 DO NOTHING")


@case
def a_key_and_its_column_are_dropped_in_one_statement():
    check_succeeds("ALTER TABLE t DROP CONSTRAINT t_pkey, DROP id")


#


@case
def a_lone_write_finds_the_rows_of_a_table_that_is_truncated_and_filled_again():
    """Every state of the table has one row. Its key changes with each filling, as a hidden key does."""

    def check(server):
        for key in ["", "PRIMARY KEY"]:
            writer, filler = sessions(server, f"CREATE TABLE t (id INT {key}, n INT); INSERT INTO t VALUES (0, 0)")
            tags, is_done = [], threading.Event()

            def update():
                tags.extend(outcome(writer, "UPDATE t SET n = n + 1") for _ in range(15))
                is_done.set()

            def fill():
                while not is_done.is_set():
                    outcome(filler, f"TRUNCATE t; INSERT INTO t VALUES ({len(tags)}, 0)")

            in_parallel(lambda work: work(), [update, fill])
            assert set(tags) == {"UPDATE 1"}, f"{15 - tags.count('UPDATE 1')} of 15 gave {set(tags) - {'UPDATE 1'}}"

    on_both(check)


#


@sharing_case
def a_new_serial_column_does_not_take_a_default_that_is_set_with_it():
    def check(server):
        [client] = sessions(server, "CREATE TABLE t (n INT); INSERT INTO t VALUES (0), (0)", count=1)
        if not refused(outcome(client, "ALTER TABLE t ADD id SERIAL, ALTER id SET DEFAULT 7")):
            assert (found := outcome(client, "SELECT id FROM t ORDER BY id")) == [(1,), (2,)], f"the rows got {found}"

    on_both(check)


#


@sharing_case
def a_default_of_nan_makes_no_write_fail():
    for change in ["ALTER TABLE t ADD n INT", "CREATE TABLE copied AS SELECT * FROM t"]:
        writer, other = sessions(cluster(), "CREATE TABLE t (id INT PRIMARY KEY, x FLOAT8 DEFAULT 'NaN')")
        writer.execute("BEGIN; INSERT INTO t (id) VALUES (1)")
        other.execute(change)
        assert (found := outcome(writer, "COMMIT")) == "COMMIT", f"{found} after {change}"


#


@sharing_case
def a_delete_in_a_copy_does_not_read_the_default_of_the_row_before():
    table = "CREATE TABLE t (id INT PRIMARY KEY, wait INTERVAL(2) DEFAULT justify_days(INTERVAL '40 days'))"
    [client] = sessions(cluster(), table, count=1)
    found = copy_in(client, "COPY t (id, _deleted) FROM STDIN (FORMAT csv)", "1,f\n1,t\n2,f\n")
    assert found == "COPY 3", f"the COPY gave {found}"
    assert (found := outcome(client, "SELECT id, wait::text FROM t")) == [(2, "1 mon 10 days")], f"the table has {found}"


# W-120


@case
def a_portal_that_has_run_acknowledges_nothing_again():
    def check(server):
        [client] = sessions(server, "CREATE TABLE t (id INT PRIMARY KEY)", count=1)
        for statement, between in [("INSERT INTO t VALUES (1)", "ROLLBACK TO s"), ("COMMIT", "BEGIN")]:
            parse, execute = parse_bind_execute(statement)[0], message(b"E", b"p\0" + bytes(4))
            client.execute("BEGIN")
            assert not exchange(client, [parse, message(b"B", b"p\0" + bytes(7)), message(b"S")])
            client.execute("SAVEPOINT s")
            assert not exchange(client, [execute, *parse_bind_execute(between), message(b"S")])
            assert exchange(client, [execute, message(b"S")]), f"{statement} was acknowledged again after {between}"
            client.execute("ROLLBACK")

    on_both(check)


# W-121


@sharing_case
def a_column_is_dropped_before_one_of_its_name_is_added():
    def check(server):
        for alterations in ["ADD c INT DEFAULT 2, DROP IF EXISTS c, DROP b", "ADD IF NOT EXISTS b INT DEFAULT 2, DROP b"]:
            [client] = sessions(server, "CREATE TABLE t (a INT, b INT); INSERT INTO t VALUES (1, 1)", count=1)
            found = [outcome(client, f"ALTER TABLE t {alterations}"), outcome(client, "SELECT * FROM t")]
            assert found == ["ALTER TABLE", [(1, 2)]], f"{alterations} gave {found}"

    on_both(check)


# D-135


@sharing_case
def a_replaced_column_may_first_lose_its_default_or_its_constraint():
    def check(server):
        for first in ["DROP DEFAULT", "DROP NOT NULL"]:
            table = "CREATE TABLE t (a INT, b INT NOT NULL DEFAULT 1); INSERT INTO t VALUES (1, 1)"
            [client] = sessions(server, table, count=1)
            altered = outcome(client, f"ALTER TABLE t ALTER b {first}, DROP b, ADD b INT NOT NULL DEFAULT 2")
            inserts = [outcome(client, f"INSERT INTO t VALUES (2, {b}) RETURNING b") for b in ("DEFAULT", "NULL")]
            assert [altered, *inserts] == ["ALTER TABLE", [(2,)], "23502"], f"{first} gave {altered} and {inserts}"

    on_both(check)


# W-122


@sharing_case
def the_copy_of_a_new_serial_column_goes_on_from_its_values():
    def check(server):
        setup = "CREATE TABLE t (id SERIAL, n INT); INSERT INTO t (n) VALUES (1), (2); CREATE TABLE u (LIKE t INCLUDING ALL)"
        [client] = sessions(server, setup, count=1)
        assert (found := outcome(client, "INSERT INTO u (n) VALUES (3) RETURNING id")) == [(3,)], f"it gave {found}"

    on_both(check)


# W-123


@sharing_case
def execute_spells_a_boolean_out_for_a_text_parameter():
    def check(server):
        [client] = sessions(server, "CREATE TABLE t (s TEXT)", count=1)
        client.execute("PREPARE p (text, varchar, boolean) AS INSERT INTO t VALUES ($1 || $2 || $3::text) RETURNING s")
        assert (found := outcome(client, "EXECUTE p(true, 1 > 2, true)")) == [("truefalsetrue",)], f"it gave {found}"

    on_both(check)
