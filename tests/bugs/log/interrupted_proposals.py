"""A statement that is terminated or times out while the log decides on it is not reported as refused if it takes effect."""

import contextlib
import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, MissedTrigger, case, outcome, until

SMALL = ("--delta-memory", "1GiB", "--query-memory", "1GiB")
SNAPSHOTS = "SELECT name, expires_at FROM silt.snapshots WHERE name = 'nightly'"
IN_DOUBT = ("40003", "broken connection")


@contextlib.contextmanager
def slow_log(cluster):
    """Each sync of each log node takes 0.6 s. Reads need none."""
    slow = ["strace", "-f", "-o", "/dev/null", "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=600ms"]
    tracers = [subprocess.Popen([*slow, "-p", str(node["pid"])], stderr=subprocess.PIPE) for node in cluster.nodes("log")]
    try:
        assert all(b"attached" in tracer.stderr.readline() for tracer in tracers)
        yield
    finally:
        for tracer in tracers:
            tracer.kill()
            tracer.wait()


def settled(db, query):
    """Its rows, once the log has decided all that was sent before, and a checkpoint has passed."""
    until(lambda: outcome(db, "DROP SNAPSHOT IF EXISTS barrier") == "DROP SNAPSHOT")
    until(lambda: outcome(db, "CREATE SNAPSHOT IF NOT EXISTS barrier") == "CREATE SNAPSHOT")
    return db.execute(query).fetchall()


def terminate(cluster, db, statement, before=()):
    """The statement's answer, if its session was terminated while it ran."""
    writer = cluster.connect()
    [(pid,)] = writer.execute("SELECT pg_backend_pid()").fetchall()
    for earlier in before:
        writer.execute(earlier)
    running = f"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = {pid} AND state = 'active'"
    with slow_log(cluster), ThreadPoolExecutor() as threads:
        answer = threads.submit(outcome, writer, statement)
        until(lambda: answer.done() or outcome(db, running) == [(True,)])
        return answer.result()


@case
def a_terminated_statement_that_takes_effect_is_not_reported_as_refused():
    with Cluster(*SMALL) as cluster:
        db, answers = cluster.connect(), []
        db.execute("CREATE TABLE t (k INT PRIMARY KEY)")
        db.execute("CREATE SNAPSHOT nightly")
        for before, statement, query in [
            (["BEGIN", "INSERT INTO t VALUES (1)"], "COMMIT", "SELECT k FROM t WHERE k = 1"),
            ([], "INSERT INTO t VALUES (2)", "SELECT k FROM t WHERE k = 2"),
            ([], "DROP SNAPSHOT nightly", SNAPSHOTS),
            ([], "ALTER SYSTEM SET expiry = off", "SHOW expiry"),
        ]:
            old = db.execute(query).fetchall()
            answers.append(terminate(cluster, db, statement, before))
            new = settled(db, query)
            assert answers[-1] != "57P01" or new == old, f"{statement} got 57P01, and yet {old} became {new}"
        if not set(answers) & set(IN_DOUBT):
            raise MissedTrigger(f"none was terminated while the log decided on it: {answers}")


@case
def a_statement_about_a_snapshot_that_times_out_has_no_effect():
    with Cluster(*SMALL) as cluster:
        db, hasty = cluster.connect(), cluster.connect(options="-c statement_timeout=300ms")
        for setup, statement in [
            ("SELECT 1", "CREATE SNAPSHOT nightly"),
            ("CREATE SNAPSHOT IF NOT EXISTS nightly", "ALTER SNAPSHOT nightly FOR 1 DAY"),
            ("SELECT 1", "DROP SNAPSHOT nightly"),
        ]:
            db.execute(setup)
            old = db.execute(SNAPSHOTS).fetchall()
            with slow_log(cluster):
                answer = outcome(hasty, statement)
            new = settled(db, SNAPSHOTS)
            if answer not in IN_DOUBT:
                assert (new != old) == statement.startswith(answer), f"{statement} got {answer}, and {old} became {new}"
            hasty = cluster.connect(options="-c statement_timeout=300ms")


@case
def a_snapshot_that_waits_for_the_store_can_be_given_up():
    with Cluster(*SMALL, "--store", "emulator", "--calm") as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1)")
        cluster.store_faults(outage=True)
        answer = outcome(cluster.connect(options="-c statement_timeout=1s"), "CREATE SNAPSHOT nightly")
        cluster.store_faults()
        assert (answer, found := settled(db, SNAPSHOTS)) == ("57014", []), f"it got {answer}, and left {found}"


@case
def a_statement_that_takes_effect_by_itself_cannot_be_numbered():
    with Cluster(*SMALL) as cluster:
        db, number = cluster.connect(), "SET LOCAL silt.source = 'job'; SET LOCAL silt.sequence = {}; {}".format
        db.execute("CREATE SNAPSHOT nightly")
        db.execute(number(1, "CREATE TABLE t (k INT PRIMARY KEY)"))
        for sequence in (1, 2, 9):
            for statement in ("DROP SNAPSHOT nightly", "ALTER SYSTEM SET folding = off"):
                answer = outcome(db, number(sequence, statement))
                state = outcome(db, SNAPSHOTS), outcome(db, "SHOW folding")
                assert state == ([("nightly", None)], [("on",)]), f"{statement} as number {sequence} got {answer}, and left {state}"
                assert sequence == 1 or answer == "25001", f"{statement} as number {sequence} got {answer}"


@case
def a_resend_does_not_alter_the_system_before_its_number():
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE t (k INT PRIMARY KEY)")
        job = "ALTER SYSTEM SET folding = off; SET LOCAL silt.source = 'job'; SET LOCAL silt.sequence = 1; INSERT INTO t VALUES (1)"
        outcome(db, job)
        db.execute("ALTER SYSTEM SET folding = on")
        outcome(db, job)
        assert outcome(db, "SHOW folding") == [("on",)], "the resend has turned folding off again"
