"""Pairs of histories that leave different rows, and for which a real Debezium writes the same records.

No reader of that table's topic can get the rows right for both. All are of PostgreSQL. If a later Debezium tells them
apart, its case fails. Keys, headers, schemas and payloads are all compared. Clocks are left out, and positions, transactions and
runs are compared by their order, since a wait or a write to another table can give them any other values.
"""

import contextlib
import json
import re

from confluent_kafka import TopicPartition

from debezium_cases import records
from harness import case, until
from kafka import Broker, Connect
from source_history import RestorableOrigin
from source_kafka_unsent import SIGNALS
from sources import rows
from topic_values import addresses_beside_a_text

CLOCK = r'(?<="ts_.s":)\d+'
TRANSACTION = r'(?<="txId":)\d+'
POSITION = r'(?:(?<="lsn":)|(?<=\\"))\d+'
RUN = r"(?<=runId=)[-0-9a-f]+"
TABLE = "CREATE TABLE t (id int PRIMARY KEY, a int); INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)"


class History:
    """One database, with a connector of its own."""

    def __init__(self, origin, broker, connect, name):
        self.origin, self.broker, self.connect, self.name = origin, broker, connect, name
        self.topic, self.settings = f"{name}.public.t", {}

    def begin(self, script, sent):
        self.broker.create(self.topic)
        self.run(f"{SIGNALS}; {script}", 0)
        self.capture()
        self.await_records(sent)

    def capture(self):
        self.connect.capture(self.origin, self.name, {"signal.data.collection": "public.signals", **self.settings})
        self.await_streaming()

    def await_streaming(self):
        until(lambda: self.origin.ask("SELECT 1 FROM pg_stat_replication WHERE state = 'streaming'"), 120, "the end of the snapshot")

    def await_records(self, count):
        until(lambda: len(records(self.broker, self.topic)) == count, 120, f"{count} records")

    def run(self, script, sent):
        """Without the spacer, a first change has the position of the last commit only if the server has logged nothing of its own since."""
        with self.origin.connect() as owner:
            owner.execute(f"CREATE TEMP TABLE spacer (); DROP TABLE spacer; {script}")
        self.await_records(sent)

    @contextlib.contextmanager
    def stopped(self):
        self.connect.ask("PUT", f"connectors/{self.name}/stop")
        until(lambda: b'"tasks":[]' in self.connect.ask("GET", f"connectors/{self.name}/status")[1], 120)
        until(lambda: self.origin.ask("SELECT 1 FROM pg_stat_replication") == [], 120)
        yield
        self.connect.ask("PUT", f"connectors/{self.name}/resume")
        self.await_streaming()

    def sent(self):
        parts = [part for it in records(self.broker, self.topic) for part in (it.key(), it.value(), *(name.encode() + b"=" + value for name, value in it.headers()))]
        text = re.sub(CLOCK, "0", b"\n".join(part or b"" for part in parts).decode().replace(self.name, "db"))
        for pattern in TRANSACTION, POSITION, RUN:
            values = list(dict.fromkeys(re.findall(pattern, text)))
            order = values if pattern == RUN else sorted(values, key=int)
            text = re.sub(pattern, lambda found, order=order: str(order.index(found[0])), text)
        return text.split("\n")


def expect_twins(*histories, compared="t"):
    sent, tables = [], []
    with Broker() as broker, Connect(broker, **{"offset.flush.interval.ms": 3_600_000}) as connect:
        for name, history in zip(("castor", "pollux"), histories, strict=True):
            with RestorableOrigin() as origin:
                history(it := History(origin, broker, connect, name))
                sent.append(it.sent())
                tables.append(rows(origin.connect(), compared))
                connect.ask("DELETE", f"connectors/{name}")
    assert all(isinstance(table, list) for table in tables) and tables[0] != tables[1], f"the histories leave {tables}"
    for one, other in zip(*sent, strict=True):
        assert one == other, f"the records tell them apart:\n{one[-380:]}\n{other[-380:]}"


