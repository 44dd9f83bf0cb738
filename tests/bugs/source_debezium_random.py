"""Seeded writes, DDL and faults, through a real Debezium. SILT_SEED and SILT_STEPS choose another run than CI's.

Every write gives its row a new `n`, and a trigger keeps every version that a row has had. Each read must show only such versions, and
no key may go back to an earlier one, or return with the one that it had when it went. One source has the table to itself, and the
other is a shard. Both must end equal to PostgreSQL, with no stop and no `error`.
"""

import contextlib
import os
import random
import signal
import subprocess
import threading
import time

import psycopg
from confluent_kafka.admin import NewPartitions

from harness import Cluster, case, happens, outcome, until
from kafka import Broker, Connect
from source_debezium import LARGE_TEXT, follow
from sources import Origin, rows, state

TOPIC = "a.public.t"
MIRRORS = {"s": "public.t", "shard": "shards.t"}
SCRIPT = f"""
    CREATE TABLE t (id int PRIMARY KEY, n bigserial, note text);
    CREATE TABLE versions (id bigint, n bigint, digest text, place bigserial);
    CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO versions VALUES (NEW.id, NEW.n, md5(NEW.note)); RETURN NEW; END';
    CREATE TRIGGER keep AFTER INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION keep();
    INSERT INTO t (id, note) SELECT id, id || {LARGE_TEXT} FROM generate_series(1, 40) id"""


def random_write(dice):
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
        "TRUNCATE t": 1,
    }
    return dice.choices(list(writes), list(writes.values()))[0]


class Run:
    def __init__(self, origin, broker, connect, cluster, seed):
        self.origin, self.broker, self.connect, self.cluster, self.seed = origin, broker, connect, cluster, seed
        self.owner, self.client = origin.owner(), cluster.connect()
        self.partitions, self.columns = 3, ["id", "n", "md5(note)"]
        self.seen, self.successions, self.done = set(), [], []
        self.is_over = threading.Event()

    def capture(self):
        self.connect.capture(self.origin, "a", {"table.include.list": "public.t", "producer.override.metadata.max.age.ms": 3000})

    def write(self, number):
        dice = random.Random(f"{self.seed} {number}")
        writer = self.origin.owner()
        while not self.is_over.wait(0.05):
            # The pause makes transactions commit in another order than they began. A deadlock only loses one.
            outcome(writer, f"{random_write(dice)}; SELECT pg_sleep({dice.random() / 20}); {random_write(dice)}")
            if writer.closed:
                with contextlib.suppress(psycopg.Error):
                    writer = self.origin.owner()

    def read(self, table):
        latest, present, client = {}, set(), self.cluster.connect()
        while not self.is_over.wait(0.03):
            answer = outcome(client, f"SELECT id, n, md5(note) FROM {table}")
            if client.closed:
                time.sleep(1)
                try:
                    client = self.cluster.connect()
                except (psycopg.Error, RuntimeError):
                    continue
            if isinstance(answer, list):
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

    def migrate(self, change):
        until(lambda: outcome(self.owner, f"ALTER TABLE t {change}") == "ALTER TABLE")

    def alter(self, how):
        for source in MIRRORS:
            until(lambda source=source: outcome(self.client, f"ALTER SOURCE {source} {how}") == "ALTER SOURCE")

    def expect(self, is_right):
        for source, table in MIRRORS.items():
            happens(lambda source=source, table=table: is_right(table) or state(self.client, source)[0] == "failed", 150)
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


def take_steps(choices):
    seed, steps = int(os.environ.get("SILT_SEED", "1")), int(os.environ.get("SILT_STEPS", len(choices)))
    dice = random.Random(seed)
    with Origin() as origin, Broker() as broker, Connect(broker) as connect, Cluster() as cluster:
        run = Run(origin, broker, connect, cluster, seed)
        run.owner.execute(SCRIPT)
        run.capture()
        run.client.execute("CREATE SCHEMA shards")
        follow(run.client, broker, [TOPIC])
        follow(run.client, broker, [TOPIC], "shard", "WITH (schema = 'shards', shard_column = 'db')")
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
        shown = f"(SELECT {', '.join(run.columns)} FROM {{}}) v"
        run.expect(lambda table: rows(run.client, shown.format(table)) == rows(run.owner, shown.format("t")))
        made_up = run.seen - set(outcome(run.owner, "SELECT id, n, digest FROM versions"))
        assert run.seen and not made_up, f"with seed {seed}, reads had rows that PostgreSQL never had: {made_up!s:.300}"
        # A write may draw its `n` before it waits for the key, so only the trigger knows their order.
        place = dict(outcome(run.owner, "SELECT n, place FROM versions"))
        for table, id, old, new, steps_done in run.successions:
            assert place[old] < place[new], f"with seed {seed}, row {id} of {table} went back from {old} to {new} after {run.done[:steps_done]}"
        for source in MIRRORS:
            assert happens(lambda source=source: state(run.client, source) == ("following", None), 150), run.describe(source)


@case
def random_writes_ddl_and_faults_leave_every_read_right():
    take_steps(STEPS)


@case
def random_pauses_cuts_and_crashes_of_the_database_leave_every_read_right():
    take_steps(MORE_STEPS)
