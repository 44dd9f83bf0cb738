"""What Kafka Connect's crashes and retries leave in a topic whose keys move. The records are made here, so each case is exact."""

import json
import os
import random
import time
import zlib

from confluent_kafka.admin import NewTopic

import debezium_cases
from harness import Cluster, case, happens, outcome, until
from kafka import Broker
from source_kafka import UNAVAILABLE, create
from source_kafka_order import TOPIC, Followed, sent
from sources import state


def move(at, old, new, partitions=(0, 0)):
    """The three records of a change of key."""
    delete = sent(at, partitions[0], old, "d", half="newkey")
    return [delete, delete | {"value": None}, sent(at, partitions[1], new, "c", half="oldkey", note=UNAVAILABLE)]


def sent_at(millis, record):
    value = record["value"] and json.dumps(json.loads(record["value"]) | {"ts_ms": millis})
    return record | {"value": value, "timestamp": millis}


def expect_of_a_backlog(partitions, records, *rows):
    with Broker() as broker, Cluster() as cluster:
        it, began = Followed(broker, cluster, partitions), int(time.time() * 1000)
        it.alter("PAUSE")
        broker.send(TOPIC, *(sent_at(began + at, record) for at, record in enumerate(records)))
        it.alter("RESUME")
        it.expect_of_a_copy_too(*rows)


@case
def a_half_that_ends_a_run_is_kept_though_its_key_moves():
    insert, later = sent(1, 0, 1, "c", note="large"), [sent(3, 1, 3, "c"), sent(4, 2, 4, "c")]
    first_run = [insert, *move(2, 1, 2, (0, 1)), *later]
    second_run = [insert, *move(2, 1, 2, (2, 1)), *later, sent(5, 0, 5, "c")]
    expect_of_a_backlog(3, first_run + second_run, (2, "large"), (3, None), (4, None), (5, None))


@case
def a_large_value_that_comes_again_behind_a_later_change_is_not_missed():
    first_run = [sent(1, 0, 1, "c", note="old"), sent(4, 1, 4, "c")]
    second_run = [sent(2, 1, 1, note="new"), sent(3, 2, 1, note=UNAVAILABLE), sent(4, 0, 4, "c")]
    expect_of_a_backlog(3, first_run + second_run, (1, "new"), (4, None))


@case
def changes_that_are_put_off_are_taken_when_they_return_after_a_restart():
    with Broker() as broker, Cluster() as cluster:
        it, (delete, tombstone, insert) = Followed(broker, cluster), move(2, 1, 2, (0, 1))
        it.take(sent(1, 0, 1, "c", note="large"))
        it.alter("PAUSE")
        broker.send(TOPIC, delete, tombstone, sent(3, 1, 3, "c"), insert, sent(4, 1, 4, "c"))
        it.alter("RESUME")
        it.expect((2, "large"), (4, None))
        it.alter("RESUME")
        it.take(delete, tombstone, sent(3, 0, 3, "c"))
        it.expect_of_a_copy_too((2, "large"), (3, None), (4, None))


@case
def a_copy_does_not_end_before_the_changes_that_it_has_put_off():
    with Broker() as broker, Cluster() as cluster:
        it, (delete, tombstone, insert) = Followed(broker, cluster), move(2, 1, 2, (0, 1))
        it.take(sent(1, 0, 1, "c", note="large"), sent(3, 1, 3, "c"))
        it.take(delete, tombstone, insert)
        end = it.position() + 5
        it.alter("RECOPY TABLE t")
        until(lambda: it.position() > end)
        assert not happens(lambda: outcome(it.client, "SELECT id FROM t WHERE id = 3") == [], 3), "a row has gone"
        broker.send(TOPIC, sent(3, 1, 3, "c"))
        it.expect((2, "large"), (3, None))


@case
def a_repeated_batch_that_begins_with_a_tombstone_removes_no_row():
    delete = sent(2, 0, 1, "d")
    batch = [delete | {"value": None}, sent(3, 0, 3, "c")]
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster)
        it.take(sent(1, 0, 1, "c"), delete, *batch)
        it.take(sent(4, 1, 1, "c", note="back"))
        it.take(*batch)
        it.expect_of_a_copy_too((1, "back"), (3, None))


def random_history(dice):
    """Returns the records of each change, and the rows that they leave."""
    changes, table = [], {}
    for at in range(1, 150):
        id, other = (int(dice.random() ** 2 * 12) for _ in range(2))
        if id not in table or dice.random() < 0.2:
            changes.append([sent(at, 0, id, "u" if id in table else "c", note=str(at))])
            table[id] = str(at)
        elif other not in table:
            changes.append(move(at, id, other))
            table[other] = table.pop(id)
        elif dice.random() < 0.5:
            changes.append([sent(at, 0, id, note=UNAVAILABLE)])
        else:
            changes.append([sent(at, 0, id, "d"), sent(at, 0, id, "d") | {"value": None}])
            del table[id]
    return changes, sorted(table.items())


