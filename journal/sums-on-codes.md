# Sums straight from the codes

## The problem

[The first version](inside-the-scan.md) chose rows and numbered groups on codes, and left the rest to DataFusion. At five
dashboards a second its scans took 6.3 cores, and we wanted two. It widened every argument into Arrow, evaluated and hashed
its keys again for every block, and did nothing for a million players: `top_players` and `buyers` over a day each cost
about a second of CPU, and set the tail.

**The measure.** On an 8-core VM we loaded 50 million orders, ran 200,000 changes a second for 100 s, and turned folding off,
which leaves the stream's dead rows and chunks. Four query nodes then ran each tile under each of the four kinds of filter, one
at a time, with reuse off. The figure is their CPU, the median of three, weighted by the dashboards' mix. It includes each
query's fixed cost. Every run gave the same answers. The VM's own speed drifted by 15%, so old and new took turns.

The nodes were pinned to two cores. On eight, the first comparison showed **no gain at all** (2.65 cores, then 2.67, though
across a restart). Eight threads there share 36 GB/s of memory, and a stalled core counts as a busy one.

## What we chose

| question | chosen | instead of | because |
|---|---|---|---|
| Overflow | Bounds on every step of the arithmetic, from the block's least and greatest. Otherwise DataFusion takes the block. | Checks for each row, or 128-bit cells | No error is ever ours to raise, so no rule is written twice. That was the objection to our own arithmetic. |
| Groups | One array for a whole partition, whose digits mean the same in every block | An array for each block, merged after it | Merging 360 markets for each block would, we estimate, cost about as much as a filtered block. And a million players are then the same code. Not built. |
| When an array pays | Each row seen buys 16 slots | The planner's guess | It needs no statistics, and keys that keep outgrowing their array cannot thrash. |
| `count(DISTINCT integer)` | A logical rewrite: a group is 64 values, and has a bit for each | An accumulator with a bitmap for each group | The groups spill and shuffle like any. Six platforms of a million players are 94,000 rows from a node. Not built. |
| A join's small side | Laid out by key, afresh for each query | An index from key to row; or a cache | One miss for each probe, not two. `players` changes between any two queries. |
| The last step of many groups | An array, which hands over to DataFusion if keys spread or memory runs out | Its hash table | That was over a quarter of `top_players`. Partial groups arrive in key order, so the array is walked. |

## What it gave

Cores at five dashboards a second, at half the benchmark's size. Other work landed between the two steps, and the table was
loaded again, so compare only within a row.

| step | before | after |
|---|---|---|
| Kernels, arrays, bitmaps, joins by key (`a6fc2a4`) | 3.02, 2.90, 3.09 | 2.36, 2.24, 2.34 |
| The final array, fewer partitions, fetching ahead, AVX2, fewer yields (`0187b43`, `f487229`) | 1.65, 1.49, 2.00 | 1.47, 1.27, 1.39 |

Single tiles with no filter, in ms of CPU, the best and worst of three:

| tile | first step, before | after | second step, before | after |
|---|---|---|---|---|
| `totals`, all | 278–322 | 163–196 | 141–179 | 97–114 |
| `by_market`, a week | 219–239 | 141–176 | 117–162 | 107–149 |
| `by_tier`, a day | 221–251 | 90–146 | 57–92 | 57–89 |
| `buyers`, a day | 678–1,160 | 137–207 | 144–231 | 77–103 |
| `top_players`, a day | 709–829 | 687–835 | 691–907 | 271–345 |
| The 50 largest amounts of all | | | 498–583 | 75–80 |

At full size, one run with the first step alone, on a machine that was also compiling, had scans at 2.7 cores against 6.3.
That run had other changes too. **Two cores has not been shown.**

Under the stream the second step shortened the tail, and hardly moved the CPU. These are alternating runs with everything on one
crowded 8-core VM, and every answer was right (`silt bench --size quick --reuse off --seed 71 --orders 25000000 --rate 100000
--sources 200 --tables 500 --dashboards 10 --warm-up 15 --measure 45`, and seeds 72 and 73):

| | before | after |
|---|---|---|
| Dashboard p50, ms | 149, 270, 184 | 151, 190, 162 |
| Dashboard p99, ms | 2,094, 1,848, 1,074 | 929, 1,011, 1,046 |
| Query nodes, cores | 2.83, 3.07, 2.91 | 2.72, 2.77, 2.72 |

## Wrong guesses

**We thought that arithmetic was the cost. It is the wait for memory.** A total over 57 million rows with one in twenty passing
took two thirds as long as with all of them. A loop over 512 MB, in ns for each row of two 4-byte columns, on a busy Xeon:

| | 85% pass | 20% | 5% |
|---|---|---|---|
| List the rows, then gather each column | 1.35 | 0.95 | 0.56 |
| **and fetch 2 KB ahead** | **1.00** | **0.80** | **0.59** |
| fetch ahead past the second cache | 1.43 | 1.10 | 0.74 |
| fetch while listing the rows | 1.28 | 0.74 | 0.52 |
| both columns in one loop | 0.82 | 0.71 | 0.55 |
| no list: every row, masked | 0.67 | 0.65 | 0.66 |

So there is only one path, a list of rows. The masked loop wins only for totals with no filter and no groups, which we put at 0.02 of a
core on the benchmark. The design's spare group for dead rows was not built. With groups, counting in the same loop as the first
sum, and not fetching one-byte codes ahead, took 2.1 ns to 1.7, and was kept.

**We had found AVX2 slower.** That trial gathered the comparisons' bits with a multiplication. In ns a row, from cold memory:

| codes | multiplication | SSE2's sign mask | the same with AVX2 |
|---|---|---|---|
| 1 byte, a range | 0.116 | 0.070 | 0.041 |
| 1 byte, among four | 0.138 | 0.107 | 0.055 |
| 4 bytes | 0.385 | 0.353 | 0.313 |
| 8 bytes | 0.785 | 0.781 | 0.623 |

Testing codes had become 0.6 of the 2.7 cores, so the dispatcher is back. The form for other processors is tested on x86 only.

**The array alone did nothing for `top_players`.** Each of many partitions had an array, met most players once, and passed on
nearly every row. A partition now gets 512 rows for each expected group, up to 8 million. **That has a price.** With idle cores
and a filter, the tile waits longer, since one thread on each node does what several did: 28 to 40 ms for one platform, against 16 to 18.
Its CPU under a filter is no better either, and up to half worse: an array of a million slots is dear for 200,000 rows.

## The test

The randomised test against `SET silt.fuse = off` gained values at both ends of `BIGINT`, decimals, UUIDs, and words that come and
go from block to block. An overflow counts as an answer. It found no wrong answer, so we planted twelve bugs. It caught eleven.
The twelfth let a cell overflow across two blocks, which no data reached; it has a case of its own now, and is caught.

## Left

- `top_players` with no filter is still the heaviest tile. A fifth of it is the kernel zeroing fresh pages, and a tenth is copying.
  Its partial groups are 24 bytes each, and all but twenty are sent in vain.
- `by_tier` spends about a third of its time laying out a million players on every node.
- Floats, `CASE`, division and text that has no dictionary use DataFusion's code, as before.
- One amount in ten thousand is over 65,535, which makes that column four bytes wide. Codes with exceptions would halve it.
