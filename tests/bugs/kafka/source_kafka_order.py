"""A key's changes take effect in the database's order, and once. The records are made here, with positions as Debezium gives them."""

import json
import shutil
import time

from confluent_kafka import TopicPartition
from confluent_kafka.admin import NewPartitions, NewTopic

from harness import Cluster, case, happens, outcome, until
from kafka import Broker
from source_kafka import UNAVAILABLE, create, expect_failure
from sources import state
from topic_answers import answer, attend, expect_held, fill, keep

TOPIC = "db.public.t"


def sent(at, partition, id, op="u", time=None, half=None, **after):
    """The only change of the transaction with this number. A record has every column, so by default its note is null."""
    after = after or {"note": None}
    source = {"name": "db", "sequence": json.dumps([str(100 * at)] * 2), "lsn": 100 * at, "txId": at, "ts_us": time or at}
    value = {"before": None, "after": None if op in "dt" else {"id": id, **after}, "source": source, "op": op}
    headers = {f"__debezium.{half}": "{}"} if half else {}
    return {"key": None if op == "t" else json.dumps({"id": id}), "value": json.dumps(value), "partition": partition, "headers": headers}


class Followed:
    """While it waits, it gives any of the `answers` that the source asks for."""

    def __init__(self, broker, cluster, partitions=2, answers=(), **settings):
        self.broker, self.client, self.answers = broker, cluster.connect(), answers
        broker.manage("create_topics", NewTopic(TOPIC, partitions, 1, config=settings))
        self.client.execute("CREATE TABLE t (id int PRIMARY KEY, note text)")
        until(lambda: outcome(self.client, create(broker.address)) == "CREATE SOURCE")
        until(lambda: state(self.client) == ("following", None))

    def position(self):
        return outcome(self.client, "SELECT sequence FROM silt.sources")[0][0]

    def take(self, *records):
        wanted = self.position() + len(records)
        self.broker.send(TOPIC, *records)
        assert happens(lambda: attend(self.client, *self.answers) or self.position() >= wanted, 90), f"the records were not taken: {state(self.client)}"

    def alter(self, how):
        self.client.execute(f"ALTER SOURCE s {how}")

    def expect(self, *rows):
        def found():
            attend(self.client, *self.answers)
            return state(self.client), outcome(self.client, "TABLE t ORDER BY id")

        assert happens(lambda: found() == (("following", None), list(rows)), 90), f"{found()!s:.500}, not {rows!s:.300}"

    def expect_of_a_copy_too(self, *rows):
        self.expect(*rows)
        self.alter("RECOPY TABLE t")
        self.expect(*rows)


@case
def a_moved_keys_late_and_repeated_changes_are_dropped_and_its_lost_ones_are_not():
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster)
        it.take(sent(1, 0, 1, note="old"), sent(2, 0, 1, "d"), sent(5, 1, 3, note="new"))
        it.alter("RESUME")
        it.take(sent(3, 0, 3, note="late"))
        broker.manage("create_partitions", NewPartitions(TOPIC, 3))
        # A crash has lost transaction 4, and the keys go elsewhere afterwards.
        it.take(sent(1, 2, 1, note="old"), sent(4, 1, 2, note="lost"), sent(6, 2, 4))
        it.expect_of_a_copy_too((2, "lost"), (3, "new"), (4, None))


@case
def the_tombstone_of_a_repeated_delete_does_nothing():
    with Broker() as broker, Cluster() as cluster:
        it, delete = Followed(broker, cluster, 1), sent(1, 0, 1, "d")
        it.take(delete, delete | {"value": None}, sent(2, 0, 1, "c"), delete)
        it.alter("RESUME")
        it.take(delete | {"value": None})
        it.expect_of_a_copy_too((1, None))


