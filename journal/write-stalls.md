# What the full size showed that small runs had not

**The problem.** Shared snapshots, lasting streams, copies of files, rollups and folds in steps were each timed with about ten million orders, on a machine whose load
was several times its cores. Waits meant little there. These runs are of a release build of `ab2537f8`, on an idle machine with 32 AMD EPYC cores. Waits are in milliseconds.

**The stream alone,** with `silt bench --size quick --orders 3000000 --dashboards 0 --warm-up 5 --measure 15`, in three alternating rounds. Other tenants of the host disturbed the first round.

| `log.commit_delay` | acknowledgment p50 / p99 | the log's cores | all nodes' cores |
|---|---|---|---|
| 4 ms | 25 / 463, 15 / 32, 17 / 38 | 1.8, 1.4, 1.6 | 7.2, 5.1, 5.6 |
| 1 ms | 14 / 26, 11 / 37, 14 / 42 | 2.2, 2.2, 2.4 | 6.5, 6.2, 7.0 |
| none | 13 / 26, 11 / 24, 13 / 38 | 2.3, 2.3, 2.4 | 6.9, 6.4, 6.9 |

So the delay is only 4 ms of an acknowledgment, and saves over a core. The guess that it had become most of the wait was wrong.

**With dashboards,** once each, with `--size quick --warm-up 50 --measure 50`. Every answer was right.

| run | seed | dashboard p50 / p99 | acknowledgment p50 / p99 / worst | cores: query, delta, log | GiB | counts |
|---|---|---|---|---|---|---|
| default | 791198260 | 69 / 219 | 21 / 259 / 606 | 5.4, 3.8, 1.6 | 33.1 | yes |
| a delay of 1 ms | 2634449583 | 85 / **6,305** | 20 / **6,206** / 7,048 | 7.0, 4.8, 2.1 | 38.6 | **no** |
| `--run viewers --views`, for 30 + 30 s | 98389151 | 115 / 407 | 38 / **1,079** / 1,468 | 14.4, 3.5, 1.6 | 34.7 | **no** |

- The median acknowledgment had halved, but its tail was worse than the release's in all three.
- In the second run Silt had made rollups of its own, and the query and delta nodes took 2.5 more cores for no gain. While writes stalled, five kinds of tile stalled with them, and the others took at most 483 ms.
  Readers of rollups waited 1.2 s on average.
- The 10,000 viewers had a p50 of 87 and a p99 of 541. A reader waited 65 ms on average for its rollup to reach its snapshot. The three views were built in 3.7 s, and took 218 MB.

**A scare that did not repeat.** One comparison had shown the p99 of an hour's tiles a quarter longer than the release's, and the load 7 to 11% slower. Three more alternating runs of `0ea95f3a`
and `c04aac33`, which precedes the changes above, gave 341, 204 and 205 against 176, 140 and 166, and 830, 894 and 890 thousand rows a second against 831, 855 and 881.
The release's own dashboard p99 was 476, 546 and 203 there. A p99 of 250 dashboards is its third worst, and says little by itself.

## Writes stall when the disk is saturated

The suspects were the disk, the log's backpressure and automatic rollups. These are one run each of a release build of `d7242b36`, on such a machine, with
`silt bench --size quick --warm-up 50 --measure 50 --compare-one-in 50 --check-one-in 10`. All nodes and the store's emulator share one disk. The 1,198 answers that were replayed were right.

| setting | seed | dashboard p50 / p99 | acknowledgment p50 / p99 / worst | its p99 in the worst 5 s, warm-up included | cores: query, delta, log | GiB | load, rows a second | the log's mean sync, and consensus | counts |
|---|---|---|---|---|---|---|---|---|---|
| default | 2767277482 | 80 / 246 | 26 / **1,615** / 2,256 | **14,750** | 5.4, 3.4, 1.4 | 32.6 | 653,000 | 4.0, 18.0 | **no** |
| `cache.copy_bytes=0` | 1247058634 | 84 / 308 | 20 / **511** / 862 | 1,953 | 5.4, 3.5, 1.6 | 31.3 | 614,000 | 2.1, 7.5 | **no** |
| `engine.auto_rollup_ratio=0` | 3370587177 | 59 / 145 | 19 / 87 / 537 | **13,641** | 5.0, 3.2, 1.5 | 31.1 | 595,000 | 2.0, 6.5 | yes |

