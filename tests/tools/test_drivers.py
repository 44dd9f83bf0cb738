"""JDBC, node-postgres and pgx. Each has a small program that prints what it sees."""

from harness import HERE, INSTALLED, ToolTest, run


class Drivers(ToolTest):
    def test_jdbc(self):
        def job(server):
            url = f"jdbc:postgresql://127.0.0.1:{server.port}/silt?user=silt"
            return run("java", "-cp", INSTALLED / "postgresql.jar", HERE / "jdbc/Metadata.java", url).splitlines()

        self.assert_same(job)

    def test_node_postgres(self):
        modules = str(INSTALLED / "node/node_modules")
        self.assert_same(lambda server: run("node", HERE / "node/job.js", server.url(), NODE_PATH=modules).splitlines())

    def test_pgx(self):
        self.assert_same(lambda server: run(INSTALLED / "bin/pgx", server.url()).splitlines())
