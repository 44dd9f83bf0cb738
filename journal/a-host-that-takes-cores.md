# The main job on a host that takes cores

This is one run of `silt bench --size full` on a release build of `fc5563e5`, with seed 4023519271. It was meant to show what the changes since [the last tables](where-the-time-goes.md) had gained.
**It cannot show that, and it does not count.** The VM had 32 Intel cores at 2.8 GHz, and ran nothing else but the sampler. Its host took 3.95 of them on average, against 0.8 the last time.
All 73,460 answers were right, and so were the 232,567,213 rows that were compared at the end. The stream was not held in 12 periods of 120.

## The time, beside the limit

The limits are [counted as before](where-the-time-goes.md#the-time-beside-the-limit).

| | typical | the last, or p99 | the last time | limit |
|---|---|---|---|---|
| The load | | 115 s | 103 s | 26 s |
| A dashboard | 144 ms | 1,421 ms | 51 / 231 | 8 and about 20 ms |
| in the first five minutes, when the host took 3.9 cores | 131 ms | 660 ms | 47 / 191 | |
| in the last five, when it took 0.6 | 91 ms | 291 ms | 65 / 352 | |
| A commit | 23 ms | 2,503 ms | 7 / 40 | 0.7 ms |
| Disk bytes for a change | 458 | | 459 | 260 |
| The nodes' memory | | 37.9 GiB | 41.3 | |

The report gave 27.6 µs of CPU for a change. That is not sound: it is taken in the 35 s after the dashboards end, and we had by then begun to read the history of queries and to compile.

## What the machines did

These are the mean numbers of threads in each state, over the measured 20 minutes. A *slow spell* is a time in which some query of over 100 ms was running.

| threads | computing | in the run queue | on the disk | computing in slow spells | queued in them |
|---|---|---|---|---|---|
| Query nodes: the network and the stream's `COPY`s | 3.54 | 2.85 | 0 | 3.60 | 5.92 |
| Query nodes: scans | 2.46 | 5.51 | 0 | 4.76 | 13.03 |
| Query nodes: planning and small queries | 0.25 | 0.44 | 0 | 0.46 | 1.08 |
| Query nodes: upkeep of summaries | 1.45 | 0.25 | 0 | 1.36 | 0.61 |
| Query nodes: warming and the disk cache | 0.43 | 0.82 | 0.07 | 0.41 | 1.62 |
| Delta nodes: the feed and apply | 3.95 | 2.35 | 0.02 | 3.94 | 5.06 |
| Delta nodes: folds and compactions | 1.47 | 2.78 | 0 | 1.37 | 6.03 |
| Delta nodes: the network | 0.75 | 0.63 | 0 | 0.78 | 1.26 |
| Log nodes | 1.50 | 0.92 | 0.69 | 1.29 | 1.71 |

No node lagged its peers: the query nodes computed on 2.03 to 2.07 cores each, and the delta nodes on 3.07 and 3.11. Loopback carried 509 MB a second.
The disk wrote the same 183 MB a second as before, but was busy for 52% of the time, against 23%.

| a mean wait, in ms | now | the last time |
|---|---|---|
| The log's sync | 3.0 | 1.3 |
| Consensus | 11.6 | 3.6 |
| A commit's round trip to the leader | 16.9 | 4.4 |
| A listing's wait for apply | 6.9 | 2.2 |
| A query node's snapshot | 65.7 | 3.1 |

Query nodes asked for 384 snapshots a second, and ran 80 queries. We did not find what asks for the others, so that last mean may not be a tile's.

## Why the last ones were last

The machine was slower. Here the 240 measured periods of 5 s are grouped by what the host took in each. The waits are medians over the periods, in milliseconds.

| cores taken | periods | dashboard p50 | worst dashboard | acknowledgment p50 | its p99 |
|---|---|---|---|---|---|
| under 1 | 84 | 84 | 179 | 9 | 47 |
| 1 to 2 | 15 | 93 | 213 | 12 | 54 |
| 2 to 4 | 22 | 104 | 237 | 17 | 85 |
| 4 to 6 | 39 | 168 | 354 | 32 | 142 |
| 6 to 8 | 47 | 230 | 475 | 55 | 230 |
| over 8 | 33 | 437 | 856 | 131 | 591 |

Acknowledgments passed 500 ms at p99 in 23 periods. Before each, the host had taken at least 7.6 cores for ten seconds.

**So the loss of a quarter of the cores makes dashboards five times slower, and commits fifteen times.** The nodes compute on 16 of their 24 cores, and the stream's share cannot wait, so little is left.
A core that is taken also stops whichever thread it holds, whatever its priority, and a commit or a tile passes through a dozen threads. We did not separate those two causes.

Even the quiet periods were slower than the last run, at 84 ms against 51. Apply took 3.95 cores for the same stream, against 2.73, which points to slower cores.
**One run cannot rule out that the build is slower,** although [short runs on one machine](earlier-benchmarks.md#8db45afe-against-284fcf47) showed no such loss.

## What stands in the way

The stream's CPU. In the profiles no one function holds it. The largest are the search of key indexes, at 9% of a delta node, and the kernel's wake-ups, at about 7% of a query node.
So the aim of 10 µs for a change needs fewer steps and hand-overs for each transaction, and not a quicker loop.
