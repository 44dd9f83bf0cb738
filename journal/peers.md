# Setting the peers up fairly

A comparison is worth nothing if the other side was set up badly, so each doubt was settled in its favour.

## What they are given

Both run inside Python, so they cannot take 800 connections. `silt bench --feed` writes everything that has fallen due as one file for
each table, and one writer applies it. Three more favours:

- **The 1,997 numbered tables are one table.** Otherwise each batch is 2,000 statements, or 2,000 ClickHouse parts, and the comparison
  would be about that and not about `orders`. We did not measure how bad it would be.
- **Deletes carry `created_at`.** ClickHouse can then order by it, and prune windows by its primary index.
- **No object store, no replicas,** and ClickHouse does not sync its inserts.

## How to upsert in DuckDB

We first wrote `MERGE`, expecting the one statement to be fastest. Twenty batches of 12,500 changes, on 3 million orders with a primary
key, 16 threads, DuckDB 2.0.1, on a shared machine:

| statement | median, ms | mean | worst |
|---|---|---|---|
| `MERGE` | 376 | 414 | 1,154 |
| `INSERT OR REPLACE`, then `DELETE` | 423 | 519 | 1,671 |
| `DELETE` of every key, then `INSERT` | 191 | 239 | 575 |

The last is what `tools/peers/databases.py` does.

## ClickHouse cannot make a claim

It has no snapshot across tables, so reading `progress` proves nothing about `orders`. A lock between batches and tiles would fix that,
but would charge it for waits that its users do not have. So only the tiles that overlap no batch are checked, and some are asked again
after the stream stops. With 3 million orders and 50,000 changes a second, about a third of the tiles overlapped none.

## First look

`tools/peers/drive.py PEER … --orders 3000000 --rate 50000 --warm-up 2 --measure 10 --seed 1`, on a shared machine. This shows only that the
harness works: it is a thirtieth of the rows and an eighth of the stream. Every checked answer was right.

| | dashboard p50, ms | p99 | acknowledgment p99 |
|---|---|---|---|
| ClickHouse 26.12 | 93 | 256 | 369 |
| DuckDB, still with `MERGE` | 40 | 471 | 1,599 |
| DuckDB, frozen | 17 | 42 | |

## A quarter of the size

```
tools/peers/compare.py --seed 1 --size quick --orders 25000000 --rate 100000 --sources 200 --tables 500 \
    --dashboards 0.5 --warm-up 20 --measure 60 --slower-runs 0
```

On an 8-core VM, of which each database had 6. One run each, of 35 dashboards, so a p99 is the worst of them. Silt is `f8332fd`.
Every checked answer was right.

| | changes a second | acknowledgment p99 | dashboard p50 | p99 | CPU a dashboard |
|---|---|---|---|---|---|
| ClickHouse | 91,804, late | 14.9 s | 2.64 s | 15.06 s | 6.90 s |
| ClickHouse again | 94,828, late | 16.9 s | 2.68 s | 16.94 s | |
| ClickHouse at half of that | 47,388, still late | 8.7 s | 1.43 s | 8.93 s | 5.51 s |
| DuckDB | 73,332, late | infinite | 0.18 s | 3.01 s | 2.62 s |
| DuckDB, frozen | | | 0.08 s | 0.24 s | 0.43 s |
| Silt | 99,896 | 0.09 s | 0.20 s | 0.48 s | 1.68 s |

The CPU includes the stream's: all of it for a peer, and the gateway's for Silt. At so few dashboards that is most of Silt's, and
of DuckDB's. The measured minute includes a burst of 50 tiles, and ClickHouse's median acknowledgment at half the rate was 0.33 s, so
it is probably the burst that loses it the stream. The preloads took 66 to 70 s each. Inserting and merging on several threads brought
ClickHouse's to 48 s.
