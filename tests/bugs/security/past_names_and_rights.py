"""One rule says what a name means in the past, and who may read it there. Each case asks for the right answer, not just for no leak."""

import pathlib
import time

from access_cases import ERASED, files_with_the_row, run
from harness import Cluster, case, outcome, until
from sources import Origin, state

PAST = "SET silt.as_of = 's'"
DENIED, MISFIT, ROW = "42501", "55000", [(7, "private")]
ROLES = "CREATE USER bob; CREATE USER ann; GRANT ALL ON SCHEMA public TO PUBLIC"


def table(name, owner="silt"):
    return f"CREATE TABLE {name} (id INT PRIMARY KEY, note TEXT); INSERT INTO {name} VALUES (7, 'private'); ALTER TABLE {name} OWNER TO {owner}"


def expect(cluster, user, script, expected):
    """The last statement has this outcome, in a new session."""
    *first, last = script.split(";")
    with cluster.connect(user=user) as session:
        run(session, ";".join(first))
        got = outcome(session, last)
    assert got == expected, f"for {user}, {script} gave {got}, and not {expected}"


@case
def a_name_means_one_table_to_every_statement():
    with Cluster() as cluster:
        admin = cluster.connect()
        for number, name in enumerate(["a", "b", "c"], 1):
            run(admin, f"CREATE TABLE {name} (k INT PRIMARY KEY); INSERT INTO {name} VALUES ({number})")
        run(admin, """CREATE VIEW follower AS TABLE a; CREATE SNAPSHOT s; UPDATE c SET k = 9;
            ALTER TABLE a RENAME TO x; ALTER TABLE b RENAME TO a; ALTER TABLE x RENAME TO b; ALTER TABLE c RENAME TO d""")
        for name, rows in [("a", [(1,)]), ("b", [(2,)]), ("d", [(3,)])]:
            expect(cluster, "silt", f"{PAST}; TABLE {name}", rows)
            expect(cluster, "silt", f"CREATE VIEW of_{name} AS TABLE {name}; {PAST}; TABLE of_{name}", rows)
            expect(cluster, "silt", f"CREATE TEMP TABLE mine (k INT); CREATE TABLE {name}_then CLONE {name} AS OF 's'; TABLE {name}_then", rows)
            expect(cluster, "silt", f"RESTORE TABLE {name} AS OF 's'; TABLE {name}", rows)
        expect(cluster, "silt", f"{PAST}; TABLE follower", MISFIT)


@case
def a_restore_takes_no_other_table_of_the_search_path_than_a_query():
    with Cluster() as cluster:
        run(cluster.connect(), f"CREATE SCHEMA first; {table('first.t')}; {table('t')}; CREATE SNAPSHOT s; DROP TABLE first.t")
        expect(cluster, "silt", "SET search_path = first, public; RESTORE TABLE t AS OF 's'", MISFIT)
        expect(cluster, "silt", "SET search_path = first, public; RESTORE TABLE public.t AS OF 's'", "RESTORE TABLE")


@case
def a_view_means_the_same_in_the_past_or_is_refused():
    changes = [
        ("ALTER TABLE @ ADD c INT", "SELECT a FROM @", [(1,)]),
        ("ALTER TABLE @ ADD c INT", "SELECT count(*) FROM @ NATURAL JOIN other", MISFIT),
        ("ALTER TABLE @ RENAME a TO c", "SELECT k FROM other WHERE c IN (SELECT c FROM @)", []),
        ("ALTER TABLE @ RENAME a TO x; ALTER TABLE @ RENAME b TO a", "SELECT a, x FROM @", [(2, 1)]),
        ("ALTER TABLE @ DROP a", "SELECT (SELECT a FROM @) FROM (SELECT 5 AS a) o", [(5,)]),
        ("ALTER TABLE @ DROP a", "SELECT * FROM @", [(0, 2)]),
        ("ALTER TABLE @ DROP a", "SELECT second FROM @ AS it (first, second)", [(2,)]),
        ("ALTER TABLE @ DROP a; ALTER TABLE @ ADD a INT", "SELECT a FROM @", MISFIT),
        ("DROP TABLE @; CREATE TABLE @ (k INT, b BIGINT, a INT)", "SELECT * FROM @", [(0, 2, 1)]),
        ("DROP TABLE @; CREATE TABLE @ (k INT, c INT)", "SELECT k FROM other WHERE c IN (SELECT c FROM @)", MISFIT),
        ("DROP TABLE @; CREATE TABLE @ (k INT, a NUMERIC)", "SELECT a / 2 FROM @", MISFIT),
    ]
    with Cluster() as cluster:
        admin = cluster.connect()
        run(admin, "CREATE TABLE other (k INT, c INT); INSERT INTO other VALUES (0, 8)")
        for n in range(len(changes)):
            run(admin, f"CREATE TABLE t{n} (k INT PRIMARY KEY, a INT, b INT); INSERT INTO t{n} VALUES (0, 1, 2)")
        run(admin, "CREATE VIEW older AS SELECT * FROM t0; CREATE SNAPSHOT s")
        for n, (change, query, expected) in enumerate(changes):
            expect(cluster, "silt", f"{change}; CREATE VIEW of_@ AS {query}; {PAST}; TABLE of_@".replace("@", f"t{n}"), expected)
        expect(cluster, "silt", f"{PAST}; TABLE older", [(0, 1, 2)])


