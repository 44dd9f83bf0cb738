"""Connections that a pool keeps for one client after another."""

import signal

from harness import Cluster, case, outcome, until

WITNESSES = "SELECT count(*) FROM silt.tables WHERE name = 'witness'"


def after_a_pause(statements, *later):
    with Cluster() as cluster:
        db, other = cluster.connect(0), cluster.connect(1)
        db.execute("CREATE TABLE t (k INT)")
        for statement in statements:
            db.execute(statement)
        # No list shows an empty temporary schema, but all of a node's are dropped together.
        (witness := cluster.connect(0)).execute("CREATE TEMP TABLE witness (k INT)")
        assert outcome(other, WITNESSES) == [(1,)]
        node = cluster.nodes("query")[0]
        cluster.signal(node, signal.SIGSTOP)
        until(lambda: outcome(other, WITNESSES) == [(0,)], 180, "the end of the temporary schema")
        cluster.signal(node, signal.SIGCONT)
        until(lambda: outcome(witness, "SELECT * FROM witness") == "55000", what="the witness's error")
        until(lambda: outcome(db, "SELECT * FROM public.t") == [], what="the node's return")
        return [outcome(db, statement) for statement in later]


@case
def a_connection_goes_on_if_it_had_no_temporary_table_left():
    """A-523"""
    later = "SELECT * FROM t", "BEGIN; CREATE TEMP TABLE n (k INT); ROLLBACK", "SELECT * FROM t", "CREATE TEMP TABLE n (k INT)", "SELECT * FROM n"
    got = after_a_pause(["BEGIN; CREATE TEMP TABLE n (k INT) ON COMMIT DROP; COMMIT"], *later)
    assert got[::2] == [[], [], []], f"it gave {got}"


@case
def a_connection_goes_on_if_it_had_no_temporary_table_left_control():
    got = after_a_pause(["CREATE TEMP TABLE t (k INT)", "CREATE TEMP TABLE n (k INT)", "DROP TABLE n"], "SELECT * FROM t")
    assert got == ["55000"], f"the name of a lost table gave {got}"


@case
def ddl_does_not_hide_the_loss_of_a_temporary_table():
    """A-580"""
    later = "INSERT INTO public.t VALUES (1)", "CREATE TABLE public.u (k INT)", "DELETE FROM t", "SELECT * FROM public.t"
    got = after_a_pause(["CREATE TEMP TABLE t (k INT)"], *later)
    assert got == ["INSERT 0 1", "CREATE TABLE", "55000", [(1,)]], f"it gave {got}"


@case
def a_temporary_table_that_was_rolled_back_spoils_no_connection():
    """A-581"""
    job = "BEGIN; CREATE TEMP TABLE n (k INT) ON COMMIT DROP; "
    got = after_a_pause([job + "COMMIT", job + "ROLLBACK"], "SELECT * FROM t")
    assert got == [[]], f"it gave {got}"
