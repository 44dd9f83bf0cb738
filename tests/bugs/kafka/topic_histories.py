"""Seeded histories of DDL, snapshots and faults, through a real Debezium. SILT_SEED and SILT_STEPS choose another run than CI's:

    SILT_SEED=7 SILT_STEPS=60 .venv/bin/python tests/bugs/run.py target/debug/silt random_histories_of_postgresql_are_right_held_or_stopped

After each step, each column must equal the database's or be held, and only DDL that names a column may hold it. The source may stop only
at a step that has two meanings, and must go on after a true answer. Now and then an operator who knows the history fills the held
columns, or asks for a snapshot, and then all must be equal. Meanwhile no read may show a value that its row never had under that name.

A record follows each migration, and none rewrites rows without changing a name: topic_twins.py shows that no reader could see those.
"""

import contextlib
import json
import os
import random
import re
import threading
import time

import psycopg
from confluent_kafka import Consumer, TopicPartition
from confluent_kafka.admin import NewPartitions

from harness import Cluster, case, happens, outcome, until
from kafka import Broker, Connect
from source_debezium import follow
from source_mysql import PORT, Mysql
from sources import PASSWORD, Origin, refusal, rows, state
from topic_answers import held, is_held, offered
from topic_arrivals import Arrivals
from topic_mends import ROUTED

# A second writer keeps changing the first rows. The steps change those below the cold ones, which only a backfill reaches.
HOT, COLD, ROWS = 3, 20, 30
SIGNALS = "CREATE TABLE signals (id varchar(64) PRIMARY KEY, type varchar(32), data text)"
MARKS = "CREATE TABLE marks (id int PRIMARY KEY); INSERT INTO marks VALUES (1)"


class Postgresql:
    schema, random_number, retype = "public", "floor(random() * 1000)", "ALTER {} TYPE {}"
    senders, layout = ("t",), ""

    def __init__(self, stack):
        self.server = stack.enter_context(Origin())
        self.connections = threading.local()

    def connection(self):
        if not hasattr(self.connections, "own"):
            self.connections.own = self.server.connect()
        return self.connections.own

    def run(self, statement):
        self.connection().execute(statement)

    def alter(self, *changes):
        self.run("; ".join(f"ALTER TABLE t {change}" for change in changes))

    def read(self, table):
        return rows(self.connection(), table)

    def names(self):
        return [column.name for column in self.connection().execute("TABLE t LIMIT 0").description]

    def capture(self, connect, _, settings):
        connect.capture(self.server, "db", settings)

    def forget_position(self):
        until(lambda: self.server.ask("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots") in ([], [("",)]), 120)


class Partitions(Postgresql):
    """They share the topic. One that has been idle shows several migrations at once, so any column may be held, and at any step."""

    senders = "t0", "t1", "t2"
    layout = "PARTITION BY HASH (id)" + "".join(f"; CREATE TABLE t{n} PARTITION OF t FOR VALUES WITH (MODULUS 3, REMAINDER {n})" for n in range(3))

    def capture(self, connect, broker, settings):
        super().capture(connect, broker, settings | ROUTED)


class Mariadb:
    schema, random_number, retype = "shop", "(floor(rand() * 1000))", "MODIFY {} {}"
    senders, layout = ("t",), ""

    def __init__(self, stack):
        self.server = stack.enter_context(Mysql())
        self.run("GRANT ALL ON *.* TO feeder")

    def run(self, statement):
        self.server.ask(statement)

    def alter(self, *changes):
        self.run(f"ALTER TABLE t {', '.join(changes)}")

    def read(self, table):
        return self.server.ask(f"SELECT * FROM {table}")

    def names(self):
        places = self.server.ask("SELECT ordinal_position, column_name FROM information_schema.columns WHERE table_name = 't'")
        return [name.decode() for _, name in sorted(places, key=lambda row: int(row[0]))]

    def capture(self, connect, broker, settings):
        history = {"": "io.debezium.storage.kafka.history.KafkaSchemaHistory", ".kafka.bootstrap.servers": broker.address, ".kafka.topic": "history"}
        own = {f"schema.history.internal{name}": value for name, value in history.items()} | {"skipped.operations": "none"}
        connect.capture_mariadb(PORT, PASSWORD, "db", own | settings)

    def forget_position(self):
        pass