def migration(ddl, values, script=TABLE):
    def history(it):
        it.begin(script, 3)
        it.run("INSERT INTO t VALUES (4, 4)", 4)
        it.run(f"{ddl}; INSERT INTO t VALUES ({values})", 5)

    return history


@case
def a_default_that_is_changed_at_once_leaves_no_trace_control():
    """I-1"""
    added = "ALTER TABLE t ADD x bool NOT NULL DEFAULT {}, ADD y int {}"
    changed = added.format("true", "DEFAULT 7") + "; ALTER TABLE t ALTER x SET DEFAULT false, ALTER y DROP DEFAULT"
    expect_twins(*(migration(ddl, "5, 5") for ddl in (changed, added.format("false", ""))))


@case
def a_serial_leaves_no_trace_control():
    """I-1"""
    expect_twins(*(migration(f"ALTER TABLE t ADD x {kind}", "5, 5, 5") for kind in ("serial", "int NOT NULL DEFAULT 0")))


@case
def the_defaults_of_some_types_leave_no_trace_control():
    """A-525"""
    defaults = {"numeric": "0", "int[]": "'{1,2}'", "bytea": "'a'", "inet": "'10.0.0.1'", "timestamptz": "'infinity'"}
    added = (", ".join(f"ADD c{at} {kind} DEFAULT {value if is_given else 'NULL'}" for at, (kind, value) in enumerate(defaults.items())) for is_given in (True, False))
    expect_twins(*(migration(f"ALTER TABLE t {columns}", f"5, 5, {', '.join(defaults.values())}") for columns in added))


@case
def the_default_of_a_domain_and_the_padding_of_a_char_leave_no_trace_control():
    """A-525"""
    script = f"{TABLE}; CREATE DOMAIN seven AS int DEFAULT 7"
    added = "ADD c char(3) DEFAULT 'a', ADD d seven", "ADD c text DEFAULT 'a', ADD d int"
    expect_twins(*(migration(f"ALTER TABLE t {columns}", "5, 5, 'abc', 5", script) for columns in added))


@case
def a_last_column_that_is_no_longer_excluded_leaves_no_trace_control():
    """I-1"""

    def history(is_excluded):
        def run(it):
            it.settings = {"column.exclude.list": "public.t.x"}
            it.begin(f"{TABLE}; ALTER TABLE t ADD x int; UPDATE t SET x = a" if is_excluded else TABLE, 3)
            it.run("INSERT INTO t VALUES (4, 4)", 4)
            with it.stopped():
                it.connect.capture(it.origin, it.name, {"signal.data.collection": "public.signals"})
            it.run("ALTER TABLE t ADD IF NOT EXISTS x int; INSERT INTO t VALUES (5, 5, 5)", 5)

        return run

    expect_twins(history(True), history(False))


@case
def an_array_of_addresses_that_is_left_out_looks_like_a_null_control():
    """A-720"""

    def history(kind, change):
        def run(it):
            it.begin(addresses_beside_a_text(kind), 1)
            it.run(f"UPDATE t SET {change}", 2)

        return run

    expect_twins(history("inet", "n = 1"), history("text", "n = 1, ships_to = NULL"))


@case
def a_function_as_a_default_leaves_no_trace_control():
    """A-258"""
    added = "ALTER TABLE t ADD v text DEFAULT {}, ADD f float8 DEFAULT {}, ADD j jsonb DEFAULT {}"
    functions, constants = added.format("gen_random_uuid()", "random()", "jsonb_build_object('a', 1)"), added.format("''", "0", "'{}'")
    expect_twins(*(migration(ddl, "5, 5, 'v', 0.5, '[]'") for ddl in (functions, constants)))


@case
def a_column_that_takes_the_name_of_its_dropped_neighbor_leaves_no_trace_control():
    """Y-62"""
    script = f"{TABLE}; ALTER TABLE t ADD cents int; UPDATE t SET cents = a * 100"
    expect_twins(*(migration(f"ALTER TABLE t DROP {rest}", "5, 500", script) for rest in ("a; ALTER TABLE t RENAME cents TO a", "cents")))


