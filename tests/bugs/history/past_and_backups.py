"""Views and rights in the past, undo, and backups: what a test of their fixes found."""

import shutil
import tempfile

from harness import Cluster, case, outcome
from operator_cases import SMALL, restored_in_place, run
from rival_backups import back_up, numbers

PAST, REPEATABLE = "SET silt.as_of = 's'", "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"
TABLE = "CREATE USER bob; CREATE ROLE team; CREATE TABLE t (k INT PRIMARY KEY, team TEXT); INSERT INTO t VALUES (1, 'team')"


def with_view(cluster, query):
    admin = cluster.connect()
    run(admin, TABLE, f"CREATE VIEW v AS {query}", "GRANT SELECT ON v TO bob")
    return admin, cluster.connect(user="bob")


def barred_then(opening, is_revoked):
    with Cluster(*SMALL) as cluster:
        admin, bob = with_view(cluster, "SELECT k FROM t WHERE NOT pg_has_role('team', 'MEMBER')")
        run(admin, "GRANT team TO bob", "CREATE SNAPSHOT s")
        bob.execute(opening)
        assert outcome(bob, "TABLE v") == []
        run(admin, "DELETE FROM t", *["REVOKE team FROM bob"] * is_revoked)
        got = outcome(bob, "TABLE v")
        assert got in ([], "42501"), f"bob reads {got}, which the view has never shown him"


@case
def leaving_a_role_opens_no_rows_that_it_hid_in_the_past():
    """A-320."""
    barred_then(PAST, True)


@case
def leaving_a_role_opens_no_rows_that_it_hid_in_a_repeatable_read():
    """A-320."""
    barred_then(REPEATABLE, True)


@case
def leaving_a_role_opens_no_rows_that_it_hid_in_the_past_control():
    """A-320."""
    barred_then(PAST, False)


RENAME = "ALTER ROLE team RENAME TO crew", "UPDATE t SET team = 'crew'"
UNRELATED_REVOKE = "GRANT INSERT ON t TO other", "REVOKE INSERT ON t FROM other"


def rows_name_roles(opening, role, changes, refusals=()):
    with Cluster(*SMALL) as cluster:
        admin, bob = with_view(cluster, "SELECT k FROM t WHERE pg_has_role(team, 'MEMBER')")
        run(admin, "CREATE ROLE other", f"GRANT {role} TO bob", "CREATE SNAPSHOT s")
        bob.execute(opening)
        then = outcome(bob, "TABLE v")
        run(admin, *changes)
        assert outcome(cluster.connect(user="bob"), "TABLE v") == then
        got = outcome(bob, "TABLE v")
        assert got in (then, *refusals), f"the view gave {then} then, and does today, but that snapshot now gives {got}"


@case
def a_view_that_asks_about_a_renamed_role_keeps_its_past():
    """A-321."""
    rows_name_roles(PAST, "team", RENAME)


@case
def a_role_that_takes_anothers_name_gets_none_of_its_past_rows():
    """A-321."""
    rows_name_roles(PAST, "other", [*RENAME, "ALTER ROLE other RENAME TO team"], ["42501"])


@case
def a_repeatable_read_loses_no_rows_to_a_renamed_role():
    """A-321."""
    rows_name_roles(REPEATABLE, "team", [*RENAME, *UNRELATED_REVOKE])


@case
def a_view_that_asks_about_a_renamed_role_keeps_its_past_control():
    """A-321."""
    for opening in (PAST, REPEATABLE):
        rows_name_roles(opening, "team", UNRELATED_REVOKE)


