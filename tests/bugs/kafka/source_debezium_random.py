"""Seeded writes, DDL and faults, through a real Debezium. SILT_SEED chooses another run than CI's, and SILT_STEPS a mix of all steps:

    SILT_SEED=7 SILT_STEPS=15 .venv/bin/python tests/bugs/run.py target/debug/silt random_writes_ddl_and_faults_leave_every_read_right

Every write gives its row a new `n`, and a trigger keeps every version that a row has had. Each read must show only such versions, and
no key may go back to an earlier one, or return with the one that it had when it went. One source has the table to itself, and the
other is a shard. Both must end equal to PostgreSQL, with no stop and no `error`.

Three steps need an operator: a restore, a rename and a blocking snapshot. Each gets the manual's remedy, and ends by holding the writers.
A mirror must then be equal. Only a copy from a blocking snapshot may hold a large value instead, until another snapshot.
That copy may stop to ask about its replay only if the topic itself was seen to lack the replay's end for as long as a copy waits.
"""

import contextlib
import json
import os
import random
import signal
import subprocess
import threading
import time

import psycopg
from confluent_kafka import Consumer, TopicPartition
from confluent_kafka.admin import NewPartitions

from harness import Cluster, case, happens, outcome, until
from kafka import Broker, Connect
from source_debezium import LARGE_TEXT, follow
from source_history import RestorableOrigin
from source_kafka_unsent import SIGNALS
from sources import rows, state
from topic_answers import answer, attend, expect_question, fill, held, offered, recopy_at_the_snapshot
from topic_arrivals import Arrivals

TOPIC = "a.public.t"
COPY_PATIENCE_SECONDS = 10
MIRRORS = {"s": "public.t", "shard": "shards.t"}
SCRIPT = f"""
    {SIGNALS};
    CREATE TABLE marks (id int PRIMARY KEY); INSERT INTO marks VALUES (1);
    CREATE TABLE t (id int PRIMARY KEY, n bigserial, tag float8 DEFAULT random(), note text);
    CREATE TABLE versions (id bigint, n bigint, digest text, place bigserial);
    CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO versions VALUES (NEW.id, NEW.n, md5(NEW.note)); RETURN NEW; END';
    CREATE TRIGGER keep AFTER INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION keep();
    INSERT INTO t (id, note) SELECT id, id || {LARGE_TEXT} FROM generate_series(1, 40) id"""


def random_write(dice, may_truncate):
    one, other = (1 + int(dice.random() ** 2 * 60) for _ in range(2))

    def move(old, new):
        return f"UPDATE t SET id = {new}, n = DEFAULT WHERE id = {old};"

    writes = {
        f"UPDATE t SET n = DEFAULT WHERE id = {one}": 80,
        f"UPDATE t SET n = DEFAULT, note = {LARGE_TEXT} WHERE id = {one}": 30,
        f"INSERT INTO t (id, note) SELECT {one}, {LARGE_TEXT} ON CONFLICT DO NOTHING": 80,
        f"DELETE FROM t WHERE id = {one}": 25,
        move(one, -1) + move(other, one) + move(-1, other): 30,
        "UPDATE t SET n = DEFAULT": 3,
        "TRUNCATE t": may_truncate,
    }
    return dice.choices(list(writes), list(writes.values()))[0]


