"""What becomes of a commit in doubt (A)."""

import contextlib
import subprocess

from audit import attempt, meanwhile
from harness import case, happens, until
from network import Cluster, Session, one_way


@case
def a_write_in_doubt_does_not_undo_writes_that_were_acknowledged_after_its_error():
    """A-60. A link that loses large packets holds the proposal back. The client sends its row again, and then a newer one."""
    with Cluster(queries=2) as cluster:
        first, second = (Session(node.ip) for node in cluster.of("query"))
        until(lambda: attempt(second, "CREATE TABLE IF NOT EXISTS t (k INT PRIMARY KEY, n INT, pad TEXT)") == [])
        write = "INSERT INTO t SELECT 1, {}, string_agg(md5(i::text), '') FROM generate_series(1, 200) i".format
        until(lambda: attempt(first, write(0)) == [])
        with cluster.rules_in_force(one_way(cluster.of("query")[:1], cluster.of("log"), "meta length gt 1400")):
            until(lambda: attempt(first, write(1)) == "40003", what="a commit in doubt")
            for n in (1, 2):
                until(lambda: attempt(second, write(n)) == [])
        # TCP has backed off, and may take this long to send it again.
        assert not happens(lambda: attempt(second, "SELECT n FROM t") == [["1"]], 20), "the acknowledged row was replaced by the older one"


@contextlib.contextmanager
def hung_log_disks(cluster):
    hang = ["strace", "-f", "-o", "/dev/null", "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=600s"]
    tracers = [subprocess.Popen([*hang, "-p", str(node.process.pid)], stderr=subprocess.PIPE) for node in cluster.of("log")]
    try:
        assert all(b"attached" in tracer.stderr.readline() for tracer in tracers)
        yield
    finally:
        for tracer in tracers:
            tracer.kill()
            tracer.wait()


@case
def a_row_in_doubt_does_not_appear_after_a_delete_of_its_key():
    """O-100. No log node can sync, so the insert is in the leader's log but undecided. Reads go on, and the delete finds nothing."""
    with Cluster(queries=2) as cluster:
        first, second = (Session(node.ip) for node in cluster.of("query"))
        until(lambda: attempt(second, "CREATE TABLE IF NOT EXISTS t (k INT PRIMARY KEY)") == [])
        until(lambda: attempt(first, "INSERT INTO t VALUES (0)") == [])
        with hung_log_disks(cluster):
            answers = [attempt(first, "INSERT INTO t VALUES (1)"), attempt(second, "DELETE FROM t WHERE k = 1")]
        until(lambda: attempt(first, "INSERT INTO t VALUES (2)") == [])
        rows = attempt(first, "SELECT k FROM t WHERE k = 1")
        assert (answers, rows) != (["40003", []], [["1"]]), "the row appeared after its delete was acknowledged"


@case
def no_kind_of_write_overlooks_a_commit_in_doubt():
    """O-100. Each write would do nothing before that commit. The last is in a block that writes something else too."""
    writes = {
        "UPDATE t SET n = 1 WHERE k = 1": "SELECT FROM t WHERE k = 1 AND n = 0",
        "MERGE INTO t USING (VALUES (2)) s (k) ON t.k = s.k WHEN MATCHED THEN DELETE": "SELECT FROM t WHERE k = 2",
        "INSERT INTO t VALUES (0, 1) ON CONFLICT DO NOTHING": "SELECT FROM (SELECT count(*) AS n FROM t WHERE k = 0) c WHERE n = 0",
        "DROP TABLE IF EXISTS u": "SELECT FROM pg_class WHERE relname = 'u'",
        "BEGIN; DELETE FROM t WHERE k = 3; INSERT INTO t VALUES (4, 0)": "SELECT FROM t WHERE k = 3",
    }
    in_doubt = "INSERT INTO t VALUES (1, 0), (2, 0), (3, 0); DELETE FROM t WHERE k = 0; CREATE TABLE u (k INT)"
    with Cluster(queries=2) as cluster:
        first, second = cluster.of("query")
        session, others = Session(first.ip), [Session(second.ip) for _ in writes]
        until(lambda: attempt(session, "CREATE TABLE IF NOT EXISTS t (k INT PRIMARY KEY, n INT)") == [])
        until(lambda: attempt(session, "INSERT INTO t VALUES (0, 0)") == [])
        with hung_log_disks(cluster), contextlib.ExitStack() as running:
            assert attempt(session, in_doubt) == "40003"
            answers = [running.enter_context(meanwhile(other, write)) for other, write in zip(others, writes)]
        if attempt(others[-1], "COMMIT") != []:
            answers[-1] = None
        until(lambda: attempt(session, "INSERT INTO t VALUES (5, 0)") == [])
        acknowledged = [write for write, answer in zip(writes, answers) if answer == [[]]]
        overtaken = [write for write in acknowledged if attempt(session, writes[write]) == [[]]]
        assert not overtaken, f"the commit in doubt took effect after {overtaken}"
