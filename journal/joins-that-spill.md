# Joins that spill

**The problem.** A hash join held all of its build side, or failed with `53200` ([O-62](bugs/o-62-what-does-not-spill.md)). A new user's join of orders and lines
failed that way. A semi join on a key that a fifth of each side shared did finish, after 299 s of CPU for a million rows, because DataFusion visits every pair of equal keys.

| option | |
|---|---|
| Start the query again with DataFusion's sort-merge join | Not tried. Rows may already have been sent, it sorts both sides whole, and it holds all the rows of one key. |
| Plan a spilling join when the estimate is large | Not tried. Silt has no statistics, and what fits depends on the other queries. |
| A hash join of our own | Not tried. Ten kinds of join, with filters and `NOT IN`, would be written a second time. |
| **Read the build side first, and feed DataFusion's join only what fits** | Chosen. The plan and the messages stay as they were, and each node decides for itself. |

If the side does not fit, both are divided into up to 32 files for each partition. Each pair is built on its smaller side, so a key that is common on one side costs nothing. A pair that
is still too large is divided again. Once that stops shrinking it, one side is joined a memory's worth at a time.

- Null keys are dealt out evenly, since they have no partners.
- `NOT IN` must know whether any right row exists, and whether any is null. One example of each is added to every bucket, and DataFusion's join does the rest.
- A semi, anti or mark join drops the repeats of its tested side's common keys: always when it spills, and in memory if a sample of the build side shows one.

## Measured

One node with four busy cores, a dev build, and 32 MiB for the query. A row has about 230 bytes, so four million are 28 times that. A fifth of one table has one key, and a fifth of the other
has nulls. These are seconds of CPU from one run each, and every count was checked.

| rows on each side | inner | left | full | semi, common key on both sides | anti | `NOT IN` |
|---|---:|---:|---:|---:|---:|---:|
| 1 million, before | `53200` | 0.1 | `53200` | 299 | 0.1 | `53200` |
| 1 million | 2.5 | 2.1 | 3.1 | 1.6 | 1.2 | 1.1 |
| 2 million | 5.1 | 4.5 | 5.3 | 3.3 | 2.0 | 3.4 |
| 4 million | 16.8 | 17.0 | 11.0 | 7.4 | 7.3 | 6.2 |

The last row needs a second division of some buckets. A table of ten times a whole node's memory was not run, for want of disk.

**What it costs.** The left and anti joins of the first row fitted before, and now spill. A join used to take all of its query's memory, and now stops at half, as aggregates do, since a
second join or an aggregate above it needs room too. Nothing stays in memory once a side has overflowed: a hybrid join would make that step gentler.

**What is left.** A join with no `=` still holds one side. Spilled rows are not compressed. If a collected side overflows and its unmatched rows are wanted, one thread joins all the buckets.

## Arrays for integer keys

DataFusion finds integer keys in an array if they fill 15% of it. Each partition has only its share of the keys, so from four partitions on a dense key often missed that.
The join now allows down to one key in 32 places, if the pool grants the array. [Everyday queries](everyday-queries.md) has the figures.

## An independent check

321 runs of joins were compared with PostgreSQL 15, on two nodes with 12 MiB for a query. They had every kind, `NOT IN`, residual filters, and keys of integers, texts, floats with NaN and -0,
numerics and intervals. In 40 of them one key outgrew the memory on both sides. Of 29 plans that were sampled, 18 spilled. None of the 272 answers differed, and the other 49 runs got `53200`:

- Most failed in the hash aggregate of an `EXCEPT`, an `INTERSECT` or an unnested `EXISTS`, at about half of the 12 MiB.
- Eleven failed under `silt.distribute = shuffle`, holding up to 348 MiB. The one that was looked at broadcasts its build side, and failed in two runs of three. A broadcast's buffers are the likely
  cause, since the join's own requests would have been refused. That was neither confirmed nor mended.
