# Joins that spill, and quicker ones

## The problem

A join failed with `53200` once its build side took a quarter of a node's budget for queries ([O-62](bugs/o-62-what-does-not-spill.md)). That was
72 MiB on a node of 1 GiB. On a node of 4 GiB, a join of 10 million sales to 5 million shipments failed.

All times here are from nine cores of a machine whose load was 60 to 250. They show little finer than a third.

## The options

| option | against |
|---|---|
| A sort-merge join wherever a side seems large | It needs a good estimate, and Silt keeps no statistics. Joins that fit would pay for two sorts. |
| Run the query again, with another plan, when a join is refused | Rows may have been sent by then, and the query is planned twice. |
| A hash join of our own | Ten kinds of join, with conditions and nulls, written a second time. |
| **Gather the build side ourselves. If it fits, hand it to DataFusion's join, and otherwise run that on pairs of buckets.** | We must reckon what DataFusion's table will take. |

We built only the last. [The architecture](../docs/architecture/sql.md#joins-that-spill) describes it.

- **A side has one file, and each bucket remembers its blocks.** With a file for each bucket, one join of eight partitions could hold 4,096.
- **No bitmap of matches outlives a pass.** A pass over a piece of one side sees all of the other, so it can tell which rows of the piece have no partner.
  A full join is a left join and then an anti join the other way. Joins on inequalities and cross joins take the same path, with one bucket.
- **No partition waits for another,** since a reader may leave one unread for ever. Where all share a preserved side, the last to finish joins for all of them. That is why `NOT IN` is slow below.

## What it takes

Each side has rows of about 240 bytes, made from a stored table, so 10 million are 2.4 GB. Nodes have 1 GiB, and a query may hold 216 MiB.
In the skewed join, half of one side has one key. Times are seconds, from one run, and every answer matched DuckDB's.

| rows a side | nodes | inner | full | skewed | anti | `NOT IN` | peak resident MiB |
|---|---|---|---|---|---|---|---|
| 2.5 million | 1 | 4.8 | 5.4 | 4.9 | 5.7 | 4.2 | 823 |
| 5 million | 1 | 8.0 | 10.8 | 7.5 | 12.0 | 7.5 | 840 |
| 10 million | 1 | 6.1 | 5.8 | 13.6 | 6.6 | 14.8 | 840 |
| 10 million, on an unoptimised build | 4 | 5.4 | 5.0 | 9.5 | 4.2 | 16.1 | 834 |

The load changed between the rows, so they say only that the time grows no faster than the rows. **Tables of ten times a node's whole memory were not run,**
for lack of disk. The largest side was eleven times what its query may hold, and 2.2 times the node.

## What went wrong on the way

The unit tests compare each kind of join with DataFusion's own, and found no wrong row. Nor did the random joins against PostgreSQL, but 17 of their first 100 failed.

- **The library's broadcast keeps every batch until its task ends.** It also counts shared buffers again for each, and so charged 521 MiB for a table of 20 MB.
  We considered failing such an attempt and planning it with shuffles. Instead a broadcast is now a shuffle of one copy for each task, built from operators that were there.
- **A join could not get room for even one block** once network buffers had filled the pool. One block now counts as a batch, and is not reserved.
- **An aggregate above a large join was refused.** We took the cause to be its fair share, which had become too small to merge its files. It now has a megabyte at least, and that query passes.
- **On four nodes, three of the five large joins failed** in the function that made their texts. Batches in transit now make operators spill and fail none, and an exchange's first batch can be refused. We did not try those two apart.
- **One role's idle cursors used up `engine.spill_bytes`,** because each join that memory used to refuse now spilled. A role's joins now have a share of it. Sorts and aggregates still have none.

The list of a side's blocks is not reserved. It takes about 56 bytes for each 32 KiB on disk.

## Large joins that fit

Hash tables took over a third of the CPU of two everyday joins. DataFusion uses an array if the keys are dense, but an exchange leaves each partition only some of a
table's ids. So both sides now join on [the key's rank](../crates/join/src/ranks.rs). Random ids, texts and composite keys gain nothing. These are
medians of seven, in ms, from three alternating starts of each build. *Before* is fully optimised, and the others only in the crates that run queries.

| | before | with spilling alone | and with ranks and the new broadcast | DuckDB, beside the last |
|---|---|---|---|---|
| Three tables, one node | 371, 381, 342 | not run | 259, 269, 244 | 287, 300, 228 |
| Anti join, one node | 224, 222, 236 | not run | 149, 145, 162 | 144, 138, 143 |
| Three tables, four nodes | 549, 494, 471 | 510, 512, 574 | 501, 459, 530 | 427, 422, 276 |
| Anti join, four nodes | 385, 400, 341 | 377, 329, 327 | 336, 289, 294 | 233, 186, 195 |

Four nodes gain little. They have four times the partitions, each with its own bitmap of the whole range. That is a guess at the cause.

DataFusion's semi and anti joins visit every pair of equal keys, so a key that is frequent on both sides took quadratic time. The searched side now
[loses most of its repeats](../crates/join/src/repeats.rs), unless the join has a further condition. That was not timed.

## TPC-DS

This is scale 1, after the changes that `tests/differential/tpcds.py` makes, on three query nodes. Reuse was off, because Silt's own rollups otherwise
answer some queries after a few runs. Each figure is the geometric mean against DuckDB, from one pass. Every answer was right.

| build | best of three warm runs | the second run, which `make tpcds` counts | worst warm query, ms |
|---|---|---|---|
| Before, fully optimised, after one more pass to warm up | 0.98 | 1.04 | 39: 486 against 58 |
| With spilling alone, partly optimised | 1.22 | 1.31 | 39: 490 against 42 |
| And with the changes below, partly optimised | 1.10 | 1.16 | 54: 75 against 20 |

**No query is now over five times DuckDB's. A mean under 1 is not shown:** only the last two rows can be compared, and the final code was not timed fully optimised.
For the same reason these do not show that small joins lose nothing by being able to spill. The changes were not timed one by one.

- A variance of exact numbers counted as unrepeatable, so query 39's `WITH` was computed for twelve months where two were wanted. It went from 490 ms to 103.
- Testing key filters took 8.7% of the CPU, with each query given equal time. An exact filter now tests eight rows at once.
- A small star was left to the scan's own join, even if its calendar's filter could have pruned most blocks.
- A large scan was run for its keys even if they could narrow only small tables.

The slowest that remain mostly group many rows by a dimension's texts, as queries 4, 11, 47 and 67 do. Summing by the foreign key before the join should help, and was not built.
Physical planning is a third of the CPU on tiny tables, and plans of over three scans are not cached.
