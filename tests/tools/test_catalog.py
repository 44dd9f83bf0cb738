"""The catalogs themselves, and queries of the kinds that Grafana and Metabase send. Those two products are not run."""

import dataclasses

from harness import HERE, ToolTest


def queries(file):
    return filter(str.strip, (HERE / file).read_text().split(";\n"))


class Catalog(ToolTest):
    def assert_same_rows(self, file):
        for sql in queries(file):
            with self.subTest(sql):
                self.assert_same(lambda server: server.texts(sql))

    def test_queries_of_the_catalogs(self):
        self.assert_same_rows("catalog.sql")

    def test_queries_like_those_of_grafana_and_metabase(self):
        self.assert_same_rows("dashboards.sql")

    def test_every_relation_of_postgresql_15_can_be_read_and_has_its_columns(self):
        listing = """
            SELECT attrelid::regclass::text, string_agg(attname, ' ' ORDER BY attnum)
            FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
            WHERE relnamespace::regnamespace::text IN ('pg_catalog', 'information_schema')
              AND relkind IN ('r', 'v') AND attnum > 0 AND relname !~ '^_' GROUP BY 1"""
        relations = dict(self.silt.texts(listing))
        if self.postgres.texts("SHOW server_version")[0][0].startswith("15."):
            self.assertEqual(relations, dict(self.postgres.texts(listing)))
        with self.silt.connect() as connection:
            for name, columns in relations.items():
                with self.subTest(name):
                    rows = connection.execute(f"SELECT * FROM {name}")
                    self.assertEqual([column.name for column in rows.description], columns.split())

    def test_oids_survive_a_rename(self):
        self.silt.execute("CREATE TABLE scratch.t (k SERIAL PRIMARY KEY);\nCREATE VIEW scratch.v AS SELECT * FROM scratch.t")
        oids = "SELECT relkind, oid FROM pg_class WHERE relnamespace = 'scratch'::regnamespace ORDER BY 1"
        before = self.silt.texts(oids)
        self.silt.execute("ALTER TABLE scratch.t RENAME TO u;\nALTER VIEW scratch.v RENAME TO w")
        self.silt.execute("CREATE OR REPLACE VIEW scratch.w AS SELECT k, 1 AS one FROM scratch.u")
        self.assertEqual(self.silt.texts(oids), before)

    def test_a_views_columns_follow_its_tables(self):
        self.silt.execute("CREATE TABLE scratch.t (k INT PRIMARY KEY, n INT);\nCREATE VIEW scratch.v AS SELECT n FROM scratch.t")
        types = "SELECT data_type FROM information_schema.columns WHERE table_name = 'v'"
        self.assertEqual(self.silt.texts(types), [["integer"]])
        self.silt.execute("DROP VIEW scratch.v;\nCREATE VIEW scratch.v AS SELECT n::text FROM scratch.t")
        self.assertEqual(self.silt.texts(types), [["text"]])

    def test_a_role_sees_only_its_part(self):
        for sql in [
            "SELECT table_name FROM information_schema.tables WHERE table_schema = 'shop'",
            "SELECT DISTINCT table_name FROM information_schema.columns WHERE table_schema = 'shop'",
            "SELECT last_value FROM pg_sequences WHERE sequencename = 'customers_id_seq'",
            "SELECT attname FROM pg_attribute WHERE attrelid = 'shop.totals'::regclass ORDER BY attnum",
        ]:
            with self.subTest(sql):
                self.assert_same(lambda server: dataclasses.replace(server, user="analyst").texts(sql))
        analyst = dataclasses.replace(self.silt, user="analyst")
        self.assertEqual(analyst.texts("SELECT n_live_tup FROM pg_stat_user_tables WHERE relname = 'customers'"), [[None]])
        with self.assertRaisesRegex(AssertionError, "42501"):
            analyst.texts("SELECT set_config('role', 'silt', false)")

    def test_set_config(self):
        def job(server):
            return server.psql(
                "SELECT set_config('search_path', 'shop', false), set_config('app.user', 'ann', false)",
                "SELECT set_config('app.user', 'nobody', false) WHERE false",
                "BEGIN",
                "SELECT set_config('app.user', 'bob', true)",
                "SELECT current_setting('app.user'), count(*) FROM customers",
                "COMMIT",
                "SELECT current_setting('app.' || 'user'), current_setting('app.nothing', true)",
            )

        self.assert_same(job)