A script read `/proc/diskstats` beside each run, and appended and synced 4 KB to a file of its own five times a second. This is the first run, with every other period of 5 s:

| the period ends at, s | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 | 100 |
|---|---|---|---|---|---|---|---|---|---|---|
| acknowledgment p99 | 43 | 2,067 | 9,155 | 14,750 | 2,914 | 1,419 | 1,010 | 39 | 39 | 61 |
| MB written | 2,221 | 3,475 | 2,363 | 3,653 | 2,975 | 1,433 | 2,406 | 1,760 | 1,244 | 3,159 |
| the disk was busy, % | 40 | 87 | 99 | 95 | 76 | 76 | 81 | 28 | 25 | 52 |
| the script's worst sync | 2 | 646 | 703 | 1,204 | 467 | 167 | 502 | 3 | 2 | 13 |

- **It is the disk.** In all three runs, a program that is no part of Silt waited for its syncs when writers did. In the longest stalls the disk wrote about 480 MB a second. A run writes about 180 GB, load included.
- It is not backpressure: in the measured time the log slowed, throttled and refused no write.
- It is not rollups. The third run had none, and stalled for half a minute. It counts only because that fell in its warm-up.
- Copies of files may lengthen a stall, since the run without them had none over 15 s. But it had three, and one run each proves little. In the measured 50 s the log wrote 7.2 to 7.4 GB,
  the disk cache 2.2 to 3.2, and copies 2.3 to 2.5, of the disk's 19 or 20.
- The only warnings were of one to seven folds and compactions that failed.

## Against the release

`e777d7eb` writes and removes copies more gently. **That did not end the stalls.** `2d610954` has it, and failed rule 2 in each of three runs that alternated with the release's, of `quick` for 40 + 50 s.

| in order | seed | counts | dashboard p50 / p99 | p99 of an hour's tiles | acknowledgment p50 / p99 | query CPU for a dashboard, ms | cores: query, delta, log | GiB | load, rows a second | checkpoint after it, s | store, dollars an hour |
|---|---|---|---|---|---|---|---|---|---|---|---|
| old | 563534979 | yes | 86 / 193 | 105 | 42 / 92 | 1,082 | 5.9, 3.1, 2.2 | 30.3 | 1,034,000 | 21.3 | 0.485 |
| new | 3675975754 | **no** | 71 / **402** | 226 | 19 / **2,281** | 1,117 | 5.8, 3.7, 1.6 | 30.6 | 634,000 | 15.3 | 0.544 |
| old | 1812474118 | yes | 82 / 226 | 112 | 42 / 119 | 1,062 | 5.6, 2.9, 2.1 | 29.2 | 1,167,000 | 18.3 | 0.426 |
| new | 3899754638 | **no** | 61 / **196** | 131 | 21 / **1,037** | 989 | 4.9, 3.3, 1.5 | 31.8 | 715,000 | 16.0 | 0.629 |
| old | 1544843745 | yes | 86 / 184 | 114 | 44 / 97 | 1,127 | 5.8, 3.3, 2.2 | 30.7 | 1,132,000 | 13.2 | 0.578 |
| new | 675022613 | **no** | 64 / **154** | 125 | 21 / **763** | 1,075 | 4.9, 3.2, 1.4 | 31.7 | 723,000 | 15.8 | 0.595 |

The same script ran beside all six, and also read `write_bytes` in each node's `/proc/PID/io`.

| | `0ea95f3a` | `2d610954` |
|---|---|---|
| acknowledgment p99 in the worst 5 s, warm-up included | 210, 179, 127 | 9,545, 2,325, 854 |
| the script's worst sync | 11, 26, 29 | 1,258, 1,333, 429 |
| the disk's busiest 5 s, % | 32, 47, 36 | 99, 94, 90 |
| GB written to the disk in the whole run | 122, 117, 116 | 208, 189, 191 |
| GB written by query nodes from the stream's 5th second to its 90th | 0, 0, 0 | 20, 21, 20 |
| the same before that, mostly in the load | 8, 8, 8 | 19, 15, 16 |
| GB written by delta nodes before that | 30, 30, 25 | 43, 41, 34 |

