"""The peers that run inside Python, each set up as its own documents advise for a table that is upserted.

All of them have local disks, one process, and the stream in large batches, which favours them.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from workload import as_text

TILE_SECONDS = 60


class Embedded:
    frozen = False
    practice_seconds = 0

    def cpu_seconds(self):
        return time.process_time()


class DuckDb(Embedded):
    """Deletes a batch's keys and inserts its rows. A batch is one transaction, and a tile reads `progress` in its own."""

    batch_seconds = 0.1

    def __init__(self, folder, threads):
        import duckdb

        # A checkpoint stops the writer for seconds, and by default one comes after every 16 MB.
        limits = {"threads": threads, "memory_limit": "48GiB", "checkpoint_threshold": "16GiB"}
        self.database = duckdb.connect(str(folder / "peer.duckdb"), config=limits)

    def create(self, tables):
        self.tables = tables
        for name, table in tables.items():
            columns = ", ".join(f"{column} {kind}" for column, kind in table.columns.items())
            self.database.execute(f"CREATE TABLE {name} ({columns})")

    def rows(self, name, file):
        columns = {**self.tables[name].columns, "_deleted": "BOOLEAN"}
        dialect = "delim='\t', nullstr='\\N', quote='', header=false, auto_detect=false"
        return f"read_csv('{file}', {dialect}, columns={columns})"

    def load(self, files):
        for name, file in files.items():
            self.database.execute(f"INSERT INTO {name} SELECT * EXCLUDE (_deleted) FROM {self.rows(name, file)}")

    def settle(self):
        # It has no primary keys, since they slow the batches and do not speed the tiles (journal/peers.md).
        self.database.execute("CHECKPOINT")

    def apply(self, files, statements):
        run = self.database.execute
        run("BEGIN")
        for statement in statements:
            run(statement)
        for name, file in files.items():
            # This is twice as fast as MERGE or INSERT OR REPLACE (journal/peers.md).
            key = ", ".join(self.tables[name].key)
            run(f"CREATE OR REPLACE TEMP TABLE batch AS FROM {self.rows(name, file)}")
            run(f"DELETE FROM {name} WHERE ({key}) IN (SELECT {key} FROM batch)")
            run(f"""
                INSERT INTO {name} SELECT * EXCLUDE (_deleted) FROM batch
                WHERE rowid IN (SELECT max(rowid) FROM batch GROUP BY {key}) AND NOT _deleted
            """)
        run("COMMIT")

    def query(self, sql):
        """The snapshot's sequence for each source, and the rows."""
        with self.database.cursor() as session:
            session.execute("BEGIN")
            progress = session.execute("SELECT seq FROM progress ORDER BY source_id").fetchall()
            return [sequence for (sequence,) in progress], as_text(session.execute(sql).fetchall())

    def close(self):
        self.database.close()


class Ceiling(DuckDb):
    """DuckDB on a sorted copy that never changes: no stream and no dead rows."""

    frozen = True


class ClickHouse(Embedded):
    """`ReplacingMergeTree`, read with `FINAL`. It has no snapshot across tables, so its tiles claim none."""

    batch_seconds = 0.2  # As its asynchronous inserts are flushed.

    TYPES = {"BIGINT": "Int64", "INT": "Int32", "TEXT": "String", "TIMESTAMP": "DateTime64(6, 'UTC')"}
    FEW_VALUES = {"country", "platform", "payment_method", "currency", "status", "coupon", "category", "tier", "genre"}
    SETTINGS = {
        "final": 1,
        "do_not_merge_across_partitions_select_final": 1,
        "max_execution_time": TILE_SECONDS,
        "session_timezone": "'UTC'",
    }

    def __init__(self, folder, threads):
        import chdb

        # Embedded, it merges on two threads. A server has sixteen.
        config = folder / "clickhouse.xml"
        config.write_text("<clickhouse><background_pool_size>16</background_pool_size></clickhouse>")
        self.connect = lambda: chdb.connect(f"{folder / 'clickhouse'}?config-file={config}")
        self.settings = {**self.SETTINGS, "max_threads": threads}
        self.sessions, self.opened = threading.local(), []
        self.writers = ThreadPoolExecutor(8)
        self.batches = 0

    def run(self, sql):
        if not hasattr(self.sessions, "one"):
            self.sessions.one = self.connect()
            self.opened.append(self.sessions.one)
            self.sessions.one.query("SET " + ", ".join(f"{name} = {value}" for name, value in self.settings.items()))
        return self.sessions.one.query(sql, "TSV").bytes().decode()

    def columns(self, name):
        table = self.tables[name]
        for column, kind in table.columns.items():
            kind = f"Nullable({self.TYPES[kind]})" if column in table.nullable else self.TYPES[kind]
            yield f"{column} LowCardinality({kind})" if column in self.FEW_VALUES else f"{column} {kind}"

    def create(self, tables):
        self.tables = tables
        for name, table in tables.items():
            columns, layout = ", ".join(self.columns(name)), f"ORDER BY ({', '.join(table.key)})"
            if name == "orders":
                # `created_at` never changes, so it may lead the key, and windows are pruned by it.
                columns += ", INDEX by_id order_id TYPE minmax"
                layout = "PARTITION BY toMonday(created_at) ORDER BY (created_at, order_id)"
            self.run(f"""
                CREATE TABLE {name} ({columns}, _deleted UInt8, _version UInt64)
                ENGINE = ReplacingMergeTree(_version, _deleted) {layout}
            """)

    def insert(self, files, version, settings):
        def insert(name):
            structure = ", ".join([*self.columns(name), "_deleted UInt8"]).replace("'", "\\'")
            rows = f"file('{files[name]}', TSV, '{structure}')"
            self.run(f"INSERT INTO {name} SELECT *, {version} FROM {rows} SETTINGS {settings}")

        list(self.writers.map(insert, files))

    def load(self, files):
        # No key comes twice, so order does not matter.
        self.insert(files, 0, "max_insert_threads = 8, min_insert_block_size_rows = 250000")

    def settle(self):
        partitions = self.run("SELECT DISTINCT table, partition_id FROM system.parts WHERE database = currentDatabase()")
        merge = "OPTIMIZE TABLE {} PARTITION ID '{}' FINAL SETTINGS max_execution_time = 0"
        list(self.writers.map(self.run, [merge.format(*line.split()) for line in partitions.splitlines()]))

    def apply(self, files, statements):
        assert not statements, "only the headline is run against ClickHouse"
        self.batches += 1
        in_order = f"bitShiftLeft(toUInt64({self.batches}), 32) + rowNumberInAllBlocks()"
        self.insert(files, in_order, "max_threads = 1, max_parsing_threads = 8")

    def query(self, sql):
        sql = sql.replace("SELECT *", "SELECT * EXCEPT (_deleted, _version)").replace("TIMESTAMP '", "'")
        rows = [line.split("\t") for line in self.run(sql).splitlines()]
        # Its sum of no rows is 0, where SQL's is null.
        return None, as_text([["0", None, None]] if rows == [["0", "0", "0"]] else rows)

    def close(self):
        self.writers.shutdown()
        for session in self.opened:
            session.close()


PEERS = {"clickhouse": ClickHouse, "duckdb": DuckDb, "ceiling": Ceiling}
