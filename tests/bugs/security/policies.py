"""Row-level security: what a bound role may do, and the ways by which a hidden row might show."""

import contextlib
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import psycopg

from barriers import PROBES
from dumps import PG
from harness import Cluster, Postgres, case, outcome, until
from known import SMALL, agree, refuses

NOTES = (
    "CREATE TABLE notes (id INT PRIMARY KEY, team TEXT, note TEXT, n INT)",
    "INSERT INTO notes VALUES (1, 'red', '1', 1), (2, 'blue', 'confidential', 0)",
    "CREATE TABLE members (who TEXT, team TEXT); INSERT INTO members VALUES ('viewer', 'red')",
    "CREATE USER viewer; GRANT SELECT ON members TO viewer; GRANT ALL ON notes TO viewer; GRANT CREATE ON SCHEMA public TO viewer",
    "ALTER TABLE notes ENABLE ROW LEVEL SECURITY",
)
BY_MEMBERS = "team IN (SELECT team FROM members WHERE who = current_user)"
CORRELATED = "EXISTS (SELECT FROM members m WHERE who = current_user AND m.team = notes.team AND id > 0)"
IDS = "SELECT id FROM notes ORDER BY 1"


def run(connection, *statements):
    for statement in statements:
        connection.execute(statement)


@contextlib.contextmanager
def guarded(condition=BY_MEMBERS):
    with Cluster(*SMALL) as cluster:
        admin = cluster.connect(prepare_threshold=None)
        run(admin, *NOTES, f"CREATE POLICY ours ON notes FOR SELECT TO viewer USING ({condition})")
        yield cluster, admin, cluster.connect(1, "viewer", prepare_threshold=None)


@contextlib.contextmanager
def judged(condition=BY_MEMBERS):
    with guarded(condition) as (_cluster, admin, viewer), Postgres() as postgres:
        run(postgres.connect(), *NOTES, f"CREATE POLICY ours ON notes FOR SELECT TO viewer USING ({condition})")
        yield (admin, postgres.connect(prepare_threshold=None)), (viewer, postgres.connect("viewer", prepare_threshold=None))


@case
def a_readers_expressions_never_meet_a_hidden_row():
    probes = [probe.replace("ours", "notes") for probe in PROBES]
    with judged() as ((admin, _), (viewer, judge)):
        agree(viewer, judge, *probes)
        right = [outcome(judge, probe) for probe in probes]
        for stored in ("in the delta", "in files"):
            for condition in (BY_MEMBERS, CORRELATED, "team = 'red'", "upper(team) LIKE 'R%' AND 10 / id > 0"):
                admin.execute(f"ALTER POLICY ours ON notes USING ({condition})")
                for distribute in ("auto", "always"):
                    viewer.execute(f"SET silt.distribute = {distribute}")
                    wrong = [f"{probe} gave {got}" for probe, answer in zip(probes, right) if (got := outcome(viewer, probe)) != answer]
                    assert not wrong, f"{stored}, with {distribute}, by {condition}: {wrong}"
            admin.execute("CHECKPOINT")


