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