class Run:
    def __init__(self, origin, broker, connect, cluster, seed):
        self.origin, self.broker, self.connect, self.cluster, self.seed = origin, broker, connect, cluster, seed
        self.owner, self.client = origin.owner(), cluster.connect()
        self.partitions, self.columns = 3, ["id", "n", "tag", "md5(note)"]
        self.seen, self.successions, self.done = set(), [], []
        self.is_over = threading.Event()
        self.turns = [threading.Lock() for _ in range(2)]
        self.may_truncate = True
        # For each `n`, its row and its place in the order of all versions. It keeps those that a restore has undone.
        self.versions = {}
        # It is odd while rows may go back, or have another's large value.
        self.era = 0

    def capture(self):
        settings = {"table.include.list": "public.t,public.signals,public.marks", "producer.override.metadata.max.age.ms": 3000}
        self.connect.capture(self.origin, "a", settings | {"signal.data.collection": "public.signals", "incremental.snapshot.chunk.size": 8})

    def write(self, number):
        dice = random.Random(f"{self.seed} {number}")
        writer = self.origin.owner()
        while not self.is_over.wait(0.05):
            with self.turns[number]:
                first, second = (random_write(dice, self.may_truncate) for _ in range(2))
                # The pause makes transactions commit in another order than they began. A deadlock only loses one.
                outcome(writer, f"{first}; SELECT pg_sleep({dice.random() / 20}); {second}")
            if writer.closed:
                with contextlib.suppress(psycopg.Error):
                    writer = self.origin.owner()

    def read(self, table):
        latest, present, era, client = {}, set(), 0, self.cluster.connect()
        while not self.is_over.wait(0.03):
            if era != self.era:
                latest, era = {}, self.era
            answer = outcome(client, f"SELECT id, n, md5(note) FROM {table}")
            if client.closed:
                time.sleep(1)
                try:
                    client = self.cluster.connect()
                except (psycopg.Error, RuntimeError):
                    continue
            if isinstance(answer, list) and (era % 2 or era != self.era):
                self.seen.update((id, n) for id, n, _ in answer)
            elif isinstance(answer, list):
                self.seen.update(answer)
                for id, n, _ in answer:
                    if id in latest and (n != latest[id] or id not in present):
                        self.successions.append((table, id, latest[id], n, len(self.done)))
                    latest[id] = n
                present = {id for id, _, _ in answer}

    def crash_connect(self):
        self.connect.kill()
        self.connect.start()
        self.capture()

    def restart_task(self):
        self.connect.ask("POST", "connectors/a/tasks/0/restart")

    def crash_broker(self):
        self.broker.kill()
        self.broker.start()

    def crash_silt(self):
        self.cluster.kill(*self.cluster.nodes("query"))
        self.cluster.up()
        self.client = self.cluster.connect()

    def crash_database(self):
        self.origin.restart("immediate")
        self.owner = self.origin.owner()

    def freeze_broker(self):
        self.broker.process.send_signal(signal.SIGSTOP)
        time.sleep(4)
        self.broker.process.send_signal(signal.SIGCONT)

    def freeze_silt(self):
        nodes = [self.cluster.leader(), *self.cluster.nodes("query")]
        for number in signal.SIGSTOP, signal.SIGCONT:
            for node in nodes:
                self.cluster.signal(node, number)
            time.sleep(4 * (number == signal.SIGSTOP))

    def cut_off_broker(self):
        rule = f"table inet cut {{ chain c {{ type filter hook input priority 0; tcp dport {self.broker.port} drop; }}; }}"
        subprocess.run(["nft", rule], check=True)
        time.sleep(4)
        subprocess.run(["nft", "delete table inet cut"], check=True)

    def drop_column(self):
        self.migrate(f"ADD brief{len(self.done)} bool")
        self.catch_up()
        self.migrate(f"DROP brief{len(self.done)}")

    def add_partition(self):
        self.partitions += 1
        self.broker.manage("create_partitions", NewPartitions(TOPIC, self.partitions))

    def widen_key(self):
        self.migrate("ALTER id TYPE bigint")
        # The writers' sessions have compiled the trigger for the old type, and fail until it is changed.
        self.owner.execute("ALTER FUNCTION keep() COST 100")

    def add_column(self):
        self.columns.append(f"c{len(self.columns)}")
        self.migrate(f"ADD {self.columns[-1]} int NOT NULL DEFAULT {len(self.columns)}")

    def pause(self):
        self.alter("PAUSE")
        time.sleep(3)
        self.alter("RESUME")

    def recopy(self):
        self.alter("RECOPY TABLE t")

    def rename_column(self):
        self.catch_up()
        self.refill(self.rename())

    def rename_column_as_connect_restarts(self):
        self.catch_up()
        with self.stopped():
            old = self.rename()
        self.refill(old)

    def incremental_snapshot(self):
        """Debezium would send the rows that it had read before a TRUNCATE."""
        with self.held():
            self.may_truncate = False
        self.catch_up()
        self.snapshot("incremental")
        self.may_truncate = True
        self.settle()

    def blocking_snapshot(self):
        """One source skips it, and the other is copied from it. A source whose table has just been truncated takes it unasked."""
        with Arrivals(self.broker, TOPIC, self.partitions) as arrivals:
            self.catch_up()
            read_by = self.snapshot_with_rows(arrivals)
            unasked = [source for source in MIRRORS if "SKIP_SNAPSHOT" not in self.next_question(source)]
            if "s" not in unasked:
                answer(self.client, "SKIP_SNAPSHOT")
            if "shard" not in unasked:
                recopy_at_the_snapshot(self.client, name="shard")
            replay_seconds = arrivals.await_changes_after(read_by + 1) - min(row.sent_at for row in arrivals.snapshot_rows())
        self.done[-1] += f" (its replay took {replay_seconds:.1f} s)"
        assert not unasked or arrivals.has_truncate_at_snapshot(read_by + 1), self.describe(unasked[0])
        for source in MIRRORS:
            if source in unasked or (source == "shard" and replay_seconds >= COPY_PATIENCE_SECONDS):
                self.recopy_if_asked_about_replay(source)
        self.settle("t.note", {"shard", *unasked})

    def snapshot_with_rows(self, arrivals):
        """Just after a TRUNCATE it has none, and so it is asked for again. Returns a time by which they had been read."""
        while True:
            self.snapshot("blocking")
            read_by = time.time()
            until(lambda since=read_by: arrivals.snapshot_rows() or len(arrivals.first_changes_after(since)) == self.partitions, 150, "the snapshot")
            if arrivals.snapshot_rows():
                return read_by

    def next_question(self, source):
        """The answers that it offers, or none if it gets past all that the topic has by now."""
        [(n,)] = outcome(self.owner, "SELECT last_value FROM t_n_seq")
        happens(lambda: offered(self.client, source) or outcome(self.client, f"SELECT max(n) > {n} FROM {MIRRORS[source]}") == [(True,)], 150)
        return offered(self.client, source)

    def recopy_if_asked_about_replay(self, source):
        if self.next_question(source):
            expect_question(self.client, "STILL", "may be older than the snapshot", "RECOPY TABLE", name=source)
            self.done[-1] += f" ({source} copied again)"
            self.client.execute(f"ALTER SOURCE {source} RECOPY TABLE t")

    def restore_database(self):
        self.catch_up()
        with self.excused():
            with self.held(), self.stopped():
                self.origin.save_disk()
                self.owner = self.origin.owner()
            # The restored log cannot pass this before its next change, which would be Y-54.
            for _ in range(4):
                self.origin.ask("SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()")
            self.catch_up()
            with self.held():
                self.expect_right_or_held()
                self.keep_versions()
                with self.stopped():
                    self.origin.restore_disk()
                    self.origin.start()
                    self.owner = self.origin.owner()
                    self.owner.execute(f"SELECT setval('t_n_seq', {max(self.versions)})")
                    self.forget_position()
            for source in MIRRORS:
                assert happens(lambda source=source: state(self.client, source)[0] == "failed", 150), self.describe(source)
            with self.stopped():
                self.broker.manage("delete_records", *(TopicPartition(TOPIC, number, -1) for number in range(self.partitions)))
                self.forget_position()
            self.recopy()
            until(lambda: all(state(self.client, source)[0] != "failed" for source in MIRRORS))
            self.settle()

    def rename(self):
        old, self.columns[2] = self.columns[2], f"tag{len(self.done)}"
        self.migrate(f"RENAME {old} TO {self.columns[2]}")
        return old

    def refill(self, old):
        self.catch_up()
        for source in MIRRORS:
            fill(self.client, f"t.{self.columns[2]}", f"COLUMN {old}", source)
        self.settle()

    def forget_position(self):
        """Debezium then makes a new snapshot."""
        until(lambda: self.connect.ask("DELETE", "connectors/a/offsets")[0] == 200, 120, "the end of Connect's position")
        until(lambda: self.origin.ask("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots") == [], 120, "the end of the slot")

    def snapshot(self, kind):
        """Waits for its row of `marks`, which is read after `t`."""
        with contextlib.closing(Consumer({"bootstrap.servers": self.broker.address, "group.id": "cases", "log_level": 0})) as consumer:

            def marks():
                return sum(consumer.get_watermark_offsets(TopicPartition("a.public.marks", number), 60)[1] for number in range(3))

            before, asked = marks(), json.dumps({"type": kind, "data-collections": ["public.t", "public.marks"]})
            self.owner.execute("INSERT INTO signals VALUES (random(), 'execute-snapshot', %s)", [asked])
            until(lambda: marks() > before, 120, "the snapshot")

    @contextlib.contextmanager
    def held(self):
        with self.turns[0], self.turns[1]:
            yield

    @contextlib.contextmanager
    def excused(self):
        self.era += 1
        yield
        self.era += 1

    @contextlib.contextmanager
    def stopped(self):
        self.connect.ask("PUT", "connectors/a/stop")
        until(lambda: b'"tasks":[]' in self.connect.ask("GET", "connectors/a/status")[1], 120, "the end of the task")
        until(lambda: self.origin.ask("SELECT 1 FROM pg_stat_replication") == [], 120, "the end of the stream")
        yield
        self.connect.ask("PUT", "connectors/a/resume")
        until(lambda: self.origin.ask("SELECT 1 FROM pg_stat_replication WHERE state = 'streaming'") == [(1,)], 120, "the stream")

    def is_equal(self, table):
        shown = f"(SELECT {', '.join(self.columns)} FROM {{}}) v"
        return rows(self.client, shown.format(table)) == rows(self.owner, shown.format("t"))

    def expect_right_or_held(self, column=None, copied=()):
        """Returns whether a source that was copied from a snapshot holds that column."""

        def is_right(source):
            is_excused = source in copied and held(self.client, source) == [column]
            return state(self.client, source) == ("following", None) and (is_excused or self.is_equal(MIRRORS[source]))

        for source in MIRRORS:
            assert happens(lambda source=source: is_right(source), 150), self.describe(source)
        return any(column in held(self.client, source) for source in copied)

    def settle(self, column=None, copied=()):
        self.catch_up()
        with self.held():
            if self.expect_right_or_held(column, copied):
                self.done[-1] += " (held)"
                self.snapshot("incremental")
                self.expect_right_or_held()
            # A change of key from within a second of a snapshot would be doubted.
            time.sleep(1)
        self.catch_up()
        # Connect saves its position. Otherwise Debezium would obey a signal again after a crash.
        with self.stopped():
            pass

    def keep_versions(self):
        for id, n, digest in outcome(self.owner, "SELECT id, n, digest FROM versions ORDER BY place"):
            self.versions.setdefault(n, ((id, n, digest), len(self.versions)))

    def migrate(self, change):
        until(lambda: outcome(self.owner, f"ALTER TABLE t {change}") == "ALTER TABLE")

    def alter(self, how):
        for source in MIRRORS:
            until(lambda source=source: outcome(self.client, f"ALTER SOURCE {source} {how}") == "ALTER SOURCE")

    def has_stopped(self, source):
        """No column here takes another's name."""
        attend(self.client, "DROPPED", name=source)
        return outcome(self.client, f"SELECT state, answers LIKE '%DROPPED%' IS TRUE FROM silt.sources WHERE name = '{source}'") == [("failed", False)]

    def expect(self, is_right):
        for source, table in MIRRORS.items():
            happens(lambda source=source, table=table: self.has_stopped(source) or is_right(table), 150)
            assert happens(lambda table=table: is_right(table), 10), self.describe(source)

    def describe(self, source):
        progress = outcome(self.client, f"SELECT * FROM silt.sources WHERE name = '{source}'")
        connector = self.connect.ask("GET", "connectors/a/status")
        return f"with seed {self.seed}, after {self.done}, the source is {progress}, and the connector {connector!s:.1500}"

    def catch_up(self):
        [(n,)] = outcome(self.owner, "SELECT last_value FROM t_n_seq")
        self.expect(lambda table: outcome(self.client, f"SELECT max(n) > {n} FROM {table}") == [(True,)])


