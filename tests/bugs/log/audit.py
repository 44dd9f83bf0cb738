"""What an independent audit found from outside (A). These cases cut the network or skew a clock, with the cluster of `network.py`."""

import contextlib
import re
import signal
import threading
import time
from collections import Counter

from harness import MissedTrigger, case, happens, until
from network import MEMORY_MIB, Cluster, Failed, Session, ask, both_ways, one_way, sh


def attempt(session, sql):
    """The rows, or the code of the error."""
    try:
        return session.run(sql)
    except Failed as failure:
        return failure.code


@contextlib.contextmanager
def meanwhile(session, sql):
    """Runs a statement beside the block. The list has its outcome afterwards."""
    outcome = []
    (thread := threading.Thread(target=lambda: outcome.append(attempt(session, sql)))).start()
    yield outcome
    thread.join()


@case
def a_replaced_log_node_that_was_still_starting_loses_no_acknowledged_write():
    """A log node restarts, hears one peer, and is cut off. It is replaced as docs/deploy.md says. Later a cut puts the old
    process with one peer, and the new with the other. Only one side may acknowledge writes."""
    with Cluster(queries=2, settings=["log.request_timeout=3s"]) as cluster:
        (q1, q2), (d1, d2), leader = cluster.of("query"), cluster.of("delta"), cluster.leader()
        old, follower = [node for node in cluster.of("log") if node is not leader]
        ask(q1.ip, "CREATE TABLE t (k INT PRIMARY KEY)")
        new = cluster.node("log", old.name)

        cluster.set_rules("cut", both_ways([old], [leader]))
        old.kill()
        old.start()
        time.sleep(4)
        cluster.nodes[cluster.nodes.index(old)] = new
        cluster.set_rules("cut", both_ways([old], cluster.nodes))
        new.start()
        until(new.is_up, what="the replacement")

        cluster.set_rules("cut", both_ways([leader, old, q1, d1], [follower, new, q2, d2]))
        acknowledged, deadline = set(), time.monotonic() + 30
        for k in range(0, 200, 2):
            for key, node in [(k, q1), (k + 1, q2)]:
                with contextlib.suppress(Failed):
                    ask(node.ip, f"INSERT INTO t VALUES ({key})")
                    acknowledged.add(key)
            if time.monotonic() > deadline or all(sum(key % 2 == side for key in acknowledged) >= 3 for side in (0, 1)):
                break
        leaders = [node.name for node in (leader, follower, old, new) if node.status()["leader"]]
        cluster.set_rules("cut", [])
        time.sleep(8)

        rows = []
        happens(lambda: isinstance(rows.append(attempt(Session(q1.ip), "SELECT k FROM t")) or rows[-1], list), 30)
        assert isinstance(rows[-1], list), f"{leaders} led at once, and afterwards a read fails with {rows[-1]}"
        lost = acknowledged - {int(k) for [k] in rows[-1]}
        assert not lost, f"{leaders} led at once, and the acknowledged keys {sorted(lost)} are lost"


@case
def a_recovering_log_node_does_not_count_the_answer_of_a_replaced_peer():
    """A log node is cut off, and replaced. Once the replacement is up, writes reach it and the leader. The leader then loses its disk, and
    hears the old process and the node that is behind, but not the replacement. It must wait for that."""
    with Cluster(queries=1, settings=["log.request_timeout=3s"]) as cluster:
        ip, leader = cluster.of("query")[0].ip, cluster.leader()
        old, behind = [node for node in cluster.of("log") if node is not leader]
        ask(ip, "CREATE TABLE t (k INT PRIMARY KEY)")
        new = cluster.node("log", old.name)
        rest = [node for node in cluster.everyone if node not in (old, leader)]
        cluster.set_rules("old", both_ways([old], rest + [leader]))
        new.start()
        until(new.is_up, what="the replacement")

        cluster.set_rules("behind", both_ways([behind], [leader, new]))
        for k in range(20):
            ask(ip, f"INSERT INTO t VALUES ({k})")
        for node in [leader, *cluster.of("delta"), *cluster.of("query")]:
            node.kill()
        leader.wipe()
        cluster.set_rules("old", both_ways([old], rest) + both_ways([new], [leader, behind]))
        leader.start()
        time.sleep(5)
        cluster.set_rules("old", both_ways([old], rest + [leader]) + both_ways([new], [leader, behind]))
        cluster.set_rules("behind", [])
        happens(leader.is_up, 15)
        time.sleep(3)

        old.kill()
        cluster.set_rules("old", [])
        time.sleep(5)
        for node in cluster.of("delta") + cluster.of("query"):
            node.start()
        happens(lambda: all(node.is_up() for node in cluster.of("delta") + cluster.of("query")), 30)
        found = attempt(Session(ip), "SELECT count(*) FROM t")
        assert found == [["20"]], f"20 rows were acknowledged, and the count is {found}"