def undo_after(*statements):
    with Cluster(*SMALL) as cluster:
        admin = cluster.connect()
        run(admin, TABLE, "GRANT SELECT ON t TO bob", "GRANT ALL ON SCHEMA public TO bob")
        bob, replace = cluster.connect(user="bob"), ("DROP TABLE own", "CREATE TABLE own (k INT PRIMARY KEY)")
        run(bob, replace[1], "INSERT INTO own VALUES (1)")
        run(admin, "CREATE SNAPSHOT s", "DROP TABLE t")
        run(bob, *replace, *replace, *statements)
        admin.execute("UNDROP TABLE t")
        got = outcome(bob, "SELECT k FROM t"), outcome(bob, "RESTORE TABLE own AS OF 's'")
        assert got == ([(1,)], "RESTORE TABLE"), f"reading the undropped table, and restoring his own, gave bob {got}"


@case
def a_revoke_that_takes_nothing_spoils_no_undo_of_another_table():
    """A-322."""
    undo_after("CREATE TABLE scratch (k INT)", "REVOKE ALL ON scratch FROM PUBLIC")


@case
def a_revoke_that_takes_nothing_spoils_no_undo_of_another_table_control():
    """A-322."""
    undo_after("CREATE TABLE scratch (k INT)")


def copy_backs_up(*store):
    with Cluster(*SMALL, *store) as original, tempfile.TemporaryDirectory() as place:
        original.connect().execute("CREATE TABLE t (v TEXT PRIMARY KEY)")
        original.silt("down")
        copy = Cluster()
        copy.options = original.options
        shutil.copytree(original.dir, copy.dir, dirs_exist_ok=True)
        original.up()
        original.connect().execute("INSERT INTO t VALUES ('real')")
        original.silt("backup", "--to", place)
        original.silt("down")
        with copy:
            run(copy.connect(), *["INSERT INTO t VALUES ('rehearsal')"] * 300)
            back_up(copy, place, "--keep", 1)
        left = numbers(place)
        original.up()
        code, said = back_up(original, place)
        assert 1 in left and code == 0, f"the copy left the snapshots {left}, and the original's next backup says: {said}"


@case
def a_copy_whose_bucket_has_the_same_name_drops_none_of_the_originals_backups():
    """A-323."""
    copy_backs_up("--store", "emulator", "--calm")


@case
def a_copy_whose_bucket_has_the_same_name_drops_none_of_the_originals_backups_control():
    """A-323."""
    copy_backs_up()


def whole_row_without(name):
    with Cluster(*SMALL) as cluster:
        query = "SELECT (to_jsonb(t) - '{}')::text AS j FROM t".format
        admin, bob = with_view(cluster, query("team"))
        then = outcome(bob, "TABLE v")
        run(admin, "CREATE SNAPSHOT s", f"ALTER TABLE t RENAME team TO {name}; CREATE OR REPLACE VIEW v AS {query(name)}")
        assert outcome(bob, "TABLE v") == then == [('{"k": 1}',)]
        bob.execute(PAST)
        got = outcome(bob, "TABLE v")
        assert got in (then, "55000"), f"in the past the view gives {got}"


@case
def a_view_of_whole_rows_means_the_same_in_the_past_or_is_refused():
    """A-324."""
    whole_row_without("crew")


@case
def a_view_of_whole_rows_means_the_same_in_the_past_or_is_refused_control():
    """A-324."""
    whole_row_without("team")


def barred_now(question):
    with Cluster(*SMALL) as cluster:
        admin, bob = with_view(cluster, f"SELECT k FROM t WHERE NOT {question}")
        run(admin, "CREATE SNAPSHOT s", "GRANT team TO bob")
        assert outcome(bob, "TABLE v") == []
        bob.execute(PAST)
        got = outcome(bob, "TABLE v")
        assert got in ([], "42501"), f"bob is barred today, and reads {got} in the past"


@case
def a_view_that_bars_members_by_the_system_tables_bars_them_in_the_past():
    """A-325."""
    barred_now("""EXISTS (SELECT 1 FROM pg_auth_members m JOIN pg_roles r ON r.oid = m.member JOIN pg_roles g ON g.oid = m.roleid
        WHERE r.rolname = current_user AND g.rolname = 'team')""")


