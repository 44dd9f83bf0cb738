"""When each change reached a topic, as a second reader saw it. It cannot have come later than that."""

import contextlib
import dataclasses
import json
import threading
import time

from confluent_kafka import Consumer, TopicPartition

from harness import until


@dataclasses.dataclass
class Arrival:
    """The times are seconds since 1970."""

    partition: int
    op: str
    made_at: float
    sent_at: float
    seen_at: float


class Arrivals:
    """Those from now on, of records that Debezium sends with their schemas."""

    def __init__(self, broker, topic, partitions):
        self.partitions, self.seen, self.is_over = partitions, [], threading.Event()
        self.consumer = Consumer({"bootstrap.servers": broker.address, "group.id": "cases", "log_level": 0, "enable.auto.commit": False})
        ends = [self.consumer.get_watermark_offsets(TopicPartition(topic, number), 60)[1] for number in range(partitions)]
        self.consumer.assign([TopicPartition(topic, number, end) for number, end in enumerate(ends)])
        self.thread = threading.Thread(target=self.watch)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.is_over.set()
        self.thread.join()

    def watch(self):
        with contextlib.closing(self.consumer):
            while not self.is_over.is_set():
                record = self.consumer.poll(0.1)
                if record is not None and not record.error() and record.value():
                    change = json.loads(record.value())["payload"]
                    self.seen.append(Arrival(record.partition(), change["op"], change["source"]["ts_ms"] / 1000, change["ts_ms"] / 1000, time.time()))

    def snapshot_rows(self):
        return [it for it in self.seen if it.op == "r"]

    def has_truncate_at_snapshot(self, read_by):
        """Whether one was made by then, with no new row between it and the snapshot's first."""
        began = min(row.sent_at for row in self.snapshot_rows())
        last_row = max((it.sent_at for it in self.seen if it.op in "cu" and it.sent_at < began), default=0)
        return any(it.op == "t" and last_row <= it.sent_at and it.made_at <= read_by for it in self.seen)

    def first_changes_after(self, moment):
        """The first in each partition that has one."""
        return {it.partition: it for it in reversed(self.seen) if it.op in "cud" and it.made_at > moment}

    def await_changes_after(self, moment):
        """Returns when the last partition was seen to have one."""
        until(lambda: len(self.first_changes_after(moment)) == self.partitions, 150, "a later change in each partition")
        return max(it.seen_at for it in self.first_changes_after(moment).values())
