"""The replicated log, its state machine, and the life cycle of a cluster (L)."""

import contextlib
import glob
import itertools
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from decimal import Decimal

import psycopg
from disks import comes_up
from harness import SILT, Cluster, case, happens, outcome, until

# These only make checkpoints and the collector come sooner.
HURRIED = "fold.checkpoint_interval=2s,fold.gc_interval=1s,history.retention=0s,fold.sweep_interval=3s"


def cluster(*options):
    return Cluster("--query-memory", "1GiB", "--delta-memory", "1GiB", *options)


def named(c, name):
    return next(node for node in c.nodes() if node["name"] == name)


def run(connection, *statements):
    for statement in statements:
        connection.execute(statement)


def objects(c):
    return set(glob.glob(f"{c.dir}/store/**/*.parquet", recursive=True))


def command_line(node, **changes):
    """The command that started a running node, with some flags changed, or left out if they are None."""
    changes = {"--" + flag.replace("_", "-"): value for flag, value in changes.items()}
    words = open(f"/proc/{node['pid']}/cmdline").read().split("\0")[:-1]
    kept = [word for word in words if word.split("=")[0] not in changes]
    return kept + [f"{flag}={value}" for flag, value in changes.items() if value]


def flip_a_bit(path, fraction):
    with open(path, "r+b") as file:
        contents = bytearray(file.read())
        contents[int(len(contents) * fraction)] ^= 1
        file.seek(0)
        file.write(contents)


class MemoryWatch:
    """Kills the whole cluster as soon as one node has had more resident than its --memory, as a container would kill that node."""

    def __init__(self, c):
        self.c, self.nodes, self.excess, self.is_over = c, c.nodes(), None, False

    def __enter__(self):
        self.thread = threading.Thread(target=self.watch, daemon=True)
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.is_over = True
        self.thread.join()

    def watch(self):
        while not self.is_over and not self.excess:
            for node in self.nodes:
                with contextlib.suppress(OSError, TypeError):
                    limit = int(re.search(r"--memory=(\d+)", open(f"/proc/{node['pid']}/cmdline").read())[1])
                    peak = 1024 * int(re.search(r"VmHWM:\s+(\d+)", open(f"/proc/{node['pid']}/status").read())[1])
                    if peak > limit * 1.05:
                        self.excess = f"{node['name']} had {peak >> 20} MiB resident, with a --memory of {limit >> 20} MiB"
            time.sleep(0.02)
        for node in self.nodes if self.excess else []:
            self.c.signal(node, signal.SIGKILL)

    def check(self, seconds=0):
        assert not happens(lambda: self.excess, seconds), self.excess


# L-1


@case
def a_table_that_another_session_created_first_keeps_its_rows():
    """Two sessions run the same migration. The slower one's `IF NOT EXISTS` must not lead it to empty the other's table."""
    with cluster() as c:
        slow, quick = c.connect(0), c.connect(1)
        run(slow, "BEGIN", "CREATE TABLE IF NOT EXISTS t (id int, v text)", "ALTER TABLE t ADD PRIMARY KEY (id)")
        run(quick, "CREATE TABLE IF NOT EXISTS t (id int, v text)", "INSERT INTO t VALUES (1, 'a'), (2, 'b')")
        ending = outcome(slow, "COMMIT")
        rows = outcome(quick, "SELECT * FROM t ORDER BY id")
        assert rows == [(1, "a"), (2, "b")], f"after {ending}, the table has {rows}"


@case
def not_null_is_not_set_on_rows_that_were_never_checked():
    """The same race with SET NOT NULL. The null must still be readable, and be found."""
    with cluster() as c:
        slow, quick = c.connect(0), c.connect(1)
        create = "CREATE TABLE IF NOT EXISTS t (id int PRIMARY KEY, v text)"
        run(slow, "BEGIN", create, "ALTER TABLE t ALTER v SET NOT NULL")
        run(quick, create, "INSERT INTO t VALUES (1, NULL), (2, 'b')")
        ending = outcome(slow, "COMMIT")
        seen = [outcome(quick, "SELECT * FROM t ORDER BY id"), outcome(quick, "SELECT id FROM t WHERE v IS NULL")]
        assert seen == [[(1, None), (2, "b")], [(1,)]], f"after {ending}: {seen}"


