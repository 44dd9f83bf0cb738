#!/usr/bin/env python3
"""Sizes a deployment of Lanternfall. docs/capacity.md says where each constant comes from, and how far to trust it.

    model.py [--rows 100e9] [--changes 400e3] [--dashboards 5] [--query-nodes 200] [--query-cores 32] [--delta-nodes 16]
             [--slope-ns 0]

Only compaction is not linear in the rows or in the stream, and nothing queues. With --slope-ns, rollups answer the dashboards, and one costs
that much for each row stored.
"""

import argparse
import math

# Fitted to a `full` run of 284fcf47: 100 to 230 million rows, and 400,000 changes a second.
PARQUET_BYTES_A_ROW = 66
LOG_BYTES_A_CHANGE = 68
PUTS_A_MILLION_CHANGES = 53
GETS_A_MILLION_CHANGES = 243
CORES_A_MILLION_CHANGES = {"log": 3.0, "delta": 8.3, "txn": 7.8}
# A change is uploaded once in a pack, and then each time that a fold or a compaction writes it.
PACK_BYTES_A_CHANGE, BYTES_A_WRITING, SECONDS_A_WRITING = 25, 45, 1.24e-6
# How often that is, by the table's rows. The second point comes from the model of the compaction policy.
WRITINGS = ((2e8, 2.42), (1e11, 5.9))
# The bytes of a change on each path, and the share that leaves its zone, of three. A delta node is read in the reader's zone if it can be.
PATHS = {
    "to the log's leader": (68, 2 / 3),
    "to its followers": (137, 1),
    "to the delta nodes": (136, 2 / 3),
    "from the delta nodes": (86, 1 / 3),
    "new blocks, between query nodes": (73, 2 / 3),
}
# From `model` at 375 million rows: what each node that holds a rollup pulls from the one that feeds them.
FED_BYTES_A_CHANGE = 64

# From an earlier run at 100 million rows.
SCAN_SECONDS_A_ROW = 3.4e-9
WORKER_SECONDS_A_TILE = 0.002

# From a profile of `viewers` at 10 million rows: to gather a dead row, and to sum a changed one into one copy of one rollup.
GATHER_SECONDS, SUM_SECONDS = 2.9e-6, 0.17e-6
ROLLUPS, HOLDERS = 21, 2
# For each change of the stream, this many orders die, and this many die or are born.
DEATHS_A_CHANGE, SIGNED_ROWS_A_CHANGE = 0.72, 1.62

# From `model` at 375 million rows with views, and a seventh of the stored rows dead.
INDEX_BYTES_A_KEY = 3.6
CACHED_BYTES_A_ROW = 41

# From the benchmark's definition: each window's share of the tiles, and of the rows.
TILES = 8
WINDOWS = {"hour": (0.30, 1 / 17 / 24), "day": (0.45, 1 / 17), "week": (0.20, 7 / 17), "all": (0.05, 1)}
# From Silt's defaults.
REPLICAS = 2
FILE_BYTES = 256 * 2**20
RUN_ROWS = 2**19

# Assumed: round list prices, in dollars.
HOURS_A_MONTH = 730
CORE_HOUR = 0.05  # With 4 GiB.
DISK_GB_MONTH, STORE_GB_MONTH = 0.08, 0.023
PUT, GET = 5e-6, 4e-7
GB_BETWEEN_ZONES = 0.02
LOG_CORES, LOG_DISK_GB, DELTA_CORES, DELTA_SPILL_GB = 4, 64, 8, 32


def dashboard_seconds(rows, query_nodes, seconds_a_row=SCAN_SECONDS_A_ROW):
    """The query nodes' CPU for one dashboard, with no aggregate reused."""

    def tile(share_of_rows):
        workers = min(query_nodes, max(1, rows * share_of_rows / RUN_ROWS))
        return rows * share_of_rows * seconds_a_row + workers * WORKER_SECONDS_A_TILE

    return TILES * sum(share * tile(covers) for share, covers in WINDOWS.values())


