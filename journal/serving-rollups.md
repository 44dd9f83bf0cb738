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