@case
def a_crash_between_the_halves_of_a_key_change_loses_no_large_value():
    def move(at, old, new, partitions):
        return sent(at, partitions[0], old, "d", half="newkey"), sent(at, partitions[1], new, "c", half="oldkey", note=UNAVAILABLE)

    with Broker() as broker, Cluster() as cluster:
        it, insert = Followed(broker, cluster), sent(1, 0, 1, "c", note="large")
        delete, insert_again = move(2, 1, 2, (0, 0))
        it.take(insert, delete, insert, delete, insert_again)
        it.expect((2, "large"))
        delete, insert_again = move(3, 2, 3, (0, 1))
        broker.send(TOPIC, delete)
        # Connect takes so long to start on a busy machine.
        time.sleep(35)
        broker.send(TOPIC, delete, insert_again)
        it.expect_of_a_copy_too((3, "large"))


@case
def a_half_waits_for_its_other_in_a_new_partition():
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, 1)
        it.take(sent(1, 0, 1, "c", note="large"))
        for id in 1, 2, 3:
            broker.manage("create_partitions", NewPartitions(TOPIC, id + 1))
            pair = sent(2 * id, 0, id, "d", half="newkey"), sent(2 * id, id, id + 1, "c", half="oldkey", note=UNAVAILABLE)
            broker.send(TOPIC, *pair, *(sent(2 * id + 1, partition, 0, "d") for partition in [*range(id)] * 2))
            it.expect((id + 1, "large"))


@case
def a_truncate_takes_effect_at_its_own_place_and_once():
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster)
        it.take(sent(1, 1, 1), sent(3, 0, 0, "t"))
        it.take(sent(2, 1, 2), sent(4, 1, 4))
        it.take(sent(3, 1, 0, "t"))
        it.expect((4, None))
        it.take(sent(6, 1, 6))
        it.take(sent(5, 0, 0, "t"))
        it.expect_of_a_copy_too((6, None))


@case
def a_database_that_has_gone_back_stops_the_source_once():
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster)
        it.take(sent(5, 0, 1, note="undone"))
        broker.send(TOPIC, sent(2, 0, 1, time=50, note="new"), sent(3, 0, 2, time=51))
        answer(it.client, "NO_LOSS", "offset 1", "gone back")
        it.expect_of_a_copy_too((1, "new"), (2, None))


@case
def a_failover_of_mysql_is_followed_by_its_gtids():
    def logged(file, number, note):
        source = {"name": "db", "file": f"binlog.{file:06}", "pos": 100 * number, "row": 0, "gtid": f"0-1-{number}", "ts_ms": 1000}
        return sent(1, 0, 1) | {"value": json.dumps({"before": None, "after": {"id": 1, "note": note}, "source": source, "op": "u"})}

    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster)
        it.take(logged(9, 1, "one"), logged(9, 2, "two"), logged(9, 1, "one"))
        it.expect((1, "two"))
        it.take(logged(1, 3, "three"), logged(1, 4, "four"), logged(1, 3, "three"))
        it.expect_of_a_copy_too((1, "four"))


@case
def a_broker_that_is_restored_from_its_disk_stops_the_source():
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, 1)
        broker.kill()
        shutil.copytree(broker.dir / "data", broker.dir / "backup")
        broker.start()
        it.take(sent(1, 0, 1))
        it.alter("PAUSE")
        broker.kill()
        shutil.rmtree(broker.dir / "data")
        (broker.dir / "backup").rename(broker.dir / "data")
        broker.start()
        broker.send(TOPIC, sent(2, 0, 2), sent(3, 0, 3))
        it.alter("RESUME")
        expect_failure(it.client, "Kafka has lost", "RECOPY")


@case
def a_backlog_of_many_partitions_and_large_batches_is_merged():
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, 100)
        it.alter("PAUSE")
        broker.send(TOPIC, *(sent(at, at * 7 % 97, at % 10, note=str(at).ljust(200_000 * (at % 1000 == 1))) for at in range(1, 30_000)))
        it.alter("RESUME")
        it.expect_of_a_copy_too(*((id, str(29_990 + id)) for id in range(10)))


