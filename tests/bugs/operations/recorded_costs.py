"""The costs and the fingerprints in the history of queries."""

import os

from harness import Cluster, case, until


def recording():
    os.environ.pop("SILT_NO_QUERY_HISTORY", None)
    return Cluster("--query-nodes", 1, "--query-memory", "1GiB", "--delta-memory", "1GiB", "--set", "query_history.sample_ratio=1")


@case
def a_cursor_that_outlasts_its_record_has_its_cost():
    with recording() as cluster:
        db, reader = cluster.connect(), cluster.connect(application_name="reader")
        db.execute("CREATE TABLE big (k INT PRIMARY KEY, v BIGINT); INSERT INTO big SELECT g, g FROM generate_series(1, 300000) g")
        db.execute("CHECKPOINT")
        mine = "FROM silt.query_history WHERE application_name = 'reader'"
        reader.execute("BEGIN; DECLARE c CURSOR FOR SELECT md5(v::text), repeat('x', 200) FROM big; FETCH 1 FROM c")
        until(lambda: db.execute(f"SELECT 1 {mine} AND query LIKE 'FETCH%'").fetchall())
        reader.execute("FETCH ALL FROM c; COMMIT")
        until(lambda: db.execute(f"SELECT 1 {mine} AND command = 'COMMIT'").fetchall())
        [(read,)] = db.execute(f"SELECT sum(bytes_read) {mine}").fetchall()
        assert read, f"all the statements of a cursor over 300,000 rows have read {read} bytes"


@case
def values_do_not_change_a_fingerprint():
    pairs = [
        ("SELECT k FROM t WHERE b = {}", "true", "false"),
        ("INSERT INTO t (k, n) VALUES (1, {})", "2", "NULL"),
        ("SELECT k FROM t WHERE k BETWEEN {} AND 2", "1", "-1"),
        ("SELECT k FROM t WHERE d IN ({})", "'2020-01-01'::date", "'2020-01-01'::date, '2020-01-02'::date"),
        ("SELECT k FROM t WHERE k IN ({})", "1, 2", ", ".join(map(str, range(2000)))),
    ]
    with recording() as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE t (k INT PRIMARY KEY, n INT, b BOOL, d DATE)")
        for number, (text, *values) in enumerate(pairs):
            client = cluster.connect(application_name=f"pair {number}")
            for value in values:
                client.execute(text.format(value))
        theirs = "FROM silt.query_history WHERE application_name LIKE 'pair %'"
        until(lambda: db.execute(f"SELECT count(*) {theirs}").fetchone()[0] == 2 * len(pairs))
        split = db.execute(f"SELECT left(min(query), 50) {theirs} GROUP BY application_name HAVING count(DISTINCT fingerprint) > 1")
        assert not (split := split.fetchall()), f"{len(split)} of {len(pairs)} pairs have two fingerprints: {split}"
