"""A restore in place, beside a source and a materialized view of its table."""

import contextlib

from harness import Cluster, case, happens, outcome, until
from sources import Origin, leftovers, state

OPTIONS = ("--query-nodes", 1, "--set", "fold.checkpoint_interval=1s")


@contextlib.contextmanager
def restored():
    """Gives PostgreSQL, and a client of a cluster that was restored while it followed that."""
    with Origin() as origin, Cluster(*OPTIONS) as lost, contextlib.ExitStack() as stack:
        owner, client = origin.owner(), lost.connect()
        owner.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 10), (2, 20)")
        client.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR ALL TABLES")
        client.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(n) AS n FROM t")
        until(lambda: outcome(client, "SELECT * FROM total") == [(30,)])
        owner.execute("UPDATE t SET n = 21 WHERE id = 2")
        until(lambda: outcome(client, "SELECT * FROM total") == [(31,)])
        [(position,)] = outcome(client, "SELECT sequence FROM silt.sources")
        until(lambda: outcome(client, f"SELECT checkpointed_sequence >= {position} FROM silt.sources") == [(True,)])
        lost.silt("down", "--now")
        new = Cluster(*OPTIONS)
        stack.push(new)
        new.silt("restore", "--in-place", "--store", f"{lost.dir}/store", "--accept-loss", *new.options)
        yield origin, new.connect()


@case
def a_restored_source_keeps_its_rows_and_names_its_slot():
    with restored() as (origin, client):
        until(lambda: outcome(client, "SELECT state FROM silt.rollups") == [("ready",)])
        assert (total := outcome(client, "SELECT * FROM total")) == [(31,)], f"the view has {total}"
        until(lambda: state(client)[0] == "failed")
        [(publication,)] = origin.ask("SELECT pubname FROM pg_publication")
        assert publication in state(client)[1], f"it does not say what is left in PostgreSQL: {state(client)}"


@case
def dropping_a_restored_source_drops_its_slot():
    with restored() as (origin, client):
        client.execute("DROP SOURCE s")
        until(lambda: outcome(client, "SELECT name FROM silt.sources") == [])
        assert happens(lambda: leftovers(origin) == [], 3), f"PostgreSQL still has {leftovers(origin)}"
