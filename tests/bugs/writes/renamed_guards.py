"""Guards that a rename gets past (A-510, A-511)."""

from harness import Cluster, case, outcome

SETUP = "CREATE TABLE t (id INT PRIMARY KEY, a INT); CREATE TABLE u (LIKE t); INSERT INTO t VALUES (1, 10)"
RENAME = "ALTER TABLE t RENAME TO z;"
SWAP = f"{RENAME} ALTER TABLE u RENAME TO t; ALTER TABLE z RENAME TO u"


def clone(rename, name):
    with Cluster() as cluster:
        (a := cluster.connect()).execute(SETUP)
        if outcome(a, f"ALTER TABLE t DROP a, ADD a INT DEFAULT 1; {rename} CREATE TABLE c CLONE {name}") != "0A000":
            got = outcome(a, "SELECT * FROM c")
            assert got == [(1, 1)], f"the clone has {got}, from before its transaction's ALTER"


def restore(rename, name):
    with Cluster() as cluster:
        (a := cluster.connect()).execute(SETUP)
        a.execute("TRUNCATE t")
        a.execute("INSERT INTO t VALUES (7, 7)")
        if outcome(a, f"TRUNCATE t; {rename} RESTORE TABLE {name} BEFORE TRUNCATE") != "0A000":
            got = outcome(a, f"SELECT * FROM {name}")
            assert got == [(7, 7)], f"it has {got}, from an earlier TRUNCATE"


def lock(change, back="SELECT 1"):
    with Cluster() as cluster:
        a, b = cluster.connect(0), cluster.connect(1)
        a.execute(SETUP)
        a.execute("BEGIN; LOCK t")
        b.execute(change)
        seen = outcome(a, "SELECT * FROM t")
        b.execute(back)
        assert outcome(a, "COMMIT") != "COMMIT" or seen == [(1, 10)], f"it committed, having read {seen} from a locked table of (1, 10)"


@case
def a_rename_hides_no_alter_from_a_clone():
    """A-510"""
    clone(RENAME, "z")


@case
def a_rename_hides_no_alter_from_a_clone_control():
    clone("", "t")


@case
def a_rename_hides_no_truncation_from_a_restore():
    """A-510"""
    restore(RENAME, "z")


@case
def a_rename_hides_no_truncation_from_a_restore_control():
    restore("", "t")


@case
def a_lock_notices_a_swap_that_is_undone():
    """A-511"""
    lock(SWAP, SWAP)


@case
def a_lock_notices_a_swap_that_is_undone_control():
    lock(SWAP)


@case
def a_lock_notices_a_replaced_column():
    """A-511"""
    lock("ALTER TABLE t DROP a, ADD a INT DEFAULT 5")


@case
def a_lock_notices_a_replaced_column_control():
    lock("UPDATE t SET a = 5")
