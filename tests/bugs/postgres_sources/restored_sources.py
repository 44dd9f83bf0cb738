"""A restore in place, beside a source and a materialized view of its table."""

import contextlib
import pathlib
import tempfile

from harness import Cluster, case, happens, outcome, until
from sources import Origin, copied, expect_mirror, leftovers, state

OPTIONS = ("--query-nodes", 1, "--set", "fold.checkpoint_interval=1s")


@contextlib.contextmanager
def restored(has_key=True):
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
        owner.execute("UPDATE t SET n = n + 1000 WHERE id = 1")
        until(lambda: outcome(client, "SELECT * FROM total") == [(1031,)])
        lost.silt("down", "--now")
        owner.execute("INSERT INTO t VALUES (3, 100)")
        if not has_key:
            pathlib.Path(lost.dir, "source.key").unlink()
        new = Cluster(*OPTIONS)
        stack.push(new)
        new.silt("restore", "--in-place", "--store", f"{lost.dir}/store", "--accept-loss", *new.options)
        yield origin, new.connect()


@case
def a_restored_source_goes_on_from_its_checkpoint():
    with restored() as (origin, client):
        expect_mirror(client, origin.owner(), "t")
        until(lambda: outcome(client, "SELECT state FROM silt.rollups") == [("ready",)])
        assert (total := outcome(client, "SELECT * FROM total")) == [(1131,)], f"the view has {total}"
        assert copied(client) == 2, "it was copied again"


@case
def a_source_that_is_restored_without_its_key_asks_for_the_password():
    with restored(has_key=False) as (origin, client):
        assert happens(lambda: "CONNECTION" in str(state(client)), 60), f"it is {state(client)}"
        client.execute(f"ALTER SOURCE s CONNECTION '{origin.url}'")
        expect_mirror(client, origin.owner(), "t")
        assert copied(client) == 2, "it was copied again"


@case
def dropping_a_restored_source_drops_its_slot():
    with restored() as (origin, client):
        client.execute("DROP SOURCE s")
        until(lambda: outcome(client, "SELECT name FROM silt.sources") == [])
        assert leftovers(origin) == [], f"PostgreSQL still has {leftovers(origin)}"


@case
def a_source_from_a_backup_leaves_the_original_alone():
    with Origin() as origin, Cluster(*OPTIONS) as original, contextlib.ExitStack() as stack:
        owner, first = origin.owner(), original.connect()
        owner.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)")
        first.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR ALL TABLES")
        expect_mirror(first, owner, "t")
        backup = stack.enter_context(tempfile.TemporaryDirectory())
        original.silt("backup", "--to", backup)
        files = [path for path in pathlib.Path(backup).rglob("*") if path.is_file()]
        assert files and not any(b"hunter" in path.read_bytes() for path in files), "the backup has the password"
        stack.push(twin := Cluster(*OPTIONS))
        twin.silt("restore", "--from", backup, "--source-key-file", f"{original.dir}/source.key", *twin.options)
        second = twin.connect()
        assert happens(lambda: state(second)[0] == "paused", 60), f"it is {state(second)}"
        second.execute("ALTER SOURCE s RESUME")
        owner.execute("INSERT INTO t VALUES (2)")
        expect_mirror(second, owner, "t")
        second.execute("DROP SOURCE s")
        until(lambda: outcome(second, "SELECT name FROM silt.sources") == [])
        owner.execute("INSERT INTO t VALUES (3)")
        expect_mirror(first, owner, "t")
        assert copied(first) == 1 and len(leftovers(origin)) == 2, "the original has lost its slot, or the twin has left one"
