# Where the time goes in the main job

This is one run of `silt bench --size full` on a release build of `284fcf47`, with seed 1091823071. That is the benchmark's **stand-in** for the real company: 100 million orders,
and nine nodes as processes on 24 of a VM's 32 Intel cores, with one disk. **It is the first such run that counts.** All 73,316 answers were right, and the stream was held in all 120 periods.
[`sample.py` and `where.py`](../docs/performance.md#where-the-time-goes) made the tables. They ran on the driver's cores, as did a compiler for one minute of the load.

## The time, beside the limit

| | half | 90% | the last, or p99 | limit | how the limit was counted |
|---|---|---|---|---|---|
| The load, by its rows | 57 s | 98 s | 103 s | 26 s | 260 bytes a row to a disk that takes 1 GB a second in bursts. Its CPU would allow 16 s. |
| Warming, by a node's waits for the store | 1 to 3 s | 3 s | 35 to 53 s | | The four nodes waited 745 to 902 times each, and then once in all in the 20 measured minutes. |
| A dashboard | 51 ms | | **231 ms** | 8 and about 20 ms | Bare loops need 180 ms of CPU for one, on the 22.5 cores that an ideal stream leaves. In the slowest 1%, two or three meet. |
| A commit | 7 ms | | 40 ms | 0.7 ms | One sync of 0.3 ms, and four hops of 0.1. |
| CPU for a change | 23 µs | | | 3.8 µs | Prototypes that parse, compress and apply real rows, with an estimate for the rest. |
| Disk bytes for a change | 459 | | | 260 | An estimate: three copies in the log, and few rewrites. |

The limits are estimates, from prototypes that were timed on another host. So a dashboard is at 6 times its limit, and the slowest 1% at 12 times.

## What the machines did

These are the mean numbers of threads in each state, over the measured 20 minutes. A *slow spell* is a time in which some query of over 100 ms was running.

| threads | computing | in the run queue | on the disk | asleep | computing in slow spells | queued in them |
|---|---|---|---|---|---|---|
| Query nodes: the network and the stream's `COPY`s | 3.24 | 0.67 | 0 | 92 | 3.79 | 3.43 |
| Query nodes: scans | 1.72 | 1.80 | 0 | 92 | **7.14** | **11.67** |
| Query nodes: planning and small queries | 0.15 | 0.11 | 0 | 104 | 0.48 | 0.75 |
| Query nodes: upkeep of summaries | 1.15 | 0.03 | 0 | 3 | 1.26 | 0.28 |
| Query nodes: warming, decoding and the disk cache | 0.61 | 0.10 | 0.05 | 177 | 0.82 | 0.85 |
| Delta nodes: the feed and apply | 2.73 | 0.30 | 0.01 | 31 | 2.97 | 1.92 |
| Delta nodes: folds and compactions | 1.21 | 0.27 | 0 | 23 | 1.18 | 2.06 |
| Delta nodes: the network | 0.54 | 0.16 | 0 | 7 | 0.64 | 0.81 |
| Log nodes | 1.19 | 0.22 | 0.61 | 60 | 1.18 | 1.17 |

| nodes | cores each | replies, MB a second each | peak GiB each | allocated at the end, GiB |
|---|---|---|---|---|
| Query | 1.70 to 1.78 | 8 | 6.4 | 3.6 to 3.8 |
| Delta | 2.22 and 2.26 | 17 | 6.9 and 7.0 | 3.6 and 3.8 |
| Log: the leader, and the others | 0.65, and 0.28 | 55, and 0 | 1.1, and 0.7 | 0.3 |

Sending is part of computing here: 506 MB a second went over loopback, and the kernel was 9% of the query nodes' profile, 5% of the delta's and 25% of the log's. The disk wrote 184 MB a second, and was
busy for 23% of the time. The host took 0.8 cores. In the load the nodes used only 9.8 cores, and the disk wrote 475 MB a second and was busy for half of the time. What the load waited for was not measured.

| a wait, in ms | mean | p99 is between | for |
|---|---|---|---|
| A commit, to leave its node | 2.6 | 5 and 10 | the beat of `log.commit_delay` |
| Its round trip to the leader | 4.4 | 10 and 25 | consensus, 3.6, of which the sync is 1.3 |
| A tile's snapshot | 3.1 | 10 and 25 | the leader |
| Its listing of a table | 2.2 | 10 and 25 | apply, to reach that snapshot |
| Its start | 0.3 | 2.5 and 5 | a thread |

A tile of one row takes 17 ms at the median, and the slowest kinds 58 to 67. Planning a day's tile takes 3 to 5 ms.

## Why the last ones were last

No node was slower than its peers, none failed, and nothing waited for the store. We took the 59 slowest groups of statements in `silt.query_history` that began together, as the slowest 1% of the dashboards.

| of those 59 | |
|---|---|
| 40 | had no idle cores. Three or more dashboards, or one and the minute's burst, shared the 8 or so cores that other work left to scans. |
| 19 | were `top_players` over a day, with cores idle. It runs on at most two threads of each node, and takes 45 to 100 ms even alone. It was the slowest tile in 37. |
| 17 | came within 0.6 s of a burst. |
| 8 | came while the host was taking over two cores. |
| **48** | **came in the last 200 s.** |

**So the run drifts.** Its first five minutes had a p50 / p99 of 47 / 191 ms, and its last five 65 / 352. Two things grew together, and one run cannot tell them apart.

- Queries corrected 3.5 million rows of summaries a second for most of the run, and 11 million at its end.
- From second 900 each query node was at [the mark where it returns freed memory](padding-and-pages.md), with 2.3 GiB that held nothing. The kernel's time grew from 1.4 cores to 2.35.

**What follows.** On average half of the cores are idle, but not when it matters, so each machine needs less to do. The stream takes 9 cores at all times, and every one that it gives up goes to the
slowest dashboards. A day's tile also reads 13.1 million stored rows for about 6 million live ones, which is the price of compacting seldom.

## Past its limits

These are single runs of the same build on an idle VM with 32 AMD EPYC cores, by `silt bench --size quick --warm-up 20 --measure 60`. One answer in four was replayed, and was right.

| with | seed | dashboard p50 / p99 | acknowledgment p50 / p99 | nodes' cores | disk, MB a second | verdict |
|---|---|---|---|---|---|---|
| `--run headroom` | 1172897243 | 78 / 363 | 9 / 51 | 10.4 of 16 | 163 | Misses 150 ms. |
| the same | 1928558605 | 58 / 160 | 8 / 31 | 9.0 of 16 | 154 | Misses it. |
| `--rate 1000000` | 2203391857 | 168 / 579 | 50 / 1,618 | 19.0 | 397 | Does not count. |
| the same | 1471087873 | 98 / 303 | 21 / 980 | 17.3 | 410 | Does not count. |
| `--rate 500000 --random-keys` | 1163438357 | 91 / 1,065 | 14 / 639 | 15.9 | 362 | Does not count. `one_order` is the slowest tile. |
| `--rate 2000000 --dashboards 0 --orders 20000000`, with the store in memory | 269535521 | | 12,913 / never | 13.1 | 437 | It took 1.29 million a second. |

- With 16 cores, scans were queued for about twice as long as they ran, and the network's threads for as long. A snapshot then took 4 to 7 ms.
- At a million, each busy pool was queued for over half as long as it ran, except for the summaries'. The disk was also near [what it can sustain](write-stalls.md#writing-less-and-later), and the log's mean sync was 3 to 4 ms.
  The log slowed no write. We did not separate the two causes.
- At two million the cores were not full. The log held back 43,737 writes because apply was behind, and slowed 13,655 because a budget was near.

## On many machines

[A billion orders again](a-billion-orders-again.md#where-the-time-went) has the same tables for 8 to 200 query nodes on machines of their own.