@case
def a_view_that_bars_members_by_the_system_tables_bars_them_in_the_past_control():
    """A-325."""
    barred_now("pg_has_role('team', 'MEMBER')")


def untruncate_after_a_restore(*statements):
    with Cluster(*SMALL) as old:
        run(old.connect(), TABLE, "TRUNCATE t", "CREATE SNAPSHOT s", "CREATE SNAPSHOT later")
        with restored_in_place(old) as new:
            db = new.connect()
            run(db, *statements)
            got = outcome(db, "RESTORE TABLE t BEFORE TRUNCATE"), outcome(db, "SELECT k FROM t")
            assert got[1] == [(1,)], f"the undo gave {got}"


@case
def a_truncation_that_is_repeated_after_a_restore_in_place_is_still_undone():
    """A-326."""
    untruncate_after_a_restore("TRUNCATE t")


@case
def a_truncation_that_is_repeated_after_a_restore_in_place_is_still_undone_control():
    """A-326."""
    untruncate_after_a_restore()


@case
def no_catalog_in_a_view_hides_a_change_of_its_readers_rights():
    """A-325. The query names the catalog itself first, so that the view could reuse its plan."""
    questions = {
        "pg_auth_members": "roleid = (SELECT oid FROM pg_roles WHERE rolname = 'team')",
        "information_schema.enabled_roles": "role_name = 'team'",
        "information_schema.applicable_roles": "role_name = 'team'",
    }
    with Cluster(*SMALL) as cluster:
        admin, bob = with_view(cluster, "SELECT k FROM t")
        for catalog, condition in questions.items():
            admin.execute(f"CREATE OR REPLACE VIEW v AS SELECT k FROM t WHERE NOT EXISTS (SELECT 1 FROM {catalog} WHERE {condition})")
            query = f"SELECT 0 FROM {catalog} WHERE false UNION ALL SELECT k FROM v"
            for change, then in ("GRANT team TO bob", [(1,)]), ("REVOKE team FROM bob", []):
                bob.execute(REPEATABLE)
                assert outcome(bob, query) == then
                run(admin, "CREATE ROLE other", *UNRELATED_REVOKE, "DROP ROLE other")
                assert (got := outcome(bob, query)) == then, f"after changes to another role, a view of {catalog} gave {got}"
                admin.execute(change)
                assert (got := outcome(bob, query)) == "42501", f"after {change}, a view of {catalog} gave {got}"
                bob.execute("ROLLBACK")


@case
def each_spelling_of_a_whole_row_is_refused_where_it_had_other_columns():
    """A-324."""
    rows = ["to_jsonb(t)::text FROM t", "row_to_json(x.*)::text FROM t x", "(SELECT to_jsonb(t)::text) FROM t", "jsonb_agg(t)::text FROM t"]
    others = ["t.tags[1] FROM t", "team FROM t AS team", "count(*) FROM t"]
    with Cluster(*SMALL) as cluster:
        admin, past, views = cluster.connect(), cluster.connect(), list(enumerate(rows + others))
        run(admin, TABLE, "ALTER TABLE t ADD tags INT[]", "ALTER TABLE t ADD gone INT")
        run(admin, *[f"CREATE VIEW v{n} (c) AS SELECT {query}" for n, query in views])
        for step, change in enumerate(["RENAME k TO id", "DROP gone", "ADD later INT"]):
            admin.execute(f"CREATE SNAPSHOT s{step}")
            past.execute(f"SET silt.as_of = 's{step}'")
            then = [outcome(past, f"TABLE v{n}") for n, _ in views]
            assert all(len(answer) == 1 for answer in then), f"before {change}, the views gave {then}"
            admin.execute(f"ALTER TABLE t {change}")
            for n, query in views:
                got = outcome(past, f"TABLE v{n}")
                assert got == ("55000" if query in rows else then[n]), f"after {change}, {query} gave {got}"
