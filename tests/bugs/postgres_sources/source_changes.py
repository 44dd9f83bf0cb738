"""DDL on either side of a source, and the copies that it leads to."""

import pathlib
import re
import threading
import time
import urllib.request

from harness import Cluster, case, happens, outcome, until
from sources import Origin, copied, expect_mirror, leftovers, refusal, rows, state


def expect_copied(client, count):
    assert happens(lambda: copied(client) == count, 10), f"it has copied {copied(client)} rows, not {count}"


@case
def columns_follow_without_a_new_copy():
    with Origin() as origin, Cluster() as cluster:
        owner, client = origin.owner(), cluster.connect()
        owner.execute("""CREATE TYPE mood AS ENUM ('glad');
            CREATE TABLE t (id varchar(3) PRIMARY KEY, n int, price numeric(4,2), mood mood, gone bool);
            INSERT INTO t VALUES ('a', 1, 1.5), ('b', 2, 2.5)""")
        client.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR ALL TABLES")
        expect_mirror(client, owner, "t")
        client.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM t")
        for step in (
            "ALTER TABLE t ADD tags text[] DEFAULT '{\"a b\",NULL}', ADD at timestamptz DEFAULT now(), ADD empty text DEFAULT ''",
            "UPDATE t SET n = 3 WHERE id = 'a'; ALTER TABLE t ADD x int DEFAULT 7; ALTER TABLE t ALTER x SET DEFAULT 8; INSERT INTO t VALUES ('c')",
            "ALTER TABLE t DROP gone",
            "ALTER TABLE t ALTER id TYPE text, ALTER price TYPE numeric(9,2); INSERT INTO t VALUES ('longer', 0, 12345.67)",
            "ALTER TABLE t RENAME n TO m; UPDATE t SET m = 10 WHERE id = 'b'",
            "ALTER TYPE mood ADD VALUE 'sad'",
            "ALTER TABLE t ALTER m SET STATISTICS 500; UPDATE t SET mood = 'sad'",
            "VACUUM FULL t",
            "DELETE FROM t WHERE id = 'c'",
        ):
            owner.execute(step)
            expect_mirror(client, owner, "t")
        assert outcome(client, "SELECT sum(m) FROM t") == outcome(client, "TABLE total") == [(13,)], "the view has not followed"
        expect_copied(client, 2)


@case
def what_the_log_does_not_tell_is_copied_again():
    with Origin() as origin, Cluster() as cluster:
        owner, client = origin.owner(), cluster.connect()
        owner.execute("""CREATE TYPE mood AS ENUM ('glad'); CREATE TABLE other (id serial PRIMARY KEY);
            CREATE TABLE t (id int PRIMARY KEY, n int NOT NULL, mood mood, x int); INSERT INTO t VALUES (1, 1, 'glad', 1), (2, 2, 'glad', 2)""")
        client.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR ALL TABLES")
        client.execute("CREATE MATERIALIZED VIEW total AS SELECT mood, sum(n) FROM t GROUP BY mood")
        client.execute("CREATE ROLE ann LOGIN; GRANT SELECT ON t TO ann; COMMENT ON COLUMN t.n IS 'a number'")
        expect_mirror(client, owner, "t")
        [(publication,)] = origin.ask("SELECT pubname FROM pg_publication")
        steps = (
            "ALTER TABLE t ALTER n TYPE int USING n + 10",
            "ALTER TABLE t ALTER id TYPE bigint; UPDATE t SET id = id + 1e12",
            "ALTER TABLE t DROP x, ADD x int DEFAULT 5",
            "ALTER TABLE t ALTER x TYPE int USING x + n",
            "ALTER TABLE t ADD r float8 DEFAULT random()",
            "ALTER TABLE t ALTER x TYPE text USING 'x' || x",
            "ALTER TYPE mood RENAME VALUE 'glad' TO 'sad'",
            "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (n); UPDATE t SET id = 0",
            f"ALTER PUBLICATION {publication} DROP TABLE t; UPDATE t SET n = -n; ALTER PUBLICATION {publication} ADD TABLE t",
            "CREATE TABLE u (LIKE t INCLUDING ALL); INSERT INTO u VALUES (1, 5), (2, 6); DROP TABLE t; ALTER TABLE u RENAME TO t",
        )
        for step in steps:
            owner.execute(f"{step}; INSERT INTO other DEFAULT VALUES")
            expect_mirror(client, owner, "t", "other")
            assert rows(client, "total") == rows(owner, "(SELECT mood, sum(n) FROM t GROUP BY 1) v"), f"the view is wrong after {step}"
        expect_copied(client, 2 + 2 * len(steps))
        assert rows(cluster.connect(user="ann"), "t") == rows(owner, "t"), "a grant is lost"
        assert outcome(client, "SELECT col_description('t'::regclass, 2)") == [("a number",)], "a comment is lost"
        ready = "SELECT DISTINCT state FROM silt.rollups WHERE name = 'total'"
        assert happens(lambda: outcome(client, ready) == [("ready",)], 60), "the rollup is not built again"
        for step in f"ALTER PUBLICATION {publication} SET (publish = 'insert')", f"DROP PUBLICATION {publication}":
            owner.execute(f"{step}; UPDATE t SET id = id + 1")
            expect_mirror(client, owner, "t")
            owner.execute("UPDATE t SET id = id + 1")
            expect_mirror(client, owner, "t")
        assert outcome(client, "SELECT count(*) FROM silt.tables") == [(2,)], "a hidden table is left"


