"""`currval` in a nightly swap that begins by dropping the last old table: A-962."""

from harness import Cluster, case, outcome
from lost_heirs import COPY, RENAMES
from operator_cases import SMALL, run


def check(drop, begin):
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        run(db, "CREATE TABLE t (id SERIAL PRIMARY KEY, v TEXT)", "INSERT INTO t (v) VALUES ('first')", COPY, RENAMES, drop)
        run(db, "BEGIN", begin, "CREATE TABLE t_new (LIKE t INCLUDING ALL)")
        given = outcome(db, "INSERT INTO t_new (v) VALUES ('new') RETURNING id")
        current = outcome(db, "SELECT currval(pg_get_serial_sequence('t', 'id'))")
        assert current == given, f"the row got {given}, and currval gave {current}"


@case
def currval_follows_a_copy_in_the_transaction_that_drops_the_last_old_table():
    """A-962"""
    check("SELECT 1", "DROP TABLE t_old")


@case
def currval_follows_a_copy_in_the_transaction_that_drops_the_last_old_table_control():
    check("DROP TABLE t_old", "SELECT 1")
