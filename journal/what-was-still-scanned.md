# Ranges, maximums and windows that rollups had left to scans

## The problem

With [view matching](view-matching.md), a dashboard was estimated to gain 0.45 ns for each row stored, against an aim of 0.2. By that page's figures, two thirds of it was the filter on amounts, and a
tenth each a window on a second time and a maximum by country. All three have one cause: an exact value as a key, beside other keys, makes nearly a cell for each row.

## A range on another column

Only the last two were built. The sizes are arithmetic, for 400 million orders on nodes that each have 1.8 GiB for rollups.

| option | for | against |
|---|---|---|
| A narrow copy of the week, sorted by platform and amount | It reads a twelfth of the window, and nothing else. | About 1.9 GB on each holder. It needs rollups that are divided by hash, or that lie on disk. |
| An index of positions by value, for each cached block | No rollup is needed for the cut bin. | The comparison is only a quarter of such a scan. The rest is the cost of visiting each block. |
| **Bins, and a scan for the bin that is cut** | Tens of megabytes, whatever the table's size. | That scan still follows the window's rows. |
| **Bins, and a finer rollup for that bin** | Nothing is scanned. | Exact amounts by day and game would be 1 GB here. They stop growing only at many times this size. |

The two are one mechanism, and the one that time already had. A query has a window for each column that it bounds, and a rollup leaves regions around its whole buckets, which go to other rollups or to scans.

- **Bins are any expression that never falls,** and their boundaries are found by evaluating it. A formula for each function would have had to repeat how it rounds, and would not have covered `least(a / 125, 12 + a / 500)`.
- `least(x / 100, 30)` never falls, but it puts a null in bin 30. That was noticed on reading the code again, before any test had run. It makes bins only of a `NOT NULL` column.

## A maximum

| option | verdict |
|---|---|
| Keep the few greatest values of each group, and a mark below them | Not built. A mark never cancels, so a group that has emptied would send its readers to a scan until the next build. |
| Find the top bin from bins, and then scan for it | Not built. It is a scan of the window again. |
| **A rollup of the values past a threshold, checked after it is read** | It is an ordinary rollup with a condition, so upkeep did not change. A group with no such value costs the slices and then a scan. |

## Automatic rollups of a window

| option | verdict |
|---|---|
| Holders drop the cells that have aged | Not built. Cells would then mean different things on different nodes, and in saved copies. |
| Drop a rollup that has grown, and learn it again | Its queries would scan for a minute and a build, which on a small fleet is an outage. |
| **A fixed start, and a successor that is built beside it** | Each window is read once more for each time that it has passed. The reach is in the catalog: a node that worked it out for itself would see it grow with each restart. |

## Measured

**`slope` itself was not run, and by the nearest measurement its aim is missed.** That had one query node, no stream, `model`'s 20,000 players and 400 items, and an optimised build with assertions. The machine had 32 cores
and a load average of 140 to 200. Each tile was asked under each filter with eight sets of values, at 10 and at 40 million orders. The ways ran one after another on one binary, and only the last three times. Summaries of parts had no memory.

| | scans | without the new views | with them |
|---|---|---|---|
| a dashboard's CPU at 10 million, ms | 51 | 32 | 29, 33, 36 |
| at 40 million | 217 | 75 | 61, 72, 66 |
| **ns for each row** | **5.5** | **1.4** | **1.1** |
| of which the filter on amounts, but for the tiles below | 1.32 | 0.65 | 0.38 |
| `refunds` under the other filters | 0.49 | 0.14 | 0.07 |
| `stuck` | 0.15 | 0.11 | 0.14 |
| a day's tiles by player | 0.26 | 0.25 | 0.22 |
| `one_player`, and the tiles of an hour or less | 0.19 | 0.10 | 0.10 |
| all the rest | 3.12 | 0.18 | 0.22 |

The rest is mostly cells, whose number stops growing in a larger table. So do those by player, of which there is nearly one for each row at this size. The scans of cut bins do not.

Three smaller changes were not measured by themselves. A top-k's partitions now pool their best values, after which one `one_player` read 83 of its week's 273 blocks. Both ends of a range are tested in one pass. A maximum over short stretches of cells
takes two passes in place of a sort.

## Wrong guesses

- **A scan for a cut bin was taken to be four or five times quicker than one for the range. It is two to three times.** It took 73 µs a block. A quarter of that was the pass over the amounts, at the memory's speed, and an eighth was fetching the few rows.
  Half was spread over dozens of functions that visit a block. The chooser still assumes four. To reach 0.2 ns the cut bin probably must not visit blocks at all, so the narrow copy is the next thing to build.
- Bins of `updated_at` gained `stuck` nothing that shows through the noise. Its scan already skips most of the week, and the view serves only one filter of four.

## `model`

It has passed only when tiny, and [later failed at its real size](the-model-run.md). Two runs had eight query nodes on six cores of the same machine, and 800 changes a second.

| | 20 million orders, 1.5 GiB a node | 12 million, 4 GiB |
|---|---|---|
| undisturbed | p99 207 ms | the worst of its last 50 s was 216 ms |
| one node killed | **p99 18 s** | the worst was 257 ms |
| all replaced | p99 205 ms, but **11 rollups were built again** | **seven nodes hung** |

A hung node's stack showed a deadlock in warming, which `05004d04` has since mended. The first run's stall began just after the killed node lost its place, so it was probably the same. Its builds may have come from that too, or
from want of memory.

After that mend, an unoptimised build passed with 500,000 orders and one dashboard a second: the three p99s were 380, 171 and 264 ms, and nothing was built again. The run of a cluster elsewhere passed at the `smoke` size, on three nodes.

With the benchmark's 90 s of history, every rollup is saved at every checkpoint. The first run wrote 2.3 GB of them in 153 s.

## Under chaos

In 300 s of `silt chaos`, with 96 faults, 603 random queries were compared with their scans. 593 read a rollup, and none differed.
