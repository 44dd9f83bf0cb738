"""A copy that a full delta holds up lets go of its server, and keeps what it has read."""

from harness import Cluster, case, happens, outcome, until
from resumed_copies import Cutter, rows_read
from silent_nodes import HELD_IN_POSTGRES, ONE_NODE
from sources import Origin, expect_mirror

SMALL_DELTA = *ONE_NODE, "--delta-budget", "64MB"
MANY = "wal_level = logical", "max_slot_wal_keep_size = '1GB'", "max_replication_slots = 30", "max_wal_senders = 30"
MENDING = "SELECT 1 FROM pg_stat_activity WHERE application_name = 'silt' AND query LIKE '%IN (VALUES%'"


def fill_the_delta(db):
    db.execute("ALTER SYSTEM SET folding = off")
    db.execute("CREATE TABLE filler (s text)")
    fill = "INSERT INTO filler SELECT repeat(md5(i::text), 100) FROM generate_series(1, 600) i"
    until(lambda: outcome(db, fill) == "53000", 200, "a full delta")


@case
def a_copy_whose_lease_runs_out_while_it_mends_goes_on():
    with Origin() as origin, Cutter(origin.port) as cutter, Cluster(*SMALL_DELTA) as cluster:
        db, owner = cluster.connect(), origin.owner()
        owner.execute("CREATE TABLE t (id int PRIMARY KEY, s text) PARTITION BY RANGE (id)")
        for i in range(21):
            owner.execute(f"CREATE TABLE p{i} PARTITION OF t FOR VALUES FROM ({100 * i}) TO ({100 * i + 100})")
        owner.execute("INSERT INTO t SELECT i, 'a' FROM generate_series(0, 2099) i")
        create = f"CREATE SOURCE s FROM POSTGRES '{cutter.url(origin.url)}' FOR TABLES (t)"
        with cutter.interrupting(rb'"p20" WHERE ctid', lambda: db.execute(create)):
            owner.execute("UPDATE t SET s = repeat('x', 100000) WHERE id % 10 = 0")
            fill_the_delta(db)
        until(lambda: origin.ask(MENDING), 90, "the mending")
        until(lambda: not origin.ask(MENDING), 150, "the end of the lease")
        db.execute("ALTER SYSTEM SET folding = on")
        expect_mirror(db, owner, "t")
        assert rows_read(cluster) < 2200, f"it has read {rows_read(cluster)} rows of 2100, so the copy started over"


@case
def copies_that_wait_for_their_turns_behind_a_full_delta_let_go():
    """A node has eight turns."""
    with Origin(*MANY) as origin, Cluster(*SMALL_DELTA) as cluster:
        db, owner = cluster.connect(), origin.owner()
        fill_the_delta(db)
        for i in range(12):
            owner.execute(f"CREATE TABLE t{i} (id int PRIMARY KEY, s text)")
            owner.execute(f"INSERT INTO t{i} SELECT g, repeat('x', 100000) FROM generate_series(1, 30) g")
            db.execute(f"CREATE SOURCE s{i} FROM POSTGRES '{origin.url}' FOR TABLES (t{i})")
        held = lambda: origin.ask(HELD_IN_POSTGRES)[0][0]
        until(lambda: held() > 8, 90, "more copies than turns")
        assert happens(lambda: not held(), 170), f"Silt takes no rows, and still holds {held()} snapshots"