@case
def writes_that_are_acknowledged_after_the_log_went_back_are_kept():
    """Two log nodes come back with empty disks while the third was behind. The writes that only they had are beyond saving, and are
    not checked. Later writes must be refused or kept."""
    with Cluster(queries=1, settings=["log.request_timeout=2s", "fold.checkpoint_interval=4s"]) as cluster:
        ip, leader = cluster.of("query")[0].ip, cluster.leader()
        ahead, behind = [node for node in cluster.of("log") if node is not leader]
        ask(ip, "CREATE TABLE t (k INT PRIMARY KEY)")
        time.sleep(1)
        behind.kill()
        for k in range(1, 41):
            ask(ip, f"INSERT INTO t VALUES ({-k})")
        ask(ip, "SELECT count(*) FROM t")
        for node in (leader, ahead):
            node.kill()
        for node in (leader, ahead):
            node.wipe()
        for node in cluster.of("log"):
            node.start()
        happens(lambda: all(node.is_up() for node in cluster.nodes), 15)

        acknowledged, deadline = set(), time.monotonic() + 20
        for k in range(80):
            with contextlib.suppress(Failed):
                if time.monotonic() < deadline:
                    ask(ip, f"INSERT INTO t VALUES ({k})", patience=10)
                    acknowledged.add(k)
        # The delta nodes start afresh, so that what is missing is not merely hidden.
        with contextlib.suppress(Failed):
            ask(ip, "CHECKPOINT", patience=10)
        time.sleep(6)
        for node in cluster.of("delta") + cluster.of("query"):
            node.kill()
            node.start()
        happens(lambda: all(node.is_up() for node in cluster.nodes), 15)
        with contextlib.suppress(Failed):
            lost = acknowledged - {int(k) for [k] in ask(ip, "SELECT k FROM t", patience=10)}
            assert not lost, f"{len(lost)} of the {len(acknowledged)} writes that were acknowledged afterwards are lost"


@case
def a_log_node_with_an_empty_disk_does_not_open_a_locked_cluster():
    """`silt` has long had a password. A log node is replaced, and has yet to receive the log when a query node starts and can
    reach only it. A client logs in there without a password, and sends one statement."""
    with Cluster(queries=2, settings=["fold.checkpoint_interval=1s"]) as cluster:
        (near, far), leader = cluster.of("query"), cluster.leader()
        empty, follower = [node for node in cluster.of("log") if node is not leader]
        owner = Session(near.ip)
        owner.run("ALTER USER silt PASSWORD 'secret'")
        time.sleep(4)
        for node in (empty, far):
            node.kill()
            node.wipe()
        with contextlib.ExitStack() as statement:
            with cluster.rules_in_force(both_ways([far], [leader, follower]) + one_way([leader, follower], [empty], "tcp dport 5500")):
                empty.start()
                time.sleep(3)
                far.start()
                time.sleep(4)
                with contextlib.suppress(Failed):
                    statement.enter_context(meanwhile(Session(far.ip, patience=15), "CREATE USER intruder SUPERUSER PASSWORD 'mine'"))
                time.sleep(0.3)
        until(lambda: attempt(owner, "SELECT count(*) > 0 FROM pg_roles") == [["t"]], what="the log")
        made = owner.run("SELECT rolname FROM pg_roles WHERE rolname = 'intruder'")
        assert not made, "a client that gave no password made a superuser"


