"""An exchange with one busy output spills a file for each batch that its reader has yet to ask for."""

import contextlib
import glob
import os

import psycopg

from harness import Cluster, case, until

FACTS, DAYS = 200_000, 50


@contextlib.contextmanager
def idle_cursor(settings=""):
    """It has read one row of a shuffled join, in which every event has the same partner."""
    options = "--query-memory", "1GiB", "--delta-memory", "1GiB", "--set", f"engine.memory_bytes=32MiB,engine.threads=2{settings}"
    with Cluster("--query-nodes", 2, *options) as cluster:
        db = cluster.connect()
        db.execute(f"CREATE TABLE facts (k INT PRIMARY KEY, g INT); INSERT INTO facts SELECT i, i % 5 FROM generate_series(1, {FACTS}) i")
        db.execute(f"CREATE TABLE days AS SELECT i FROM generate_series(1, {DAYS}) i")
        db.execute("CHECKPOINT")
        db.execute("SET silt.distribute = 'shuffle'")
        query = "SELECT g FROM facts FULL JOIN (SELECT 2 + (g + i) / 999 AS owner FROM facts, days) events ON k = owner"
        db.execute(f"BEGIN; DECLARE c CURSOR FOR {query}")
        yield cluster, db


def read_rest(db):
    """How many rows there were, or the code of the error."""
    count = 0
    while (result := db.pgconn.exec_(b"FETCH 1000000 FROM c")).ntuples:
        count += result.ntuples
    code = result.error_field(psycopg.pq.DiagnosticField.SQLSTATE)
    return code.decode() if code else count


def open_spill_files(node):
    count = 0
    for link in glob.glob(f"/proc/{node['pid']}/fd/*"):
        with contextlib.suppress(FileNotFoundError):
            count += "silt-spill" in os.readlink(link)
    return count


@case
def spill_files_take_no_descriptors():
    with idle_cursor() as (cluster, db):
        files = lambda: len(glob.glob(f"{cluster.dir}/query-*/spill/*"))
        db.execute("FETCH 1 FROM c")
        until(lambda: files() >= 200, 120, "the spill")
        held = sum(map(open_spill_files, cluster.nodes("query")))
        assert held < 50, f"an idle cursor holds {held} descriptors for its {files()} spill files"
        rest = read_rest(db)
        assert rest == FACTS * DAYS + FACTS - 2, f"the rest of the cursor gave {rest}"
        db.execute("COMMIT")
        until(lambda: not files(), 100, "the removal of the files")


@case
def an_exchange_with_no_room_to_spill_says_so():
    with idle_cursor(",engine.spill_bytes=1MiB") as (cluster, db):
        db.pgconn.exec_(b"FETCH 1 FROM c")
        until(lambda: len(glob.glob(f"{cluster.dir}/query-*/spill/*")) >= 100, 120, "the spill")
        rest = read_rest(db)
        assert rest == "53100", f"the rest of the cursor gave {rest}"