STEPS = [Run.crash_connect] * 2 + [Run.add_partition] * 2
STEPS += [Run.restart_task, Run.crash_broker, Run.crash_silt, Run.widen_key, Run.add_column, Run.pause, Run.recopy]
MORE_STEPS = [Run.crash_database, Run.freeze_broker, Run.freeze_silt, Run.cut_off_broker, Run.drop_column, Run.add_partition, Run.crash_connect]
SNAPSHOTS = [Run.rename_column, Run.incremental_snapshot, Run.blocking_snapshot]
RESTORES = [Run.restore_database, Run.rename_column_as_connect_restarts]


def take_steps(choices):
    if "SILT_STEPS" in os.environ:
        choices = STEPS + MORE_STEPS + 2 * (SNAPSHOTS + RESTORES)
    seed, steps = int(os.environ.get("SILT_SEED", "1")), int(os.environ.get("SILT_STEPS", len(choices)))
    dice = random.Random(seed)
    with RestorableOrigin() as origin, Broker() as broker, Connect(broker) as connect, Cluster() as cluster:
        run = Run(origin, broker, connect, cluster, seed)
        run.owner.execute(SCRIPT)
        run.capture()
        run.client.execute("CREATE SCHEMA shards")
        follow(run.client, broker, [TOPIC], options="WITH (new_columns = 'as_told')")
        follow(run.client, broker, [TOPIC], "shard", "WITH (schema = 'shards', shard_column = 'db', new_columns = 'as_told')")
        threads = [threading.Thread(target=run.write, args=[number]) for number in range(2)]
        threads += [threading.Thread(target=run.read, args=[table]) for table in MIRRORS.values()]
        for thread in threads:
            thread.start()
        try:
            run.catch_up()
            # Connect saves its position now. Without one it would make a new snapshot, and send no deletes from before that.
            run.restart_task()
            for step in dice.sample(choices * (1 + (steps - 1) // len(choices)), steps):
                run.done.append(step.__name__)
                step(run)
                time.sleep(dice.random() * 3)
                if dice.random() < 0.6:
                    run.catch_up()
            run.catch_up()
        finally:
            run.is_over.set()
            for thread in threads:
                thread.join(60)
        run.expect(run.is_equal)
        run.keep_versions()
        made_up = run.seen - {row[:length] for row, _ in run.versions.values() for length in (2, 3)}
        assert run.seen and not made_up, f"with seed {seed}, reads had rows that PostgreSQL never had: {made_up!s:.300}"
        # A write may draw its `n` before it waits for the key, so only the trigger knows their order.
        place = {n: place for n, (_, place) in run.versions.items()}
        for table, id, old, new, steps_done in run.successions:
            assert place[old] < place[new], f"with seed {seed}, row {id} of {table} went back from {old} to {new} after {run.done[:steps_done]}"
        for source in MIRRORS:
            assert happens(lambda source=source: state(run.client, source) == ("following", None), 150), run.describe(source)
        print(f"With seed {seed}, reads saw {len(run.seen)} rows of {len(run.versions)} versions, through {run.done}")


@case
def random_writes_ddl_and_faults_leave_every_read_right():
    take_steps(STEPS)


@case
def random_pauses_cuts_and_crashes_of_the_database_leave_every_read_right():
    take_steps(MORE_STEPS)


@case
def random_renames_and_snapshots_leave_the_rows_right_or_told_of():
    take_steps(SNAPSHOTS)


@case
def a_restore_amid_random_writes_stops_the_source_until_it_is_mended():
    take_steps(RESTORES)
