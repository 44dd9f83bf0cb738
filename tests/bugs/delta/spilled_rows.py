"""A row of a spilled chunk costs about its own size to read, and not its chunk's."""

import re
from pathlib import Path

from disks import cluster, run
from harness import case, outcome, until

SPILLING = "delta.chunk_memory_bytes=2MiB,delta.spill_cache_bytes=0"
ROWS = 10_000
MOST_BYTES_FOR_A_ROW = 200_000


def bytes_read(c):
    return sum(int(re.search(r"rchar: (\d+)", Path(f"/proc/{node['pid']}/io").read_text())[1]) for node in c.nodes("delta"))


def check_cost(rows, statements, expected):
    """The texts take 10 MB, and spill in runs of over 2 MB. The numbers are of a kind that has exceptions."""
    with cluster("--query-nodes", 1, "--set", SPILLING) as c:
        db = c.connect()
        run(db, "ALTER SYSTEM SET folding = off", "CREATE TABLE t (id INT PRIMARY KEY, state INT, note TEXT, n NUMERIC)")
        number = "CASE WHEN g % 20 = 0 THEN 'NaN' ELSE g::NUMERIC END"
        db.execute(f"INSERT INTO t SELECT g, 0, repeat(md5(g::TEXT), 31), {number} FROM generate_series(1, {ROWS}) g")
        spilled = f"SELECT count(*) FROM silt.metrics WHERE name = 'silt_delta_spilled_bytes_total' AND value > {ROWS * 700}"
        until(lambda: outcome(db, spilled) == [(2,)], what="the spill")
        before = bytes_read(c)
        answers = [outcome(db, sql) for sql in statements]
        each = (bytes_read(c) - before) // rows
        assert answers == expected, answers
        assert each < MOST_BYTES_FOR_A_ROW, f"the delta nodes read {each} bytes for each row of 1 kB"
        whole = "SELECT count(*) FROM t WHERE note = repeat(md5(id::TEXT), 31) AND n = CASE WHEN id % 20 = 0 THEN 'NaN' ELSE id::NUMERIC END"
        assert outcome(db, whole) == [(ROWS,)], "some rows have changed"


@case
def partial_updates_read_only_their_own_spilled_rows():
    keys = f"SELECT g * 1237 % {ROWS} + 1, 1 FROM generate_series(1, 500) g"
    update = f"INSERT INTO t (id, state) {keys} ON CONFLICT (id) DO UPDATE SET state = excluded.state"
    check_cost(500, [update, "SELECT sum(state) FROM t"], ["INSERT 0 500", [(500,)]])


@case
def look_ups_read_only_their_own_spilled_rows():
    keys = range(1, ROWS, 200)
    look_ups = [f"SELECT note = repeat(md5('{key}'), 31) FROM t WHERE id = {key}" for key in keys]
    check_cost(len(keys), look_ups, [[(True,)]] * len(keys))
