# Scans at the speed of memory

**The problem.** With reuse off, a dashboard's tiles spend most of their CPU in the loops of [block totals](block-totals.md). One core of the
test machine reads about 12 GB/s, whatever it is told to prefetch. At that rate the sums by status took three times as long as their bytes
need. And two columns had more bytes than their values need: amounts took four a row because of a few large ones, and the times
in a chunk took eight, because a chunk is in no order.

## How it was measured

The machine ran 70 to 130 threads on 32 cores, so only CPU time is compared. The loops were compiled from the product's sources into a small
program, and run over 900 blocks that were not in the processor's caches. Each figure is nanoseconds for each row of a block, the best and
the worst of three alternating runs. Each column adds one change to the one before it.

| tile, and the share of rows wanted | before | AVX-512 packing | masked sums | two-byte amounts | a plain loop in C, with no filter |
|---|---|---|---|---|---|
| totals, 80% | 1.38–1.44 | 1.20–1.38 | 0.94–0.98 | 0.69–0.74 | 0.66 |
| by status, 80% | 1.79–1.92 | 1.73–1.84 | 0.57–0.60 | 0.33–0.38 | 0.37 |
| top games, 80% | 1.89–2.25 | 1.83–1.90 | 1.78–1.92 | 1.55–1.71 | 1.74 |
| by market, 80% | 2.94–3.09 | 2.29–2.66 | 2.42–2.73 | 2.19–2.53 | 2.12 |
| totals, 10% | 1.14–1.27 | 1.07–1.15 | 0.93–1.01 | 0.71–0.74 | |
| by status, 10% | 0.90–1.04 | 0.78–0.83 | 0.55–0.64 | 0.33–0.35 | |
| top games, 10% | 0.94–1.04 | 0.84–0.92 | 0.85–0.88 | 0.64–0.66 | |
| by market, 10% | 1.64–1.75 | 1.31–1.44 | 1.35 | 1.05–1.13 | |

Masked sums do not apply to the last two tiles, whose figures in that column show the noise.

Whole dashboards over 12 million orders at rest, with reuse off, took 137 ms of CPU before and 87 after, as a mean over four kinds of filter, and gave the same answers.
That is one run of each, in the development profile, whose assertions flatter the gain. It was before the changes to filters and to many groups.

## Few groups: add under a mask

Packing the wanted codes and then adding each to its cell makes one store for each row, and with few cells those stores wait for each other.
With up to eight cells it is cheaper to move nothing, and add the whole column once under each cell's mask. The column is read from memory once either way.
It needs AVX-512. Other processors keep the packed loops.

## Narrower amounts

| option | verdict |
|---|---|
| A new form of vector: narrow codes and a list of exceptions | It would also save memory and disk. Not built: every reader of a vector's codes would have to know of it, and files would change. |
| **A two-byte sketch beside the wide codes, made when a block enters the cache** | Chosen. Only ranges and aggregates know of it. A block is split in two, the outliers and the rest, and both go through the same loops as before. It costs two more bytes a row of cache, for such columns only. |

The same form gives a chunk's times a coarse sketch, so that a range reads a quarter of the bytes. That was not timed alone.

A file's pages of text are cut by `Vector::size_bytes`, which counted the size of the struct. A new field would so have changed the bytes of a file that is
made again. That size is now a constant.

## Filters

Comparing straight into a mask register, against AVX2's compare and move: a range of one-byte codes went from 0.132–0.143 to 0.107–0.113, and of
two-byte codes from 0.251–0.276 to 0.218–0.237. Both are then at the speed of memory. A list of two-byte codes that are in the processor's cache went from
0.165–0.198 to 0.061–0.082.

## Many groups

With a million groups, a list of the wanted rows was made, and each column gathered by it. Packing the columns instead took 5.0–6.8 against 9.0–9.3, with 70% of
the rows wanted. With 12% it gained nothing, 2.0–2.2 against 1.7–2.6, so sparse blocks keep the list. These two figures are from copies of the loops.
Without its prefetch of the totals, the packed loop took 10.1.

## Planted faults

The random unit tests caught each of these: wide masked sums that wrap, a sketch's lower edge taken as certain, a negated list of codes taken as plain, a
seventeenth packed code that is lost, and two vectors that extend into the same room. The cluster test `outliers_and_the_edges_of_ranges…` caught an outlier that is left
clipped, and packed values that are off by one. The older `random_queries_agree…` missed the last of these.

## What failed

- **Prefetching.** No hint, distance or number of streams beat the hardware. The non-temporal hint halved the rate. Huge pages changed nothing.
- **Loading eight places before storing to any.** Alone, the loop went from 0.97 to 0.67. In the product it gained nothing: 1.68–1.95 against 1.73–1.84 by status.
- **The guess that resolving blocks is half of a scan.** In this profile, all that is done once for each block came to about 8%. So blocks are still resolved in
  each query. Only those that are in memory now skip the asynchronous load.

## What is left

- A tile of top players still pays for each group: making its keys, and merging the partitions.
- A query's fixed cost is about 3 ms on the query threads, and its profile is flat. The largest item is DataFusion's `FilterExec::compute_properties`, at 5%.
