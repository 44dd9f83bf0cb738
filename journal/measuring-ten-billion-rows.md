# Tools for measuring ten billion rows

## The problem

Four things misled or were lacking.

- A dashboard's CPU included the stream's, which takes 10 of the headline's 24 cores. Disk bytes were not reported at all.
- `slope` took its baseline ten seconds after the preload, while the delta nodes were still compacting. In one run the query nodes gained 1.17 ns a row, and the other roles "lost" 0.71.
- `model` ran on a fresh table with few dead rows, which hid that every query node kept every tombstone.
- Ten billion rows would take 2.3 hours through the log, by estimate.

## The stream's share

| option | |
|---|---|
| Counters in the nodes for the stream's CPU | The engine would be grading itself, and network threads serve both. |
| Fit CPU to the dashboards of each second | Folds come in bursts that are larger than the signal, and work that dashboards share would go to the constant. |
| The stream alone before the analysts | It changes the warm-up that the definition fixes. The table is at its smallest, and no node is yet warming anything. |
| **The stream alone after the measured time** | It adds 35 s, and touches nothing that is measured. |

Only the last was built. Nodes go on warming for 90 s after the last query, so the upkeep of caches and rollups counts as the stream's. `slope` charges it to the dashboards instead, because its
baseline comes first. The sample is 30 s at the table's largest size, so a compaction that falls in it or misses it moves both figures.

## Ageing

The first guess was that dead rows gather in the last week, where orders change. A model of the compaction rules over 17 days of the real stream, with 43,520 files, says otherwise. It has 16.4 billion dead rows among 121 billion:

| age in days | under 1 | 1 to 4 | 4 to 8 | 8 to 12 | 12 to 17 |
|---|---|---|---|---|---|
| dead rows for each live one | 0.13 to 0.18 | 0.13 to 0.20 | 0.14 to 0.19 | 0.12 to 0.15 | 0.15 to 0.18 |

Young files lose rows quickly and are compacted soon, and old ones keep what they had at their last compaction. So `model` draws the rows to kill evenly from all of history.

| how to kill them | |
|---|---|
| Play the stream faster | It takes days of business time to reach a steady share, and each order is written five times. |
| `UPDATE … SET tag = tag` | Its scans would make every column hot, and so enlarge the working set. |
| **Send the preload's rows again** | A sixth of the table goes through the log. No answer changes, so the replay needs nothing new. |

The new copies form files that overlap the old in time, which compaction may merge. So it repeats until the share holds with no job left. A tablet of under 32 MiB cannot be aged at all, since it is merged into one file whenever its delta is empty.

## The bulk load

The objects are the text that `COPY FROM STDIN` would have had, compressed. Parquet would be smaller and quicker to read, but needs a second rendering of each column, and the checker relies on there being one.
The bucket is the emulator's, since `COPY` reads only from the nodes' own endpoint.

## Tried so far

Only at the size `smoke`, with an unoptimised build on a busy machine, so none of the figures is a result. `model` with a bulk load of 20,000 orders was aged to 15.5% dead, and every replayed answer was
right through the kill and the replacement. That needed files of 64 KiB. With 4 million orders and the default settings, a round left 15.5% dead in four tablets of 28 MB, and compaction removed them all; that run was stopped. `slope` settled in its first two periods. At that size it printed −157 ns a row and so "passed", which is why a negative part now fails the run.
The settling rule, and ageing against the compaction of full files, are still to be tried at the real sizes.
