"""In an older snapshot, a view knows its reader by the name of that time, and by no right that is gone."""


from harness import Cluster, case, outcome
from operator_cases import SMALL, run
from past_and_backups import PAST, REPEATABLE, with_view


def read_own_rows(condition, *changes):
    with Cluster(*SMALL) as cluster:
        admin = cluster.connect()
        run(admin, "CREATE USER ann; CREATE USER bob", "CREATE TABLE t (secret TEXT PRIMARY KEY, name TEXT, id BIGINT)")
        admin.execute("INSERT INTO t SELECT 'of ' || rolname, rolname, oid::bigint FROM pg_roles WHERE rolname IN ('ann', 'bob')")
        run(admin, f"CREATE VIEW v WITH (security_barrier) AS SELECT secret FROM t WHERE {condition}", "GRANT SELECT ON v TO ann, bob")
        admin.execute("CREATE SNAPSHOT s")
        today, past, repeatable = (cluster.connect(user="bob") for _ in range(3))
        past.execute(PAST)
        repeatable.execute(REPEATABLE)
        own = [("of bob",)]
        assert outcome(past, "TABLE v") == outcome(repeatable, "TABLE v") == own
        run(admin, *changes)
        assert outcome(today, "TABLE v") == own
        got = [outcome(db, "TABLE v") for db in (past, repeatable)]
        assert all(it in (own, "42501") for it in got), f"bob had {own} then and has today, but the past and REPEATABLE READ give {got}"


def rename(old, new):
    return f"ALTER ROLE {old} RENAME TO {new}; UPDATE t SET name = '{new}' WHERE name = '{old}'"


@case
def a_reader_who_takes_anothers_name_gets_none_of_her_past_rows():
    """A-431"""
    read_own_rows("name = current_user", rename("ann", "anna"), rename("bob", "ann"))


@case
def a_reader_who_takes_anothers_name_does_not_get_her_id_in_the_past():
    """A-431"""
    read_own_rows("id = current_user::regrole::oid::bigint", rename("ann", "anna"), rename("bob", "ann"))


@case
def a_renamed_reader_keeps_his_own_past_rows():
    """A-431"""
    read_own_rows("pg_get_userbyid(id::oid) = current_user", rename("bob", "rob"))


@case
def a_reader_who_takes_anothers_name_gets_none_of_her_past_rows_control():
    conditions = "name = current_user AND id = current_user::regrole::oid::bigint AND pg_get_userbyid(id::oid) = current_user"
    read_own_rows(conditions, rename("ann", "anna"))


def read_after(condition, before, changes):
    """The one row of `t` is about the table `team`. The view shows it to bob until the changes."""
    with Cluster(*SMALL) as cluster:
        admin, today = with_view(cluster, f"SELECT k FROM t WHERE {condition}")
        run(admin, "CREATE TABLE team (k INT PRIMARY KEY)", *before, "CREATE SNAPSHOT s")
        past, repeatable = (cluster.connect(user="bob") for _ in range(2))
        past.execute(PAST)
        repeatable.execute(REPEATABLE)
        assert outcome(repeatable, "TABLE v") == [(1,)]
        run(admin, *changes)
        assert outcome(today, "TABLE v") == []
        got = [outcome(db, "TABLE v") for db in (past, repeatable)]
        assert all(it in ([], "42501") for it in got), f"bob has lost the right, but the past and REPEATABLE READ give {got}"


GRANTED_AND_REVOKED = ["GRANT SELECT ON team TO bob"], ["REVOKE SELECT ON team FROM bob"]


@case
def a_revoke_holds_in_the_past_of_a_view_that_reads_table_privileges():
    """A-432"""
    read_after("team IN (SELECT table_name FROM information_schema.table_privileges WHERE grantee = current_user)", *GRANTED_AND_REVOKED)


@case
def a_revoke_holds_in_the_past_of_a_view_that_lists_its_readers_tables():
    """A-432"""
    read_after("team IN (SELECT table_name FROM information_schema.tables)", *GRANTED_AND_REVOKED)


@case
def a_revoke_holds_in_the_past_of_a_view_that_reads_table_privileges_control():
    read_after("has_table_privilege(team, 'SELECT')", *GRANTED_AND_REVOKED)


@case
def every_spelling_of_the_reader_is_the_name_of_the_snapshots_time():
    """A-561"""
    login = "'session_authorization'"
    for reader in "current_role", f"current_setting({login})", f"current_setting({login}, true)", f"current_setting({login} || left(name, 0))":
        read_own_rows(f"name = {reader}", rename("ann", "anna"), rename("bob", "ann"))


@case
def a_revoke_holds_in_the_past_of_a_view_after_a_rename_or_a_drop():
    """A-562"""
    may_read = "EXISTS (SELECT FROM information_schema.table_privileges WHERE table_name LIKE 'team%' AND grantee = current_user)"
    grant, revoke = GRANTED_AND_REVOKED
    for departure in "ALTER TABLE team RENAME TO team_a", "DROP TABLE team":
        read_after(may_read, grant, [*revoke, departure])


def read_as_a_newcomer(departure):
    with Cluster(*SMALL) as cluster:
        admin = cluster.connect()
        run(admin, "CREATE USER ann", "CREATE TABLE t (secret TEXT PRIMARY KEY, name TEXT)", "INSERT INTO t VALUES ('of the first', 'ann')")
        run(admin, "CREATE VIEW v WITH (security_barrier) AS SELECT secret FROM t WHERE name = current_user", "GRANT SELECT ON v TO PUBLIC")
        run(admin, "CREATE SNAPSHOT s", "DELETE FROM t", departure, "CREATE USER ann")
        newcomer = cluster.connect(user="ann")
        assert outcome(newcomer, "TABLE v") == []
        newcomer.execute(PAST)
        assert (got := outcome(newcomer, "TABLE v")) in ([], "42501"), f"a role that did not exist then reads {got}"


@case
def a_new_role_gets_no_past_rows_of_a_dropped_namesake():
    """A-563"""
    read_as_a_newcomer("DROP ROLE ann")
    read_as_a_newcomer("ALTER ROLE ann RENAME TO gone")