def race_alter_if_exists(c, our_type, value, their_type):
    slow, quick = c.connect(0), c.connect(1)
    run(quick, "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    run(slow, "BEGIN", f"ALTER TABLE IF EXISTS t ADD COLUMN ours {our_type}", f"INSERT INTO t VALUES (2, {value})")
    run(quick, f"ALTER TABLE t ADD COLUMN theirs {their_type}", "ALTER TABLE t RENAME TO old")
    return outcome(slow, "COMMIT"), quick


@case
def a_row_is_never_decoded_with_another_transactions_columns():
    """A text that was written to the column `ours` must not come back as a number in the column `theirs`."""
    with cluster() as c:
        ending, connection = race_alter_if_exists(c, "text", "'hello world'", "bigint")
        rows = outcome(connection, "SELECT id, theirs FROM old WHERE theirs IS NOT NULL")
        assert rows == [], f"after {ending}, a column that nobody wrote has {rows}"


@case
def the_log_accepts_no_entry_that_delta_nodes_cannot_apply():
    """With the types the other way round, the table's older rows must stay readable, and the cluster must start again."""
    with cluster() as c:
        ending, connection = race_alter_if_exists(c, "int", "1000", "text")
        rows = outcome(connection, "SELECT id FROM old WHERE id = 1")
        c.silt("down")
        is_up = comes_up(c, 20)
        assert rows == [(1,)] and is_up, f"after {ending}, the table gives {rows}; comes up again: {is_up}"


# L-2

PARTIAL_UPSERT = "INSERT INTO t (id, v) {} ON CONFLICT (id) DO UPDATE SET v = EXCLUDED.v"


def feed_and_fold(connection, rows):
    """Writes other keys than the open transaction's, in small transactions. The fold would otherwise come within 15 s."""
    for first in range(0, rows, 50_000):
        with connection.cursor().copy("COPY t (id) FROM STDIN") as copy:
            copy.write("\n".join(map(str, range(first, first + 50_000))) + "\n")
    run(connection, "CHECKPOINT")


@case
def one_commit_of_many_partial_upserts_does_not_stop_the_cluster():
    """A transaction of 8,000 one-row upserts commits beside a feed. A write to another table must still be answered."""
    with cluster() as c:
        batch, other = c.connect(0), c.connect(1)
        run(other, "CREATE TABLE t (id bigint PRIMARY KEY, v int, s text)", "CREATE TABLE unrelated (id int PRIMARY KEY)")
        run(batch, "BEGIN")
        batch.cursor().executemany(PARTIAL_UPSERT.format("VALUES (%s, 1)"), [(-id,) for id in range(1, 8001)])
        feed_and_fold(other, 2_500_000)
        endings = []
        commit = threading.Thread(target=lambda: endings.append(outcome(batch, "COMMIT")))
        commit.start()
        time.sleep(1)
        writes = [outcome(other, "INSERT INTO unrelated VALUES (1)") for _ in range(2)]
        commit.join()
        states = [node["state"] for node in c.nodes("log")]
        assert writes == ["INSERT 0 1"] * 2, f"the commit gave {endings}, other writes {writes}, and the log nodes are {states}"


@case
def one_commit_of_many_partial_upserts_keeps_log_nodes_within_their_memory():
    """Past 32,768 keys, each further statement's read set is answered with every key that the feed has written."""
    with cluster() as c, MemoryWatch(c) as memory:
        batch, other = c.connect(0), c.connect(1)
        run(other, "CREATE TABLE t (id bigint PRIMARY KEY, v int, s text)")
        run(batch, "BEGIN", PARTIAL_UPSERT.format("SELECT -100000 - g, 1 FROM generate_series(1, 32768) g"))
        batch.cursor().executemany(PARTIAL_UPSERT.format("VALUES (%s, 1)"), [(-id,) for id in range(1, 601)])
        feed_and_fold(other, 1_000_000)
        if outcome(batch, "COMMIT") != "COMMIT":
            memory.check(60)
        memory.check()


# L-3


@case
def silt_up_does_not_put_nodes_into_another_folders_cluster():
    """Two clusters were given the same ports at different times. Starting the first, while the second runs, must not harm the second."""
    first, second = cluster("--delta-nodes", "3"), cluster()
    second.options[:2] = first.options[:2]
    with first:
        first.silt("down")
        with second:
            comes_up(first, 20)
            time.sleep(3)
            connection = second.connect()
            strangers = outcome(connection, "SELECT name FROM silt.nodes WHERE name = 'delta-3'")
            run(connection, "CREATE TABLE t (id int PRIMARY KEY) WITH (tablets = 12)", "INSERT INTO t SELECT generate_series(1, 1000)")
            run(connection, "SET statement_timeout = '40s'", "CHECKPOINT")
            total = outcome(connection, "SELECT sum(id) FROM t")
            misplaced = len(objects(first))
            assert (total, strangers) == ([(500500,)], []), (
                f"{strangers} joined the other cluster and put {misplaced} of its files in the wrong store; the table gives {total}"
            )


@case
def a_delta_node_with_the_wrong_store_takes_no_rows_with_it():
    """A delta node is added with a mistake in --store. It must refuse to run, or at least hold no rows that the real store lacks."""
    with cluster() as c:
        port = c.options[1] + 900
        line = [SILT, "node", "--role", "delta", "--name", "extra", "--memory", "1GiB", "--data-dir", f"{c.dir}/extra"]
        line += ["--join", ",".join(node["rpc"] for node in c.nodes("log")), "--store", f"{c.dir}/extra/store"]
        line += ["--listen", f"127.0.0.1:{port}", "--http-listen", f"127.0.0.1:{port + 1}"]
        extra, connection = subprocess.Popen(line, stderr=subprocess.DEVNULL), c.connect()
        try:
            happens(lambda: outcome(connection, "SELECT 1 FROM silt.nodes WHERE name = 'extra' AND state = 'up'"), 10)
            run(connection, "CREATE TABLE t (id int PRIMARY KEY) WITH (tablets = 12)", "INSERT INTO t SELECT generate_series(1, 1000)")
            assert outcome(connection, "SELECT sum(id) FROM t") == [(500500,)]
            run(connection, "SET statement_timeout = '40s'")
            outcome(connection, "CHECKPOINT")
            total = outcome(connection, "SELECT sum(id) FROM t")
            assert total == [(500500,)], f"after a fold, the table gives {total}"
        finally:
            extra.kill()


@case
def a_log_node_with_the_wrong_store_does_not_ruin_the_checkpoint():
    """One log node runs for a while with a mistake in --store, and leads. With the mistake mended, the cluster must start."""
    with cluster("--set", HURRIED) as c:
        connection, node = c.connect(), named(c, "log-1")
        run(connection, "CREATE TABLE t (id int PRIMARY KEY)")
        line = command_line(node, store=f"{c.dir}/mistake")
        c.kill(node)
        subprocess.Popen(line, stderr=subprocess.DEVNULL)
        is_settled = lambda: all(n["state"] == "up" for n in c.nodes("log")) and sum(n["leader"] for n in c.nodes("log")) == 1
        for _ in range(20):
            if not happens(is_settled, 15) or (leader := c.leader())["name"] == "log-1":
                break
            c.kill(leader)
            c.silt("start", leader["name"])
        written = outcome(connection, "INSERT INTO t SELECT generate_series(1, 1000)")
        time.sleep(8)
        c.silt("down")
        assert comes_up(c), f"after {written}, the delta nodes never come up again"
        assert written != "INSERT 0 1000" or outcome(c.connect(), "SELECT count(*) FROM t") == [(1000,)], "rows are missing"


# L-4


@case
def a_log_that_is_behind_its_bucket_neither_starts_nor_deletes_files():
    """One log node has long been stopped, and the other two lose their disks. The bucket still has every row."""
    with cluster("--set", HURRIED) as c:
        connection = c.connect()
        run(connection, "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (0)")
        time.sleep(1)
        c.kill(named(c, "log-3"))
        until(lambda: outcome(connection, "INSERT INTO t SELECT generate_series(1, 1000)") == "INSERT 0 1000")
        run(connection, "CHECKPOINT")
        time.sleep(8)
        files = objects(c)
        c.silt("down")
        for name in ("log-1", "log-2"):
            shutil.rmtree(f"{c.dir}/{name}")
        if comes_up(c):
            connection = c.connect()
            count = outcome(connection, "SELECT count(*) FROM t")
            for _ in range(50):
                outcome(connection, "INSERT INTO t VALUES (0)")
            outcome(connection, "CHECKPOINT")
            happens(lambda: not files & objects(c), 10)
            assert count in ([(1001,)], "40001"), f"of 1001 rows it has {count}, and deleted {len(files - objects(c))} of {len(files)} files"
        assert files <= objects(c), "files were deleted"


@case
def a_damaged_snapshot_on_the_last_disk_does_not_start_an_empty_database():
    """Two log disks are lost, and the third has one flipped bit. Small segments stand in for a log that is older than its first file."""
    with cluster("--set", HURRIED + ",log.segment_bytes=10000,log.retention_bytes=10000") as c:
        connection = c.connect()
        run(connection, "CREATE TABLE t (id int PRIMARY KEY)", *["INSERT INTO t SELECT generate_series(1, 10000)"] * 10, "CHECKPOINT")
        until(lambda: not os.path.exists(f"{c.dir}/log-3/disk/wal-{1:020}"), what="the log to be truncated")
        c.silt("down")
        for name in ("log-1", "log-2"):
            shutil.rmtree(f"{c.dir}/{name}")
        flip_a_bit(f"{c.dir}/log-3/disk/snapshot", 0.5)
        if comes_up(c):
            count = outcome(c.connect(), "SELECT count(*) FROM t")
            assert count in ([(10000,)], "40001"), f"the table of 10000 rows gives {count}"


@case
def log_disks_that_were_put_back_give_no_wrong_answers():
    """All three log disks are restored from a copy, under delta and query nodes that keep running."""
    with cluster() as c:
        connection, logs = c.connect(), c.nodes("log")
        run(connection, "CREATE TABLE t (id int PRIMARY KEY)")
        for node in logs:
            c.pause(node)
            shutil.copytree(node["dir"], node["dir"] + ".copy")
            c.signal(node, signal.SIGCONT)
        run(connection, *[f"INSERT INTO t VALUES ({-id})" for id in range(1, 41)], "SELECT count(*) FROM t")
        c.kill(*logs)
        for node in logs:
            shutil.rmtree(node["dir"])
            os.rename(node["dir"] + ".copy", node["dir"])
        if comes_up(c):
            connection = c.connect()
            acknowledged = sum(outcome(connection, f"INSERT INTO t VALUES ({id})") == "INSERT 0 1" for id in range(1, 61))
            found = outcome(connection, "SELECT count(*) FROM t WHERE id > 0")
            assert isinstance(found, str) or found[0][0] >= acknowledged, f"of {acknowledged} rows acknowledged after the restart, it has {found}"


# L-5


def drop_packets(group, node):
    """Cuts the processes of one Unix group from a node."""
    rule = f"meta skgid {group} tcp dport {node['rpc'].split(':')[1]} drop"
    subprocess.run(["nft", f"table inet cut {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}"], check=True)


def recover(line, group, log):
    with open(log, "w") as file:
        process = subprocess.Popen(line, stderr=file, group=group)
    happens(lambda: "heard from every voter" in open(log).read(), 5)
    return process


@case
def a_write_that_a_replaced_leader_acknowledged_survives():
    """The leader is replaced while it is alive but cut from one follower. The other is slow to save its vote, and is then cut off.

    The longer election timeout only makes the steps easier to time. They can still miss, so they are tried three times."""
    for _ in range(3):
        replace_a_living_leader()


def replace_a_living_leader():
    with cluster("--set", "log.election_timeout=4s") as c, contextlib.ExitStack() as cleanup:
        connection, old = c.connect(), c.leader()
        slow, behind = [node for node in c.nodes("log") if node["name"] != old["name"]]
        run(connection, "CREATE TABLE t (id int PRIMARY KEY)", "BEGIN", "INSERT INTO t VALUES (1)")
        rpc, http = (f"127.0.0.1:{c.options[1] + offset}" for offset in (900, 901))
        replacement = command_line(old, listen=rpc, advertise=rpc, http_listen=http, data_dir=f"{c.dir}/new", pid_file=None)
        delay = ["strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-P", f"{slow['dir']}/disk/vote.draft", "-e", "trace=fdatasync"]
        restart = [*delay, "-e", "inject=fdatasync:delay_exit=1500000", *command_line(slow)]
        heal = lambda: subprocess.run(["nft", "delete table inet cut"], capture_output=True)
        cleanup.callback(heal)
        c.kill(slow)
        time.sleep(3)

        drop_packets(0, behind)
        endings = []
        commit = threading.Thread(target=lambda: endings.append(outcome(connection, "COMMIT")))
        commit.start()
        recover(restart, 4241, f"{c.dir}/slow.log")
        time.sleep(0.6)
        cleanup.callback(recover(replacement, 4242, f"{c.dir}/new.log").kill)
        drop_packets(4242, slow)
        commit.join(3)
        slow = named(c, slow["name"])
        c.signal(slow, signal.SIGSTOP)
        c.signal(old, signal.SIGKILL)
        happens(lambda: "the scheduler starts" in open(f"{behind['dir']}/node.log").read(), 25)
        heal()
        c.signal(slow, signal.SIGCONT)
        commit.join()

        others = c.nodes("delta") + c.nodes("query")
        c.kill(*others)
        for node in others:
            c.silt("start", node["name"])
        until(lambda: all(node["state"] == "up" for node in c.nodes("delta") + c.nodes("query")))
        rows = outcome(c.connect(), "SELECT * FROM t")
        assert endings != ["COMMIT"] or rows == [(1,)], f"the commit gave {endings}, and the table has {rows}"


# L-6


@case
def rows_with_two_sound_copies_are_not_dropped_in_silence():
    """Each log disk has one flipped bit, in three different entries. The cluster must have all the rows, or refuse."""
    with cluster() as c:
        run(c.connect(), "CREATE TABLE t (id int PRIMARY KEY)", *[f"INSERT INTO t VALUES ({id})" for id in range(100)])
        time.sleep(1)
        c.silt("down")
        for name, fraction in (("log-1", 0.3), ("log-2", 0.4), ("log-3", 0.5)):
            flip_a_bit(*glob.glob(f"{c.dir}/{name}/disk/wal-*"), fraction)
        if comes_up(c):
            count = outcome(c.connect(), "SELECT count(*) FROM t")
            assert count in ([(100,)], "40001"), f"of 100 acknowledged rows it has {count}"


# L-7


@case
def a_default_keeps_its_value_when_its_column_is_widened_meanwhile():
    """The default is 1.5, or there is none if the commit was refused."""
    with cluster() as c:
        slow, quick = c.connect(0), c.connect(1)
        run(quick, "CREATE TABLE t (id int PRIMARY KEY, price numeric(10, 2))")
        run(slow, "BEGIN", "ALTER TABLE t ALTER price SET DEFAULT 1.5")
        run(quick, "ALTER TABLE t ALTER price TYPE numeric(14, 4)")
        ending = outcome(slow, "COMMIT")
        run(quick, "INSERT INTO t (id) VALUES (1)")
        rows = outcome(quick, "SELECT price FROM t")
        assert rows == [(Decimal("1.5") if ending == "COMMIT" else None,)], f"after {ending}, the default is {rows}"


# L-8


@case
def a_deleted_row_stays_deleted_after_the_leaders_clock_was_wrong():
    """The log's clocks are nine days ahead for a moment. A delete that is seconds old must still stop an older version."""
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    ahead = {"LD_PRELOAD": library, "FAKETIME": "+9d", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    with cluster() as c:
        connection, ids = c.connect(), itertools.count(2)

        def late_change():
            for _ in range(8):
                run(connection, f"INSERT INTO t VALUES ({next(ids)}, 10)", "CHECKPOINT")
            time.sleep(2)
            run(connection, "INSERT INTO t VALUES (1, 5)")
            return outcome(connection, "SELECT * FROM t WHERE id = 1")

        run(connection, "CREATE TABLE t (id int PRIMARY KEY, v bigint NOT NULL) WITH (version_column = 'v')")
        run(connection, "INSERT INTO t VALUES (1, 10)", "DELETE FROM t WHERE id = 1")
        if late_change() != []:
            raise RuntimeError("the control failed")
        c.kill(*c.nodes("log"))
        for node in c.nodes("log"):
            subprocess.run([SILT, "start", "--dir", c.dir, node["name"]], env={**os.environ, **ahead}, check=True)
        happens(lambda: outcome(connection, "INSERT INTO t VALUES (0, 10)") == "INSERT 0 1", 20)
        c.kill(*c.nodes("log"))
        c.up()
        rows = late_change()
        assert rows == [], f"the deleted key is back: {rows}"


# L-9


def copy_until_refused(connection, ids, most_rows):
    """How many rows were acknowledged."""
    for rows in range(0, most_rows, 250_000):
        try:
            with connection.cursor().copy("COPY t FROM STDIN") as copy:
                copy.write("\n".join(map(str, itertools.islice(ids, 250_000))) + "\n")
        except psycopg.Error:
            return rows
    return most_rows


@case
def the_deltas_budget_holds_when_the_leader_changes_while_delta_nodes_are_away():
    """The control is the first half: the old leader refuses writes at the budget. The new one must too."""
    with cluster("--delta-budget", "64MB") as c:
        connection, ids = c.connect(), itertools.count()
        run(connection, "CREATE TABLE t (id bigint PRIMARY KEY)")
        time.sleep(1)
        c.kill(*c.nodes("delta"))
        before = copy_until_refused(connection, ids, 5_000_000)
        if before == 5_000_000:
            raise RuntimeError("the control failed")
        leader = c.leader()
        c.kill(leader)
        c.silt("start", leader["name"])
        until(lambda: all(node["state"] == "up" for node in c.nodes("log")))
        time.sleep(1)
        after = copy_until_refused(connection, ids, 15_000_000)
        assert after < 5_000_000, f"the budget was full after {before} rows, but the new leader took all of {after} more"


@case
def the_deltas_budget_holds_while_delta_nodes_wait_for_the_store():
    """No change of leader is needed. Both delta nodes restart during an outage of the store."""
    with cluster("--delta-budget", "64MB", "--store", "emulator", "--calm", "--set", HURRIED) as c:
        connection = c.connect()
        run(connection, "CREATE TABLE t (id bigint PRIMARY KEY)", "INSERT INTO t VALUES (-1)", "CHECKPOINT")
        time.sleep(6)
        c.store_faults(outage=True)
        c.kill(*c.nodes("delta"))
        for node in c.nodes("delta"):
            c.silt("start", node["name"])
        time.sleep(2)
        rows = copy_until_refused(connection, itertools.count(), 15_000_000)
        assert rows < 5_000_000, f"a budget of 64 MB took all of {rows} rows"


# L-10


@case
def many_truncates_in_one_transaction_keep_delta_nodes_within_their_memory():
    """One entry of a few kilobytes, on an empty table. It may be refused."""
    with cluster() as c, MemoryWatch(c) as memory:
        connection = c.connect()
        run(connection, "CREATE TABLE t (id int PRIMARY KEY) WITH (tablets = 1024)")
        outcome(connection, "BEGIN;" + "TRUNCATE t;" * 1500 + "COMMIT")
        memory.check(40)


@case
def many_alters_in_one_transaction_keep_log_nodes_within_their_memory():
    """Each small ALTER becomes an edit with the whole schema, which here has a default of 1 MB. It may be refused."""
    with cluster() as c, MemoryWatch(c) as memory:
        connection = c.connect()
        outcome(connection, f"CREATE TABLE t (id int PRIMARY KEY, v int, s text DEFAULT '{'x' * 1_000_000}')")
        outcome(connection, "BEGIN;" + "ALTER TABLE t ALTER v SET DEFAULT 1;" * 300 + "COMMIT")
        memory.check(20)


# L-11


@case
def a_role_with_no_privileges_cannot_fill_the_log_nodes_memory():
    """It commits empty transactions, each in a new source with a long name. They may be refused."""
    with cluster("--set", "fold.checkpoint_interval=5s") as c, MemoryWatch(c) as memory:
        run(c.connect(), "CREATE ROLE nobody LOGIN")
        numbers, deadline = itertools.count(), time.monotonic() + 100
        commit = "BEGIN; SET LOCAL silt.source = '{:x>1000}'; SET LOCAL silt.sequence = 1; COMMIT;".format

        def fill(connection):
            while time.monotonic() < deadline and not memory.excess:
                some = list(itertools.islice(numbers, 20))
                if some[0] > 600_000 or outcome(connection, "".join(map(commit, some))) not in ("BEGIN", "40001", "40003"):
                    return

        address = c.nodes("query")[0]["sql"]
        connections = [psycopg.connect(f"postgresql://nobody@{address}/silt", autocommit=True) for _ in range(100)]
        threads = [threading.Thread(target=fill, args=(connection,)) for connection in connections]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        memory.check(10)


# L-12


@case
def a_long_default_keeps_the_query_node_within_its_memory():
    """One short statement, on an empty table. It may be refused."""
    with cluster() as c, MemoryWatch(c) as memory:
        connection = c.connect()
        run(connection, "CREATE TABLE t (id int PRIMARY KEY)")
        outcome(connection, "ALTER TABLE t ADD COLUMN s text DEFAULT repeat('x', 30000000)")
        memory.check(1)


# L-13


@case
def silt_down_leaves_nothing_running_when_it_meets_silt_scale():
    """`silt down` is run while `silt scale` is adding nodes. If it succeeds, no node may be left."""
    with cluster() as c:
        scale = subprocess.Popen([SILT, "scale", "--dir", c.dir, "10"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            while '"query_nodes": 10' not in open(f"{c.dir}/cluster.json").read():
                time.sleep(0.001)
            c.silt("down", "--now")
            time.sleep(3)
            left = [node["name"] for node in c.nodes() if node["pid"]]
            assert not left, f"silt down succeeded, and left {left} running"
        finally:
            scale.kill()