@case
def an_insert_in_an_open_block_sees_ddl_that_was_acknowledged_before_it():
    """With no fault. A block has written another table. A column is then replaced through another node, and the block's next
    statement names it. The value must go to the new column, or be refused. The control has no earlier statement."""
    with Cluster(queries=2) as cluster:
        owner, writer = (Session(node.ip) for node in cluster.of("query"))
        owner.run("CREATE TABLE other (k INT PRIMARY KEY); CREATE TABLE t (k INT PRIMARY KEY, price INT)")
        misplaced = {"control": 0, "block": 0}
        for k, how in enumerate(list(misplaced) * 150):
            time.sleep(0.02)
            writer.run("BEGIN; INSERT INTO other VALUES (1)" if how == "block" else "BEGIN")
            owner.run("ALTER TABLE t RENAME price TO old_price; ALTER TABLE t ADD price INT")
            if attempt(writer, f"INSERT INTO t (k, price) VALUES ({k}, 5); COMMIT") == []:
                misplaced[how] += owner.run(f"SELECT old_price, price FROM t WHERE k = {k}") != [[None, "5"]]
            writer.run("ROLLBACK")
            owner.run("ALTER TABLE t DROP old_price")
        assert not any(misplaced.values()), f"of 150 acknowledged inserts, these went to the old column: {misplaced}"


@case
def a_node_that_is_given_another_store_does_not_put_the_clusters_data_there():
    """One log node is restarted with a mistyped prefix, and comes to lead. Once that is put right, the table must be readable."""
    with Cluster(queries=1, settings=["fold.checkpoint_interval=2s", "delta.read_timeout=10s"]) as cluster:
        ip = cluster.of("query")[0].ip
        ask(ip, "CREATE TABLE t (k INT PRIMARY KEY)")
        leader = cluster.leader()
        stray = next(node for node in cluster.of("log") if node is not leader)
        stray.kill()
        stray.store = "s3://silt/mistyped"
        stray.start()
        if not happens(stray.is_up, 15):
            return
        for _ in range(15):
            if (leader := cluster.leader()) is stray:
                break
            if not stray.is_running():
                last_words = (cluster.dir / f"{stray}.log").read_text().splitlines()[-1]
                assert "it does not hold this cluster" in last_words, f"{stray} has ended with: {last_words}"
                break
            leader.signal(signal.SIGSTOP)
            time.sleep(3)
            leader.signal(signal.SIGCONT)
            time.sleep(1)
        else:
            raise MissedTrigger("another node won each of 15 elections")
        ask(ip, "INSERT INTO t SELECT k FROM generate_series(1, 1000) k")
        time.sleep(8)
        for node in cluster.nodes:
            node.kill()
        stray.store = "s3://silt"
        for node in cluster.nodes:
            node.start()
        happens(lambda: all(node.is_up() for node in cluster.nodes), 15)
        states = {node.name: node.status()["state"] for node in cluster.of("delta")}
        found = attempt(Session(ip, patience=90), "SELECT count(*) FROM t")
        assert found == [["1000"]], f"the query gives {found}, with {states}; the other prefix has {[key for key in cluster.objects() if 'mistyped' in key]}"


@case
def a_write_with_returning_that_reports_57014_has_written_nothing():
    """The leader's large packets are dropped for a moment, so that the timeout comes while the commit is in the log. The control
    has no RETURNING."""
    with Cluster(queries=1) as cluster:
        ip, found = cluster.of("query")[0].ip, {}
        for table, returning in [("control", ""), ("t", "RETURNING k")]:
            session = Session(ip)
            session.run(f"CREATE TABLE {table} (k INT, pad TEXT)")
            session.run("SET statement_timeout = 300")
            insert = f"INSERT INTO {table} SELECT k, md5(k::text) FROM generate_series(1, 500) k {returning}"
            with contextlib.ExitStack() as statement:
                with cluster.rules_in_force(one_way([cluster.leader()], cluster.of("log"), "meta length gt 1000")):
                    outcome = statement.enter_context(meanwhile(session, insert))
                    time.sleep(0.45)
            time.sleep(1)
            found[table] = [outcome == ["57014"], ask(ip, f"SELECT count(*) FROM {table}")[0][0]]
        assert [True, "500"] not in found.values(), f"whether 57014 was reported, and the rows that were written: {found}"


@case
def a_node_that_is_cut_off_runs_nothing_for_a_client_without_the_new_password():
    """`silt` is given a password. A client then logs in without it, on a node that has not heard, and sends one statement."""
    with Cluster(queries=2) as cluster:
        near, far = cluster.of("query")
        owner = Session(near.ip)
        with contextlib.ExitStack() as statement:
            with cluster.rules_in_force(both_ways([far], cluster.of("log"))):
                owner.run("ALTER USER silt PASSWORD 'secret'")
                with contextlib.suppress(Failed):
                    statement.enter_context(meanwhile(Session(far.ip, patience=20), "CREATE USER intruder SUPERUSER PASSWORD 'mine'"))
                time.sleep(0.5)
        made = owner.run("SELECT rolname FROM pg_roles WHERE rolname = 'intruder'")
        assert not made, "a client that gave no password made a superuser"


