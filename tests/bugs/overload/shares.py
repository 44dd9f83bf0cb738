"""A role with no privilege takes something that all of a node's clients need (X)."""

import struct
import threading

from harness import case, happens, outcome, until
from runaways import listed
from security import Guarded, cpu_seconds, send, within
from writes import exchange, failed, message

#


def sequence_calls(columns, rows):
    """It counts as a write, and needs no privilege."""
    return f"SELECT {', '.join(['currval(NULL)'] * columns)} FROM generate_series(1, {rows})"


@case
def results_that_one_role_does_not_read_leave_room_for_the_writes_of_others():
    with Guarded("--set", "txn.working_bytes=4MiB") as cluster:
        sessions, rows = [], 8192
        while rows:
            sessions.append(cluster.ann())
            sessions[-1].execute("BEGIN")
            for portal in (b"p%d\0" % number for number in range(60)):
                parse = message(b"P", b"\0" + sequence_calls(1, rows).encode() + b"\0\0\0")
                bind, first_row = message(b"B", portal + bytes(7)), message(b"E", portal + struct.pack("!I", 1))
                # An error would end the transaction, and so close its portals.
                if exchange(sessions[-1], [message(b"Q", b"SAVEPOINT s\0")]) + exchange(
                    sessions[-1], [parse, bind, first_row, message(b"S")]
                ):
                    rows //= 2
                    break
        found = outcome(cluster.admin, "INSERT INTO secrets SELECT i, 'w' FROM generate_series(2, 1001) i")
        assert found == "INSERT 0 1000", f"it gave {found}"


#


@case
def long_statements_of_one_role_do_not_keep_those_of_others_waiting():
    with Guarded("--set", "engine.parse_bytes=16MiB") as cluster:
        # A blank counts as about 200 bytes, so two of these take all but 50 kB.
        endless = f"{sequence_calls(1, 10**15)} i WHERE i < 0{' ' * 41_200}"
        running = "SELECT count(*) FROM silt.queries"
        [(idle,)] = outcome(cluster.admin, running)
        for session in [cluster.ann() for _ in range(3)]:
            threading.Thread(target=outcome, args=(session, endless + "LIMIT 1"), daemon=True).start()
        until(lambda: outcome(cluster.admin, running)[0][0] > idle)
        # This only gives the others time to join the queue.
        happens(lambda: False, 1)
        values = ", ".join(f"({key}, 'w')" for key in range(2, 202))
        cluster.admin.execute("SET statement_timeout = '20s'")
        assert (found := outcome(cluster.admin, f"INSERT INTO secrets VALUES {values}")) == "INSERT 0 200", f"it gave {found}"


#


@case
def many_calls_on_sequences_stay_within_memory():
    with Guarded() as cluster:
        found = send(cluster.ann(), sequence_calls(1600, 100_000))
        cluster.assert_unharmed(1)
        assert found == b"54000", f"it gave {found}"


#


@case
def idle_cursors_of_one_role_leave_memory_for_the_queries_of_others():
    def joined(rows):
        small = f"SELECT md5(j::text) AS digest FROM generate_series(1, {rows}) j"
        return f"SELECT i FROM ({small}) small JOIN generate_series(1, 10000000) i ON digest = md5((i % 10)::text)"

    with Guarded("--set", "engine.memory_bytes=128MiB,engine.demote_after=0s") as cluster:
        sessions = []
        for rows in [100_000, 25_000, 20_000, 6000, 1500]:
            sessions.append(cluster.ann())
            sessions[-1].execute("BEGIN")
            for number in range(60):
                if failed(outcome(sessions[-1], f"SAVEPOINT s; DECLARE c{number} CURSOR FOR {joined(rows)}")):
                    break
                if failed(outcome(sessions[-1], f"FETCH 1 FROM c{number}")):
                    break
        found = outcome(cluster.admin, f"SELECT count(*) FROM ({joined(20_000)} LIMIT 5) first")
        assert found == [(5,)], f"it gave {found}"


#


def slow_to_plan():
    """It takes many minutes."""
    wide = f"SELECT id, {listed('id + # AS c#', 200)} FROM secrets"
    one = f"SELECT {listed('max(c#) OVER (PARTITION BY word)', 200)} FROM ({wide}) t JOIN secrets USING (id)"
    return " UNION ALL ".join([one] * 40)


def assert_served_beside_slow_planning(*roles, observer="eve"):
    """There are more such statements than threads."""
    with Guarded("--set", "engine.threads=1") as cluster:
        cluster.admin.execute("CREATE USER bob; CREATE USER eve; GRANT SELECT ON secrets TO ann, bob, eve")
        observing = cluster.connect(0, observer)
        before = cpu_seconds(cluster.pid)
        for session in [cluster.connect(0, role) for role in roles * 3]:
            threading.Thread(target=outcome, args=(session, slow_to_plan()), daemon=True).start()
        until(lambda: cpu_seconds(cluster.pid) > before + 5, 180, "the planning")
        found = within(60, lambda: outcome(observing, "SELECT count(*) FROM secrets"))
        assert found == [(1,)], f"it gave {found}"


@case
def statements_of_one_role_that_are_slow_to_plan_leave_a_thread_for_others():
    assert_served_beside_slow_planning("ann")


@case
def statements_of_two_roles_that_are_slow_to_plan_leave_a_thread_for_others():
    """F-112."""
    assert_served_beside_slow_planning("ann", "bob")


@case
def beyond_the_spare_threads_slow_planning_is_refused_and_others_are_served():
    """F-112. One thread has four spare ones."""
    with Guarded("--set", "engine.threads=1") as cluster:
        roles, ended = [f"r{number}" for number in range(7)], []
        for role in roles:
            cluster.admin.execute(f"CREATE USER {role}; GRANT SELECT ON secrets TO {role}")
        observing, *sessions = [cluster.connect(0, role) for role in roles]
        for session in sessions:
            threading.Thread(target=lambda session=session: ended.append(outcome(session, slow_to_plan())), daemon=True).start()
        assert happens(lambda: len(ended) >= 2, 60) and ended == ["53000"] * 2, f"these have ended: {ended}"
        found = within(60, lambda: outcome(observing, "SELECT count(*) FROM secrets"))
        assert found == [(1,)], f"it gave {found}"


@case
def the_role_silt_is_served_whoever_is_slow_to_plan():
    """F-112."""
    assert_served_beside_slow_planning("ann", "bob", observer="silt")


#


@case
def a_role_that_waits_for_its_turn_keeps_no_permit_for_large_queries():
    """A recursive query always counts as large, and one thread has two permits."""
    counting = "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < {}) SELECT count(*) FROM r"
    with Guarded("--set", "engine.threads=1") as cluster:
        cluster.admin.execute("GRANT SELECT ON secrets TO ann")
        statements = [counting.format(10**9)] * 4 + [slow_to_plan()]
        before = cpu_seconds(cluster.pid)
        for session, statement in [(cluster.ann(), statement) for statement in statements]:
            threading.Thread(target=outcome, args=(session, statement), daemon=True).start()
        until(lambda: cpu_seconds(cluster.pid) > before + 5, 180, "the planning")
        # It may be refused while the others still crowd the queue.
        is_answered = within(60, lambda: happens(lambda: outcome(cluster.admin, counting.format(5)) == [(5,)], 55))
        assert is_answered is True, "the large query of another role was not answered"
