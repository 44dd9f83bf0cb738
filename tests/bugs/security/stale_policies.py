"""A policy hides its rows wherever it is planned: in a copy, after an undrop, in the past, and in a plan."""

import contextlib

from harness import Cluster, case, outcome
from known import SMALL

OWN = [(1,)]


@contextlib.contextmanager
def guarded():
    with Cluster(*SMALL) as cluster:
        admin = cluster.connect()
        admin.execute("CREATE TABLE notes (id INT PRIMARY KEY, team TEXT); INSERT INTO notes VALUES (1, 'red'), (2, 'blue')")
        admin.execute("CREATE TABLE members (who TEXT, team TEXT, other TEXT); INSERT INTO members VALUES ('viewer', 'red', 'blue')")
        admin.execute("CREATE USER viewer; GRANT SELECT ON notes, members TO viewer; ALTER TABLE notes ENABLE ROW LEVEL SECURITY")
        admin.execute("CREATE POLICY ours ON notes FOR SELECT USING (team IN (SELECT team FROM members WHERE who = current_user))")
        viewer = cluster.connect(user="viewer")
        assert outcome(viewer, "SELECT id FROM notes") == OWN
        yield cluster, admin, viewer


@case
def an_undropped_policy_follows_its_subquerys_columns_or_passes_no_row():
    with guarded() as (_, admin, viewer):
        for changes, due in [
            (["ADD spare INT"], OWN),
            (["RENAME team TO squad"], OWN),
            (["RENAME other TO team"], OWN),
            (["RENAME squad TO x", "RENAME team TO squad", "DROP spare"], OWN),
            (["DROP x"], []),
        ]:
            for statement in ("DROP TABLE notes", *(f"ALTER TABLE members {change}" for change in changes), "UNDROP TABLE notes"):
                admin.execute(statement)
            got = outcome(viewer, "SELECT id FROM notes ORDER BY 1")
            assert got == due, f"after {changes} and UNDROP, the viewer reads {got}"


@case
def an_undropped_policy_knows_the_columns_of_a_table_that_was_undropped_too():
    with guarded() as (_, admin, viewer):
        for changes, due in [(["DROP other", "ADD spare INT"], OWN), (["DROP spare", "DROP team", "ADD team TEXT DEFAULT 'blue'"], [])]:
            altered = [f"ALTER TABLE members {change}" for change in changes]
            for statement in ("DROP TABLE notes, members", "UNDROP TABLE members", *altered, "UNDROP TABLE notes"):
                admin.execute(statement)
            got = outcome(viewer, "SELECT id FROM notes ORDER BY 1")
            assert got == due, f"after {changes} and UNDROP, the viewer reads {got}"


@case
def a_clone_of_a_dropped_table_follows_a_rename_in_its_policy():
    with guarded() as (_, admin, viewer):
        for statement in ("CREATE SNAPSHOT s", "ALTER TABLE members RENAME team TO squad", "DROP TABLE notes"):
            admin.execute(statement)
        admin.execute("CREATE TABLE copied CLONE notes AS OF 's'; GRANT SELECT ON copied TO viewer")
        got = outcome(viewer, "SELECT id FROM copied ORDER BY 1")
        assert got == OWN, f"the viewer reads {got} of the clone"


@case
def a_policy_of_the_past_passes_no_more_once_its_subquery_has_lost_a_column():
    with guarded() as (_, admin, viewer):
        admin.execute("CREATE SNAPSHOT s")
        admin.execute("DELETE FROM notes WHERE team = 'blue'; DROP POLICY ours ON notes; ALTER TABLE notes DISABLE ROW LEVEL SECURITY")
        viewer.execute("SET silt.as_of = 's'")
        assert outcome(viewer, "SELECT id FROM notes") == OWN
        admin.execute("ALTER TABLE members DROP team")
        got = outcome(viewer, "SELECT id FROM notes ORDER BY 1")
        assert got == "42501", f"the viewer reads {got}, and could never read row 2"


@case
def an_open_clone_fails_if_a_column_of_its_policy_is_renamed():
    with guarded() as (cluster, admin, viewer):
        admin.execute("BEGIN; CREATE TABLE copied CLONE notes; GRANT SELECT ON copied TO viewer")
        cluster.connect().execute("ALTER TABLE members RENAME team TO squad")
        answer = outcome(admin, "COMMIT")
        assert answer == "40001", f"the clone got {answer}, and the viewer reads {outcome(viewer, 'SELECT id FROM copied')}"
        admin.execute("CREATE TABLE copied CLONE notes; GRANT SELECT ON copied TO viewer")
        assert outcome(viewer, "SELECT id FROM copied") == OWN, "the second try has another policy than its original"


@case
def a_plan_through_a_view_shows_no_value_of_a_hidden_row():
    with guarded() as (_, admin, viewer):
        admin.execute("INSERT INTO notes VALUES (987654321, 'blue')")
        query = "SELECT id, id < (SELECT max(id) FROM notes) AS is_below FROM notes WHERE team = 'red'"
        admin.execute(f"CREATE VIEW standing WITH (security_barrier) AS {query}; GRANT SELECT ON standing TO viewer")
        assert outcome(viewer, "TABLE standing") == [(1, True)]
        for form in ("EXPLAIN", "EXPLAIN ANALYZE", "EXPLAIN (FORMAT JSON)"):
            plan = str(viewer.execute(f"{form} SELECT * FROM standing").fetchall())
            assert "987654321" not in plan, f"{form} has the value of a hidden row: {plan}"
            assert "rows=3" not in plan, f"{form} counts the hidden rows: {plan}"


@case
def a_plan_of_the_past_shows_no_value_that_a_policy_of_today_reads_through_a_view():
    with guarded() as (_, admin, viewer):
        admin.execute("INSERT INTO notes VALUES (987654321, 'blue'); CREATE TABLE tags (id INT PRIMARY KEY); INSERT INTO tags VALUES (1)")
        admin.execute("CREATE VIEW older WITH (security_barrier) AS SELECT id FROM notes WHERE id < (SELECT max(id) FROM notes)")
        admin.execute("GRANT SELECT ON tags, older TO viewer")
        admin.execute("CREATE SNAPSHOT s")
        admin.execute("ALTER TABLE tags ENABLE ROW LEVEL SECURITY")
        admin.execute("CREATE POLICY p ON tags FOR SELECT USING (id IN (SELECT id FROM older))")
        viewer.execute("SET silt.as_of = 's'")
        plan = str(viewer.execute("EXPLAIN SELECT * FROM tags").fetchall())
        assert "987654321" not in plan, f"the plan has the value of a hidden row: {plan}"