@case
def a_source_that_lags_behind_much_ddl_ends_up_right():
    histories = {
        "again": ["ALTER TABLE @ ADD x int DEFAULT 1", "UPDATE @ SET x = 9 WHERE id = 1", "ALTER TABLE @ DROP x, ADD x int DEFAULT 2"],
        "renamed": ["ALTER TABLE @ DROP n, ADD n int", "UPDATE @ SET n = 9 WHERE id = 1", "ALTER TABLE @ RENAME n TO m"],
        "vacuumed": ["ALTER TABLE @ ADD x int DEFAULT 1", "VACUUM FULL @"],
        "twice": ["ALTER TABLE @ ADD x int DEFAULT 1", "UPDATE @ SET n = 9 WHERE id = 1", "ALTER TABLE @ ADD y int DEFAULT 2"],
        "late": ["UPDATE @ SET n = 9 WHERE id = 1", "ALTER TABLE @ ADD x int DEFAULT 1"],
    }
    with Origin() as origin, Cluster() as cluster:
        owner, client = origin.owner(), cluster.connect()
        for name in histories:
            owner.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, n int); INSERT INTO {name} VALUES (1, 1), (2, 2)")
        client.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR ALL TABLES")
        expect_mirror(client, owner, *histories)
        client.execute("ALTER SOURCE s PAUSE")
        for name, steps in histories.items():
            for step in steps:
                owner.execute(step.replace("@", name))
        client.execute("ALTER SOURCE s RESUME")
        expect_mirror(client, owner, *histories)


@case
def partitions_come_and_go():
    with Origin() as origin, Cluster() as cluster:
        owner, client = origin.owner(), cluster.connect()
        owner.execute("""CREATE TABLE t (id int PRIMARY KEY, word text) PARTITION BY RANGE (id);
            CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10) PARTITION BY HASH (id);
            CREATE TABLE low_all PARTITION OF low FOR VALUES WITH (MODULUS 1, REMAINDER 0);
            CREATE TABLE turned (word text, id int PRIMARY KEY); ALTER TABLE t ATTACH PARTITION turned FOR VALUES FROM (10) TO (20);
            INSERT INTO t VALUES (1, 'a'), (2, 'b'), (15, 'c')""")
        client.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR ALL TABLES")
        expect_mirror(client, owner, "t")
        assert outcome(client, "TABLE low") == "42P01", "a partition is mirrored by itself"
        for step in (
            "UPDATE t SET id = id + 10 WHERE id = 1; DELETE FROM turned WHERE id = 15",
            "CREATE TABLE high PARTITION OF t FOR VALUES FROM (20) TO (30); INSERT INTO t VALUES (20, 'd')",
            "ALTER TABLE t ADD n int DEFAULT 7; UPDATE t SET n = 8 WHERE id = 11",
        ):
            owner.execute(step)
            expect_mirror(client, owner, "t")
        expect_copied(client, 3)
        for step in (
            "TRUNCATE high",
            "ALTER TABLE t DETACH PARTITION turned",
            "CREATE TABLE full_one (LIKE t); INSERT INTO full_one VALUES (30); ALTER TABLE t ATTACH PARTITION full_one FOR VALUES FROM (30) TO (40)",
            "CREATE TABLE brief PARTITION OF t FOR VALUES FROM (40) TO (50); INSERT INTO t VALUES (3), (40); DROP TABLE brief",
            "DROP TABLE low",
            "TRUNCATE t; INSERT INTO t VALUES (21)",
        ):
            owner.execute(step)
            expect_mirror(client, owner, "t")


@case
def a_copy_is_read_over_several_connections_while_the_table_is_written():
    summary = "(SELECT count(*), sum(n), sum(id::bigint * n), sum(length(body)) FROM t) v"
    with Origin() as origin, Cluster("--query-memory", "1GiB", "--set", "txn.max_transaction_bytes=4MiB") as cluster:
        owner, client = origin.owner(), cluster.connect()
        owner.execute("""CREATE TABLE t (id int PRIMARY KEY, n int, body text) WITH (fillfactor = 10);
            INSERT INTO t SELECT i, 0, repeat('x', 100) FROM generate_series(1, 80000) i""")
        origin.ask("ALTER ROLE feeder SET log_statement = 'all'")
        stop, seen = threading.Event(), set()

        def move():
            while not stop.wait(0.01):
                owner.execute("""WITH d AS MATERIALIZED (SELECT (random() * 79000)::int + 1 AS at)
                    UPDATE t SET n = n + 2 * (id - at) - 1 FROM d WHERE id IN (at, at + 1)""")

        def has_arrived():
            seen.add(str(found := outcome(client, "SELECT count(*), sum(n) FROM t")))
            seen.add(str(outcome(client, "SELECT count(*) FROM pg_tables WHERE tablename LIKE 'copy%'")))
            return found != "55000"

        mover = threading.Thread(target=move)
        mover.start()
        try:
            client.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR ALL TABLES")
            until(has_arrived, 120)
        finally:
            stop.set()
            mover.join()
        assert seen <= {"55000", "[(80000, 0)]", "[(0,)]"}, f"a part of the copy could be seen: {seen}"
        expect_mirror(client, owner, summary)
        readers = set(re.findall(r"\[(\d+)\].* WHERE ctid >=", pathlib.Path(origin.dir, "log").read_text()))
        assert len(readers) > 1, f"it was read by {readers}"