@case
def an_heir_gets_the_dropped_tables_even_while_an_undrop_is_open():
    with Cluster() as cluster:
        admin = cluster.connect()
        run(admin, f"{ROLES}; {table('pay', 'bob')}; CREATE SNAPSHOT s; DROP TABLE pay")
        bob = cluster.connect(user="bob")
        run(bob, "BEGIN; UNDROP TABLE pay")
        expect(cluster, "ann", "REASSIGN OWNED BY bob TO ann", DENIED)
        admin.execute("REASSIGN OWNED BY bob TO ann")
        assert (got := outcome(bob, "COMMIT")) == "40001", f"an UNDROP that began before REASSIGN OWNED gave {got}"
        expect(cluster, "bob", f"{PAST}; TABLE pay", DENIED)
        expect(cluster, "ann", "UNDROP TABLE pay; TABLE pay", ROW)
        expect(cluster, "bob", "TABLE pay", DENIED)


@case
def grants_come_back_unless_a_revoke_shares_a_transaction_with_the_drop_or_the_undrop():
    revoke = "REVOKE ALL ON ALL TABLES IN SCHEMA public FROM bob"
    with Cluster() as cluster:
        admin = cluster.connect()
        run(admin, f"{ROLES}; {table('pay', 'ann')}; {table('other', 'ann')}; ALTER DEFAULT PRIVILEGES GRANT INSERT ON TABLES TO bob")
        for script, expected in [
            ("DROP TABLE pay, other; BEGIN; UNDROP TABLE other; UNDROP TABLE pay; COMMIT", ROW),
            ("DROP TABLE pay, other; UNDROP TABLE other; UNDROP TABLE pay", ROW),
            (f"BEGIN; DROP TABLE pay; {revoke}; COMMIT; UNDROP TABLE pay", DENIED),
            (f"DROP TABLE pay; BEGIN; {revoke}; UNDROP TABLE pay; COMMIT", DENIED),
        ]:
            run(admin, f"GRANT SELECT ON pay, other TO bob; {script}")
            assert (got := outcome(cluster.connect(user="bob"), "TABLE pay")) == expected, f"after {script}, bob got {got}"


@case
def an_undropped_table_is_the_one_that_was_dropped():
    with Cluster() as cluster:
        admin = cluster.connect()
        run(admin, f"""{ROLES}; {table('pay', 'bob')}; GRANT SELECT ON pay TO ann; CREATE SNAPSHOT s;
            DROP TABLE pay; UNDROP TABLE pay; ALTER TABLE pay OWNER TO silt; ALTER TABLE pay RENAME TO wages""")
        expect(cluster, "ann", f"{PAST}; TABLE wages", ROW)
        expect(cluster, "bob", "UNDROP TABLE pay", DENIED)
        run(admin, "DROP TABLE wages; UNDROP TABLE pay")
        expect(cluster, "bob", "TABLE pay", DENIED)
        expect(cluster, "bob", f"{PAST}; TABLE pay", DENIED)


@case
def a_view_keeps_its_past_under_a_new_owner_and_opens_no_namesake():
    with Cluster() as cluster:
        run(cluster.connect(), f"""{ROLES}; CREATE USER heir; {table('pay', 'ann')}; CREATE VIEW v AS TABLE pay; ALTER VIEW v OWNER TO ann;
            {table('notes')}; CREATE VIEW w AS SELECT id FROM notes; GRANT SELECT ON v, w TO bob; CREATE SNAPSHOT s;
            REASSIGN OWNED BY ann TO heir; ALTER TABLE notes RENAME TO raw; CREATE TABLE notes (id INT, note TEXT);
            CREATE OR REPLACE VIEW w AS TABLE notes""")
        expect(cluster, "bob", f"{PAST}; TABLE v", ROW)
        expect(cluster, "bob", f"{PAST}; TABLE w", DENIED)


