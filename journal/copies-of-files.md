# Copies of files on the query nodes' disks

## The problem

Three of the benchmark's five dashboards have a tile that reads one random order, or one of 2,000 small tables. Both waited for
the store, whose reads take 50 ms at the median and over 110 ms at p99. A look-up makes about ten at once, and waits for the
slowest. So no gain in the scans could have brought the dashboards' p99 much under 150 ms.

The heat map is no help. Each small table is read once in a quarter of an hour, and each page of `orders` far less often.

## The options

Only the last was built.

| option | against it |
|---|---|
| Warm every small table in some node's memory, and send the query there | It does nothing for look-ups. Each table would be followed in the delta, and decoded whether or not it is read. |
| Put every column of every block into the disk cache, as vectors | Every new file would be decoded whole, and a look-up would read whole blocks of 5 MB. |
| Put pieces of files into the same disk cache | It is reclaimed oldest first. Short-lived files from folds would push out the old ones, which have most of the rows. |
| Have delta nodes keep the files that they write | Their disks are for the delta, and their number does not grow with the readers. |
| **A folder of whole files, with a plan of which to keep** | Chosen. One mechanism serves both kinds of read, and copying decodes nothing. |

A copy has no checksum, because every footer, column and page of a file has one already. A read that fails those is made again
from the store. There is one copy in each replica group, so a node's death sends its share of these reads back to the store until
the rosters change.

Copying waits for a sign that it is wanted: more small tables scanned than memory is given to, or four look-ups that missed. Without
that, a cluster that only scans would read every new file whole, for nothing.

## What it gave

These are single runs of `silt bench --size quick --orders 20000000 --rate 80000 --sources 160 --reuse off --warm-up 20 --measure 30`, on nine
cores that other work shared. The second also has the changes to [sums](block-totals.md), [fixed costs](fixed-costs.md) and the write path.

| p50 / worst, ms | before | after |
|---|---|---|
| `one_order` | 122 / 212 | 27 / 58 |
| `small_table` | 84 / 213 | 23 / 66 |
| An hour's `totals`, which never read the store | 46 / 291 | 39 / 165 |

Its 2,586 queries waited for the store once. The cost is one more copy of the files on disk, and reading every new file whole. Copying
begins only with the first dashboards. In another run, with eight small files copied at once where there are now 32, it was complete 26 s later.

At full size on a quiet machine, with all nodes on one disk, the medians of those two tiles were 21 and 23 ms. But acknowledgments took 259 ms
at p99, and in a second run all writes stalled for 7 s. The copies are a suspect, which was not confirmed. Four nodes could each write 256 MiB a second,
with a sync for every 4 MiB, and removed large files at once. They now write at most 96 MiB a second, only start the write-back, and shrink
one file at a time in steps. That [was not enough](write-stalls.md#against-the-release).

## The side of a join

`by_tier` joins a day of orders to a million players. The planner took a filter to leave a quarter of its rows, so with under four
million orders in the window it hashed the orders on the coordinator. But a join that is built on a small table's integer key needs
no hashing, runs inside the scan on every node, and keeps its table for the next query. So that side is now chosen unless it has 64
times the rows of the other. A table with long values or over six columns in the scan gets no such favour, since its layout might not fit in memory.

We did not stop shrinking the estimate by a filter that has already pruned the scan. That would only have moved the cliff, from four million rows to one.

Our first version changed nothing for the benchmark, though its test passed. A generic plan has volatile functions in place of its values,
and those made its filters look as if they could not run inside a scan. The test now covers both kinds of plan.

With 20 million orders at rest, an unfiltered `by_tier` went from 177 ms of CPU to 23 by that fix alone.
