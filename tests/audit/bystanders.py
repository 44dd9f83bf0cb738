"""Tries what one role or pool can learn of another, or do to it. Each trial has its own cluster. It needs root.

    SILT=target/release/silt python tests/audit/bystanders.py [TRIAL…]
"""

import json
import signal
import urllib.request

import cuts  # noqa: F401 (It puts tests/bugs on the path.)
from cluster import http
from harness import Cluster, happens, outcome
from pairs import ROWS, add_view, expect, fill, run_trials

SECRETS = [
    "CREATE USER a PASSWORD 'hunter2'",
    "ALTER USER a WITH ENCRYPTED PASSWORD $$hunter2$$",
    'ALTER USER a PASSWORD "hunter2"',
    "ALTER USER a PASSWORD 'hunter2",
    "SELECT 1 / 0; ALTER USER a PASSWORD 'hunter2'",
    "CREATE USER b PASWORD 'hunter2'",
    "DO $$ BEGIN CREATE ROLE b PASSWORD 'hunter2'; END $$",
    "CREATE SOURCE s FROM POSTGRES 'host=127.0.0.1 password=hunter2' FOR ALL TABLES",
    "CREATE SOURCE s FROM MYSQL 'mariadb://u:hunter2@127.0.0.1/d' FOR ALL TABLES",
    "CREATE SOURCE s FROM KAFKA 'SASL_SSL://u:hunter2@127.0.0.1' TOPICS ('a') FORMAT DEBEZIUM",
    "COPY t FROM 's3://b/x' CREDENTIALS 'aws_secret_access_key=hunter2'",
]
ROLES = {"ann": "", "bob": "", "reader": "IN ROLE pg_read_all_data, pg_write_all_data", "maker": "CREATEROLE", "heir": "NOINHERIT IN ROLE bob"}


def a_role_sees_and_ends_only_its_own():
    with Cluster("--set=query_history.sample_ratio=1") as cluster:
        db, logins = cluster.connect(), "SELECT DISTINCT login FROM silt.query_history"
        db.execute("".join(f"CREATE USER {name} {options};" for name, options in ROLES.items()) + "GRANT CREATE ON SCHEMA public TO PUBLIC")
        disguised = cluster.connect(1)
        for sql in [*SECRETS, "SET ROLE ann", "SELECT 'last'::int"]:
            outcome(disguised, sql)
        clients = {name: cluster.connect(int(name == "bob"), name) for name in ROLES}
        [(pid,)] = outcome(clients["bob"], "SELECT pg_backend_pid()")
        for client in clients.values():
            outcome(client, "SELECT 'last'::int")
        failures = "SELECT count(*) FROM silt.query_history WHERE sqlstate = '22P02'"
        assert happens(lambda: outcome(db, failures) == [(len(ROLES) + 1,)], 30), "the history lacks failed statements"
        expect(db, "SELECT query FROM silt.query_history WHERE concat(query, error) ~ 'hunter[2]'", [])
        db.execute("CREATE SNAPSHOT s")
        bob = clients.pop("bob")
        for name, client in clients.items():
            client.execute(f"CREATE VIEW of_{name} AS {logins}")
            for sql in logins, f"TABLE of_{name}", "SELECT usename FROM pg_stat_activity":
                expect(client, sql, [(name,)])
            expect(client, f"{logins} WHERE (CASE WHEN login = 'bob' THEN query ELSE '1' END)::int = 1", [(name,)])
            for sql in ["CREATE TABLE t CLONE {}", "DELETE FROM {} RETURNING *", "TRUNCATE {}", "RESTORE TABLE {} AS OF 's'"]:
                expect(client, sql.format("silt.query_history"), "42501")
            for sql in [f"SELECT pg_cancel_backend({pid})", f"SELECT pg_terminate_backend({pid})"]:
                expect(client, sql, "42501")
            client.execute("SET silt.as_of = 's'")
            expect(client, logins, [(name,)])
        expect(db, f"SELECT pg_terminate_backend({pid})", [(True,)])
        assert happens(lambda: outcome(bob, "SELECT 1") in ("57P01", "broken connection"), 30), "the session goes on"
        db.execute("DROP USER bob; CREATE USER bob")
        expect(cluster.connect(0, "bob"), logins, [])