@case
def a_revoked_membership_ends_set_role_on_every_node():
    """With no fault. A session has done SET ROLE, and writes just after the REVOKE has been acknowledged by another node."""
    with Cluster(queries=2) as cluster:
        near, far = cluster.of("query")
        owner = Session(near.ip)
        owner.run("CREATE TABLE t (k INT PRIMARY KEY); CREATE ROLE writers; GRANT INSERT ON t TO writers; CREATE USER ann")
        for k in range(300):
            owner.run("GRANT writers TO ann")
            with contextlib.closing(Session(far.ip, "ann")) as ann:
                ann.run("SET ROLE writers")
                owner.run("REVOKE writers FROM ann")
                attempt(ann, f"INSERT INTO t VALUES ({k})")
        [[written]] = owner.run("SELECT count(*) FROM t")
        assert written == "0", f"{written} of 300 writes after the REVOKE were committed"


@case
def a_deleted_row_stays_deleted_after_the_leaders_clock_has_jumped():
    """The leader's clock is wrong for a few seconds: by a day as the control, and then by nine. A late change follows the delete."""
    with Cluster(queries=1, skewed=True) as cluster:
        ip, found = cluster.of("query")[0].ip, {}
        ask(ip, "CREATE TABLE t (k INT PRIMARY KEY, v INT) WITH (version_column = 'v')")
        ask(ip, "INSERT INTO t VALUES (1, 10)")
        ask(ip, "DELETE FROM t WHERE k = 1")
        ask(ip, "CHECKPOINT")
        for days in (1, 9):
            leader = cluster.leader()
            leader.set_clock(days * 86400)
            time.sleep(2.5)
            attempt(Session(ip), "INSERT INTO t VALUES (2, 0)")
            leader.set_clock(0)
            time.sleep(2.5)
            for sql in ["INSERT INTO t VALUES (2, 0)", "CHECKPOINT", "INSERT INTO t VALUES (1, 5)"]:
                ask(ip, sql)
            found[days] = ask(ip, "SELECT k, v FROM t WHERE k = 1")
        if found[1]:
            raise RuntimeError("the control failed")
        assert not found[9], f"the row that was deleted at version 10 seconds ago is back as {found[9]}"


@case
def pg_has_role_sees_an_acknowledged_revoke_on_every_node():
    """With no fault. The control names a table as well."""
    with Cluster(queries=2) as cluster:
        one, other = (Session(node.ip) for node in cluster.of("query"))
        one.run("CREATE ROLE admins; CREATE USER ann; CREATE TABLE one_row AS SELECT 1 AS k")
        stale = {"FROM one_row": 0, "": 0}
        for tail in stale:
            for n in range(600):
                one.run("REVOKE admins FROM ann" if n % 2 else "GRANT admins TO ann")
                stale[tail] += other.run(f"SELECT pg_has_role('ann', 'admins', 'MEMBER') {tail}") != [["f" if n % 2 else "t"]]
        one.run("GRANT admins TO ann")
        other.run("SELECT * FROM one_row")
        with cluster.rules_in_force(both_ways(cluster.of("query")[1:], cluster.of("log"))):
            one.run("REVOKE admins FROM ann")
            cut_off = attempt(other, "SELECT pg_has_role('ann', 'admins', 'MEMBER')")
        assert not any(stale.values()) and cut_off != [["t"]], f"stale answers of 600: {stale}; on a node that is cut off: {cut_off}"


@case
def an_export_that_is_cancelled_leaves_no_objects():
    """The store is slow, so the cancel comes while the export's last object is on its way."""
    with Cluster(queries=1, calm_store=False) as cluster:
        session = Session(cluster.of("query")[0].ip)
        cluster.store_faults(upload_bytes_per_second=300_000)
        sql = "COPY (SELECT k, md5(k::text) FROM generate_series(1, 80000) k) TO 's3://audit/out/'"
        with meanwhile(session, sql) as outcome:
            time.sleep(2.5)
            session.cancel()
        time.sleep(15)
        left = list(cluster.objects("audit"))
        assert outcome != ["57014"] or not left, f"it reported 57014, left {left}, and a retry gets {attempt(session, sql)}"


