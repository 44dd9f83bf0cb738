# A new sort key, and rows that expire

## The problem

A trial as a new user found that a mirror is stuck with its primary key's order, that copying a table to another order needs its writers paused, and that a table which gains billions of rows a day can lose none.

## Which files are in the old order

| option | why, or why not |
|---|---|
| The schema notes the next job's number, and older files are unsorted | It needs nothing in each file. But a clone numbers its files anew, and so would call them sorted. A table that is copied into a younger cluster would sort its files for ever. |
| **Each file notes its sort key** | It holds through clones, restores and a change back. It costs a few bytes a file. Older files note none, so the schema says whether its order was ever changed. |

The merge already let out every row of a run that is not sorted, but its output was then not sorted either. Such a file now goes in a block at a time, as chunks do. So any job sorts what it takes, whatever its reason,
and a file's label is always true. The slices of 256 MiB overlap, and the usual rule merges them.

A tablet sorts old files only when its other files need no compaction. The other way round, small files would pile up for the hours that a large table takes.

## How rows expire

| option | why, or why not |
|---|---|
| Queries hide old rows, and compactions drop them | Each query would judge by its own clock, and every rollup would have to. |
| Retire whole files at one LSN, and delete only the rows of the files that the range cuts | Its cost follows the files, which is the aim. **It is not built.** See below. |
| **Ordinary deletes, in small commits** | Racing updates, rollups, versions and history need nothing new. Its cost follows the rows. |

A commit has half of `txn.max_read_set_keys` rows. Past that limit a read set names its whole table, and a conflict would lock all of its writers.
Each commit relies on the table's definition, so a `RESET (ttl)` that has returned is never followed by a delete.

What retiring whole files would need, by reading: a new step in the log, since a swap neither spans tablets nor counts as deaths. Open jobs on those files must be aborted. The log finds conflicts by keys, and would have none,
so every open update of the table would have to start over, or could bring a row back. A true count needs the delta's answer at the commit. And a rollup must still read the rows to subtract them, unless it drops whole hours.

## Which clock

The leader's wall clock in the log never goes back, so one wrong leader would spoil it for good. Log nodes therefore tell their clocks in their heartbeats, and the median counts.
A jump of all of them is found against the steady clock. A limit on each step alone would let a fast clock run away, and a fixed offset would be used up by years of elections. So a ceiling rises
at 1.01 times the steady clock, and is never more than ten minutes ahead. An outage looks just like a jump, and holds expiry too.

At first the watch ended with the last `ttl`, so that such a cluster could be idle again. [An audit](audit-rounds.md) then dropped the table, moved the clocks and undropped it, and its young rows expired.
To count dropped tables would still miss a `RESET` and a `SET`, so the watch now goes on. That costs an entry a minute, and the checkpoints that follow from it. Nothing proposes the log's `Rest` any more.
Clocks that are wrong before the first `ttl` are still believed, since there is no earlier reading to hold them to.

## What they cost

`tests/bugs/writes/old_table_timing.py` ran three times at each size, with a release build of `fc5563e5`. All nodes shared four cores, the store was a local folder, and **the machine's load average was between 100 and 340.**
So times and waits are upper bounds. A writer updated skewed keys, and a reader summed one tenant's last week. The rows were right each time.
A step's costs are those of all nodes until the store is calm again, less what the two clients cost alone.

| 20 million rows | seconds | µs of CPU for a row | bytes read for a row | bytes written for a row | store calls for a million | writer's longest wait, ms | reader's |
|---|---|---|---|---|---|---|---|
| 5 million expire by the sort key | 42, 24, 22 | 6.1, 4.1, 3.5 | –, 52, – | 15, 12, 9 | –, 91, – | 655, 103, 84 | 504, 213, 169 |
| 15 million are sorted anew | 41, 39, 37 | 2.1, 1.3, 1.5 | –, 66, 66 | 22, 22, 22 | –, 79, 59 | 711, 239, 253 | 387, 271, 213 |
| 5 million expire by another column | 40, 35, 23 | 4.9, 6.0, 5.7 | –, 112, 39 | 16, 24, 12 | –, 128, 116 | 185, 179, 242 | 242, 352, 264 |
| the clients alone | | | | | | 418, 88, 110 | 423, 99, 165 |

| 100,000 rows | seconds | bytes read for a row | bytes written for a row | store calls in all | writer's longest wait, ms | reader's |
|---|---|---|---|---|---|---|
| 25,000 expire by the sort key | 1.1, 1.1, 0.9 | 82, 82, 83 | 3, 4, 4 | 45, 47, 24 | 107, 70, 46 | 97, 52, 21 |
| 75,000 are sorted anew | 1.5, 1.0, 0.9 | 49, 48, 48 | 22, 22, 22 | 19, 21, 45 | 386, 66, 20 | 124, 31, 19 |
| 25,000 expire by another column | 1.2, 1.6, 1.0 | 71, –, – | 4, –, – | – | 120, 35, 25 | 141, 31, 17 |

A dash stands where the store was still being read while the clients were measured alone, so that too much was subtracted. The first run waited only for compactions. Waiting for reads as well helped, but not always.
The small table's steps each took under a second of CPU, which is within the clients' own noise.

**The worst gap is that expiry's cost follows the rows.** A quarter of the table that fills whole files costs about as much CPU as sorting all the rest anew, where retiring those files would cost almost nothing. That needs [a new step in the log](#how-rows-expire), so it is not fixed.
We had expected expiry by another column to be far worse, since each commit searches anew. At this size the two differ by less than a factor of two. It may still matter for billions of rows, which were not tried.
