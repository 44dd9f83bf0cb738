"""Interrupts spilled joins, large results and cached plans of rollups. Each trial has its own cluster. It needs root.

    SILT=target/release/silt python tests/audit/interruptions.py [TRIAL…]
"""

import random

import psycopg

import cuts  # noqa: F401 (It puts tests/bugs on the path.)
from harness import Cluster, happens, outcome
from pairs import expect, run_trials

ROWS = 100_000
JOIN = "SELECT count(*), sum(a.k + b.k) FROM t a FULL JOIN t b ON a.pad = b.pad"
JOINED = [(ROWS, ROWS * (ROWS + 1))]


def fill(db):
    db.execute("CREATE TABLE t (k BIGINT PRIMARY KEY, g INT, pad TEXT)")
    for first in range(1, ROWS, 5000):
        db.execute(f"INSERT INTO t SELECT i, i % 4, repeat(md5(i::TEXT), 8) FROM generate_series({first}, {first + 4999}) i")
    db.execute("CHECKPOINT")


def a_spilled_join_that_fails_gives_its_disk_back():
    with Cluster("--set=engine.memory_bytes=32MiB,engine.threads=3,engine.spill_bytes=160MiB") as cluster:
        db, draw = cluster.connect(), random.Random(1)
        fill(db)
        for mode in "never", "shuffle":
            db.execute(f"SET silt.distribute = {mode}")
            assert "spilled_bytes" in str(outcome(db, f"EXPLAIN ANALYZE {JOIN}")), "the join did not spill"
            for _ in range(10):
                found = outcome(db, f"SET LOCAL statement_timeout = {draw.randrange(5, 300)}; {JOIN}")
                assert found in ("SET", "57014"), found
            found = outcome(db, JOIN.replace("a.pad = b.pad", "a.pad = b.pad AND a.i = b.i").replace(" t ", " (SELECT * FROM t, generate_series(1, 20) i) "))
            assert found in ("53000", "53100", "53200"), f"a join of more than the disk gave {found}"
            assert happens(lambda: outcome(db, JOIN) == JOINED, 10), outcome(db, JOIN)


def a_large_result_is_in_order_however_it_ends():
    with Cluster() as cluster:
        db, draw, sql = cluster.connect(), random.Random(1), "SELECT k, left(pad, (k % 257)::INT) FROM t ORDER BY k"
        fill(db)
        due = db.execute(sql).fetchall()
        assert [(k, len(pad)) for k, pad in due] == [(k, k % 257) for k in range(1, ROWS + 1)], "rows are missing or out of order"
        with db.transaction(), db.cursor("c", binary=True) as cursor:
            found = []
            cursor.execute(sql)
            while rows := cursor.fetchmany(count := draw.choice([1, 7, 3000, 8193, 20000])):
                assert len(rows) == min(count, ROWS - len(found)), f"a fetch of {count} gave {len(rows)}"
                found += rows
        assert found == due, "a cursor has other rows"
        with db.cursor().copy(f"COPY ({sql}) TO STDOUT (FORMAT binary)") as copy:
            copy.set_types(["int8", "text"])
            assert list(copy.rows()) == due, "COPY has other rows"
        for code, value in ("22012", "1 / (i - 900000)"), ("57014", "0"):
            count, ending = 0, None
            try:
                for count, row in enumerate(db.cursor().stream(f"SELECT i, {value} FROM (SELECT i FROM generate_series(1, 3000000) i ORDER BY i) s"), 1):
                    assert row[0] == count, f"row {count} is {row}"
                    if code == "57014" and count == 50_000:
                        db.cancel()
            except psycopg.Error as error:
                ending = error.sqlstate
            assert ending == code, f"after {count} rows it ended with {ending}"
            expect(db, "SELECT 1", [(1,)])


def a_cached_plan_of_a_rollup_follows_rights_and_rows():
    with Cluster() as cluster:
        db = cluster.connect()
        fill(db)
        db.execute("CREATE MATERIALIZED VIEW m AS SELECT g, count(*) AS n FROM t GROUP BY g; CREATE USER ann")
        assert happens(lambda: outcome(db, "SELECT state FROM silt.rollups") == [("ready",)], 60), "the view was not built"
        ann = cluster.connect(1, "ann", prepare_threshold=0, options="-c plan_cache_mode=force_generic_plan")
        for turn in range(1, 9):
            db.execute(f"GRANT SELECT ON t, m TO ann; DELETE FROM t WHERE k = {4 * turn}")
            for due in [(ROWS // 4 - turn,)], "42501":
                for sql in ["SELECT count(*) FROM t WHERE g = %s", "SELECT n FROM m WHERE g = %s"] * 8:
                    assert (found := outcome(ann, sql, [0])) == due, f"{sql} gave {found}, not {due}"
                db.execute("REVOKE SELECT ON t, m FROM ann")
        assert happens(lambda: outcome(cluster.connect(1), "SELECT uses > 100 FROM silt.rollups WHERE name ~ 'm$'") == [(True,)], 30), "the rollup was not used"


if __name__ == "__main__":
    run_trials(a_spilled_join_that_fails_gives_its_disk_back, a_large_result_is_in_order_however_it_ends, a_cached_plan_of_a_rollup_follows_rights_and_rows)
