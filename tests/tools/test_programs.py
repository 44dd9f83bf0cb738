"""PostgreSQL's own programs: psql, pg_dump and pgbench."""

import dataclasses
import re
import tempfile

from harness import ToolTest, run


class Psql(ToolTest):
    def test_descriptions_are_those_of_postgresql(self):
        commands = [
            r"\d shop.customers",
            r"\d+ shop.orders",
            r'\d+ shop."Visit Log"',
            r"\d shop.totals",
            r"\d shop.customers_id_seq",
            r"\dt shop.*",
            r"\dv shop.*",
            r"\di shop.*",
            r"\ds shop.*",
            r"\dp shop.*",
            r"\dn+ shop",
            r"\du analyst",
            r"\df",
            r"\dT",
            r"\dconfig statement_timeout",
            r"\d pg_catalog.pg_tables",
        ]
        # Silt's key index is a hash table, and its tables have no access method.
        known = re.compile(r"btree|hash|Access method: heap\n")
        for command in commands:
            with self.subTest(command):
                self.assert_same(lambda server: known.sub("", server.psql(command)))

    def test_every_listing_runs(self):
        listings = "d d+ da dA db dc dC dd dD ddp dE des det deu dew dF dg dL dm do dO dP drds dRp dRs dx dX dy l z"
        for listing in listings.split():
            with self.subTest(listing):
                self.silt.psql("\\" + listing)

    def test_silts_own_tables_and_functions_are_listed(self):
        self.assertIn("silt|nodes|table|silt", self.silt.psql(r"\dt silt.*"))
        self.assertIn("delta_bytes|bigint", self.silt.psql(r"\d silt.tables"))
        self.assertIn("pg_catalog|md5|text|text|func", self.silt.psql(r"\df md5"))

    def test_only_changed_settings_are_listed(self):
        listed = self.silt.psql("SET statement_timeout = '1h'", r"\dconfig")
        self.assertIn("statement_timeout|1h", listed)
        self.assertNotIn("lock_timeout", listed)

    def test_sizes_count_the_delta(self):
        self.silt.execute("ALTER SYSTEM SET folding = off")
        self.addCleanup(self.silt.execute, "ALTER SYSTEM RESET folding")
        self.silt.execute("CREATE TABLE scratch.t AS SELECT i, md5(i::text) AS digest FROM generate_series(1, 5000) i")
        self.assertEqual(self.silt.texts("SELECT base_bytes FROM silt.tables WHERE oid = 'scratch.t'::regclass"), [["0"]])
        self.assertRegex(self.silt.psql(r"\dt+ scratch.t"), r"\|\d+ kB\|")
        self.assertRegex(self.silt.psql(r"\l+"), r"\|\d+ [kM]B\|")


class PgDump(ToolTest):
    def restored(self, dump):
        """A new PostgreSQL database with a dump in it."""
        self.postgres.execute("DROP DATABASE IF EXISTS restored;\nCREATE DATABASE restored")
        database = dataclasses.replace(self.postgres, database="restored")
        run("psql", database.url(), "-Xq", "-v", "ON_ERROR_STOP=1", stdin=dump)
        return database

    def test_a_dump_restores_into_postgresql(self):
        def job(server):
            # Silt reserves a sequence's values in blocks, and a table's rows come in any order.
            lines = run("pg_dump", server.url(), "--schema=shop").splitlines()
            return sorted(line for line in lines if not re.search(r"setval|restrict ", line))

        restored = self.restored(run("pg_dump", self.silt.url()))
        self.assertEqual(job(restored), job(self.postgres))
        added = restored.texts("INSERT INTO shop.customers (name) VALUES ('Cy') RETURNING id > 2")
        self.assertEqual(added, [["t"]])

    def test_a_dump_of_either_server_restores_into_silt(self):
        for source in self.postgres, self.silt:
            with self.subTest(source):
                source.execute(
                    """CREATE TABLE scratch.t (id SERIAL PRIMARY KEY, n BIGINT GENERATED ALWAYS AS IDENTITY, note TEXT);
                    INSERT INTO scratch.t (note) VALUES ('a'), ('b');
                    CREATE VIEW scratch.v AS SELECT note, id > 2 AND n > 2 AS is_later FROM scratch.t"""
                )
                dump = run("pg_dump", source.url(), "--schema=scratch")
                self.silt.execute("DROP SCHEMA scratch CASCADE")
                run("psql", self.silt.url(), "-Xq", "-v", "ON_ERROR_STOP=1", stdin=dump)
                self.silt.execute("INSERT INTO scratch.t (note) VALUES ('c')")
                self.assertEqual(self.silt.texts("SELECT * FROM scratch.v ORDER BY 1"), [["a", "f"], ["b", "f"], ["c", "t"]])
                self.silt.execute("DROP TABLE scratch.t CASCADE")

    def test_a_dump_of_inserts_in_the_custom_format_restores_too(self):
        database = self.restored("")
        with tempfile.NamedTemporaryFile() as archive:
            run("pg_dump", self.silt.url(), "--format=custom", "--inserts", f"--file={archive.name}")
            run("pg_restore", "--exit-on-error", f"--dbname={database.url()}", archive.name)
        self.assertEqual(database.texts("SELECT * FROM shop.totals ORDER BY 1"), [["1", "2"], ["2", "1"]])

    def test_table_options_can_be_left_out(self):
        self.silt.execute("CREATE TABLE scratch.t (k INT PRIMARY KEY, at DATE) WITH (order_by = 'at')")
        command = "pg_dump", self.silt.url(), "--schema=scratch"
        self.assertIn("order_by", run(*command))
        self.restored(run(*command, PGOPTIONS="-c silt.list_table_options=off"))

    def test_a_role_cannot_dump_what_it_cannot_read(self):
        analyst = dataclasses.replace(self.silt, user="analyst")
        self.assertIn("12.50", run("pg_dump", analyst.url(), "--table=shop.orders"))
        for table in "shop.customers", "shop.customers_id_seq":
            with self.assertRaisesRegex(AssertionError, "permission denied"):
                run("pg_dump", analyst.url(), f"--table={table}")


class Pgbench(ToolTest):
    def test_it_makes_its_tables_and_runs(self):
        def pgbench(*options):
            return run("pgbench", *options, self.silt.url(), PGOPTIONS="-c search_path=scratch")

        pgbench("--initialize")
        self.assertIn("processed: 20/20", pgbench("--transactions=10", "--client=2", "--max-tries=100"))
        totals = """SELECT count(*), sum(abalance) = (SELECT sum(delta) FROM scratch.pgbench_history)
                    FROM scratch.pgbench_accounts"""
        self.assertEqual(self.silt.texts(totals), [["100000", "t"]])