class History:
    def __init__(self, origin, broker, connect, cluster, seed):
        self.origin, self.broker, self.connect, self.cluster, self.seed = origin, broker, connect, cluster, seed
        self.dice, self.client, self.topic = random.Random(seed), cluster.connect(), f"db.{origin.schema}.t"
        self.columns, self.gone = {"a": "int", "b": "int", "note": "text", "z": "smallint"}, {}
        # The columns that may be held, each with what a true `FILL` would give it, if anything would.
        self.unsettled = {}
        self.partitions, self.counter, self.done = 3, 100, []
        self.begin_step()
        self.versions, self.seen, self.ever_gone = set(), set(), set()
        self.turn, self.is_over = threading.Lock(), threading.Event()

    def begin_step(self):
        """These say which stops the step may cause, and how they are answered."""
        self.may_ask_about_drop, self.successor, self.snapshot_answers, self.may_need_copy = False, None, (), False

    def number(self):
        self.counter += 1
        return self.counter

    def describe(self):
        source = outcome(self.client, "SELECT * FROM silt.sources")
        return f"with seed {self.seed}, after {self.done[-1:]} as step {len(self.done)}, the source is {source}"

    def capture(self):
        settings = {"signal.data.collection": f"{self.origin.schema}.signals", "incremental.snapshot.chunk.size": 16}
        self.origin.capture(self.connect, self.broker, settings | {"poll.interval.ms": 50, "producer.override.metadata.max.age.ms": 1000})

    # The clients that run all the time.

    def write_hot_rows(self):
        dice = random.Random(self.seed)
        while not self.is_over.wait(0.05):
            with self.turn:
                self.origin.run(f"UPDATE t SET n = n + 1 WHERE id = {dice.randint(1, HOT)}")

    def read_cold_rows(self):
        client = self.cluster.connect()
        while not self.is_over.wait(0.05):
            for column in list(self.columns):
                found = rows(client, f"(SELECT id, {column} FROM t WHERE id BETWEEN {COLD} AND {ROWS}) v") if not client.closed else None
                self.seen.update((column, *row, len(self.done)) for row in found if isinstance(found, list)) if found else None
            if client.closed:
                with contextlib.suppress(psycopg.Error, RuntimeError):
                    client = self.cluster.connect()

    def keep_versions(self):
        for id, *values in self.origin.read(f"(SELECT id, {', '.join(self.columns)} FROM t) v"):
            self.versions.update((column, id, value) for column, value in zip(self.columns, values, strict=True))

    # Writes.

    def value(self, column):
        if self.dice.random() < 0.15:
            return "NULL"
        # PostgreSQL keeps such a text out of its row, so an update leaves it out.
        return f"'{self.dice.randbytes(2500).hex()}'" if self.columns[column] == "text" else str(self.number())

    def insert(self, *ids):
        values = (f"({id}, 0, {', '.join(map(self.value, self.columns))})" for id in ids)
        self.origin.run(f"INSERT INTO t (id, n, {', '.join(self.columns)}) VALUES {', '.join(values)}")

    def write(self):
        id, column = self.dice.randrange(HOT + 1, COLD), self.dice.choice(list(self.columns))
        changes = "SET n = n + 1", f"SET {column} = {self.value(column)}", f"SET id = {-self.number()}"
        self.origin.run(self.dice.choice([f"DELETE FROM t WHERE id = {id}", *(f"UPDATE t {change} WHERE id = {id}" for change in changes)]))

    # Migrations.

    def migrate(self, *changes, named=(), **truths):
        """What is true of a new or a renamed column holds only while no other migration names it, or the one that has its values."""
        named = {*named, *truths}
        is_clean = not named & set(self.unsettled)
        for column, truth in self.unsettled.items():
            if column in named or (truth or "").removeprefix("COLUMN ") in named:
                self.unsettled[column] = None
        self.unsettled |= {column: truth if is_clean else None for column, truth in truths.items()}
        self.done[-1] += f" {list(changes)}"
        self.origin.alter(*changes)

    def pick(self, *types):
        return self.dice.choice([column for column, type in self.columns.items() if not types or type in types] or [None])

    def forget(self, column):
        self.gone[column] = self.columns.pop(column)
        self.ever_gone.add(column)
        self.may_ask_about_drop = True

    def add(self, column=None, type="int"):
        column, constant = column or f"c{self.number()}", self.number()
        default, more, truth = self.dice.choice(
            [
                ("", None, "NULL"),
                (f"DEFAULT {constant}", None, "DEFAULT" if type != "text" else f"'{constant}'"),
                (f"DEFAULT {constant}", "DROP DEFAULT", f"'{constant}'"),
                (f"DEFAULT {constant}", "SET DEFAULT 0", f"'{constant}'"),
                (f"DEFAULT {self.origin.random_number}", None, None),
            ]
        )
        with self.turn:
            self.migrate(f"ADD {column} {type} {default}", **{column: truth})
            if more:
                self.done[-1] += f" {more}"
                self.origin.alter(f"ALTER {column} {more}")
        self.columns[column] = type

    def add_again(self):
        if self.gone:
            column = self.dice.choice(list(self.gone))
            self.add(column, self.gone.pop(column))

    def drop(self):
        if len(self.columns) > 2:
            self.forget(column := self.pick())
            self.migrate(f"DROP {column}", named=[column])

    def rename(self):
        old, new = self.pick(), f"c{self.number()}"
        self.forget(old)
        self.migrate(f"RENAME COLUMN {old} TO {new}", named=[old], **{new: f"COLUMN {old}"})
        self.columns[new] = self.gone[old]

    def set_aside(self):
        old, new = self.pick(), f"c{self.number()}"
        self.may_ask_about_drop = True
        self.migrate(f"RENAME COLUMN {old} TO {new}", f"ADD {old} {self.columns[old]}", **{new: None, old: None})
        self.columns[new] = self.columns[old]

    def trade_names(self):
        one, other = self.pick("int"), self.pick("int")
        if one != other:
            with self.turn:
                for old, new in (one, "spare"), (other, one), ("spare", other):
                    self.migrate(f"RENAME COLUMN {old} TO {new}", **{one: None, other: None})
            # Those between them have changed places with both.
            self.unsettled |= dict.fromkeys(self.columns)

    def replace(self):
        """The usual way to change a column's type or unit. The last column is the likeliest to pass for one that stays."""
        numbers = [column for column, type in self.columns.items() if type != "text"]
        if numbers:
            old, new = self.dice.choice([numbers[-1], self.dice.choice(numbers)]), f"c{self.number()}"
            type = self.dice.choice([self.columns[old], "bigint"])
            self.migrate(f"ADD {new} {type}", **{new: "NULL"})
            self.columns[new] = type
            self.keep_versions()
            self.origin.run(f"UPDATE t SET {new} = id + {self.number()}")
            self.check()
            del self.unsettled[new]
            self.forget(new)
            self.successor, has_moved = (old, new), self.origin.names()[-2] != old
            self.migrate(f"DROP {old}", f"RENAME COLUMN {new} TO {old}", named=[new], **{old: f"COLUMN {new}"})
            self.columns[old] = type
            # If the name has passed others, it may have traded places with any of them.
            self.unsettled |= {column: None for column in self.columns if column != old and has_moved}

    def widen(self):
        if column := self.pick("smallint", "int"):
            self.migrate(self.origin.retype.format(column, "bigint"))
            self.columns[column] = "bigint"

    def make_text(self):
        if column := self.pick("int", "bigint"):
            self.migrate(self.origin.retype.format(column, "text"), **{column: f"COLUMN {column}"})
            self.columns[column], self.may_need_copy = "text", True

    def truncate(self):
        self.origin.run("TRUNCATE t")
        self.insert(*range(1, ROWS + 1))

    # Snapshots.

    def snapshot(self, kind, only=None):
        """Waits for its row of `marks`, which is read after `t`."""
        # Debezium may leave out rows of a partition that has had no change since its DDL.
        for table in self.origin.senders if isinstance(self.origin, Partitions) else ():
            self.origin.run(f"UPDATE {table} SET n = n + 1 WHERE id = (SELECT max(id) FROM {table})")
        tables = [f"{self.origin.schema}.{table}" for table in (*self.origin.senders, "marks")]
        asked = {"type": kind, "data-collections": tables}
        if only:
            filters = {table: f"SELECT * FROM {table} WHERE " * (kind == "blocking") + only for table in tables[:-1]}
            asked["additional-conditions"] = [{"data-collection": table, "filter": text} for table, text in filters.items()]
        with self.awaiting_mark():
            self.origin.run(f"INSERT INTO signals VALUES ('{self.number()}', 'execute-snapshot', '{json.dumps(asked)}')")

    @contextlib.contextmanager
    def awaiting_mark(self):
        with contextlib.closing(Consumer({"bootstrap.servers": self.broker.address, "group.id": "cases", "log_level": 0})) as consumer:
            marks = lambda: consumer.get_watermark_offsets(TopicPartition(f"db.{self.origin.schema}.marks", 0), 60)[1]
            before = marks()
            yield
            until(lambda: marks() > before, 120, "the snapshot")

    def snapshot_all_rows(self):
        """Debezium now and then leaves out a partition's last chunk. So it is asked again until the topic has had every row."""
        unsent = {int(id) for (id,) in self.origin.read("(SELECT id FROM t) v")}
        with contextlib.closing(Consumer({"bootstrap.servers": self.broker.address, "group.id": "cases", "log_level": 0})) as consumer:
            partitions = [TopicPartition(self.topic, number) for number in range(self.partitions)]
            consumer.assign([TopicPartition(self.topic, it.partition, consumer.get_watermark_offsets(it, 60)[1]) for it in partitions])
            for _ in range(5):
                self.snapshot("incremental")
                while unsent and (record := consumer.poll(3)):
                    if record.value() and (payload := json.loads(record.value())["payload"])["op"] == "r":
                        unsent.discard(payload["after"]["id"])
                if not unsent:
                    return
        raise TimeoutError(f"Debezium does not send the rows {unsent}")

    def snapshot_some_rows(self):
        self.snapshot("incremental", f"id < {COLD + 5}")

    def blocking_snapshot(self):
        only, word = self.dice.choice([(None, "SKIP_SNAPSHOT"), (None, "RECOPY"), (f"id < {COLD}", "SKIP_SNAPSHOT"), (f"id < {COLD}", "MERGE_SNAPSHOT")])
        self.done[-1] += f" {only} {word}"
        with self.turn if word == "MERGE_SNAPSHOT" else contextlib.nullcontext():
            self.snapshot("blocking", only)
            self.pass_snapshot(word)

    def lose_position(self):
        """Debezium sends no delete for the rows that go meanwhile."""
        self.connect.ask("PUT", "connectors/db/stop")
        until(lambda: self.connect.ask("DELETE", "connectors/db/offsets")[0] == 200, 120, "the end of Connect's position")
        self.origin.forget_position()
        self.origin.run(f"DELETE FROM t WHERE id IN ({self.dice.randrange(HOT + 1, COLD)}, {self.dice.randrange(COLD, ROWS)})")
        with self.awaiting_mark():
            self.connect.ask("PUT", "connectors/db/resume")
        self.pass_snapshot("RECOPY")

    def pass_snapshot(self, word):
        """No write is made so soon after the snapshot that it could be in it, unless the table is copied."""
        self.snapshot_answers = [word, "STILL"] if word == "MERGE_SNAPSHOT" else [word]
        read_by = time.time()
        time.sleep(2.5 * (word != "SKIP_SNAPSHOT"))
        if word == "RECOPY":
            # The copy would rightly ask about its replay if Debezium were slow to stream again.
            with Arrivals(self.broker, self.topic, self.partitions) as arrivals:
                until(lambda: arrivals.first_changes_after(read_by + 1), 120, "a later change")

    # Faults, and other things that change no row.

    def restart_task(self):
        self.connect.ask("POST", "connectors/db/tasks/0/restart")

    def crash_connect(self):
        """It sends a migration's records again, but obeys no signal twice."""
        self.restart_task()
        self.check()
        self.dice.choice([History.add, History.drop, History.rename, History.replace])(self)
        self.check()
        self.connect.kill()
        self.connect.start()
        self.capture()

    def add_partition(self):
        self.partitions += 1
        self.broker.manage("create_partitions", NewPartitions(self.topic, self.partitions))

    def recopy(self):
        self.command("RECOPY TABLE t")

    def kill_silt(self):
        """It comes while the step's records are on their way."""
        role = self.dice.choice(["query", "query", "delta", "log"])
        self.done[-1] += f", and a kill of the {role} nodes"
        self.origin.run("UPDATE t SET n = n + 1 WHERE id = 1")
        time.sleep(self.dice.random() / 2)
        self.cluster.kill(*self.cluster.nodes(role))
        self.cluster.up()
        self.client = self.cluster.connect()

    # The operator.

    def command(self, how):
        said = []
        is_taken = happens(lambda: said.append(outcome(self.client, f"ALTER SOURCE s {how}")) or said[-1] == "ALTER SOURCE", 30)
        assert is_taken, f"{how} gets {refusal(self.client, f'ALTER SOURCE s {how}')} {self.describe()}"
        self.done[-1] += f" <{how}>"

    def attend(self):
        found = outcome(self.client, "SELECT error FROM silt.sources WHERE state = 'failed'")
        if not found or not isinstance(found, list):
            return
        [(error,)], words = found, offered(self.client)
        if "RENAMED" in words and isinstance(self.origin, Partitions):
            self.command("RESUME TABLE t WITH RENAMED")
        elif "DROPPED" in words and self.successor and re.search(rf"\bt\.{self.successor[0]}\b", error):
            self.command("FILL t.{} WITH COLUMN {}".format(*self.successor))
            # The other columns that it has asked about may be held.
            self.unsettled |= {column: None for column in self.columns if column != self.successor[0] and re.search(rf"\bt\.{column}\b", error)}
        elif "DROPPED" in words and self.may_ask_about_drop:
            self.command("RESUME TABLE t WITH DROPPED")
        elif word := next((word for word in self.snapshot_answers if word in words), None):
            self.command(f"RESUME TABLE t WITH {word}")
        elif "RECOPY TABLE" in error and ("SKIP_SNAPSHOT" in words and "RECOPY" in self.snapshot_answers or self.may_need_copy and not words):
            self.command("RECOPY TABLE t")
        else:
            raise AssertionError(f"it has stopped with no cause {self.describe()}")

    def differing(self, may_be_held):
        for column in "n", *self.columns:
            table = f"(SELECT id, {column} FROM t) v"
            found, wanted = rows(self.client, table), self.origin.read(table)
            if found != wanted and not (column in may_be_held and is_held(self.client, table) and f"t.{column}" in held(self.client)):
                pairs = [[row for row in one if row not in other] for one, other in ((found, wanted), (wanted, found))] if isinstance(found, list) else [found, ""]
                return f"{column} has {pairs[0]!s:.150}, and not {pairs[1]!s:.150},"

    def expect(self, may_be_held):
        def is_right():
            self.attend()
            return not self.differing(may_be_held) and state(self.client) == ("following", None)

        assert happens(is_right, 90), f"{self.differing(may_be_held)} {self.describe()}"

    def check(self, may_hold_any=True):
        self.keep_versions()
        if may_hold_any and isinstance(self.origin, Partitions):
            self.unsettled = dict.fromkeys(["n", *self.columns])
        with self.turn:
            self.insert(self.number())
            self.expect(self.unsettled)

    def settle(self):
        for column, truth in self.unsettled.items():
            if truth and f"t.{column}" in held(self.client):
                self.command(f"FILL t.{column} WITH {truth}")
        self.unsettled = {column: None for column, truth in self.unsettled.items() if not truth and column in self.columns}
        self.check()
        if isinstance(self.origin, Partitions) or any(f"t.{column}" in held(self.client) for column in self.unsettled):
            self.done[-1] += " by a snapshot"
            with self.turn:
                self.snapshot_all_rows()
        self.unsettled = {}
        self.check(may_hold_any=False)
        assert happens(lambda: not is_held(self.client, "t"), 30), f"* is refused {self.describe()}"