@case
def a_bound_role_can_only_query():
    with guarded() as (_, admin, viewer):
        admin.execute("ALTER TABLE notes ADD number SERIAL")
        refuses(
            viewer,
            "42501",
            "INSERT INTO notes VALUES (2, 'red', 'mine', 1)",
            "INSERT INTO notes VALUES (2) ON CONFLICT DO NOTHING",
            "UPDATE notes SET n = 7",
            "DELETE FROM notes WHERE id = 2",
            "MERGE INTO notes USING members ON false WHEN NOT MATCHED THEN INSERT VALUES (9)",
            "TRUNCATE notes",
            "CREATE TABLE copied CLONE notes",
            "CREATE TABLE copied (LIKE notes INCLUDING ALL)",
            "SELECT last_value FROM notes_number_seq",
            "DROP POLICY ours ON notes",
            "ALTER TABLE notes DISABLE ROW LEVEL SECURITY",
            "ALTER ROLE viewer BYPASSRLS",
        )
        with viewer.cursor().copy("COPY notes TO STDOUT") as copy:
            assert [row[0] for row in copy.rows()] == ["1"]
        run(viewer, "CREATE TABLE mine AS SELECT * FROM notes", "BEGIN", f"DECLARE c CURSOR FOR {IDS}")
        assert outcome(viewer, "FETCH ALL c") == outcome(viewer, "SELECT id FROM mine") == [(1,)]
        run(viewer, "COMMIT", "UPDATE mine SET n = (SELECT count(*) FROM notes) + 10", "SET row_security = off")
        assert (outcome(viewer, "SELECT n FROM mine"), outcome(viewer, IDS)) == ([(11,)], "42501")
        refuses(admin, "0A000", *(f"CREATE POLICY w ON notes {kind} USING (true)" for kind in ("", "FOR ALL", "FOR UPDATE", "FOR DELETE")))
        # An owner that is bound would rewrite or validate only the rows that it sees.
        run(admin, "ALTER TABLE notes OWNER TO viewer", "ALTER TABLE notes FORCE ROW LEVEL SECURITY")
        viewer.execute("RESET row_security")
        alterations = ("ADD s SERIAL", "DROP CONSTRAINT notes_pkey", "ADD CHECK (n > 0)", "ALTER n SET NOT NULL")
        refuses(viewer, "42501", *(f"ALTER TABLE notes {alteration}" for alteration in alterations))
        viewer.execute("ALTER TABLE notes NO FORCE ROW LEVEL SECURITY; UPDATE notes SET n = 5; ALTER TABLE notes FORCE ROW LEVEL SECURITY")
        assert outcome(admin, "SELECT id, n FROM notes ORDER BY 1") == [(1, 5), (2, 5)]


