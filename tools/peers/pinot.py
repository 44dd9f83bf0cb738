"""Apache Pinot, with upsert tables that consume Avro from Kafka. journal/peers.md has the reasons for the set-up.

Kafka takes a batch long before a query can see it. So `apply` returns a future, which is done once the server has
consumed the batch from every partition, and later batches are sent meanwhile.
"""

import json
import os
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from databases import TILE_SECONDS
from pinot_cluster import BROKER_PORT, CONTROLLER_PORT, KAFKA, Cluster, Java, call
from pinot_sql import rows_of, translate
from workload import Table

POLL_SECONDS = 0.005
# The stream waits when Pinot is this far behind Kafka, so that a run which it cannot hold still ends.
MAX_LAG_SECONDS = 5
SEGMENT_ROWS = 500_000

# For each type of the schema: Pinot's, Avro's, and the producer's letter.
TYPES = {"BIGINT": ("LONG", "long", "n"), "INT": ("INT", "int", "n"), "TEXT": ("STRING", "string", "t"), "TIMESTAMP": ("LONG", "long", "s")}
# All other columns have dictionaries.
LONG_TEXTS = {"ship_address", "receipt", "handle", "name", "note"}
WIDE_NUMBERS = {"BIGINT", "TIMESTAMP"}
INVERTED = {"orders": ["game_id", "country", "platform", "status", "coupon"], "numbered": ["number"]}
RANGED = {"orders": ["created_at", "order_id", "player_id"]}


def schema_of(name: str, table: Table) -> dict[str, Any]:
    """A null stays the text that stands for it in the feed, which spares Pinot its handling of nulls."""
    columns = {column: TYPES[kind][0] for column, kind in table.columns.items()} | {"_deleted": "BOOLEAN"}
    if name == "orders":
        columns["created_hour"] = "LONG"
    return {
        "schemaName": name,
        "primaryKeyColumns": table.key,
        "dimensionFieldSpecs": [{"name": column, "dataType": kind} for column, kind in columns.items()],
        "dateTimeFieldSpecs": [{"name": "_version", "dataType": "LONG", "format": "1:MICROSECONDS:EPOCH", "granularity": "1:MICROSECONDS"}],
    }


def config_of(name: str, table: Table, partitions: int) -> dict[str, Any]:
    fields = {column: TYPES[kind][1] for column, kind in table.columns.items()} | {"_deleted": "boolean", "_version": "long"}
    avro = {"type": "record", "name": name, "fields": [{"name": column, "type": kind} for column, kind in fields.items()]}
    stream = {
        "streamType": "kafka",
        "stream.kafka.topic.name": name,
        "stream.kafka.broker.list": KAFKA,
        "stream.kafka.consumer.prop.auto.offset.reset": "smallest",
        "stream.kafka.consumer.factory.class.name": "org.apache.pinot.plugin.stream.kafka30.KafkaConsumerFactory",
        "stream.kafka.decoder.class.name": "org.apache.pinot.plugin.inputformat.avro.SimpleAvroMessageDecoder",
        "stream.kafka.decoder.prop.schema": json.dumps(avro),
        "realtime.segment.flush.threshold.segment.rows": str(SEGMENT_ROWS),
    }
    codecs = {column: "PASS_THROUGH" for column, kind in table.columns.items() if kind in WIDE_NUMBERS} | {"_version": "LZ4"}
    codecs |= {column: "LZ4" for column in table.columns if column in LONG_TEXTS}
    hour = {"columnName": "created_hour", "transformFunction": "dateTrunc('hour', created_at, 'MICROSECONDS')"}
    by_key = {table.key[0]: {"functionName": "Modulo", "numPartitions": partitions}}
    return {
        "tableName": name,
        "tableType": "REALTIME",
        "tenants": {},
        "metadata": {},
        "segmentsConfig": {"timeColumnName": "_version", "replication": "1"},
        "routing": {"instanceSelectorType": "strictReplicaGroup", "segmentPrunerTypes": ["partition"]},
        # In the other modes a query may miss a row that is being replaced, or be seconds behind.
        "upsertConfig": {"mode": "FULL", "deleteRecordColumn": "_deleted", "consistencyMode": "SYNC", "snapshot": "DISABLE"},
        "tableIndexConfig": {
            "invertedIndexColumns": INVERTED.get(name, []),
            "rangeIndexColumns": RANGED.get(name, []),
            "segmentPartitionConfig": {"columnPartitionMap": by_key},
        },
        "fieldConfigList": [{"name": column, "encodingType": "RAW", "compressionCodec": codec} for column, codec in codecs.items()],
        "ingestionConfig": {
            "streamIngestionConfig": {"streamConfigMaps": [stream], "pauselessConsumptionEnabled": True},
            "transformConfigs": [hour] if name == "orders" else [],
        },
    }