MIGRATIONS = [History.add] * 3 + [History.add_again, History.drop, History.rename, History.replace] * 2
MIGRATIONS += [History.set_aside, History.trade_names, History.widen, History.make_text, History.truncate]
OTHERS = [History.snapshot_some_rows, History.blocking_snapshot, History.blocking_snapshot, History.lose_position]
OTHERS += [History.restart_task, History.crash_connect, History.add_partition, History.recopy, History.recopy]
STEPS = MIGRATIONS + OTHERS


def take_steps(kind, count):
    seed, count = int(os.environ.get("SILT_SEED", "1")), int(os.environ.get("SILT_STEPS", count))
    with contextlib.ExitStack() as stack:
        origin, broker = kind(stack), stack.enter_context(Broker())
        it = History(origin, broker, stack.enter_context(Connect(broker)), stack.enter_context(Cluster()), seed)
        origin.run(f"{SIGNALS}; {MARKS}; CREATE TABLE t (id int PRIMARY KEY, n bigint, {', '.join(map(' '.join, it.columns.items()))}) {origin.layout}")
        it.insert(*range(1, ROWS + 1))
        broker.create(f"db.{origin.schema}.marks")
        it.capture()
        follow(it.client, broker, [it.topic])
        until(lambda: outcome(it.client, "SELECT count(*) FROM t") == [(ROWS,)], 120, "the first rows")
        threads = [threading.Thread(target=target, daemon=True) for target in (it.write_hot_rows, it.read_cold_rows)]
        for thread in threads:
            thread.start()
        stack.callback(it.is_over.set)
        stack.callback(lambda: print(*it.done, sep="\n"))
        it.check()
        for step in it.dice.sample(STEPS * (1 + count // len(STEPS)), count):
            it.done.append(step.__name__)
            step(it)
            for _ in range(it.dice.randrange(3)):
                it.write()
            if it.dice.random() < 0.15:
                it.kill_silt()
            it.check()
            it.begin_step()
            if it.dice.random() < 0.35:
                it.done[-1] += ", settled"
                it.settle()
        it.done.append("the end")
        it.settle()
        assert all(thread.is_alive() for thread in threads) and it.seen
        is_excused = lambda column, value: value is None and column in it.ever_gone
        made_up = [row for row in it.seen if row[:3] not in it.versions and not is_excused(row[0], row[2])]
        assert not made_up, f"with seed {seed}, reads had these columns, ids and values in these steps: {sorted(made_up, key=lambda row: row[3])!s:.400}"


@case
def random_histories_of_postgresql_are_right_held_or_stopped():
    take_steps(Postgresql, len(STEPS))


@case
def random_histories_of_mariadb_are_right_held_or_stopped():
    take_steps(Mariadb, len(STEPS))


@case
def random_histories_of_partitions_are_right_held_or_stopped():
    take_steps(Partitions, len(STEPS))