def deliver(dice, changes, partitions):
    """A crash loses another tail in each partition, a retry repeats a batch, and keys move at any time but amid a loss."""
    delivered, saved, salt, clock = [], 0, 0, int(time.time() * 1000) - 3_600_000
    for end in [*sorted(dice.sample(range(len(changes)), 3)), None]:
        losses_from = len(changes) if end is None else max(saved, end - 12)
        logs, cut = [[] for _ in range(partitions)], set()
        for at, change in list(enumerate(changes))[saved:end]:
            for record in change:
                salt += at < losses_from and dice.random() < 0.02
                clock += dice.random() < 0.3
                partition = zlib.crc32(f"{salt} {record['key']}".encode()) % partitions
                if at >= losses_from and dice.random() < 0.15:
                    cut.add(partition)
                if partition not in cut:
                    logs[partition].append(sent_at(clock, record) | {"partition": partition})
        for log in logs:
            while log:
                size = dice.randint(1, 6)
                delivered += log[:size] * (2 if dice.random() < 0.05 else 1)
                del log[:size]
        saved, salt, clock = dice.randint(saved, losses_from), salt + dice.randrange(2), clock + 5000
    return delivered


@case
def copies_of_random_topics_with_crashes_retries_and_moves_are_right():
    first = int(os.environ.get("SILT_SEED", "1")) * 100
    with Broker() as broker, Cluster() as cluster:
        client, producer, wrong = cluster.connect(), broker.producer(), []
        for seed in range(first, first + 30):
            dice, name = random.Random(seed), f"t{seed}"
            (changes, wanted), partitions = random_history(dice), dice.choice([1, 3, 5, 7])
            broker.create(name, partitions)
            broker.send(name, *deliver(dice, changes, partitions), producer=producer)
            client.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, note text)")
            client.execute(create(broker.address, f"'{name}'", name))
            happens(lambda name=name: state(client, name)[0] in ("following", "failed"), 60)
            if (found := (state(client, name), outcome(client, f"TABLE {name} ORDER BY id"))) != (("following", None), wanted):
                wrong.append(seed)
                print(f"seed {seed}, {partitions} partitions: {found}, not {wanted}")
            client.execute(f"DROP SOURCE {name}")
        assert not wrong, f"the copies of seeds {wrong} are wrong"


def crowded(broker, cluster, **settings):
    """The tables of a source share its memory, so with these a few thousand keys are very many."""
    it = Followed(broker, cluster, **settings)
    for table in range(30):
        broker.create(f"u{table}")
        it.client.execute(f"CREATE TABLE u{table} (id int PRIMARY KEY)")
        it.alter(f"ADD TOPIC 'u{table}'")
    return it


def many_keys(numbers, partition):
    return [sent(at, partition, at) for at in numbers]


@case
def a_lost_change_is_taken_though_its_key_moves_and_very_many_are_sent_again():
    """Y-55"""
    with Broker() as broker, Cluster() as cluster:
        it = crowded(broker, cluster)
        broker.send(TOPIC, sent(1, 1, 1, note="old"), sent(2, 0, 2, note="old"), sent(4, 0, 2, "d"), *many_keys(range(5, 6000), 0))
        until(lambda: state(it.client) == ("following", None) and outcome(it.client, "SELECT max(id) FROM t") == [(5999,)])
        for _ in "first", "repeated":
            it.take(sent(2, 1, 2, note="old"), sent(3, 0, 1, note="lost"), *many_keys(range(5, 6000), 1))
            assert (found := outcome(it.client, "SELECT * FROM t WHERE id < 5")) == [(1, "lost")], f"it has {found}"


def lose_a_change_of_mysql(*runs, **settings):
    """The first run loses change 3 from partition 1. Each later one sends these partitions their shares again, and its key is in 0."""

    def logged(at, partition, run):
        source = {"name": "db", "file": "binlog.000001", "pos": 100 * at, "row": 0, "gtid": f"0-1-{at}", "ts_ms": 1000}
        value = {"before": None, "after": {"id": at}, "source": source, "op": "c", "ts_us": (run + 1) * 60_000_000 + at}
        return sent(at, partition, at) | {"value": json.dumps(value)}

    shares = [3, *range(4, 6000, 2), 6002], [*range(5, 6000, 2), 6001]
    first_run = [logged(2, 1, 0), *(logged(at, 0, 0) for at in range(4, 6001, 2))]
    with Broker() as broker, Cluster() as cluster:
        it = crowded(broker, cluster, **settings)
        it.take(*first_run)
        for run, partitions in enumerate(runs, 1):
            for partition in partitions:
                it.take(*(logged(at, partition, run) for at in shares[partition]))
        assert (found := outcome(it.client, "SELECT count(*), min(id) FILTER (WHERE id > 2) FROM t")) == [(6001, 3)], f"it has {found}"


