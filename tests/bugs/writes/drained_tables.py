"""One transaction copies a table's rows and then takes them away, while another session inserts (A-505 to A-507)."""

import itertools
import threading
import time

from harness import Cluster, case, outcome

SETUP = "CREATE TABLE inbox (id INT PRIMARY KEY, a INT); CREATE TABLE archive (LIKE inbox INCLUDING ALL)"
DRAIN = "INSERT INTO archive SELECT * FROM inbox; TRUNCATE inbox"
RELOAD = "TRUNCATE inbox; INSERT INTO inbox VALUES (2)"
BOTH = "SELECT id FROM inbox UNION SELECT id FROM archive"


def drain(statements):
    with Cluster() as cluster:
        a, b, acknowledged, stop = cluster.connect(0), cluster.connect(1), set(), threading.Event()
        a.execute(SETUP)

        def insert():
            for id in itertools.takewhile(lambda _: not stop.wait(0.2), itertools.count()):
                if outcome(b, f"INSERT INTO inbox VALUES ({id})") == "INSERT 0 1":
                    acknowledged.add(id)

        (writer := threading.Thread(target=insert)).start()
        for _ in range(300):
            outcome(a, statements)
            time.sleep(0.01)
        stop.set()
        writer.join()
        assert outcome(a, "SELECT id FROM archive")
        lost = acknowledged - {id for (id,) in outcome(a, BOTH)}
        assert not lost, f"{len(lost)} of {len(acknowledged)} acknowledged INSERTs are in neither table"


@case
def a_string_that_drains_a_table_loses_no_row():
    """A-505"""
    drain(DRAIN)


@case
def a_string_that_drains_a_table_loses_no_row_control():
    drain(f"BEGIN; {DRAIN}; COMMIT")


def overtaken(before, after, query=BOTH):
    """Row 3 is acknowledged between the two halves of a block, which must fail or keep it."""
    with Cluster() as cluster:
        a, b = cluster.connect(0), cluster.connect(1)
        a.execute(f"{SETUP}; INSERT INTO inbox VALUES (1)")
        a.execute("CREATE SNAPSHOT s")
        a.execute(f"BEGIN; {before}")
        b.execute("INSERT INTO inbox VALUES (3)")
        if (result := outcome(a, f"{after}; COMMIT")) != "40001":
            assert (3,) in outcome(b, query), f"the block gave {result}, and the acknowledged row is nowhere"


@case
def a_clone_or_a_restore_is_part_of_a_migration():
    """A-506"""
    overtaken("DROP TABLE archive; CREATE TABLE archive CLONE inbox", "TRUNCATE inbox")
    overtaken("INSERT INTO archive SELECT * FROM inbox; RESTORE TABLE inbox AS OF 's'", "SELECT 1")


@case
def a_clone_or_a_restore_is_part_of_a_migration_control():
    overtaken("DROP TABLE archive; CREATE TABLE archive AS SELECT * FROM inbox", "TRUNCATE inbox")


@case
def a_reload_may_rename_its_table():
    """A-507"""
    overtaken(RELOAD, "DROP TABLE archive; ALTER TABLE inbox RENAME TO archive", "SELECT id FROM archive")


@case
def a_reload_may_rename_its_table_control():
    overtaken(RELOAD, "SELECT 1")