@case
def a_snapshot_of_an_ordinary_role_outlasts_a_swap_of_its_table():
    """A-20. A report reads one snapshot while a job replaces a table. Nothing is revoked."""
    with Cluster(queries=1) as cluster:
        ip = cluster.of("query")[0].ip
        ask(ip, "CREATE USER ann; CREATE USER reader IN ROLE pg_read_all_data; CREATE TABLE t (k INT); GRANT SELECT ON t TO ann")
        ask(ip, "INSERT INTO t VALUES (1)")
        sessions = {user: Session(ip, user) for user in ("silt", "ann", "reader")}
        for session in sessions.values():
            assert session.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT * FROM t") == [["1"]]
        ask(ip, "CREATE TABLE new (k INT); GRANT SELECT ON new TO ann; DROP TABLE t; ALTER TABLE new RENAME TO t")
        lost = {user: got for user, session in sessions.items() if (got := attempt(session, "SELECT * FROM t")) != [["1"]]}
        assert not lost, f"these roles lost their snapshots: {lost}"


def give_small_disk(node, size):
    node.kill()
    sh("mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", node.dir)
    node.start()


def write_megabytes(ip, count):
    ask(ip, "CREATE TABLE t (k INT PRIMARY KEY, pad TEXT)")
    for first in range(0, count * 1000, 10_000):
        ask(ip, f"INSERT INTO t SELECT k, repeat(md5(k::text), 32) FROM generate_series({first}, {first + 9999}) k")


@case
def a_delta_node_whose_own_chunks_filled_its_disk_comes_back_once_they_are_folded():
    """A-21. It was paused while the store was away, and what it then has to catch up with is more than its disk holds."""
    with Cluster(queries=1, settings=["fold.checkpoint_interval=2s"]) as cluster:
        ip, node = cluster.of("query")[0].ip, cluster.of("delta")[0]
        give_small_disk(node, "100m")
        until(node.is_up)
        node.signal(signal.SIGSTOP)
        cluster.store_faults(outage=True)
        time.sleep(7)
        write_megabytes(ip, 800)
        node.signal(signal.SIGCONT)
        happens(lambda: node.status()["state"] == "starting", 60)
        cluster.store_faults()
        until(lambda: attempt(Session(ip), "DROP TABLE IF EXISTS t; CHECKPOINT") == [])
        assert happens(node.is_up, 60), "a minute after its only table was dropped, the node was not up"


@case
def replicas_that_all_have_small_disks_come_back_from_what_was_written_while_they_were_away():
    """F-41. Both are paused, and the writer goes on until it is refused. Nobody gives either disk more room."""
    with Cluster(queries=1, settings=["fold.checkpoint_interval=2s"]) as cluster:
        ip, nodes = cluster.of("query")[0].ip, cluster.of("delta")
        for node in nodes:
            give_small_disk(node, "100m")
        until(lambda: all(node.is_up() for node in nodes))
        session, rows = Session(ip), 0
        session.run("CREATE TABLE t (k INT PRIMARY KEY, pad TEXT); CHECKPOINT")
        time.sleep(3)
        for node in nodes:
            node.signal(signal.SIGSTOP)
        time.sleep(7)
        insert = "INSERT INTO t SELECT k, repeat(md5(k::text), 32) FROM generate_series({}, {}) k"
        while rows < 800_000 and (got := attempt(session, insert.format(rows, rows + 9999))) == []:
            rows += 10_000
        assert rows and got in ([], "53000")
        for node in nodes:
            node.signal(signal.SIGCONT)
        has_folded = happens(lambda: attempt(Session(ip), "CHECKPOINT") == [], 120)
        assert has_folded, f"two minutes after {rows // 1000} MB, the nodes were {[node.status()['state'] for node in nodes]}"
        found = attempt(session, "SELECT count(*) FROM t")
        assert found == [[str(rows)]], f"{rows} rows were acknowledged, and the count is {found}"