def default_privileges_reach_only_new_relations():
    with Cluster() as cluster:
        cluster.connect().execute("CREATE USER ann; CREATE USER bob; GRANT CREATE ON SCHEMA public TO bob")
        ann, bob = cluster.connect(0, "ann"), cluster.connect(1, "bob")
        expect(ann, "ALTER DEFAULT PRIVILEGES FOR ROLE bob GRANT SELECT ON TABLES TO ann", "42501")
        bob.execute("CREATE TABLE t AS SELECT 1 AS k; CREATE VIEW v AS TABLE t")
        bob.execute("ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO ann; CREATE TABLE granted (k INT)")
        changes = ["TRUNCATE t", "RESTORE TABLE t BEFORE TRUNCATE", "ALTER TABLE t ADD PRIMARY KEY (k)", "DROP VIEW v; DROP TABLE t"]
        bob.execute("CREATE OR REPLACE VIEW v AS TABLE t")
        expect(ann, "TABLE v", "42501")
        for sql in [*changes, "UNDROP TABLE t", "ALTER DEFAULT PRIVILEGES REVOKE SELECT ON TABLES FROM ann; CREATE TABLE later (k INT)"]:
            bob.execute(sql)
        for table, due in [("t", "42501"), ("granted", []), ("later", "42501")]:
            expect(ann, f"TABLE {table}", due)


def the_console_has_the_logins_and_rights_of_sql():
    with Cluster() as cluster:
        db, site = cluster.connect(), "http://" + cluster.nodes("query")[1]["console"].removeprefix("http://")

        def code(user, password, origin=site):
            body = json.dumps({"user": user, "password": password, "sql": "TABLE t"}).encode()
            request = urllib.request.Request(f"{site}/sql", body, {"Content-Type": "application/json", "Origin": origin})
            try:
                return (json.load(urllib.request.urlopen(request, timeout=60))["error"] or {}).get("code")
            except urllib.error.HTTPError as error:
                return error.code

        for sql, login, due in [
            ("CREATE TABLE t (k INT); CREATE USER ann PASSWORD 'a'", ("silt", ""), None),
            ("", ("silt", "", "null"), 403),
            ("", ("ann", ""), "28P01"),
            ("", ("ann", "a"), "42501"),
            ("GRANT SELECT ON t TO ann", ("ann", "a"), None),
            ("ALTER USER ann PASSWORD 'b'", ("ann", "a"), "28P01"),
            ("REVOKE SELECT ON t FROM ann", ("ann", "b"), "42501"),
            ("ALTER USER silt PASSWORD 's'", ("silt", ""), "28P01"),
            ("DROP USER ann", ("ann", "b"), "28P01"),
        ]:
            db.execute(sql)
            assert (found := code(*login)) == due, f"after {sql!r}, {login} got {found}, and not {due}"


def a_pool_gives_another_no_work_and_needs_none_of_it():
    with Cluster() as cluster:
        cluster.silt("scale", "--pool", "etl", 2)
        nodes = cluster.nodes("query")
        fill(db := cluster.connect())
        add_view(db)
        total = ROWS * (ROWS + 1) // 2
        for pool in ["default", "etl"] * 2:
            db = cluster.connect(next(i for i, node in enumerate(nodes) if node["pool"] == pool))
            db.execute("SET silt.distribute = always")
            others, before = [node for node in nodes if node["pool"] != pool], list(map(tasks, nodes))
            for number in signal.SIGSTOP, signal.SIGCONT:
                for node in others:
                    cluster.signal(node, number)
                total += db.execute("UPDATE t SET v = v + 1 WHERE k % 100 = 0").rowcount
                for sql in "SELECT sum(v) FROM m", "SELECT sum(a.v) FROM t a JOIN t b USING (pad)":
                    expect(db, sql, [(total,)])
            busy = {node["pool"] for node, count in zip(nodes, before) if tasks(node) != count}
            assert busy == {pool}, f"a client of {pool} gave work to {busy}"


def tasks(node):
    return [line for line in http(f"http://{node['http']}/metrics").splitlines() if line.startswith("silt_query_tasks_total")]


if __name__ == "__main__":
    run_trials(
        a_role_sees_and_ends_only_its_own,
        default_privileges_reach_only_new_relations,
        the_console_has_the_logins_and_rights_of_sql,
        a_pool_gives_another_no_work_and_needs_none_of_it,
    )