The query nodes wrote 15 to 16 GB by the 45th second, at up to 580 MB a second, and each run's first stall began in that burst. It is probably the first copies of files, though the counter does not tell them from the disk cache.
Some stalls came later, at only 250 to 400 MB a second, so the disk may also slow down after a burst. The log slowed, throttled and refused no write in the measured time.
The log nodes' own counter exceeded the whole disk's, so it is left out, and the other nodes' are upper bounds.

The load was as slow without copies, and without automatic rollups.

## Writing less, and later

The disk takes about 1 GB a second for a while, and then about 450 MB. The stream wrote 145 MB a second to the logs, 120 to the emulator, 58 to the disk cache and 46 to copies, so any burst was too much.
These are single runs at full size, in order, of optimised `dev` builds on a machine that also ran compilers.

| change | load, rows a second | acknowledgment p99 in the worst 5 s, from the 25th second | what the disk showed |
|---|---|---|---|
| Unsynced writes wait 20 s, and are then sent by one thread that rests in proportion to the disk's wait (`a9a3bf15`) | 1,050,000 | 20,238 | Saturated for half a minute. Delay alone does not lessen what lasts. |
| The emulator no longer syncs an upload's parts, which it copies and deletes within seconds. The disk cache is saved at 6 MB a second, oldest first. These two were not run apart. | 1,173,000 | 3,937 | Never saturated. But the first copies left 5 GB dirty, and each stall came as those were written at once. |
| Copies and the cache's saver pause while 384 MiB wait for that thread (`654ff163`). This run had the emulator in memory. | 1,533,000 | 186 in the first 100 s | Dirty pages stayed near 3 GB. |

The load had probably been slow because a large `COPY` spills to a file that lives for seconds, and eager write-back had sent all of it to the disk. Such a file has no name, so the thread now never finds it.
The emulator's gain is the benchmark's and a local cluster's. A cluster on S3 never had that cost.

What this costs: the first copies take about a minute and a half in place of 40 s, and a node that is killed in its first minutes restarts only partly warm.

On an idle machine, three runs of `quick` for 50 + 50 s alternated with the release's, and all counted. Other tenants took 827 core-seconds from the last.

| | `0ea95f3a` | `654ff163` |
|---|---|---|
| acknowledgment p50 / p99 | 44 / 142, 47 / 127, 45 / 99 | 19 / 46, 18 / 42, 82 / 281 |
| dashboard p50 / p99 | 90 / 338, 88 / 258, 88 / 194 | 72 / 213, 65 / 293, 319 / 1,340 |
| load, thousand rows a second | 1,001, 1,112, 1,110 | 976, 836, 1,022 |
| GB written | 114, 119, 115 | 122, 121, 110 |

**A longer run.** The third run above went on for 120 + 900 s (seed 3478783319), to 176 million rows, with other work taking a third of the cores and more toward the end. Dashboards took 75 / 269 and acknowledgments 17 / 297.
It was steady, within 40 GiB, and its 828 replayed answers were right. It does not count, because one of its 90 periods had a p99 of 2.3 s. Eight stalls passed 400 ms, and in each the machine's dirty pages fell
sharply from far below the kernel's threshold. So we think that something outside Silt synced the whole disk. In the worst, probably, the driver too stood still, for 1.9 s.
The nodes' folders reached 39 GB, of which the query nodes' caches and copies were 32.

Not tried: a separate disk for the log, and the idle class of I/O for the thread, which could make an `unlink` wait for it.

## A slow spell that is not explained

`40dc6823` adds a shorter commit, pacing by the delta's backlog, following of busy chunks and the history of queries. In [both of its default runs](earlier-benchmarks.md#two-default-runs-of-40dc6823), most periods of 5 s had
an acknowledgment p99 of 24 to 45 ms. But each had one spell of about 15 s, between the stream's 70th and 95th seconds, in which that rose to 412 and 750, and the worst dashboard from about 150 to 375. Those spells set both p99s.
`654ff163` had no such spell in its two undisturbed runs, on another machine. Pacing held back 592 writes in the second run and none in the first, so it is not the whole cause. Other tenants took 53 and 91 core-seconds, at times
that were not recorded, and nor was the disk watched.

An earlier attempt, with `fad82b45`, was lost: two runs gave no result in 400 s. That build had a deadlock in lending, and the same two kinds of run finished once it was mended.