def segment_states(name: str, view: str) -> dict[str, str]:
    """As the controller wants them (`idealstate`), or as the server has them (`externalview`)."""
    segments = call(CONTROLLER_PORT, "GET", f"/tables/{name}/{view}")["REALTIME"]
    return {segment: state for segment, servers in segments.items() for state in servers.values()}


def wait_until(condition: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + 600
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(what)
        time.sleep(0.2)


@dataclass
class Batch:
    sent: float
    end_offsets: list[int]
    visible: Future[None]


class Pinot:
    """It has no snapshot across tables or partitions, so its tiles claim none."""

    frozen = False
    batch_seconds = 0.02
    # The JVM compiles the code of queries only once they have run for a while.
    practice_seconds = 10

    def __init__(self, folder: Path, cores: list[int], driver_cores: list[int]) -> None:
        self.cluster = Cluster(folder, cores, driver_cores)
        os.sched_setaffinity(0, driver_cores)
        self.threads = len(cores)
        self.background = ThreadPoolExecutor(2)
        self.server: Future[Java] = self.background.submit(self.cluster.start_pinot)
        self.producer = self.cluster.start_kafka()
        self.unseen: deque[Batch] = deque()
        self.closing = threading.Event()
        # By default it silently drops groups past 100,000, and gives a query ten threads.
        options = {"timeoutMs": TILE_SECONDS * 1000, "maxExecutionThreads": self.threads, "serverReturnFinalResult": "true"}
        options["usePhysicalOptimizer"] = "true"
        options |= dict.fromkeys(["numGroupsLimit", "numGroupsWarningLimit", "groupTrimThreshold", "maxRowsInJoin"], 1_000_000_000)
        self.options = ";".join(f"{option}={value}" for option, value in options.items())

    def partitions(self, name: str) -> int:
        """One thread consumes each."""
        return max(1, {"orders": self.threads * 2 // 3, "players": self.threads // 4, "numbered": self.threads // 6}.get(name, 1))

    def create(self, tables: dict[str, Table]) -> None:
        self.tables = tables
        for name, table in tables.items():
            self.producer.ask("create", name, self.partitions(name), "".join(TYPES[kind][2] for kind in table.columns.values()) + "f")
        # The preload goes into Kafka while Pinot is starting.
        self.watcher = self.background.submit(self.create_and_watch)

    def create_and_watch(self) -> None:
        server = self.server.result()
        for name, table in self.tables.items():
            call(CONTROLLER_PORT, "POST", "/schemas", schema_of(name, table))
            call(CONTROLLER_PORT, "POST", "/tables", config_of(name, table, self.partitions(name)))
        consumers = [f"{name}_REALTIME-{name}-{partition}" for name in self.tables for partition in range(self.partitions(name))]
        while not self.closing.wait(POLL_SECONDS):
            consumed = server.ask(*consumers) if self.unseen else []
            while consumed and self.unseen and all(offset >= end for offset, end in zip(consumed, self.unseen[0].end_offsets, strict=True)):
                self.unseen.popleft().visible.set_result(None)

    def load(self, files: dict[str, Path]) -> Future[None]:
        batch = Batch(time.monotonic(), self.producer.ask("send", *files), Future())
        self.unseen.append(batch)
        return batch.visible

    def lag_seconds(self) -> float:
        if self.watcher.done():
            self.watcher.result()
        return max((time.monotonic() - batch.sent for batch in self.unseen.copy()), default=0)

    def settle(self) -> None:
        """Seals the preload, since only sealed segments have all their indexes."""
        wait_until(lambda: not self.lag_seconds(), "the preload")
        preloaded = {segment: name for name in ("orders", "players", "numbered") for segment in segment_states(name, "idealstate")}
        names = set(preloaded.values())
        for name in names:
            call(CONTROLLER_PORT, "POST", f"/tables/{name}/forceCommit")

        def is_sealed() -> bool:
            states = {name: segment_states(name, "externalview") for name in names}
            return all(states[name].get(segment) == "ONLINE" for segment, name in preloaded.items())

        wait_until(is_sealed, "sealing the preload")

    def apply(self, files: dict[str, Path], statements: list[str]) -> Future[None]:
        assert not statements, "only the headline is run against Pinot"
        wait_until(lambda: self.lag_seconds() < MAX_LAG_SECONDS, "the stream")
        return self.load(files)

    def query(self, sql: str) -> tuple[None, str]:
        request = {"sql": translate(sql, list(self.tables["orders"].columns)), "queryOptions": self.options}
        return None, rows_of(call(BROKER_PORT, "POST", "/query/sql", request))

    def cpu_seconds(self) -> float:
        return self.cluster.cpu_seconds()

    def close(self) -> None:
        self.closing.set()
        self.background.shutdown()
        self.cluster.stop()
