"""A name means one table or column for all of a transaction's writes."""

from harness import Cluster, case, outcome

TABLES = "DROP TABLE IF EXISTS t, u; CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT); CREATE TABLE u (LIKE t INCLUDING ALL)"
SWAPS = [
    "ALTER TABLE t RENAME TO x; ALTER TABLE u RENAME TO t; ALTER TABLE x RENAME TO u",
    "ALTER TABLE t RENAME a TO x; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME x TO b",
    "ALTER TABLE t DROP a; ALTER TABLE t ADD a INT",
]
WRITE, COUNT = "INSERT INTO t (id, a) VALUES ({}, 7)", "SELECT (SELECT count(*) FROM t) + (SELECT count(*) FROM u)"


@case
def a_transaction_fails_if_it_uses_a_name_that_was_swapped_after_its_write():
    with Cluster() as cluster:
        db, other = cluster.connect(0), cluster.connect(1)
        for swap in SWAPS:
            for later in WRITE.format(2), "UPDATE t SET a = a + 1", "DELETE FROM t WHERE id = 1", "SELECT a FROM t":
                other.execute(TABLES)
                db.execute(f"BEGIN; {WRITE.format(1)}")
                other.execute(swap)
                assert (got := outcome(db, later)) == "40001", f"after {swap}, {later} gave {got}"
                db.execute("ROLLBACK")


@case
def a_swap_fails_no_other_transaction():
    with Cluster() as cluster:
        db, other = cluster.connect(0), cluster.connect(1)
        for swap in SWAPS:
            # It comes after a write that is rolled back, or from the writer itself.
            for swapper, rest, rows in (other, f"ROLLBACK TO s; {WRITE.format(2)}", 1), (db, WRITE.format(2), 2):
                other.execute(TABLES)
                db.execute(f"BEGIN; SAVEPOINT s; {WRITE.format(1)}")
                swapper.execute(swap)
                ending = outcome(db, f"{rest}; COMMIT")
                assert outcome(other, COUNT) == [(rows,)], f"after {swap}, '{rest}' and a commit gave {ending}"


@case
def a_transaction_fails_if_a_name_was_swapped_after_its_last_write():
    """A-501"""
    with Cluster() as cluster:
        db, other = cluster.connect(0), cluster.connect(1)
        harmless = "ALTER TABLE t RENAME a TO x", "ALTER TABLE t DROP b", "ALTER TABLE u RENAME TO x; ALTER TABLE x RENAME TO u"
        for change in *SWAPS, *harmless:
            other.execute(TABLES)
            db.execute(f"BEGIN; {WRITE.format(1)}")
            other.execute(change)
            got = outcome(db, "COMMIT"), outcome(other, COUNT)
            assert got == (("40001", [(0,)]) if change in SWAPS else ("COMMIT", [(1,)])), f"after {change}, a commit gave {got}"
