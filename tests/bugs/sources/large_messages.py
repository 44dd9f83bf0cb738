"""A source keeps no memory for the largest row that it has followed."""

import re
import urllib.request

from harness import Cluster, case, happens, outcome, until
from silent_nodes import ONE_NODE
from sources import Origin

SOURCES, ROW_BYTES = 6, 10_000_000


def allocated_bytes(cluster):
    with urllib.request.urlopen(f"http://{cluster.nodes('query')[0]['http']}/metrics", timeout=60) as metrics:
        return float(re.search(r"^silt_memory_allocated_bytes (\S+)", metrics.read().decode(), re.MULTILINE)[1])


@case
def idle_sources_keep_no_buffers_of_large_rows():
    """The log spells each byte in two. Every row is deleted by its own transaction, so that no cache has it."""
    with Origin() as origin, Cluster(*ONE_NODE) as cluster:
        db, owner = cluster.connect(), origin.owner()
        for i in range(SOURCES):
            owner.execute(f"CREATE TABLE t{i} (id int PRIMARY KEY, body bytea)")
            db.execute(f"CREATE SOURCE s{i} FROM POSTGRES '{origin.url}' FOR TABLES (t{i})")
        until(lambda: outcome(db, "SELECT DISTINCT state FROM silt.sources") == [("following",)], 120, "the copies")
        before = allocated_bytes(cluster)
        for i in range(SOURCES):
            owner.execute(f"INSERT INTO t{i} VALUES (1, repeat('x', {ROW_BYTES})::bytea), (2, ''); DELETE FROM t{i} WHERE id = 1")
            until(lambda i=i: outcome(db, f"SELECT id FROM t{i}") == [(2,)], 120, "the row")
        kept = lambda: allocated_bytes(cluster) - before
        assert happens(lambda: kept() < SOURCES * ROW_BYTES, 30), f"{SOURCES} idle sources keep {kept() / 1e6:.0f} MB"