@case
def a_column_that_is_published_in_place_of_another_leaves_no_trace_control():
    """Y-56"""

    def history(columns, ddl):
        def run(it):
            it.begin(f"CREATE TABLE t (id int PRIMARY KEY, {columns}, z int); CREATE PUBLICATION {it.name} FOR TABLE t (id, a, z)", 0)
            it.run("INSERT INTO t (id, a) VALUES (1, 1)", 1)
            it.run(f"{ddl.format(it.name)}; INSERT INTO t (id, b) VALUES (2, 2)", 2)

        return run

    published, renamed = history("a int, b int", "ALTER PUBLICATION {} SET TABLE t (id, b, z)"), history("a int", "ALTER TABLE t RENAME a TO b")
    expect_twins(published, renamed, compared="(SELECT id, b, z FROM t) v")


@case
def a_repeated_snapshot_looks_like_one_of_some_rows_control():
    """Y-53"""

    def crash(it):
        it.begin(TABLE, 3)
        it.connect.kill()
        it.run("DELETE FROM t WHERE id = 2", 3)
        it.connect.start()
        it.capture()
        it.run("CREATE TABLE other AS SELECT 1 AS n", 5)
        it.run("INSERT INTO t VALUES (4, 4)", 6)

    def ask_for_some_rows(it):
        it.begin(TABLE, 3)
        with it.stopped():
            pass
        condition = {"data-collection": "public.t", "filter": "SELECT * FROM t WHERE id <> 2"}
        asked = {"type": "blocking", "data-collections": ["public.t"], "additional-conditions": [condition]}
        # The transaction is longer than Debezium's queue, so the stream pauses before it has seen a commit.
        it.run(f"INSERT INTO signals VALUES ('1', 'execute-snapshot', '{json.dumps(asked)}'); CREATE TABLE other AS SELECT generate_series(1, 30000)", 5)
        it.run("INSERT INTO t VALUES (4, 4)", 6)

    expect_twins(crash, ask_for_some_rows)


@case
def a_restore_whose_log_has_passed_its_old_end_leaves_no_trace_control():
    """Y-54"""

    def history(is_restored):
        def run(it):
            it.begin(TABLE, 3)
            it.run("INSERT INTO t VALUES (4, 4)", 4)
            with it.stopped():
                it.origin.save_disk()
            it.run("INSERT INTO t VALUES (5, 5)", 5)
            with it.stopped():
                (it.origin.restore_disk if is_restored else it.origin.stop)()
                with it.origin.unseen():
                    pass
            it.run("INSERT INTO t VALUES (6, 6)", 6)

        return run

    expect_twins(history(True), history(False))


@case
def a_rewrite_of_a_column_leaves_no_trace_control():
    """DDL that changes no name."""
    expect_twins(*(migration(ddl, "5, 5") for ddl in ("ALTER TABLE t ALTER a TYPE int USING a * 100", "SELECT")))


@case
def a_last_column_that_is_dropped_and_added_between_two_records_leaves_no_trace_control():
    """DDL that changes no name."""
    expect_twins(*(migration(ddl, "5, 5") for ddl in ("ALTER TABLE t DROP a, ADD a int", "SELECT")))


@case
def a_return_after_the_records_of_its_drop_have_expired_leaves_no_trace_control():
    """A-862. `1cfe6aed` noted no drop, and left a null in row 4 either way. So its mirrors are twins too."""

    def history(drop, add):
        def run(it):
            it.begin(TABLE, 3)
            it.run(f"{drop}; INSERT INTO t VALUES (4)", 4)
            it.broker.manage("delete_records", TopicPartition(it.topic, 0, 4))
            it.run(f"{add}; INSERT INTO t VALUES (5, 5)", 1)

        return run

    expect_twins(history("ALTER TABLE t DROP a", "ALTER TABLE t ADD a int"), history("SELECT", "SELECT"))
