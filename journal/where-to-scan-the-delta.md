# Scan the delta at the readers, or on the delta nodes?

Query nodes fetch chunks, cache them and scan them. The other design sends the filter and the partial aggregate to the
delta nodes, which have the rows already. It needs no second copy in memory, and has no cold first query. We built it
far enough to measure, and then took it out again. The two commits:

- `Experiment: filter and aggregate chunks on the delta nodes`
- `Remove the experiment with scans on the delta nodes`

## What was built

Each delta process also ran a query worker, and `SET silt.distribute = on_delta` routed every chunk to one. So both
designs ran the same operators, in one binary, on one cluster, at the same data. The worker read through the usual cache,
which it filled from its own process over loopback. That costs memory that a real build would not need, and no CPU once
it is warm. It assumed two delta nodes, each with every tablet.

## The run

Virtual machines of 4 cores (AMD EPYC): one for the three log nodes, the emulator and the clients, two delta nodes, and
2 or 16 query nodes. Their network is tunnelled, and their speeds vary. A release build, from before the scan could
aggregate on narrow codes.

Folding was off. One table of 20 million rows in 8 tablets made a delta of 1.3 to 1.4 GB. Fifty clients, spread over the
query nodes, ran these in turn without pause:

```sql
SELECT count(*), sum(amount) FROM t;
SELECT status, count(*), sum(amount) FROM t GROUP BY status;
SELECT merchant, sum(amount) s FROM t WHERE day < 7 GROUP BY merchant ORDER BY s DESC LIMIT 10;
```

Sixteen more offered 50,000 changes a second, as `INSERT … SELECT` of 1,000 scattered keys, and one looked up a key every
50 ms. The delta grows meanwhile, so after 3 s of each design from cold, the order was readers, delta, delta, readers,
for 20 s each. Each cell has both runs. No query failed, and every count was right.

| | 2 query nodes: at the readers | on the delta nodes | 16 query nodes: at the readers | on the delta nodes |
|---|---|---|---|---|
| Queries a second | 54, 47 | 55, 59 | **175, 177** | 51, 45 |
| Median, ms | 920, 1,034 | 885, 835 | 284, 281 | 980, 1,106 |
| p99, ms | 1,056, 1,400 | 1,118, 1,070 | 379, 389 | 1,174, 1,356 |
| Median of one query alone, ms | 39 | 37 | 25 | 50 |
| Cores busy, query nodes | 6.3, 6.1 of 8 | 0.5, 0.6 | 30.8, 32.6 of 64 | 1.1, 1.1 |
| Cores busy, delta nodes, of 8 | 0.2, 0.1 | 7.0, 7.3 | 0.6, 0.5 | 7.2, 6.7 |
| Rows and tombstones sent to query nodes, MB | 42, 24 | 18, 10 | 61, 46 | 27, 15 |
| The same in the first 3 s, from cold | 165 | 10 | 181 | 17 |
| All that delta nodes sent, MB/s | 20.0, 1.2 | 3.7, 3.5 | 31.3, 5.2 | 5.4, 4.8 |
| All that query nodes sent, MB/s | 2.2, 2.0 | 1.8, 1.9 | 33.3, 35.1 | 2.9, 2.8 |
| Changes a second, thousands | 27, 24 | 28, 30 | 50, 50 | 50, 50 |
| A write's median, ms | 651, 738 | 627, 590 | 14, 13 | 11, 11 |
| A look-up's p99, ms | 35, 26 | 26, 25 | 34, 34 | 26, 34 |

"All that was sent" is from the network interfaces, so it includes packs on their way to the store. We take the 20.0
and the 31.3 to be the checkpoint of the initial load. What query nodes fetch in the other design is mostly for the
look-ups, we think, and perhaps for the writes.

## What it says

**With as many query cores as delta cores it is a draw,** or a tenth in favour of the delta nodes. With eight times as
many, the readers do 3.7 times the work, and the other design gains nothing: its two nodes are full. We keep the readers.

**The bytes that the other design saves are few.** Seven thousand scans at 16 nodes fetched under 0.3 GB of a 1.3 GB
delta, the cold start included. And the cold start did not show: those first three seconds ran at 162 queries a second.

**We guessed wrong that scans would starve the delta nodes' own work.** With them nine tenths busy, look-ups, which wait
for apply, were no slower. The worker has threads of its own, and this stream needs only a fifth of a core.

## Two things that we were not looking for

**Sixteen nodes were half idle.** The chunks make about a hundred runs, and rendezvous hashing deals so few unevenly: over
the whole run the nodes used from 53 to 149 s of CPU, and the mean was 92. Every query waits for the busiest. Shorter
runs, or a cap on a node's share, should close much of that gap. We have since [shortened them](spreading-a-query.md#even-shares).

**At two nodes the stream fell to half, in both designs.** Its statements read `generate_series`, whose size the engine
takes to be large, so they seem to have queued for a turn behind the scans. `COPY` and `INSERT … VALUES` take no turn.
