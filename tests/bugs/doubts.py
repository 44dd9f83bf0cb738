"""What becomes of a commit in doubt (A)."""

import subprocess

from audit import attempt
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


@case
def a_row_in_doubt_does_not_appear_after_a_delete_of_its_key():
    """O-100. No log node can sync, so the insert is in the leader's log but undecided. Reads go on, and the delete finds nothing."""
    with Cluster(queries=2) as cluster:
        first, second = (Session(node.ip) for node in cluster.of("query"))
        until(lambda: attempt(second, "CREATE TABLE IF NOT EXISTS t (k INT PRIMARY KEY)") == [])
        until(lambda: attempt(first, "INSERT INTO t VALUES (0)") == [])
        hang = ["strace", "-f", "-o", "/dev/null", "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=600s"]
        tracers = [subprocess.Popen([*hang, "-p", str(node.process.pid)], stderr=subprocess.PIPE) for node in cluster.of("log")]
        try:
            assert all(b"attached" in tracer.stderr.readline() for tracer in tracers)
            answers = [attempt(first, "INSERT INTO t VALUES (1)"), attempt(second, "DELETE FROM t WHERE k = 1")]
        finally:
            for tracer in tracers:
                tracer.kill()
                tracer.wait()
        until(lambda: attempt(first, "INSERT INTO t VALUES (2)") == [])
        rows = attempt(first, "SELECT k FROM t WHERE k = 1")
        assert (answers, rows) != (["40003", []], [["1"]]), "the row appeared after its delete was acknowledged"