@case
def a_source_can_be_altered():
    with Origin() as origin, Origin() as other, Cluster() as cluster:
        owner, client = origin.owner(), cluster.connect()
        tables = "CREATE SCHEMA x; CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE x.u (LIKE t INCLUDING ALL); CREATE TABLE keyless ()"
        owner.execute(f"{tables}; INSERT INTO x.u VALUES (7)")
        other.owner().execute(f"{tables}; INSERT INTO t VALUES (99)")
        owner.execute("SET search_path = public, x")
        client.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR TABLES (t)")
        expect_mirror(client, owner, "t")

        def lag_is(condition):
            return outcome(client, f"SELECT lag_seconds {condition} FROM silt.sources") == [(True,)]

        client.execute("ALTER SOURCE s PAUSE")
        owner.execute("INSERT INTO t VALUES (1)")
        assert happens(lambda: lag_is("> 5"), 60), "the lag of a paused source does not grow"
        assert state(client) == ("paused", None) and rows(client, "t") == [], f"it is {state(client)}"
        metrics = "".join(urllib.request.urlopen(f"http://{node['http']}/metrics").read().decode() for node in cluster.nodes("query"))
        assert 'silt_sources{state="paused"} 1' in metrics, "no metric counts the paused source"
        assert re.search(r"^silt_source_lag_seconds [1-9]", metrics, re.MULTILINE), "no metric has its lag"
        client.execute("ALTER SOURCE s ADD TABLE x.u")
        assert (outcome(client, "TABLE u"), outcome(client, "TABLE t")) == ("55000", []), "only the new table must be unreadable"
        client.execute("ALTER SOURCE s RESUME")
        expect_mirror(client, owner, "t", "u")
        assert happens(lambda: lag_is("< 5"), 60), "the lag does not fall"
        expect_copied(client, 1)

        for action, code in (
            ("s ADD TABLE keyless", "55000"),
            ("s ADD TABLE absent", "55000"),
            ("s ADD TABLE t", "42P07"),
            ("s RECOPY TABLE public.u", "42P01"),
            ("absent PAUSE", "42704"),
            (f"s CONNECTION '{origin.url.replace('2F2', '2F3')}'", "08001"),
        ):
            assert (found := outcome(client, f"ALTER SOURCE {action}")) == code, f"{action} gave {found}"
        for typo in "ALTER SOURCE s CONECTION", "ALTER SORCE s CONNECTION", "ALTER SOURCE s":
            assert "hunter" not in (refusal(client, f"{typo} '{origin.url}'") or "hunter"), f"{typo} shows the password"
        client.execute("CREATE ROLE ann LOGIN")
        assert outcome(cluster.connect(user="ann"), "ALTER SOURCE s PAUSE") == "42501", "any role may pause a source"

        client.execute("ALTER SOURCE s DROP TABLE u")
        assert outcome(client, "INSERT INTO u VALUES (8)") == "INSERT 0 1", "the table is not an ordinary one"
        owner.execute("INSERT INTO u VALUES (9); INSERT INTO t VALUES (2)")
        expect_mirror(client, owner, "t")
        assert rows(client, "u") == [[b"7"], [b"8"]], "it is still followed"
        assert origin.ask("SELECT tablename FROM pg_publication_tables") == [("t",)], "it is still published"

        client.execute(f"ALTER SOURCE s CONNECTION '{other.url}'")
        expect_mirror(client, other.owner(), "t")
        other.ask("INSERT INTO t VALUES (100)")
        expect_mirror(client, other.owner(), "t")
        client.execute("DROP SOURCE s")
        assert happens(lambda: leftovers(other) == [], 60), f"PostgreSQL still has {leftovers(other)}"


@case
def a_copy_that_has_just_ended_is_not_counted_twice():
    """R-6. The node tells of its progress only now and then."""
    with Origin() as origin, Cluster() as cluster:
        owner, client = origin.owner(), cluster.connect()
        owner.execute("CREATE TABLE t AS SELECT id, md5(id::text) FROM generate_series(1, 200000) id; ALTER TABLE t ADD PRIMARY KEY (id)")
        client.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR TABLES (t)")
        for copies in (1, 2, 3):
            while (found := outcome(client, "SELECT state, rows_copied FROM silt.sources")[0])[0] == "copying":
                time.sleep(0.005)
            assert found == ("following", copies * 200_000), f"after {copies} copies of 200,000 rows, it is {found}"
            client.execute("ALTER SOURCE s RECOPY TABLE t")
