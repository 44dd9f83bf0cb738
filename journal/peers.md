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

The last is what `peers/databases.py` does.

## ClickHouse cannot make a claim

It has no snapshot across tables, so reading `progress` proves nothing about `orders`. A lock between batches and tiles would fix that,
but would charge it for waits that its users do not have. So only the tiles that overlap no batch are checked, and some are asked again
after the stream stops. With 3 million orders and 50,000 changes a second, about a third of the tiles overlapped none.

## First look

`peers/drive.py PEER … --orders 3000000 --rate 50000 --warm-up 2 --measure 10 --seed 1`, on a shared machine. This shows only that the
harness works: it is a thirtieth of the rows and an eighth of the stream. Every checked answer was right.

| | dashboard p50, ms | p99 | acknowledgment p99 |
|---|---|---|---|
| ClickHouse 26.12 | 93 | 256 | 369 |
| DuckDB, still with `MERGE` | 40 | 471 | 1,599 |
| DuckDB, frozen | 17 | 42 | |
