# Serving rollups with less waiting and less CPU

## The problem

At full size, 10,000 viewers had [a p50 of 87 ms and a p99 of 541](write-stalls.md), on 14.4 cores of query nodes. A reader waited 65 ms on average for its rollup.

A call graph of `--run viewers --views --orders 10000000 --rate 100000 --viewers 1500 --dashboards 0`, with the cluster on six cores of a busy machine, showed where the CPU went:

| | µs | floor |
|---|---|---|
| a tile: copying, starting and running its operators | 265 | about 20, for a hundred rows |
| binding two logical plans | 130 | none |
| its slice | 145 | 37, with warm processor caches |
| estimating the slice's cells | 75 | a few |
| a dead row, gathered in nine columns | 2.9 | 0.3, if its cache misses overlap |
| a visit to a block, within that | 9.5 | 1 |
| a changed row, summed and merged, for each copy of each rollup | 0.17 | 0.07 |

The wait was a queue. Only one step was made at a time, so a reader waited for the rest of one and the whole of the next. A step is four hops and the delta's apply, or 3 to 4 ms at the least.

## The changes

| change | set aside, and why |
|---|---|
| The feeder begins a step as soon as a reader needs it, up to two at once. One task for each copy sums them, and wakes each reader once. | A push from the delta would save only the hop that asks, since the delta is applying meanwhile. It would also run when nobody reads. Two pulls at once could bring one step twice. |
| Deaths are paired with births, and a rollup skips the pairs that are equal in its columns. | Pairing by key would need the key's column of the whole table in the caches. Pairs from the delta would cost every table 8 bytes a row. |
| A cached plan over at most 2,048 subtotals runs without operators. | Compiling it from the logical plan would have bypassed the physical rules. |
| A block's vectors are found by one look-up, and dead rows are read in passes that prefetch. | Strong references would keep evicted vectors in memory that nothing counts. |
| A reader waits as long as the scans of all who wait would take. | A scan raced against the wait would double the load just when the fleet is behind. |

Only the chosen designs were built.

## What each gave

These are runs of 12 s, with 6 million orders, 60,000 changes a second, 1,000 viewers and no analysts. The cluster had six cores of a machine whose load was 50 to 320, so
**trust the counts, then the CPU, and hardly the waits.** Each figure is one run. A temporary switch turned each of the first three changes off in one build, and the variants took turns. Every replayed answer was right.

| change | figure | without | with |
|---|---|---|---|
| Two steps at once | a reader's mean wait, ms | 19.5, 24.7 | 17.3, 19.5 |
| | the same, in mean steps | 2.05, 1.77 | 1.44, 1.49 |
| Four at once, which was not kept | the same | | 1.31, 1.46 |
| Pairs | rows summed a second, in thousands | 772, 772, 774 | 465, 464, 460 |
| No operators | a tile's CPU on the query threads, µs | 754 | 668, 667 |
| Estimating from the large runs alone | that CPU for each tile, µs | 71, 86, 64 | 32, 25, 29 |
| Looking at a range's last code first | a slice's CPU, µs | 190, 200, 157 | 184, 193, 195 |
| Gathering | µs for each dead row, at about 110 steps a second | 2.4, 2.6 | 1.8, 1.9 |
| **All,** `ec11bbf8` with assertions against the old build without | a tile's CPU on the query threads, which used to include some summing | 832, 846, 740 | 562, 642, 641 |
| | a reader's mean wait, ms | 14, 26, 50 | 15, 70, 16 |
| | the query nodes' cores | 2.60, 2.64, 2.13 | 2.44, 2.11, 2.69 |

- **The aims were missed here.** The wait is not a few milliseconds, and the nodes' CPU did not clearly fall, because there are half as many steps again and each has a fixed cost.
- A step took 10 ms or more, of which the delta's CPU was 1.3. Most of the rest seems to be waiting for a core at each hop, so only a quiet machine can show the real wait.
- Two of the three views skip about four changes in five. The third sums a column that every update changes.
- The look at the last code gained nothing that could be measured. A slice is spread over the cache misses of all its runs.
- Steps on a lasting stream, backlogs at the priority of scans, and keeping a new rollup's columns out of the feed until it is built were not measured.

## The advisor's costs

With 20 million orders, 200,000 changes a second and almost no readers, a call graph of the query and delta nodes gave these. The headline's scans took at most 3.4 ns a row on the same machine, by an estimate of their rows.

| | for each changed row | in rows scanned | it was |
|---|---|---|---|
| the feed: listing 0.35 µs, gathering 0.39, pairing 0.12, and about 0.5 to send and decode | 1.4 µs | 450 | 650, and twice that with its margin |
| one copy of a rollup | 74 ns on average, and 170 if it skips nothing | 50, on two nodes | 200, on every node |

The margin also stood in for luck, since every node weighs every demand again and again. Now a demand counts for one standard deviation less than its queries.

By those figures the headline's feed would take 0.9 cores and each rollup 0.1 to 0.2, while all of its scans take about two. **So rollups still do not pay for their CPU there.** They could not bring it
to 25 ms either: at full size an hour's tile had a p50 of 38 ms and an all-time one 66, and a window's edge is scanned as an hour is. `engine.min_rollup_gain_ratio` lets an operator buy what there is.

## With nothing declared, and doing no harm

- **Viewers.** With 10 million orders and 2,000 viewers, the scans swamped the fleet. The advisor made three rollups within 40 s of each other, and the backlog was gone two minutes after the start. From then on the p99
  of each 5 s was 92 to 175 ms. That was one run, with the old costs.
- **Queries that never repeat.** 400 aggregates of 2 million rows, each of a new shape, cost 16.4, 15.2 and 15.5 ms of CPU with reuse on, and 15.7, 14.6 and 14.9 with it off, in turns. Their waits were 18.1, 16.0 and 16.3 ms,
  against 17.0, 15.5 and 15.6. The medians are 4% apart, and no rollup was made.
- **Too much change.** A view that takes 26 hashes of each row, under 100,000 changes a second and a `max_rollup_lag` of 5 s, was suspended within 20 s. The acknowledgments' p50 and p99 were 6 and 21 ms meanwhile, against 5 and 11
  before it. So the stream was held, but its tail was slower. That was one run, before backlogs had the priority of scans.
- **Memory.** Four query nodes of 1 GiB each served 500 viewers of 10 million orders from three views, and took 3.2 GiB together at most.

## A client that hung

The simulation once reported a reader that hung. One wait could explain it. A cut swallows a call for a slice, and heals before the holder is thought silent. The call then lasted its whole 60 s, which is
also the time that the simulation allows. Now the first call to each holder ends after 12 s. The failure was never reproduced, so this cause is only inferred. 128 new seeds have passed since.

## Not done

A tile still binds one logical plan that it does not use, which is about 60 µs, and moves to another thread and back. A holder that is read often could merge its runs sooner.

Planning `md5(repeat(…))` nested 12 deep takes 5 s, against 0.2 at 8, with or without a view.