def typed(id, **columns):
    """Each column is its value and its schema."""
    fields = [{"type": "int32", "field": "id"}, *({"field": name, **schema} for name, (_, schema) in columns.items())]
    record = sent(id, 0, id, "c", **{name: value for name, (value, _) in columns.items()})
    schema = {"fields": [{"type": "struct", "field": "after", "fields": fields}]}
    value = json.dumps({"schema": schema, "payload": json.loads(record["value"])})
    return record | {"value": value, "headers": {"__debezium.context.runId": "1"}}


def expect_answer(client, query, *rows):
    is_right = happens(lambda: state(client) == ("following", None) and outcome(client, query) == list(rows), 90)
    assert is_right, f"{outcome(client, query)}, not {rows}: {state(client)}"


INT, TEXT = {"type": "int32"}, {"type": "string"}


@case
def a_column_gets_another_type_by_a_copy_only_if_that_loses_no_row():
    with Broker() as broker, Cluster() as cluster:
        client = cluster.connect()
        broker.create(TOPIC)
        broker.send(TOPIC, typed(1, a=(7, INT), b=(7, INT)))
        client.execute(create(broker.address))
        expect_answer(client, "TABLE t", (1, 7, 7))
        broker.send(TOPIC, typed(2, a=("007", TEXT), b=(7, INT)))
        expect_held(client, "t.a")
        keep(client, "t.a")
        expect_answer(client, "TABLE t ORDER BY id", (1, "7", 7), (2, "007", 7))
        broker.manage("delete_records", TopicPartition(TOPIC, 0, 1))
        broker.send(TOPIC, typed(3, a=("", TEXT), b=("007", TEXT)))
        expect_failure(client, "t.b", "may lack rows")
        assert outcome(client, "SELECT count(*) FROM t") == [(2,)], "a row is lost"
        client.execute("ALTER SOURCE s RECOPY TABLE t")
        expect_held(client, "t.b")
        keep(client, "t.b")
        expect_answer(client, "SELECT b FROM t ORDER BY id", ("7",), ("007",))


@case
def older_rows_get_what_they_are_filled_with_and_the_rest_is_held():
    seven, required = INT | {"default": 7}, INT | {"optional": False}
    with Broker() as broker, Cluster() as cluster:
        client = cluster.connect()
        broker.create(TOPIC)
        broker.send(TOPIC, typed(1, a=(1, INT)), typed(2, a=(2, INT), x=(None, seven)), typed(3, b=(3, INT), x=(0, seven)))
        client.execute(f"CREATE TABLE t (id int PRIMARY KEY, a int, x int); {create(broker.address)}")
        until(lambda: attend(client, "DROPPED") or outcome(client, "SELECT count(*) FROM t") == [(3,)])
        for column, value in ("t.x", "DEFAULT"), ("t.b", "COLUMN a"):
            expect_held(client, column)
            fill(client, column, value)
        for _ in "first", "later":
            expect_answer(client, "SELECT b, x FROM t ORDER BY id", (1, 7), (2, None), (3, 0))
            client.execute("ALTER SOURCE s RECOPY TABLE t")
        broker.send(TOPIC, typed(4, b=(4, INT), x=(0, seven), y=(4, required)))
        expect_held(client, "t.y")
        assert outcome(client, "ALTER SOURCE s FILL t.y WITH DEFAULT") == "55000", "a required column with no default is filled with nulls"
        broker.send(TOPIC, *(sent(4 + id, 0, id, "d") for id in (1, 2, 3)))
        expect_answer(client, "SELECT y FROM t", (4,))


@case
def an_interval_that_may_have_lost_its_months_stops_the_source():
    duration = {"type": "int64", "name": "io.debezium.time.MicroDuration"}
    with Broker() as broker, Cluster() as cluster:
        client = cluster.connect()
        broker.create(TOPIC)
        broker.send(TOPIC, typed(1, span=(3600 * 10**6, duration)), typed(2, span=(2_629_800 * 10**6, duration)))
        client.execute(create(broker.address))
        expect_failure(client, "offset 1", "interval.handling.mode=string")
