# The memory that a query did not count

## The problem

A table of a million rows, joined five times to a table of five rows, never finished. Its node reached 16 GB, against a
limit of 2 GiB for a query. With 2.2 million rows the same query took 19 ms. There were two faults: the joins built on
the wrong side, and the wrong side took memory that nothing counted.

All figures here come from a machine that was busy with other builds, with a load of up to 137 on 32 cores.

## Choosing the sides

Silt chose the sides only when key filters had counted the inputs, which needs a table of over 2 million rows.
Otherwise DataFusion chose, and it takes a join to be no larger than its smaller side. Now `joins/sides.rs` always
chooses, from the live rows of each scan where there is no count. Running the key filters for small tables too would
also have worked, but it would add a round of scans to every small join, so we did not try it.

| rows | first run after the load, ms | the next four, ms |
|---|---|---|
| 100,000 | 12 | 3 to 10 |
| 1,000,000 | 154 | 11 to 15 |
| 2,000,000 | 188 | 16 to 19 |
| 3,000,000 | 373 | 21 to 38 |

These are with `silt.reuse_aggregates = off`. A first run also fetches the new rows from the delta nodes. TPC-DS q99 went
from 8,323 ms to 103, q62 from 816 to 23, q40 from 258 to 93, and q98 from 222 to 57 (`make tpcds`).

## What grew

`SET silt.join_sides = worst` brings the bad plan back. We printed the length of the buffer list of the text column in
each join's output. In the first four joins it was 1, 123, 15,129 and 1,845,739, in each of up to 123 batches, although there
were never more than two distinct buffers. A hash join concatenates its build side, which appends the batches' lists,
and every output batch gets a copy of the result. DataFusion counts distinct buffers, so it saw none of this.

Each join's output now lists only the buffers that its rows use, once each. Arrow's `gc()` would also shorten the lists,
but it copies every string once for each row that refers to it.

## The other operators

We ran about 35 queries that each overfill one operator, with a limit of 256 MiB for a query, 8 threads and
`MIMALLOC_PURGE_DELAY=0`. Every "after" but the star join and the small partitions ends in `53200`. The figure is the growth of the node's `VmHWM` in MiB. A node was stopped at 3,000, and a query
after 8 s. `tests/cluster/memory.rs` has most of these queries.

| query | before | after | the cause |
|---|---|---|---|
| The star join, on its worst sides | 1,203 and rising | 135 | The buffer lists |
| `sum() OVER ()` | 1,484 and rising | 22 | Windows reserved nothing. |
| `sum() OVER (PARTITION BY …)`, with small partitions | 3,000 | 94 | The operator read all partitions before it began. |
| `lag` of a text column | 2,975 and rising | 350 | The operator keeps every string of a window partition alive. |
| `array_agg` and `string_agg` in a window | 3,000 | 111 | The results grow with the square of the rows. |
| `array_agg` of text | 1,457 | 268 | The views were counted, but not their strings. |
| The same, in 10 groups | 3,000 | 248 | Also, spilled groups are merged 8,192 at a time, whatever their size. |
| `string_agg` in 1,000 groups | 2,171 | 316 and 384 | The same merge |
| `unnest(a)` beside `a` itself | 3,000 | 0 | The array is copied for each of its elements. |
| A recursion with `UNION` | 527 | 256 | Its hash table doubles before it is counted. |
| `replace` that makes strings of 200 KB | 3,000 | 136 | It had no bound. |
| `repeat` | 1,639 | 2 | Its bound was for one call, and every thread makes one. |

Sorts, top-k, `count(DISTINCT)`, percentiles, `UNION`, `EXCEPT`, and cross and nested-loop joins grew by at most 414
before any change. They count what they hold, and the excess is what they build between two checks. A join copies
its build side once without asking, so it may now fill only half of what is left. The keys that are gathered for a key
filter are now counted, and the filter is given up if they do not fit.

Our first count for a streaming window was wrong. It measured the batches that the operator returned, and `lag` of a text
column still grew by 747 MiB. The strings are now counted until their window partition ends.

We considered counting in the allocator instead, which would miss nothing. It cannot refuse an allocation without ending
the process, so it would not stop the cases above that happen inside one call. It would also have to tell a query's
memory from the cache's. We did not build it.

## One limit for a spread query

Each task used to get a pool of its own. A query now has a random id, which travels with its tasks, and each node keeps
one pool for each id. The id of an attempt would not do, because a query's subqueries are separate attempts that run at once.

## Two errors under `shuffle`

TPC-DS q57 partitions a window by a column that a filter has made constant, so the sort leaves that column out. A worker
cannot see that rows from the network are constant in it, and the window refused its input. The wrapper that counts a
window's memory now declares the order that the planner had proved.

A recursion runs its plan again for each round, but a stage's rows can be read only once. A plan with a recursion is no
longer cut into stages.

## What is left

These were left at the time. We did later count in the allocator, and [that backstop](one-memory-budget.md) now stops them.

- A batch is bounded in rows and not in bytes. A join that repeats an array of 20,000 numbers for each row
  still took a node past 3 GB.
- A moving frame's earlier rows are counted only for their strings. One with 50 million of them grew by 450 MiB in 8 s.
- A recursion that doubles one string in each round reached 950 MiB before it was refused.
- Several calls of `repeat` in one task are counted as the largest of them.