@case
def no_way_of_asking_about_a_lost_right_opens_a_view_in_the_past():
    questions = [
        "has_table_privilege('pay', 'SELECT')",
        "has_schema_privilege('staff', 'USAGE')",
        "pg_has_role(current_user, 'hr', 'USAGE')",
        "EXISTS (SELECT 1 FROM pg_auth_members m JOIN pg_roles r ON r.oid = m.member WHERE rolname = current_user)",
        "EXISTS (SELECT 1 FROM pg_roles WHERE rolname = current_user AND rolsuper)",
        "current_setting('is_superuser') = 'on'",
    ]
    with Cluster() as cluster:
        admin = cluster.connect()
        run(admin, f"{ROLES}; {table('pay')}; CREATE SCHEMA staff; CREATE ROLE hr; CREATE ROLE barred; GRANT hr TO bob; ALTER USER bob SUPERUSER")
        for n, question in enumerate(questions):
            run(admin, f"CREATE VIEW v{n} AS SELECT * FROM pay WHERE {question}; GRANT SELECT ON v{n} TO bob")
        run(admin, "CREATE VIEW unless AS SELECT * FROM pay WHERE NOT pg_has_role('barred', 'MEMBER'); GRANT SELECT ON unless TO ann; CREATE SNAPSHOT s")
        bob = cluster.connect(user="bob")
        bob.execute(PAST)
        for n, question in enumerate(questions):
            assert (got := outcome(bob, f"TABLE v{n}")) == ROW, f"before any loss, a view that asks {question} gave {got}"
        run(admin, "REVOKE hr FROM bob; ALTER USER bob NOSUPERUSER; GRANT barred TO ann")
        for n, question in enumerate(questions):
            expected = [] if "current_setting" in question else DENIED
            assert (got := outcome(bob, f"TABLE v{n}")) == expected, f"a view that asks {question} gave {got}"
        expect(cluster, "ann", f"{PAST}; TABLE unless", DENIED)


@case
def every_name_for_the_current_role_follows_set_role_and_a_rename():
    with Cluster() as cluster:
        admin = cluster.connect()
        run(admin, f"{ROLES}; GRANT ann TO bob")
        bob = cluster.connect(user="bob")
        names = "SELECT current_user::text, current_role::text, session_user::text, current_setting('role') FROM pg_database"
        bob.execute("SET ROLE ann")
        assert (got := outcome(bob, names)) == [("ann", "ann", "bob", "ann")], f"after SET ROLE, they are {got}"
        run(admin, "ALTER ROLE ann RENAME TO anne; ALTER ROLE bob RENAME TO rob")
        assert (got := outcome(bob, names)) == [("anne", "anne", "rob", "anne")], f"after the renames, they are {got}"


@case
def the_notice_names_the_snapshots_and_clones_of_a_table_that_was_replaced():
    with Cluster() as cluster:
        admin, notices = cluster.connect(), []
        run(admin, f"""{table('pay')}; {table('other')}; CREATE TABLE twin CLONE pay; CREATE TABLE unrelated CLONE other; CREATE SNAPSHOT s;
            CREATE TABLE new AS TABLE pay; DROP TABLE pay; ALTER TABLE new RENAME TO pay; DELETE FROM pay""")
        admin.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        admin.execute("VACUUM FULL pay")
        assert all(word in notices[0] for word in ['"s"', '"twin"', "damaged-"]) and "unrelated" not in notices[0], f"it says: {notices[0]}"


@case
def a_query_for_an_erased_key_does_not_put_it_in_the_log():
    with Cluster("--set", "query_history.retention=0s") as cluster:
        admin = cluster.connect()
        run(admin, """CREATE TABLE visits (email TEXT, id INT, PRIMARY KEY (email, id));
            INSERT INTO visits SELECT md5(i::text), i FROM generate_series(1, 5000) i; VACUUM FULL visits""")
        for _ in range(10):
            admin.execute("SELECT count(*) FROM visits WHERE email = %s", [ERASED])
            time.sleep(0.5)
        left = files_with_the_row(cluster.nodes("log"), "*")
        assert not left, f"the key is in {left}"


@case
def a_source_that_stops_at_a_row_writes_none_of_it_to_a_log_file():
    value = "5874897-01-01"
    with Cluster() as cluster, Origin() as origin:
        admin = cluster.connect()
        run(origin.owner(), f"CREATE TABLE t (id INT PRIMARY KEY, born DATE); INSERT INTO t VALUES (1, '{value}')")
        admin.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR TABLES (t)")
        until(lambda: state(admin)[0] == "failed")
        assert value in state(admin)[1]
        left = [path.parent.name for path in pathlib.Path(cluster.dir).glob("*/node.log") if value in path.read_text()]
        assert not left, f"the row's value is in {left}"