@case
def a_lost_change_of_mysql_is_taken_though_every_partition_has_got_past_it():
    """A-722"""
    lose_a_change_of_mysql([1, 0])


@case
def a_lost_change_of_mysql_is_taken_from_a_compacted_topic_after_a_second_crash():
    """A-722"""
    lose_a_change_of_mysql([1], [0], **{"cleanup.policy": "compact"})


def lose_first_changes(*alterations):
    """A crash has lost all that partition 1 was sent, and the source restarts before that comes again."""
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster, **{"cleanup.policy": "compact"})
        it.take(*many_keys(range(2, 401, 2), 0))
        for how in alterations:
            it.alter(how)
        it.take(*many_keys(range(1, 400, 2), 1))
        assert (found := outcome(it.client, "SELECT count(*) FROM t")) == [(400,)], f"it is {state(it.client)}, and has {found} rows"


@case
def the_first_changes_of_a_compacted_partition_outlast_a_crash_and_a_restart():
    """A-723"""
    lose_first_changes("RESUME")


@case
def the_first_changes_of_a_partition_outlast_a_crash_though_a_record_is_missing():
    """A-723"""
    lose_first_changes("SKIP TABLE t PARTITION 0 OFFSET 100", "RESUME")


@case
def a_copy_takes_the_repeats_whose_first_records_compaction_has_removed():
    """Y-60"""
    with Broker() as broker, Cluster() as cluster:
        client, hour_ago = cluster.connect(), int(time.time() * 1000) - 3_600_000
        settings = {"cleanup.policy": "compact", "segment.ms": "200", "min.cleanable.dirty.ratio": "0.001"}
        broker.manage("create_topics", NewTopic(TOPIC, 1, 1, config=settings), *(NewTopic(f"u{table}", 1, 1) for table in range(30)))
        first_run, second_run = many_keys(range(1, 6000), 0), many_keys(range(1, 10), 0)
        broker.send(TOPIC, *(record | {"timestamp": hour_ago} for record in first_run + second_run))
        broker.send(TOPIC, sent(10, 0, 10))
        until(lambda: debezium_cases.records(broker)[0].offset() > 0, 120, "compaction")
        tables = ["t", *(f"u{table}" for table in range(30))]
        client.execute(";".join(f"CREATE TABLE {table} (id int PRIMARY KEY, note text)" for table in tables))
        client.execute(create(broker.address, ", ".join(map(repr, [TOPIC, *tables[1:]]))))
        until(lambda: state(client)[0] != "copying")
        assert (found := outcome(client, "SELECT count(*) FROM t")) == [(5999,)], f"it is {state(client)}, and has {found} rows"


@case
def a_transaction_of_mysql_that_is_sent_again_takes_effect_once():
    """A-526"""

    def logged(place, id, op, note=None):
        source = {"name": "db", "file": "binlog.000001", "pos": place, "row": 0, "gtid": "0-1-7", "ts_ms": 1000}
        after = None if op == "d" else {"id": id, "note": note}
        return sent(1, id % 2, id) | {"value": json.dumps({"before": None, "after": after, "source": source, "op": op})}

    changes = logged(100, 2, "c"), logged(200, 1, "u", "one"), logged(300, 2, "d"), logged(400, 1, "u", "two")
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster)
        it.take(*changes)
        for _ in "at once", "after a restart":
            it.take(*changes[:2])
            assert (found := outcome(it.client, "TABLE t")) == [(1, "two")], f"the table has gone back to {found}"
            it.alter("RESUME")
        # A replica has taken over, and its log has another change of the transaction at that place.
        it.take(logged(200, 1, "u", "three"))
        it.expect_of_a_copy_too((1, "three"))


@case
def a_restart_amid_very_many_repeats_takes_none_of_them():
    """Y-55"""
    with Broker() as broker, Cluster() as cluster:
        it = crowded(broker, cluster)
        changes = [sent(1, 0, 1, note="a"), sent(2, 0, 1, note="b"), sent(3, 0, 1, note="c")]
        broker.send(TOPIC, *changes, *many_keys(range(5, 6000), 0))
        until(lambda: state(it.client) == ("following", None) and outcome(it.client, "SELECT max(id) FROM t") == [(5999,)])
        it.take(changes[0])
        it.alter("RESUME")
        it.take(changes[1])
        assert not happens(lambda: outcome(it.client, "SELECT note FROM t WHERE id = 1") != [("c",)], 3), "the row has gone back"