@case
def a_transaction_does_not_outlast_a_new_policy():
    with guarded() as (cluster, admin, viewer):
        admin.execute("ALTER TABLE notes DISABLE ROW LEVEL SECURITY")
        reader = cluster.connect(user="viewer")
        run(viewer, "BEGIN", "UPDATE notes SET n = 9")
        run(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", IDS, IDS, IDS)
        admin.execute("ALTER TABLE notes ENABLE ROW LEVEL SECURITY")
        assert (outcome(viewer, "COMMIT"), outcome(reader, IDS)) == ("42501", "40001")
        # A policy sees its reader's own writes to the tables that it reads.
        admin.execute("GRANT INSERT ON members TO viewer")
        run(viewer, "BEGIN", "INSERT INTO members VALUES ('viewer', 'blue')")
        assert outcome(viewer, IDS) == [(1,), (2,)]


@case
def no_plan_or_system_table_counts_hidden_rows():
    with guarded("team = 'red'") as (_, admin, viewer):
        admin.execute("CREATE MATERIALIZED VIEW sums AS SELECT team, sum(n) FROM notes GROUP BY 1")
        explained = ("EXPLAIN", "EXPLAIN ANALYZE", "EXPLAIN (ANALYZE, VERBOSE)")
        queries = [f"{it} SELECT sum(n) FROM notes WHERE id > 1" for it in explained] + ["EXPLAIN (FORMAT JSON) SELECT * FROM notes"]
        queries += [f"SELECT * FROM silt.{it} WHERE table_name = 'notes'" for it in ("files", "tablets", "rollups")]
        queries += ["SELECT * FROM silt.tables WHERE name = 'notes'", "SELECT reltuples, pg_table_size(oid) FROM pg_class WHERE relname = 'notes'"]

        def shown():
            return [[row for row in viewer.execute(query) if " Time" not in str(row)] for query in queries]

        before = shown()
        run(admin, "INSERT INTO notes SELECT g, 'blue', 'x', g FROM generate_series(3, 20000) g", "CHECKPOINT")
        assert shown() == before, shown()


@case
def no_counter_tells_a_bound_role_how_many_rows_there_are():
    with guarded() as (_, admin, viewer):
        run(admin, "ALTER TABLE notes ADD number INT GENERATED BY DEFAULT AS IDENTITY", "CREATE TABLE staging (LIKE notes INCLUDING ALL)")
        run(viewer, "CREATE TABLE peek (n INT DEFAULT nextval('notes_number_seq'))", "CREATE TABLE probe (n INT NOT NULL)")
        assert (got := outcome(viewer, "INSERT INTO peek DEFAULT VALUES RETURNING n")) == "42501", f"a default drew {got}"
        [(name,)] = outcome(viewer, "SELECT relname FROM pg_class WHERE relname LIKE 'notes_number_seq%'")
        declare = f"ALTER TABLE probe ALTER n ADD GENERATED BY DEFAULT AS IDENTITY (SEQUENCE NAME probe_{name} START WITH"
        refuses(viewer, "42501", f"{declare} 1000000)", f"{declare} 2)")


@case
def a_materialized_view_invokes_the_views_under_it_as_its_owner():
    grouped = "AS SELECT team, count(*) FROM passed_on GROUP BY 1"
    with judged("team = 'red'") as (admins, viewers):
        for admin, viewer in zip(admins, viewers):
            run(admin, "CREATE VIEW own WITH (security_invoker) AS SELECT * FROM notes", "CREATE VIEW passed_on AS SELECT * FROM own")
            run(admin, f"CREATE MATERIALIZED VIEW whole {grouped}", "GRANT SELECT ON own, passed_on, whole TO viewer")
            viewer.execute(f"CREATE MATERIALIZED VIEW part {grouped}")
        counts = [f"(SELECT count(*) FROM {view})" for view in ("passed_on", "whole", "part", "own")]
        queries = [f"SELECT {', '.join(order)}" for order in (counts, counts[::-1])] * 3
        for sessions in (admins, viewers):
            agree(*sessions, *queries)
        # Silt refreshes at once, so a reader that owns a view in between could take the rights of whoever materialized it.
        run(viewers[0], "CREATE VIEW mine AS SELECT team FROM notes")
        run(admins[0], "CREATE MATERIALIZED VIEW above AS SELECT team, count(*) FROM mine GROUP BY 1", "GRANT SELECT ON above TO viewer")
        assert outcome(viewers[0], "SELECT * FROM above") == [("red", 1)]
        for redefined in ("WITH (security_invoker) AS SELECT team FROM notes", "AS SELECT team FROM own"):
            viewers[0].execute(f"CREATE OR REPLACE VIEW mine {redefined}")
            refuses(viewers[0], "0A000", "SELECT * FROM above", "SELECT * FROM whole, above")
        admins[0].execute("CREATE SNAPSHOT s")
        viewers[0].execute("SET silt.as_of = 's'")
        agree(*viewers, *queries)


@case
def a_bound_that_a_join_derives_is_not_computed_for_hidden_rows():
    """Only the hidden row overflows, and no bound on the column itself can stand for the one on the product."""
    joined = "SELECT id FROM notes JOIN bounds ON id * 2000000000000000000 * 3 {} bound"
    with guarded("team = 'red'") as (_, admin, viewer):
        run(admin, "CREATE TABLE bounds AS SELECT 9223372036854775807 AS bound", "GRANT SELECT ON bounds TO viewer", "CHECKPOINT")
        viewer.execute("SET silt.distribute = always")
        for operator, right in (("<", [(1,)]), ("<=", [(1,)]), (">", []), ("=", [])):
            assert (got := outcome(viewer, joined.format(operator))) == right, f"{operator} gave {got}"


@case
def tenants_share_a_cached_plan_and_the_rollups_that_have_their_column():
    with guarded("n = current_setting('app.n')::int") as (cluster, admin, _):
        viewer = cluster.connect(0, "viewer")
        admin.execute("INSERT INTO notes SELECT g, 'red', 'x', g % 4 FROM generate_series(1, 100000) g")
        run(admin, "UPDATE notes SET team = 'blue' WHERE n = 3", "CHECKPOINT")
        admin.execute("CREATE MATERIALIZED VIEW sums AS SELECT n, team, count(*) FROM notes GROUP BY 1, 2")
        until(lambda: outcome(admin, "SELECT state FROM silt.rollups") == [("ready",)], what="the rollup")
        uses = "SELECT uses FROM silt.rollups WHERE name = 'sums'"
        plans = "SELECT coalesce(sum(value), 0) FROM silt.metrics WHERE name = 'silt_query_generic_plans_total'"
        [(before,)] = outcome(admin, plans)
        for n in [0, 1, 2, 3] * 10:
            viewer.execute(f"SET app.n = '{n}'")
            assert outcome(viewer, "SELECT n, count(*) FROM notes GROUP BY 1") == [(n, 25000)]
        until(lambda: outcome(admin, plans)[0][0] >= before + 38, 10, "generic plans")
        [(used,)] = outcome(admin, uses)
        assert used >= 38, used
        admin.execute(f"ALTER POLICY ours ON notes USING ({BY_MEMBERS})")
        assert outcome(viewer, "SELECT team, count(*) FROM notes GROUP BY 1") == [("red", 75000)]
        assert outcome(viewer, "SELECT sum(6 / (3 - n)) FROM notes") == [(25000 * 11,)]
        assert outcome(admin, uses)[0][0] > used


@case
def policies_follow_renames_and_stand_in_the_way_of_drops():
    listed = "SELECT tablename::text, policyname::text, permissive, roles::text, cmd FROM pg_policies ORDER BY 1, 2"
    with judged(CORRELATED) as (admins, viewers):
        for statement in (
            "CREATE POLICY ours ON notes FOR SELECT USING (true)",
            "CREATE POLICY bad ON notes FOR SELECT USING (missing = 1)",
            "CREATE POLICY bad ON notes FOR SELECT USING (n)",
            "CREATE POLICY bad ON notes FOR SELECT USING (sum(n) > 1)",
            "CREATE POLICY bad ON notes FOR SELECT TO nobody USING (true)",
            "CREATE POLICY bad ON notes FOR SELECT USING (true) WITH CHECK (true)",
            "CREATE POLICY empty ON notes AS RESTRICTIVE FOR SELECT",
            "ALTER POLICY ours ON notes RENAME TO theirs",
            "ALTER TABLE members ADD id INT",
            "ALTER TABLE members RENAME team TO squad",
            "ALTER TABLE notes RENAME team TO who",
            "ALTER TABLE notes RENAME note TO team",
            "ALTER TABLE members RENAME TO staff",
            "CREATE TABLE members (who TEXT, team TEXT); INSERT INTO members VALUES ('viewer', 'blue')",
            "ALTER TABLE notes DROP who",
            "ALTER TABLE staff DROP squad",
            "DROP TABLE staff",
            "CREATE ROLE gone; CREATE POLICY old ON notes FOR SELECT TO gone USING (n = 0); GRANT gone TO viewer",
            "DROP ROLE gone",
            "DROP OWNED BY gone; DROP ROLE gone",
            "CREATE POLICY small ON notes AS RESTRICTIVE FOR SELECT USING (n = 0)",
            "ALTER TABLE notes DROP n CASCADE",
            "DROP TABLE staff CASCADE",
        ):
            agree(*admins, statement, listed)
            agree(*viewers, IDS, "SELECT row_security_active('notes')")


@case
def clones_undropped_tables_and_the_past_keep_rows_hidden():
    with guarded(CORRELATED) as (_, admin, viewer):
        run(admin, "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO viewer", "CREATE SNAPSHOT s", "CREATE TABLE copied CLONE notes")
        assert outcome(viewer, "SELECT id FROM copied") == [(1,)]
        run(admin, "DROP TABLE copied", "DROP TABLE notes", "ALTER TABLE members RENAME TO staff")
        run(admin, "CREATE TABLE members AS SELECT 'viewer' AS who, 'blue' AS team", "UNDROP TABLE notes", "GRANT SELECT ON notes TO viewer")
        assert outcome(viewer, IDS) == [(1,)]
        admin.execute("ALTER TABLE notes DISABLE ROW LEVEL SECURITY")
        assert outcome(viewer, "CREATE TABLE mine CLONE notes AS OF 's'") == "42501"
        viewer.execute("SET silt.as_of = 's'")
        assert outcome(viewer, IDS) == [(1,)]
        run(admin, "ALTER TABLE notes ENABLE ROW LEVEL SECURITY", "INSERT INTO staff VALUES ('viewer', 'blue')")
        assert outcome(viewer, IDS) == [(1,)]
        admin.execute("DELETE FROM staff WHERE team = 'red'")
        assert outcome(viewer, IDS) == []
        viewer.execute("RESET silt.as_of")
        run(admin, "DROP TABLE notes, staff", "UNDROP TABLE notes", "GRANT SELECT ON notes TO viewer")
        assert outcome(viewer, IDS) == []


@case
def no_view_of_today_widens_a_policy_of_the_past():
    everyones = "AS SELECT team FROM (VALUES ('red'::text), ('blue')) v (team)"
    with guarded() as (_, admin, viewer):
        run(admin, "CREATE VIEW inside AS SELECT team FROM members WHERE who = current_user", "CREATE VIEW teams AS SELECT team FROM inside")
        run(admin, "GRANT SELECT ON teams TO viewer", "ALTER POLICY ours ON notes USING (team IN (SELECT team FROM teams))", "CREATE SNAPSHOT s")
        run(admin, "DELETE FROM notes WHERE team = 'blue'", "DROP POLICY ours ON notes", "ALTER TABLE notes DISABLE ROW LEVEL SECURITY")

        def in_the_past():
            viewer.execute("SET silt.as_of = 's'")
            got = outcome(viewer, IDS)
            viewer.execute("RESET silt.as_of")
            return got

        assert in_the_past() == [(1,)]
        admin.execute(f"CREATE OR REPLACE VIEW inside {everyones}")
        widened = in_the_past()
        admin.execute("DROP VIEW teams")
        viewer.execute(f"CREATE VIEW teams {everyones}")
        assert (got := [widened, in_the_past()]) == ["42501"] * 2, f"a wider view and the reader's own namesake gave {got}"


@case
def policies_survive_a_dump_and_a_backup():
    with guarded(CORRELATED) as (cluster, admin, _), Cluster(*SMALL) as second, Postgres() as postgres:
        run(admin, "ALTER TABLE notes RENAME team TO \"order\"", "ALTER TABLE members RENAME who TO member", "ALTER TABLE members RENAME TO m2")
        run(admin, "CREATE VIEW own WITH (security_invoker) AS SELECT id FROM notes", "GRANT SELECT ON own TO viewer")
        run(admin, "CREATE POLICY small ON notes AS RESTRICTIVE FOR SELECT USING (n < 5)", "ALTER TABLE notes FORCE ROW LEVEL SECURITY")
        admin.execute("INSERT INTO notes VALUES (3, 'red', '3', 7)")
        url = f"postgresql://%s@{admin.info.host}:{admin.info.port}/silt"
        assert subprocess.run([PG + "pg_dump", "-t", "notes", url % "viewer"], capture_output=True, check=False).returncode, "a part was dumped"
        dump = subprocess.run([PG + "pg_dump", url % "silt"], capture_output=True, text=True, check=True).stdout
        for server in (second, postgres):
            connection = server.connect()
            connection.execute("CREATE USER viewer")
            target = f"postgresql://silt@{connection.info.host}:{connection.info.port}/{connection.info.dbname}"
            done = subprocess.run([PG + "psql", "-q", "-v", "ON_ERROR_STOP=1", target], input=dump, capture_output=True, text=True, check=False)
            assert not done.returncode, done.stderr
            assert outcome(server.connect(user="viewer"), "SELECT id FROM own") == [(1,)]
            assert outcome(connection, "SELECT relforcerowsecurity FROM pg_class WHERE relname = 'notes'") == [(True,)]
        described = subprocess.run([PG + "psql", "-c", r"\d notes", "-c", r"\dp", url % "silt"], capture_output=True, text=True, check=False)
        assert 'POLICY "small" AS RESTRICTIVE FOR SELECT' in described.stdout and not described.stderr, described
        cluster.silt("backup", "--to", f"{cluster.dir}/backup")
        second.silt("down", "--now")
        shutil.rmtree(second.dir)
        second.silt("restore", "--from", f"{cluster.dir}/backup", *second.options)
        assert outcome(second.connect(user="viewer"), "SELECT id FROM own") == [(1,)]


@case
def a_mirror_keeps_its_policies_through_a_new_copy():
    with Cluster(*SMALL) as cluster, Postgres() as postgres:
        origin, admin = postgres.connect(), cluster.connect()
        run(origin, "ALTER SYSTEM SET wal_level = logical", *NOTES[:2])
        postgres._run("pg_ctl", "-w", "-l", f"{postgres.dir}/log", "restart")
        url = f"postgres://silt@127.0.0.1:{postgres.port}/postgres"
        admin.execute(f"CREATE SOURCE s FROM POSTGRES '{url}' FOR TABLES (notes) WITH (unlimited_wal = true)")
        run(admin, *NOTES[2:], f"CREATE POLICY ours ON notes FOR SELECT USING ({CORRELATED})")
        viewer, origin = cluster.connect(user="viewer"), postgres.connect()
        until(lambda: outcome(viewer, IDS) == [(1,)], what="the first copy")
        run(origin, "ALTER TABLE notes RENAME team TO squad", "INSERT INTO notes VALUES (3, 'red'), (4, 'blue')")
        until(lambda: outcome(admin, "SELECT count(squad) FROM notes") == [(4,)], what="the renamed column")
        assert outcome(viewer, IDS) == [(1,), (3,)]
        oid = "SELECT 'notes'::regclass::oid"
        before = outcome(admin, oid)
        admin.execute("ALTER SOURCE s RECOPY TABLE notes")
        until(lambda: outcome(admin, oid) != before, what="the new copy")
        assert outcome(viewer, IDS) == [(1,), (3,)]


@case
def a_roles_time_limit_holds_after_set_role():
    with guarded() as (_, admin, _viewer):
        run(admin, "ALTER ROLE viewer SET silt.max_statement_timeout = '200ms'", "SET statement_timeout = '60s'", "SET ROLE viewer")
        began = time.monotonic()
        assert outcome(admin, "SELECT count(*) FROM generate_series(1, 100000000000) g WHERE md5(g::text) = ''") == "57014"
        assert time.monotonic() - began < 50


@case
def tenants_that_share_a_connection_of_pgbouncer_see_only_their_own_rows():
    with guarded("team = current_setting('app.team', true) OR team = current_user") as (_, admin, viewer), tempfile.TemporaryDirectory() as folder:
        run(admin, "CREATE ROLE blue", "GRANT blue TO viewer", "GRANT SELECT ON notes TO blue", "ALTER POLICY ours ON notes TO PUBLIC")
        port, settings = 6432, Path(folder, "pgbouncer.ini")
        settings.write_text(
            f"[databases]\nsilt = host=127.0.0.1 port={viewer.info.port} user=viewer\n[pgbouncer]\nlisten_addr = 127.0.0.1\n"
            f"listen_port = {port}\nunix_socket_dir =\nauth_type = any\npool_mode = transaction\ndefault_pool_size = 1\n"
        )
        os.chmod(folder, 0o755)
        pooler = subprocess.Popen(["/usr/sbin/pgbouncer", "-q", settings], user="postgres")

        def connect():
            with contextlib.suppress(psycopg.OperationalError):
                return psycopg.connect(f"postgresql://viewer@127.0.0.1:{port}/silt", autocommit=True, prepare_threshold=None)

        try:
            tenants = [
                (until(connect), "SET LOCAL app.team = 'red'", [(1,)]),
                (until(connect), "SELECT set_config('app.team', 'blue', true)", [(2,)]),
                (until(connect), "SET LOCAL ROLE blue", [(2,)]),
                (until(connect), "SELECT 1", []),
            ]
            for client, choice, right in tenants * 5:
                with client.transaction():
                    client.execute(choice)
                    assert outcome(client, IDS) == right, choice
            assert len({outcome(client, "SELECT pg_backend_pid()")[0] for client, *_ in tenants}) == 1
        finally:
            pooler.kill()
            pooler.wait()
