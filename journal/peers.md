# Setting the peers up fairly

A comparison is worth nothing if the other side was set up badly, so each doubt was settled in its favour.

## What they are given

ClickHouse and DuckDB run inside Python, so they cannot take 800 connections. `silt bench --feed` writes everything that has fallen due as one file for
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

That statement needs no primary key, and we had kept one out of habit. We had also left checkpoints at their default. Forty batches of 6,250 changes on 2 million orders, given to three
databases in turn, on four cores of a very busy machine, with DuckDB 2.0.0:

| | a batch's CPU, ms: median | worst | its wait, ms: median | worst | a dashboard's CPU, ms |
|---|---|---|---|---|---|
| With keys | 267 | 2,082 | 282 | 2,163 | 201 |
| Without | 208 | 1,912 | 207 | 1,762 | 196 |
| And with checkpoints put off | 200 | 231 | 205 | 263 | 235 |

So one checkpoint alone would have lost it the stream, and the runs "at a quarter of the size" below were unfair to it. It now has no keys and no checkpoint within a short run. A real one must checkpoint some time.
`DELETE … USING` cost the same as `DELETE … IN`. What is left is spread over twenty statements, of which none takes over 30 ms.

## ClickHouse cannot make a claim

It has no snapshot across tables, so reading `progress` proves nothing about `orders`. A lock between batches and tiles would fix that,
but would charge it for waits that its users do not have. So only the tiles that overlap no batch are checked, and some are asked again
after the stream stops. With 3 million orders and 50,000 changes a second, about a third of the tiles overlapped none.

We tried `os_threads_nice_value_query`, to put its inserts before its tiles. No thread's priority changed in the embedded build, so it is not set.

## Pinot

The prototype had shown only that it starts. These choices came from reading the source of 1.6.1, and only those with numbers were compared.

| question | chosen | not chosen |
|---|---|---|
| Loopback | A network namespace | Its query and mailbox servers bind by port alone, whatever the host setting is. |
| The stream | Avro through Kafka, from a Java producer | The CSV decoder makes a parser for every message. A stream plug-in of our own would not be the Pinot that people run. |
| Consistency | `SYNC` | `NONE` may miss a row that is being replaced, and `SNAPSHOT` may be 3 s behind. |
| When a batch counts | When the server's gauge of consumed offsets has passed it, polled every 5 ms | Kafka's acknowledgment says nothing of queries. The HTTP interface for offsets asks Kafka about every partition. |
| The next batch | It is sent at once, until Pinot is 5 s behind. | Waiting would let one slow partition stop the others. |
| Joins | The multi-stage engine, over sums by the key | Look-up tables cannot be upserted. A set of ids for each tier takes five queries with no common snapshot. |

Four of its defaults give wrong answers to these tiles, by the source. A query with no limit gives ten rows, groups past 100,000 are dropped, a sum is a double, and a timestamp ends at milliseconds.

The dearest tile is `by_tier`, which joins a million changing players. This is the server's CPU in ms, for three tries of a day's tile on 2 million orders. The machine was very busy, so only large differences mean anything.

| form | no filter | a narrow filter |
|---|---|---|
| Sum by player, then join | 490, 756, 765 | 246, 219, 218 |
| The same with `stageParallelism = 4` | 720, 723, 773 | 310, 316, 345 |
| The same with the sums broadcast | 766, 762, 743 | 218, 212, 268 |
| A semi-join on the players first | 1,116, 978, 961 | 82, 76, 87 |
| Join the rows, then sum | 697, 405, 419 | 212, 211, 227 |
| Sum, then join, with `usePhysicalOptimizer` (chosen) | 531, 447, 505 | 208, 224, 268 |

The p99 is set by the tile with no filter. The newer planner drops one of its stages. Choosing the semi-join whenever there is a filter would lower the mean, and was not done.

**We twice began a run before the preload was sealed.** We asked a query whether it had read any consuming segment, and it said no while they were still being built. First the tiles scanned a million rows that an index should have spared them.
Then builds ran beside the tiles. That may be why one trial took 4,219 of 25,000 changes a second and the next took them all, but the machine was busier too. Now the controller is asked for each segment's state.

Its batches are so frequent that hardly any tile overlaps none. **So Pinot's answers are checked almost only after the stream has stopped.**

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

## A tenth of the size, with Pinot

[The performance page](../docs/performance.md#against-other-databases) has these thirteen runs of `a9c607ba`. There were twenty minutes for them, which set the size and left no repeats, and no run of Silt with reuse off.
Each was a call of `compare.py` with one system, one rate and `--slower-runs 0`, and `chart.py` drew their rows together. All four ran at 25,000 and 400,000 a second. Each peer then ran at 100,000 if it had held 25,000, and
otherwise at 6,250, as did Silt. The preloads took 11 to 12 s for ClickHouse, 15 to 20 for DuckDB, and 44 to 49 for Pinot with its start.

- **We expected Pinot to be the best rival, and for dashboards it was DuckDB.** At 25,000 a second their medians were alike, at 57 and 56 ms, and their p99 603 and 156. Pinot's tail is probably `by_tier`, whose join has one thread.
- **We expected DuckDB to take about 65,000 a second, and it took 377,361** of 400,000, nearly three seconds late.
- **Silt's p99 was 0.63 of DuckDB's, where the aim is a half.** Its median was a third. Its p99 hardly moved with the rate: 81, 98 and 100 ms from 6,250 to 400,000 a second. So the stream does not set it at this size. We did not look at what does.
- **At 400,000 a second, 21 of DuckDB's 781 replayed answers were wrong.** The first counted 4,296,731 orders in a window that had 4,040,832. The excess is about the size of a batch, so a tile may have seen a batch's inserts without its deletes.
  That is a guess. It was not reproduced, and the fault may be in how we call it. Its three other runs had no wrong answer.
