"""A table that leaves its server stops its source only after its last changes have arrived."""

from harness import Cluster, case, happens, outcome, until
from silent_nodes import ONE_NODE
from source_mysql import URL, Mysql
from sources import Origin, state

TABLES = "debits", "fees", "credits"


def retire(create, run, *steps):
    """Two transactions write every table, and the source reads neither before the `steps` have followed them."""
    for table in TABLES:
        run(f"CREATE TABLE {table} (id int PRIMARY KEY)")
    with Cluster(*ONE_NODE) as cluster:
        db = cluster.connect()
        db.execute(f"{create} FOR ALL TABLES")
        until(lambda: state(db) == ("following", None), 120)
        db.execute("ALTER SOURCE s PAUSE")
        cluster.kill(*cluster.nodes("query"))
        for key in 1, 2:
            run("BEGIN; " + "".join(f"INSERT INTO {table} VALUES ({key}); " for table in TABLES) + "COMMIT")
        for step in steps:
            run(step)
        cluster.up()
        db = cluster.connect()
        db.execute("ALTER SOURCE s RESUME")
        until(lambda: state(db)[0] == "failed", 120)
        assert "does not exist" in state(db)[1], state(db)
        db.execute("ALTER SOURCE s DROP TABLE debits")
        db.execute("ALTER SOURCE s DROP TABLE fees")
        run("INSERT INTO credits VALUES (3)")
        assert happens(lambda: outcome(db, "SELECT count(*) FROM credits") == [(3,)], 120), state(db)
        found = [outcome(db, f"SELECT id FROM {table} ORDER BY id") for table in ("debits", "fees")]
        assert found == [[(1,), (2,)]] * 2, f"the mirror has every credit, but of the debits and fees only {found}"


@case
def tables_that_postgres_has_dropped_or_renamed_keep_their_last_changes():
    with Origin() as origin:
        create = f"CREATE SOURCE s FROM POSTGRES '{origin.url}'"
        retire(create, origin.owner().execute, "DROP TABLE debits", "ALTER TABLE fees RENAME TO old_fees")


@case
def tables_that_mysql_has_dropped_keep_their_last_changes():
    with Mysql() as origin:
        retire(f"CREATE SOURCE s FROM MYSQL '{URL}'", origin.ask, "DROP TABLE debits, fees")
