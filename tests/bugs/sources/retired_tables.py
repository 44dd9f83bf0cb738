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
def tables_that_postgres_has_renamed_keep_their_last_changes():
    with Origin() as origin:
        create = f"CREATE SOURCE s FROM POSTGRES '{origin.url}'"
        retire(create, origin.owner().execute, "ALTER TABLE debits RENAME TO old_debits", "ALTER TABLE fees RENAME TO old_fees")


@case
def tables_that_mysql_has_dropped_keep_their_last_changes():
    with Mysql() as origin:
        retire(f"CREATE SOURCE s FROM MYSQL '{URL}'", origin.ask, "DROP TABLE debits, fees")


def retire_at_once(ddl, error):
    """One transaction writes two tables, and then retires one, while the source follows. Returns that one's rows."""
    with Origin() as origin, Cluster(*ONE_NODE) as cluster:
        db, owner = cluster.connect(), origin.owner()
        owner.execute("""CREATE TABLE credits (id int PRIMARY KEY); CREATE TABLE debits (id int PRIMARY KEY) PARTITION BY RANGE (id);
            CREATE TABLE low PARTITION OF debits FOR VALUES FROM (0) TO (100); CREATE TABLE fees (id int PRIMARY KEY)""")
        db.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR TABLES (credits, debits, fees)")
        until(lambda: state(db) == ("following", None), 120)
        owner.execute(f"INSERT INTO debits VALUES (1); INSERT INTO credits VALUES (1); {ddl}")
        assert happens(lambda: state(db)[0] == "failed", 60) and error in state(db)[1], state(db)
        db.execute("ALTER SOURCE s DROP TABLE debits")
        owner.execute("INSERT INTO credits VALUES (2)")
        assert happens(lambda: outcome(db, "SELECT count(*) FROM credits") == [(2,)], 120), state(db)
        return outcome(db, "SELECT id FROM debits")


def expect_last_changes(ddl, error):
    debits = retire_at_once(ddl, error)
    assert debits == [(1,)], f"the mirror has a credit, and the debits {debits}"


@case
def a_table_whose_name_goes_to_a_view_keeps_its_last_changes():
    expect_last_changes("ALTER TABLE debits RENAME TO charges; CREATE VIEW debits AS TABLE charges", "not an ordinary table")


@case
def a_renamed_table_that_loses_its_key_keeps_its_last_changes():
    expect_last_changes("ALTER TABLE debits RENAME TO old; ALTER TABLE old DROP CONSTRAINT debits_pkey", "table")


@case
def a_table_that_postgres_has_dropped_keeps_its_last_changes():
    expect_last_changes("DROP TABLE debits", "does not exist")


@case
def a_table_that_takes_the_name_of_another_stops_its_source():
    retire_at_once("DROP TABLE fees; ALTER TABLE debits RENAME TO fees", "debits")


@case
def a_table_that_is_rewritten_and_dropped_shows_a_state_that_it_had():
    with Origin() as origin, Cluster(*ONE_NODE) as cluster:
        db, owner = cluster.connect(), origin.owner()
        owner.execute("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 2)")
        db.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR ALL TABLES")
        until(lambda: state(db) == ("following", None), 120)
        owner.execute("ALTER TABLE t ALTER n TYPE int USING n * 100; UPDATE t SET n = n + 1 WHERE id = 2; DROP TABLE t")
        until(lambda: state(db)[0] == "failed", 120)
        found = outcome(db, "SELECT n FROM t ORDER BY id")
        assert found in ([(1,), (2,)], [(100,), (201,)]), f"the mirror has {found}"
