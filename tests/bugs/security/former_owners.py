"""A right that has been taken away stays away, however the table has changed hands, names and ids."""

from pathlib import Path

import psycopg

from harness import Cluster, Postgres, case, outcome
from lesser import upgraded
from operator_cases import run


@case
def a_former_owner_keeps_no_privilege():
    """A-541"""
    got = []
    with Cluster() as cluster, Postgres() as postgres:
        for server in cluster, postgres:
            db = server.connect()
            run(db, "CREATE USER bob", "CREATE USER ann", "CREATE SCHEMA s", "CREATE SCHEMA z", "CREATE VIEW v AS SELECT 1 AS k")
            run(db, *(f"CREATE TABLE {name} (k INT PRIMARY KEY)" for name in ("t", "u", "granted")))
            run(db, "GRANT ALL ON ALL TABLES IN SCHEMA public TO bob", "GRANT ALL ON SCHEMA s, z TO bob")
            run(db, *(f"ALTER {it} OWNER TO bob" for it in ("TABLE t", "TABLE u", "VIEW v", "SCHEMA s", "SCHEMA z")))
            run(db, *(f"ALTER {it} OWNER TO ann" for it in ("TABLE u", "TABLE granted", "SCHEMA z")), "REASSIGN OWNED BY bob TO ann")
            bob = server.connect(user="bob")
            tries = "TABLE granted", "TABLE t", "DELETE FROM u", "TABLE v", "CREATE TABLE s.mine (k INT)", "CREATE TABLE z.mine (k INT)"
            got.append([outcome(bob, it) for it in tries])
    assert got[1] == [[]] + ["42501"] * 5
    assert got[0] == got[1], f"the former owner gets {got[0]}"


@case
def a_revoke_on_an_undropped_table_holds_under_repeatable_read():
    """A-542"""
    with Cluster() as cluster:
        db, names = cluster.connect(), ("renamed", "dropped", "kept")
        run(db, "CREATE USER bob", *(f"CREATE TABLE {name} AS SELECT 1 AS k" for name in (*names, "other")))
        run(db, "GRANT SELECT ON ALL TABLES IN SCHEMA public TO bob")
        bob = cluster.connect(1, "bob")
        run(bob, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", "TABLE other", "SAVEPOINT s")
        run(db, *(f"{verb} TABLE {name}" for verb in ("DROP", "UNDROP") for name in names), "REVOKE SELECT ON renamed, dropped FROM bob")
        run(db, "ALTER TABLE renamed RENAME TO u", "DROP TABLE dropped", "ALTER TABLE kept RENAME TO v")
        got = [(outcome(bob, f"TABLE {name}"), bob.execute("ROLLBACK TO s"))[0] for name in names]
        assert got == ["42501", "42501", [(1,)]], f"after the REVOKE, bob reads {got}"


@case
def a_former_owner_loses_the_past_of_a_table_that_the_release_undropped():
    """A-544: on `1cfe6aed`, bob's tables `t` and `u` were dropped after the snapshot `s`, and `t` was undropped."""
    with upgraded(Path(__file__).with_name("old-undropped-past.tar.gz")) as db:
        run(db, "ALTER TABLE t OWNER TO silt")
        bob = psycopg.connect(db.info.dsn, user="bob", autocommit=True)
        run(bob, "SET silt.as_of = 's'")
        got = [outcome(bob, f"TABLE {name}") for name in "tu"]
        assert got == ["42501", [(1,)]], f"the former owner of t, who still owns u, reads {got}"
