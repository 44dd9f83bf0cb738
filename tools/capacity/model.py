#!/usr/bin/env python3
"""Sizes a deployment of Lanternfall. docs/capacity.md says where each constant comes from, and how far to trust it.

    model.py [--rows 100e9] [--changes 400e3] [--dashboards 5] [--query-nodes 200] [--query-cores 32] [--delta-nodes 16]
             [--slope-ns 0]

Everything is linear in the rows or in the stream, and nothing queues. With --slope-ns, rollups answer the dashboards, and one costs
that much for each row stored.
"""

import argparse

# Fitted at 100 million rows and 400,000 changes a second.
PARQUET_BYTES_A_ROW = 93
LOG_BYTES_A_CHANGE = 83
UPLOADED_BYTES_A_CHANGE = 306
PUTS_A_MILLION_CHANGES = 58
GETS_A_MILLION_CHANGES = 169
CORES_A_MILLION_CHANGES = {"log": 3.5, "delta": 8.8, "txn": 5.2}
SCAN_SECONDS_A_ROW = 3.4e-9
WORKER_SECONDS_A_TILE = 0.002

# From a profile at 20 million rows: to feed a changed row, and to sum it into one copy of a rollup that skips none.
FEED_SECONDS, SUM_SECONDS = 1.4e-6, 0.17e-6
ROLLUPS, HOLDERS = 21, 2
# For each change of the stream, this many orders die or are born.
SIGNED_ROWS_A_CHANGE = 1.62

# Seen only at 2 billion.
INDEX_BYTES_A_KEY = 3.8
CACHED_BYTES_A_ROW = 48
ROLLUP_COLUMN_BYTES_A_ROW = 37

# From the benchmark's definition: each window's share of the tiles, and of the rows.
TILES = 8
WINDOWS = {"hour": (0.30, 1 / 17 / 24), "day": (0.45, 1 / 17), "week": (0.20, 7 / 17), "all": (0.05, 1)}
# From Silt's defaults.
REPLICAS = 2
FILE_BYTES = 256 * 2**20
RUN_ROWS = 2**19
CACHE_BYTES_A_CORE = 4 * 2**30 * 36 / 64

# Assumed: round list prices, in dollars, within one zone.
HOURS_A_MONTH = 730
CORE_HOUR = 0.05  # With 4 GiB.
DISK_GB_MONTH, STORE_GB_MONTH = 0.08, 0.023
PUT, GET = 5e-6, 4e-7
LOG_CORES, LOG_DISK_GB, DELTA_CORES, DELTA_SPILL_GB = 4, 64, 8, 32


def dashboard_seconds(rows, query_nodes, seconds_a_row=SCAN_SECONDS_A_ROW):
    """The query nodes' CPU for one dashboard, with no aggregate reused."""

    def tile(share_of_rows):
        workers = min(query_nodes, max(1, rows * share_of_rows / RUN_ROWS))
        return rows * share_of_rows * seconds_a_row + workers * WORKER_SECONDS_A_TILE

    return TILES * sum(share * tile(covers) for share, covers in WINDOWS.values())


def size(rows, changes, dashboards, query_nodes, query_cores, delta_nodes, slope_ns):
    cores = {role: each * changes / 1e6 for role, each in CORES_A_MILLION_CHANGES.items()}
    parquet, index = rows * PARQUET_BYTES_A_ROW, rows * INDEX_BYTES_A_KEY
    index_gb, cache_gb = REPLICAS * index / delta_nodes / 1e9, rows * CACHED_BYTES_A_ROW / query_nodes / 1e9
    puts, gets = PUTS_A_MILLION_CHANGES * changes / 1e6, GETS_A_MILLION_CHANGES * changes / 1e6
    seconds, fleet_cores = dashboard_seconds(rows, query_nodes), query_nodes * query_cores
    cores["rollups"] = 0
    if slope_ns:
        seconds = dashboard_seconds(rows, query_nodes, 0) + rows * slope_ns / 1e9
        cores["rollups"] = changes * SIGNED_ROWS_A_CHANGE * (FEED_SECONDS + SUM_SECONDS * ROLLUPS * HOLDERS)
    stream_cores = cores["txn"] + cores["rollups"]
    disk_gb = 3 * LOG_DISK_GB + delta_nodes * (index_gb + DELTA_SPILL_GB) + query_nodes * cache_gb
    dollars = {
        "query nodes": fleet_cores * CORE_HOUR * HOURS_A_MONTH,
        "log and delta nodes": (3 * LOG_CORES + delta_nodes * DELTA_CORES) * CORE_HOUR * HOURS_A_MONTH,
        "disks": disk_gb * DISK_GB_MONTH,
        "objects": (parquet + index) / 1e9 * STORE_GB_MONTH,
        "requests": (puts * PUT + gets * GET) * 3600 * HOURS_A_MONTH,
    }
    return {
        "Parquet, GB": parquet / 1e9,
        "files": parquet / FILE_BYTES,
        "key indexes on each delta node, GB": index_gb,
        "cache on each query node, GB": cache_gb,
        "rollups' columns, % of cache memory": 100 * rows * ROLLUP_COLUMN_BYTES_A_ROW / fleet_cores / CACHE_BYTES_A_CORE,
        **{f"busy cores: {role}": busy for role, busy in cores.items()},
        "CPU for a dashboard, s": seconds,
        "query cores busy, %": 100 * (dashboards * seconds + stream_cores) / fleet_cores,
        "dashboards a second, saturated": (fleet_cores - stream_cores) / seconds,
        "the log, MB/s": changes * LOG_BYTES_A_CHANGE / 1e6,
        "the busiest log node sends, MB/s": max(2, delta_nodes / 2) * changes * LOG_BYTES_A_CHANGE / 1e6,
        "uploads, MB/s": changes * UPLOADED_BYTES_A_CHANGE / 1e6,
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