def writings(rows):
    """Each level of compaction holds so many times the last, so this follows the logarithm."""
    (few, least), (many, most) = WRITINGS
    return least + (most - least) * max(0, math.log(rows / few)) / math.log(many / few)


def size(rows, changes, dashboards, query_nodes, query_cores, delta_nodes, slope_ns):
    cores = {role: each * changes / 1e6 for role, each in CORES_A_MILLION_CHANGES.items()}
    cores["folds and compaction"] = changes * writings(rows) * SECONDS_A_WRITING
    crossing_bytes = sum(size * share for size, share in PATHS.values())
    parquet, index = rows * PARQUET_BYTES_A_ROW, rows * INDEX_BYTES_A_KEY
    index_gb, cache_gb = REPLICAS * index / delta_nodes / 1e9, rows * CACHED_BYTES_A_ROW / query_nodes / 1e9
    puts, gets = PUTS_A_MILLION_CHANGES * changes / 1e6, GETS_A_MILLION_CHANGES * changes / 1e6
    seconds, fleet_cores = dashboard_seconds(rows, query_nodes), query_nodes * query_cores
    cores["rollups"] = 0
    if slope_ns:
        seconds = dashboard_seconds(rows, query_nodes, 0) + rows * slope_ns / 1e9
        summing = SIGNED_ROWS_A_CHANGE * SUM_SECONDS * ROLLUPS * HOLDERS
        cores["rollups"] = changes * (DEATHS_A_CHANGE * GATHER_SECONDS + summing)
        crossing_bytes += FED_BYTES_A_CHANGE * (min(query_nodes, ROLLUPS * HOLDERS) - 1) * 2 / 3
    stream_cores = cores["txn"] + cores["rollups"]
    disk_gb = 3 * LOG_DISK_GB + delta_nodes * (index_gb + DELTA_SPILL_GB) + query_nodes * cache_gb
    dollars = {
        "query nodes": fleet_cores * CORE_HOUR * HOURS_A_MONTH,
        "log and delta nodes": (3 * LOG_CORES + delta_nodes * DELTA_CORES) * CORE_HOUR * HOURS_A_MONTH,
        "disks": disk_gb * DISK_GB_MONTH,
        "objects": (parquet + index) / 1e9 * STORE_GB_MONTH,
        "requests": (puts * PUT + gets * GET) * 3600 * HOURS_A_MONTH,
        "between zones": changes * crossing_bytes / 1e9 * GB_BETWEEN_ZONES * 3600 * HOURS_A_MONTH,
    }
    return {
        "Parquet, GB": parquet / 1e9,
        "files": parquet / FILE_BYTES,
        "key indexes on each delta node, GB": index_gb,
        "cache on each query node, GB": cache_gb,
        **{f"busy cores: {role}": busy for role, busy in cores.items()},
        "CPU for a dashboard, s": seconds,
        "query cores busy, %": 100 * (dashboards * seconds + stream_cores) / fleet_cores,
        "dashboards a second, saturated": (fleet_cores - stream_cores) / seconds,
        "the log, MB/s": changes * LOG_BYTES_A_CHANGE / 1e6,
        "between zones, MB/s": changes * crossing_bytes / 1e6,
        "uploads, MB/s": changes * (PACK_BYTES_A_CHANGE + writings(rows) * BYTES_A_WRITING) / 1e6,
        "PUTs a second": puts,
        "GETs a second": gets,
        **{f"dollars a month: {what}": cost for what, cost in dollars.items()},
        "dollars a month": sum(dollars.values()),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    defaults = dict(rows=100e9, changes=400e3, dashboards=5, query_nodes=200, query_cores=32, delta_nodes=16, slope_ns=0)
    for name, default in defaults.items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=float, default=default)
    for name, figure in size(**vars(parser.parse_args())).items():
        print(f"{name:40}{figure:12,.1f}")


if __name__ == "__main__":
    main()