@case
def a_delta_node_that_restores_onto_a_full_disk_stays_within_its_memory():
    """A-22. The checkpoint holds more than the node's memory."""
    with Cluster(queries=1, settings=["fold.checkpoint_interval=2s"]) as cluster:
        ip, node = cluster.of("query")[0].ip, cluster.of("delta")[0]
        ask(ip, "ALTER SYSTEM SET folding = off")
        write_megabytes(ip, 1200)
        ask(ip, "BEGIN; SET LOCAL silt.source = 'last'; SET LOCAL silt.sequence = 1; INSERT INTO t VALUES (-1, ''); COMMIT")
        until(lambda: ask(ip, "SELECT checkpointed_sequence FROM silt.sources") == [["1"]], what="a checkpoint of all the rows")
        time.sleep(10)
        give_small_disk(node, "10m")
        peak_mib = lambda: int(re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{node.process.pid}/status").read())[1]) >> 10
        assert not happens(lambda: not node.is_running() or peak_mib() > MEMORY_MIB, 30), f"it passed its {MEMORY_MIB} MiB"
        sh("mount", "-o", "remount,size=2g", node.dir)
        assert happens(node.is_up, 120), "two minutes after its disk was given room, the node was not up"
        assert peak_mib() <= MEMORY_MIB, f"once it had room, it took {peak_mib()} MiB"


@case
def a_snapshot_outlasts_a_drop_and_the_revocation_of_something_else():
    """A-23. What is revoked is another role's right to another table."""
    with Cluster(queries=1) as cluster:
        ip = cluster.of("query")[0].ip
        ask(ip, "CREATE USER ann; CREATE USER bob; CREATE TABLE t AS SELECT 1 AS k; CREATE TABLE other (k INT)")
        ask(ip, "GRANT SELECT ON t TO ann; GRANT SELECT ON other TO bob")
        ann = Session(ip, "ann")
        assert ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT * FROM t") == [["1"]]
        ask(ip, "REVOKE SELECT ON other FROM bob; DROP TABLE t")
        got = attempt(ann, "SELECT * FROM t")
        assert got == [["1"]], f"ann's snapshot gave {got}"


def cluster_of_many_tables(*settings):
    cluster = Cluster(queries=1, settings=["fold.scheduler_interval=50ms", *settings])
    session = Session(cluster.of("query")[0].ip)
    session.run("".join(f"CREATE TABLE t{n} (k INT PRIMARY KEY);" for n in range(100)))
    session.run("CHECKPOINT")
    time.sleep(3)
    return cluster, session


@case
def the_leader_outlives_the_drop_of_tables_that_were_just_written():
    """A-35. With no fault. The scheduler must notice each tablet that is gone."""
    cluster, session = cluster_of_many_tables("fold.fold_interval=1s")
    with cluster:
        for n in range(40, 100):
            for sql in [f"INSERT INTO t{n} VALUES (1)", f"INSERT INTO t{n} VALUES (2)", f"DROP TABLE t{n}"]:
                attempt(session, sql)
                time.sleep(0.07)
            stopped = [node for node in cluster.nodes if not node.is_running()]
            assert not stopped, f"{stopped} exited after {n - 39} tables had been dropped"


@case
def every_table_that_is_written_is_folded_in_time():
    """A-35. With no fault. Each write comes in a round of its own, and the scheduler must notice it."""
    cluster, session = cluster_of_many_tables("fold.fold_interval=1s", "fold.min_fold_bytes=1", "fold.small_tablet_bytes=1")
    with cluster:
        session.run("".join(f"INSERT INTO t{n} VALUES (0);" for n in range(100)))
        session.run("CHECKPOINT")
        time.sleep(5)
        for n in range(100):
            session.run(f"INSERT INTO t{n} SELECT generate_series(1, 1000)")
            time.sleep(0.15)
        folded = "SELECT table_name FROM silt.files GROUP BY 1 HAVING sum(rows) > 1"
        unfolded = lambda: sorted({f"t{n}" for n in range(100)} - {name for [name] in session.run(folded)})
        happens(lambda: not unfolded(), 45)
        assert len(unfolded()) < 100
        assert not unfolded(), f"45 s after their last writes, {unfolded()} were not folded"


@case
def a_query_in_stages_is_right_after_two_query_nodes_have_traded_addresses():
    """A-37. For a moment the catalog has one of them at the address from which the other coordinates."""
    with Cluster(queries=3) as cluster:
        (first, *traders), found = cluster.of("query"), Counter()
        ask(first.ip, "CREATE TABLE t AS SELECT k, k % 6 AS b FROM generate_series(1, 6000) k; CREATE TABLE u AS SELECT b FROM generate_series(0, 5) b")
        sql = "SET silt.distribute = shuffle; SELECT b, count(*) FROM t JOIN u USING (b) GROUP BY b ORDER BY b"
        right = [[str(b), "1000"] for b in range(6)]
        for _ in range(8):
            for node in traders:
                node.kill()
            traders[0].machine, traders[1].machine = traders[1].machine, traders[0].machine
            for node in traders:
                node.start()
            deadline = time.monotonic() + 4
            while time.monotonic() < deadline:
                for node in cluster.of("query"):
                    try:
                        found["right" if ask(node.ip, sql) == right else "wrong"] += 1
                    except Failed as failure:
                        found[failure.code] += 1
        assert found["right"]
        assert set(found) <= {"right", "broken", "40001", "53000", "57P01"}, f"the outcomes were {dict(found)}"


@case
def a_query_in_stages_is_right_on_a_node_that_has_taken_a_dead_ones_address():
    """A-37. The log is slow to mark a node down. So the catalog has the dead node at the heir's address for a while, and once the
    heir has moved back, it has the heir at an address where nobody is."""
    answers = {
        "SELECT b, count(*) FROM t JOIN u USING (k) GROUP BY b ORDER BY b": [[str(b), "1000"] for b in range(6)],
        "SELECT count(*) FROM (SELECT k FROM t GROUP BY k) q": [["6000"]],
        "SELECT k FROM t FULL JOIN u USING (k) WHERE t.k IS NULL OR u.k IS NULL LIMIT 1": [],
    }

    def outcome(node, sql, right):
        try:
            return "right" if ask(node.ip, f"SET silt.distribute = shuffle; {sql}") == right else "wrong"
        except Failed as failure:
            return failure.code

    with Cluster(queries=3, settings=["log.down_after=15s"]) as cluster:
        (first, heir, dead), found = cluster.of("query"), []
        ask(first.ip, "CREATE TABLE t AS SELECT k, k % 6 AS b FROM generate_series(1, 6000) k; CREATE TABLE u AS SELECT generate_series(1, 6000) k")
        heir.kill()
        time.sleep(15)  # Until then the log would not believe the heir's new address.
        dead.kill()
        for is_ready in (heir.is_up, lambda: outcome(heir, "SELECT 1", [["1"]]) == "right"):
            heir.machine, dead.machine = dead.machine, heir.machine
            heir.start()
            until(is_ready, what="the restart")
            found.append(dict(Counter(outcome(heir, *answer) for answer in list(answers.items()) * 10)))
            heir.kill()
        assert found == [{"right": 30}] * 2, f"the outcomes were {found}"


@case
def a_delta_node_that_is_given_a_tablet_comes_up_while_a_flood_goes_on():
    """A-36. With no fault. Some small tables are dropped, so that others are moved. The nodes have little memory for staged batches."""
    settings = ["fold.balance_interval=500ms", "fold.checkpoint_interval=10s", "delta.budget_bytes=1GiB"]
    settings += ["delta.chunk_memory_bytes=4MiB", "delta.staged_memory_bytes=1MiB"]
    with Cluster(deltas=4, queries=1, settings=settings) as cluster:
        ip, over = cluster.of("query")[0].ip, threading.Event()
        ask(ip, "CREATE TABLE t (k INT PRIMARY KEY, pad TEXT) WITH (tablets = 4);" + "".join(f"CREATE TABLE c{n} (k INT);" for n in range(40)))

        def flood(session=Session(ip)):
            while not over.is_set():
                attempt(session, "INSERT INTO t SELECT k, repeat(md5(k::text), 6) FROM generate_series(1, 50000) k")

        threading.Thread(target=flood, daemon=True).start()
        time.sleep(8)
        dropped = ask(ip, "SELECT DISTINCT table_name FROM silt.tablets WHERE node = 'delta-4' AND table_name <> 't'")
        ask(ip, f"DROP TABLE {', '.join(name for [name] in dropped)}")
        starting = lambda: [node for node in cluster.of("delta") if not node.is_up()]
        until(starting, what="a move")
        is_up = happens(lambda: not starting(), 60)
        over.set()
        assert is_up, f"a minute after they were given an empty tablet, {starting()} were not up"
