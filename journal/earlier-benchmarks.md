# Earlier runs of the benchmark

[The present figures](../docs/performance.md) replace these.

## `546bb1a2` against `fc5563e5`

Nothing between these builds was meant to speed up the main job, so the question was whether they slow it. They are alternating runs of release builds on 32 AMD EPYC cores, with
`silt bench --size quick --warm-up 20 --measure 60 --check-one-in 20 --compare-one-in 100`. Other tenants took under 5 core-seconds from any run. Every run counts, and all 992 replayed answers were right. Waits are in milliseconds.

| build | seed | dashboard p50 / p99 | acknowledgment p50 / p99 | CPU for a change, µs | CPU for a dashboard, ms | disk bytes for a change | GiB |
|---|---|---|---|---|---|---|---|
| old | 1871333209 | 42 / 164 | 7 / 20 | 16.2 | 432 | 388 | 29.8 |
| new | 2981470462 | 42 / 91 | 8 / 19 | 15.7 | 438 | 373 | 30.3 |
| old | 3082568074 | 41 / 108 | 8 / 19 | 15.6 | 495 | 400 | 28.5 |
| new | 3492644993 | 44 / 128 | 8 / 19 | 16.8 | 405 | 414 | 29.0 |
| old | 452931098 | 41 / 99 | 7 / 18 | 15.9 | 374 | 378 | 28.8 |
| new | 3226637934 | 42 / 93 | 8 / 20 | 17.5 | 312 | 403 | 29.6 |

**No gain is claimed.** The new median of the p99 is below the old range, but the ranges overlap, and each p99 is a run's third or fourth worst dashboard.

The new medians of a change's CPU and disk bytes are 6% and 4% higher, and just outside the old ranges, though the first pair went the other way. `refunds` of a week took 49 to 53 ms at the median, against 46 to 48. We did not look for the causes.

## `8db45afe` against `284fcf47`

The newer build adds a direct `COPY`, cheaper top groups, Bloom filters, priced corrections of summaries, and [the allocator's two changes](padding-and-pages.md). **These figures are of all of those together, and from short runs.**
They are alternating runs of release builds on 32 AMD EPYC cores, with `silt bench --size quick --warm-up 20 --measure 60 --check-one-in 4 --compare-one-in 20`. Every run counts, and all 4,882 replayed answers were right. Waits are in milliseconds.

| build | seed | dashboard p50 / p99 | acknowledgment p50 / p99 | CPU for a change, µs | nodes' cores | disk bytes for a change | GiB | load, thousand rows a second | core-seconds that other tenants took |
|---|---|---|---|---|---|---|---|---|---|
| old | 1056722672 | 49 / 143 | 9 / 24 | 19.5 | 10.1 | 412 | 36.7 | 948 | 3 |
| new | 298494674 | 42 / 107 | 7 / 20 | 16.2 | 8.4 | 393 | 28.9 | 1,229 | 3 |
| old | 4019046224 | 81 / 370 | 17 / 133 | 16.7 | 10.3 | 384 | 38.8 | 666 | **1,246** |
| new | 2023609629 | 43 / 109 | 8 / 23 | 16.6 | 8.7 | 379 | 29.0 | 1,194 | 28 |
| old | 1786545888 | 46 / 96 | 9 / 26 | 16.5 | 9.5 | 388 | 34.9 | 985 | 35 |
| new | 3562310093 | 42 / 91 | 8 / 21 | 15.9 | 8.8 | 402 | 29.7 | 1,246 | 3 |

The second old run was disturbed, so its times say nothing. Against the other two, the median is about a tenth lower, and so are the cores. Memory is a fifth less. **The p99 shows no gain,** since the ranges overlap.

The query nodes' caches held 9.0 to 9.4 GiB at the end, where they had held 7.3 or 7.4. We did not find out why. [A `full` run](where-the-time-goes.md) of the old build ended with 13.3 of their 16.3 GiB, so the next may fill them.

## `b040db5d` against `c5e59afb`

The newer build adds the log's columns, beats and single thread, apply in turns, one summary for a node's share, and the new joins and sorts. **These figures are of all of those together, and from short runs.**
They are alternating runs of release builds with `silt bench --size quick --warm-up 20 --measure 60`, with a quarter of the answers replayed. Other tenants took under 7 core-seconds from any run.
Every run counts, and all 4,936 replayed answers were right. Waits are in milliseconds.

| build | seed | dashboard p50 / p99 | acknowledgment p50 / p99 | CPU for a change, µs | disk bytes for a change | GiB |
|---|---|---|---|---|---|---|
| old | 2869340879 | 60 / 465 | 9.6 / 28 | 19.0 | 471 | 36.0 |
| new | 1964198838 | 44 / 123 | 7.7 / 21 | 15.7 | 441 | 34.2 |
| old | 2532815966 | 50 / 133 | 9.3 / 26 | 19.9 | 440 | 33.9 |
| new | 3238487755 | 48 / 127 | 7.8 / 22 | 17.0 | 420 | 34.9 |
| old | 1800252354 | 50 / 125 | 9.2 / 27 | 17.7 | 445 | 34.3 |
| new | 85341737 | 44 / 113 | 7.9 / 22 | 16.3 | 387 | 33.3 |

The new build was quicker and cheaper in each pair. A dashboard's CPU ranged from 380 to 633 ms, with a negative share for the delta in three runs, so that figure is still too noisy to compare.

## `c5e59afb` against `9c2db437`

The new commit adds masked sums and sketches, Zstandard, smaller writes by the caches, a fan-in of 12, the merged key index and row-level security. The question was what they do to the main job.
**These figures are of all 21 commits together, and from short runs.** They do not say what any one change gains, or what happens over half an hour.

These are alternating runs of a release build with `silt bench --size quick --warm-up 20 --measure 60 --check-one-in 4 --compare-one-in 20`, each with a new seed and its own commit's driver.
Old is `9c2db437`, and new is `c5e59afb`. The machine was idle, and had 32 AMD EPYC cores and 128 GiB, but **its host was crowded in every run except the last.**
All 4,862 answers that were replayed were right. Waits are in milliseconds. Core-seconds are of the whole run, with its load and its checks.

| in order | core-seconds that other tenants took | core-seconds used | answers | dashboards | dashboard p50 / p99 / worst | acknowledgment p50 / p99 / worst | GiB | counts |
|---|---|---|---|---|---|---|---|---|
| old | 1,025 | 3,662 | 779 | 291 | 110 / 809 / 884 | 14.6 / 218 / 504 | 31.6 | yes |
| new | 918 | 3,197 | 827 | 306 | 119 / 765 / 994 | 22.1 / 177 / 392 | 36.5 | yes |
| old | 1,012 | 3,348 | 831 | 309 | 99 / 865 / 1,160 | 14.4 / 252 / 1,961 | 32.9 | **no** |
| new | 552 | 3,289 | 799 | 304 | 100 / 679 / 908 | 16.9 / 131 / 342 | 37.3 | yes |
| old | 285 | 3,114 | 839 | 293 | 80 / 332 / 347 | 12.7 / 99 / 384 | 30.3 | yes |
| new | 2 | 3,007 | 787 | 301 | 61 / 160 / 167 | 10.1 / 33 / 85 | 35.4 | yes |

A difference counts only if the new median is outside the old range.

- **Worse in every run:** the nodes' peak memory, at a median of 36.5 GiB against 31.6. The cause was not examined.
- **Worse by the median:** an acknowledgment's p50, at 16.9 ms against 12.7 to 14.6. It was longer in the two crowded runs, and shorter in the quiet one.
- **No gain is shown.** Both p99s are shorter in each pair, but the new run also had the quieter host each time, and the new medians are within the old ranges. So are those of a dashboard's p50 and of the CPU used.
  The one quiet run is close to those of `3ee9096e`, below.

**Every run misses the aims for p50 / p99: 25 / 60 ms for a dashboard, and 5 / 20 ms for an acknowledgment.**

The script that printed each report looked for the seed and the costs in the wrong places. In the JSON, the seed is `plan.shape.seed`, and the costs are at the top level. So the seeds, the costs and the tiles' waits were lost.
Nor did it print which rule the second old run broke. That run had no wrong answer, which leaves the stream as the likely one.

## `3ee9096e` against `89f9c351`

Several changes had been measured only on a busy machine: [heartbeats on their own threads and warming that follows changes](heartbeats-and-top-ups.md),
[admission that meters CPU](overload-that-ends.md), [trimmed tombstones](trimming-tombstones.md), [plans by live rows](plans-by-live-rows.md), and
[an allocator that returns freed blocks](allocator-slack.md), which had raised page faults. The question was whether they slow the main job. They do not.
**These figures are of all 72 commits together, and from short runs.** They do not say what any one change gains, or what happens over half an hour.

These are alternating runs of a release build with `silt bench --size quick --warm-up 20 --measure 60`, each with a new seed and its own commit's driver. Old is `89f9c351`, and new is `3ee9096e`.
The machine was idle, and had 32 AMD EPYC cores and 128 GiB. Its host had other tenants, who took 26 core-seconds from the first run, and under 12 from any other.
Every run counts, and all 19,156 answers were right. Waits are in milliseconds.

| in order | seed | answers | dashboards | dashboard p50 / p99 | acknowledgment p50 / p99 | query CPU for a dashboard, ms | cores: query, delta, log |
|---|---|---|---|---|---|---|---|
| old | 3225457695 | 3,170 | 306 | 81 / 225 | 10.7 / 58 | 1,193 | 6.19, 3.68, 1.94 |
| new | 1046786798 | 3,106 | 304 | 72 / 164 | 9.9 / 30 | 1,095 | 5.66, 3.53, 1.98 |
| old | 2157651189 | 3,114 | 288 | 71 / 223 | 10.0 / 36 | 1,169 | 5.73, 3.58, 1.93 |
| new | 2751397585 | 3,266 | 294 | 70 / 188 | 9.9 / 51 | 1,080 | 5.41, 3.39, 1.89 |
| old | 415786195 | 3,154 | 284 | 65 / 215 | 10.4 / 224 | 1,130 | 5.47, 3.40, 1.86 |
| new | 2072410804 | 3,346 | 332 | 68 / 159 | 9.8 / 30 | 1,031 | 5.81, 3.40, 1.90 |

| in order | peak GiB: query, delta, log | all nodes at once | emulator | GET, PUT, LIST | store, dollars an hour | load, rows a second | checkpoint after it, s |
|---|---|---|---|---|---|---|---|
| old | 20.5, 9.1, 2.5 | 31.5 | 5.6 | 11,976, 727, 594 | 0.68 | 922,000 | 13.3 |
| new | 19.8, 9.4, 2.2 | 30.9 | 5.8 | 9,989, 829, 568 | 0.66 | 845,000 | 15.8 |
| old | 21.5, 10.0, 2.1 | 32.3 | 5.3 | 14,448, 798, 561 | 0.75 | 837,000 | 12.7 |
| new | 19.6, 8.6, 2.5 | 29.9 | 6.4 | 8,019, 780, 539 | 0.59 | 953,000 | 14.2 |
| old | 21.4, 8.8, 2.6 | 32.3 | 6.0 | 11,674, 819, 564 | 0.70 | 915,000 | 14.5 |
| new | 19.3, 9.5, 2.1 | 29.8 | 6.1 | 13,666, 787, 534 | 0.72 | 866,000 | 13.0 |

A difference counts only if the new median is outside the old range.

- **Better in every run:** a dashboard's p99 (median 223 to 164 ms), its query CPU (1,169 to 1,080 ms) and the nodes' memory (32.3 to 29.9 GiB).
  The p99 is only a run's third or fourth worst dashboard. The CPU includes the stream's share, which flatters the last run, since it had the most dashboards.
- **Better by the median, with ranges that overlap:** an acknowledgment's p99 (58 to 30 ms), and the store's GETs, LISTs and price.
- **Unchanged:** a dashboard's p50, each role's cores, PUTs, the load and the checkpoint. An acknowledgment's p50 is half a millisecond shorter.
- **Worse:** only the emulator's memory, at 6.1 GiB against 5.3 to 6.0.

**Every run misses the aims for p50 / p99: 25 / 60 ms for a dashboard, and 5 / 20 ms for an acknowledgment.** Writes also still stall. The last old run had 5 s with an acknowledgment p99 of 532 ms.
The first two new runs had 301 and 478 ms, about 15 s after the measured time, so the table leaves those out. The causes were not examined.

Only the new driver reports [what a change and a dashboard cost](../docs/benchmark.md#the-report). It runs the stream alone for 35 s more to find out.

| new run | CPU for a change, µs: all (query, delta, log) | disk bytes for a change: all (query, delta, log, emulator) | CPU for a dashboard less the stream's, ms: all (query, delta, log) |
|---|---|---|---|
| first | 20.6 (7.1, 9.7, 3.8) | 4,674 (301, 9, 4,203, 161) | 570 (545, −68, 93) |
| second | 20.1 (7.0, 9.3, 3.8) | 3,884 (285, 9, 3,440, 150) | 530 (522, −66, 74) |
| third | 21.0 (7.4, 9.5, 4.0) | 4,094 (284, 9, 3,647, 154) | 483 (504, −71, 50) |

The delta nodes' part of a dashboard is negative each time: they spent about a tenth more CPU on a change in the 30 s alone than in the measured minute. So in runs this short,
the subtraction overstates their part of a change and understates a dashboard. The log has nine tenths of the disk bytes.

**Those disk bytes are probably far too high.** They are the kernel's `write_bytes` of each process, which seems to charge a whole large page of the cache for each small write to it. A hundred synced writes of 8 KiB into a file
that was already cached were charged 37 times their size. The figure for `89f9c351`, which was taken in another way, was 930 in all. The report needs the device's own counters before this can judge an aim.

## Two default runs of `40dc6823`

These are runs of `silt bench --size quick` for 50 + 50 s, with one answer in a hundred replayed. All of those were right. The machine was idle, and had 32 AMD EPYC cores, 128 GiB and one disk.

| seed | core-seconds that other tenants took | dashboard p50 / p99, ms | acknowledgment p50 / p99, ms | cores: query, delta, log | verdict |
|---|---|---|---|---|---|
| 3474334484 | 53 | 76 / 360 | 10 / 201 | 5.6, 3.5, 1.8 | It counts. |
| 2636979099 | 91 | 87 / 372 | 12 / 497 | 6.0, 4.1, 2.0 | **The stream was not held** in one period of five. |

## `654ff163` against `0ea95f3a`

These are alternating runs of a release build with `silt bench --size quick --warm-up 50 --measure 50 --compare-one-in 100 --check-one-in 20`, each with a new seed. Old is `0ea95f3a`, then the last
release, and new is `654ff163`. The machine was idle, and had 32 AMD EPYC cores, 128 GiB and one disk for all nodes and the store. Its host had other tenants, who took 827 core-seconds from
the last run, and under 40 from any other. All 1,153 answers that were replayed were right, and every run counts. Waits are in milliseconds.

| in order | seed | dashboard p50 / p99 | acknowledgment p50 / p99 | query CPU for a dashboard, ms | cores: query, delta, log | GiB | load, rows a second | GB written |
|---|---|---|---|---|---|---|---|---|
| old | 4105976295 | 90 / 338 | 44 / 142 | 1,195 | 5.9, 3.4, 2.2 | 31.5 | 1,001,000 | 114 |
| new | 1695656683 | 72 / 213 | 19 / 46 | 1,074 | 6.0, 3.6, 1.6 | 31.8 | 976,000 | 122 |
| old | 840569707 | 88 / 258 | 47 / 127 | 1,178 | 5.9, 3.4, 2.3 | 29.6 | 1,112,000 | 119 |
| new | 2197397862 | 65 / 293 | 18 / 42 | 1,032 | 5.1, 3.1, 1.6 | 31.5 | 836,000 | 121 |
| old | 3991719121 | 88 / 194 | 45 / 99 | 1,126 | 6.0, 3.3, 2.2 | 30.4 | 1,110,000 | 115 |
| new | 2737415333 | 319 / 1,340 | 82 / 281 | 1,316 | 6.4, 4.5, 1.4 | 33.1 | 1,022,000 | 110 |

Each run has about 250 dashboards, so its p99 is its third worst. **Every run misses the aims for p50 / p99: 25 / 60 ms for a dashboard, and 5 / 20 ms for an acknowledgment.**

## Before materialized views

These are alternating runs of a release build with `silt bench --size quick --warm-up 20 --measure 50`, each with a new seed. Old is `0ea95f3a`.
New is `d4cf1995`, which precedes materialized views, restores and sources. The machine was idle, and had 32 AMD EPYC cores and 128 GiB. Its host had
other tenants, who took most from the first run and the last. Every run counted, all 16,532 answers were right, and no client saw an error. Waits are in milliseconds.

| in order | seed | dashboard p50 / p99 | p99 of an hour's tiles | acknowledgment p50 / p99 | query CPU for a dashboard, ms | cores: query, delta, log | GiB | load, rows a second | checkpoint after it, s | store, dollars an hour |
|---|---|---|---|---|---|---|---|---|---|---|
| old | 1026825416 | 95 / 205 | 176 | 47 / 110 | 1,238 | 5.9, 3.2, 2.3 | 28.6 | 921,000 | 14.3 | 0.501 |
| new | 2762060216 | 86 / **196** | 221 | 45 / 93 | 1,241 | 5.7, 3.1, 2.2 | 28.4 | 817,000 | 12.9 | 0.565 |
| old | 101125755 | 89 / 220 | 138 | 42 / 100 | 1,107 | 5.9, 3.0, 2.2 | 28.6 | 1,110,000 | 13.1 | 0.495 |
| new | 283939596 | 85 / **242** | 185 | 42 / 106 | 1,198 | 5.4, 2.8, 2.2 | 27.8 | 1,030,000 | 14.9 | 0.500 |
| old | 3281090883 | 85 / 288 | 189 | 44 / 94 | 1,153 | 5.8, 3.0, 2.2 | 27.6 | 1,079,000 | 12.6 | 0.503 |
| new | 3051527369 | 87 / **223** | 228 | 47 / 104 | 1,142 | 6.2, 3.2, 2.3 | 27.6 | 1,007,000 | 13.3 | 0.516 |

A dashboard is within its target of a second. Each run has 219 to 263 of them, so its p99 is its third worst, and the worst of all took 339 ms.
**An acknowledgment misses its aim of 50 ms at p99** in every run.

A difference counts only if the new median is outside the old range. By that rule the waits of dashboards and acknowledgments, a dashboard's CPU, the memory, the load and the checkpoint
are unchanged. **The p99 of an hour's tiles is a quarter longer, and the store's requests cost 3% more.** The load was also 7 to 11% slower in each pair.
[The journal](cost-of-correctness.md#the-changes-since-0ea95f3a) has the rest of the comparison.

## Before and after the fixes

These are alternating runs of `silt bench --size quick --warm-up 20 --measure 50`, with new seeds, on an idle machine with 32 AMD EPYC cores. Old is `d69194e`, and new is
`ca3d962`. Every run counted, and every answer was right. The machine's host had other tenants. Waits are in milliseconds.
The three new rows were the manual's figures until `d4cf1995` was measured.

| in order | dashboard p50 / p99 | acknowledgment p50 / p99 | query CPU for a dashboard, ms | cores: query, delta, log | GiB | load, rows a second | checkpoint after it, s |
|---|---|---|---|---|---|---|---|
| old | 94 / 215 | 21 / 49 | 1,049 | 5.6, 3.1, 2.0 | 28.5 | 975,000 | 8.6 |
| new | 91 / **226** | **46 / 111** | 1,195 | 6.1, 3.1, 2.3 | 28.1 | 1,027,000 | 13.9 |
| old | 85 / 189 | 21 / 48 | 1,054 | 5.1, 3.0, 2.0 | 27.2 | 1,128,000 | 6.9 |
| new | 86 / **176** | **44 / 100** | 1,149 | 5.7, 3.1, 2.2 | 28.8 | 1,083,000 | 12.6 |
| old | 86 / 181 | 21 / 46 | 1,038 | 5.1, 3.1, 2.0 | 26.4 | 1,082,000 | 5.2 |
| new | 86 / **197** | **44 / 103** | 1,170 | 5.8, 3.1, 2.2 | 29.6 | 1,157,000 | 13.5 |

**An acknowledgment takes twice as long,** and misses its aim of 50 ms. A dashboard costs 12% more CPU, and a checkpoint takes twice as long. The requests to the store cost $0.51 an hour, against $0.22.
A dashboard's wait varies too much from run to run to show a change, and so does the load.

The same comparison was made with `0696dfe`, which has the first of the fixes. Other tenants took most from its last three runs.

| in order | dashboard p50 / p99 | acknowledgment p50 / p99 | query CPU for a dashboard, ms | cores: query, delta, log | GiB | load, rows a second |
|---|---|---|---|---|---|---|
| old | 96 / 261 | 23 / 50 | 1,125 | 5.7, 3.5, 2.2 | 28.9 | 940,000 |
| new | 103 / **231** | **55 / 114** | 1,277 | 6.5, 3.6, 2.4 | 28.1 | 958,000 |
| old | 99 / 256 | 23 / 55 | 1,057 | 6.2, 3.4, 2.2 | 28.1 | 1,086,000 |
| new | 97 / **207** | **51 / 109** | 1,140 | 6.3, 3.4, 2.3 | 27.4 | 1,088,000 |
| old | 103 / 382 | 24 / 69 | 1,077 | 5.3, 3.3, 2.1 | 28.0 | 898,000 |
| new | 110 / **457** | **54 / 389** | 1,158 | 6.2, 3.4, 2.1 | 28.4 | 1,040,000 |

## The latest runs of three minutes and without reuse

These are `silt bench --size quick` with the options shown, at `93438b2`, on an idle machine with 32 AMD EPYC cores and a real disk. Each row is
one run, and both counted. Waits are in milliseconds.

| options | dashboard p50 / p99 | acknowledgment p50 / p99 | query CPU for a dashboard, ms | cores: query, delta, log | GiB | load, rows a second |
|---|---|---|---|---|---|---|
| none, so three minutes and 871 dashboards (seed 792684209) | **90 / 202** | 21 / 48 | 1,052 | 5.2, 3.6, 2.0 | 33.8 | 979,000 |
| `--reuse off --warm-up 20 --measure 50` (seed 2706723380) | 77 / 162 | 19 / 42 | 938 | 4.8, 2.6, 1.9 | 25.5 | 1,198,000 |

Both are within the aims of 300 ms for a dashboard and 50 ms for an acknowledgment. The runs on a slower machine, below, are not.

## Short runs on a slower machine

These are alternating runs of `silt bench --size quick --warm-up 20 --measure 50`, with new seeds, on another idle machine of the same size.
Old is `5960b74`. New is `22fed74`, which adds the demotion of long queries, gradual backpressure, memory limits on log nodes and
[a cheaper build](build-time.md). Every run counted, and no client saw an error. Waits are in milliseconds.

| in order | dashboard p50 / p99 | acknowledgment p50 / p99 | query CPU for a dashboard, ms | cores: query, delta, log | GiB | load, rows a second |
|---|---|---|---|---|---|---|
| old | 149 / 440 | 30 / 78 | 1,459 | 7.6, 4.8, 2.6 | 30.7 | 871,000 |
| new | 133 / **390** | 30 / 97 | 1,526 | 7.5, 4.8, 2.8 | 28.7 | 868,000 |
| old | 133 / 449 | 29 / 85 | 1,362 | 7.3, 4.8, 2.6 | 30.6 | 897,000 |
| new | 140 / **1,052** | 30 / 91 | 1,447 | 7.6, 4.9, 2.8 | 28.5 | 824,000 |
| old | 134 / 404 | 30 / 99 | 1,400 | 7.4, 4.8, 2.6 | 30.3 | 837,000 |
| new | 162 / **446** | 34 / 105 | 1,574 | 8.1, 5.3, 3.0 | 28.4 | 885,000 |

**None of these meets either aim, and one run of the new code misses the target of a second.**
The cause of that one is not known. Each run has only about 250 dashboards, so its p99 is nearly its worst. By the medians, the new code takes
about 9% more CPU for a dashboard, 9% more on the log nodes, and 2 GiB less memory.

The machine seems to matter more than the commit: this one also took a quarter more CPU for a build. But no commit was run on both.

## Dashboards and the stream

These runs are of older commits, and have not been repeated.
`silt bench --size quick` with the options shown, at `38b2ade`, on an idle machine with 32 AMD EPYC cores. Each row is one run. Every
answer was right, every table matched at the end, and the stream was held. Waits are in milliseconds.

| options | dashboard p50 / p99 | acknowledgment p50 / p99 | cores: query, delta, log | GiB |
|---|---|---|---|---|
| [the baseline](baseline.md), `--seed 1` | infinite | 83 / 298 | 15.8, 6.6, 1.6 | 61.0 |
| `--seed 9102 --dashboards 20 --warm-up 30 --measure 60` * | 106 / 477 | 15 / 40 | 11.1, 3.3, 1.6 | 33.5 |
| `--seed 9103 --dashboards 0 --rate 1200000 --warm-up 20 --measure 60` * | | 18 / 42 | 3.4, 7.7, 2.3 | 20.8 |
| `--seed 9104 --dashboards 0 --rate 600000 --random-keys --warm-up 20 --measure 60` * | | 13 / 22 | 2.4, 6.2, 1.8 | 18.3 |

\* The nodes' disks were in memory, so a sync cost nothing.

At twenty a second, the first dashboards of the warm-up met cold caches and waited up to 15 s. The load ran at 1.2 million rows a second
on a real disk, and at 2.1 to 2.6 million in memory.

## What the gains cost

| change | cost |
|---|---|
| [Sums straight from the codes](sums-on-codes.md), and fewer partitions for many groups | A filtered `top_players` waits 28 to 40 ms on idle cores, where it waited 16 to 18. |
| [Apply in bulk](apply-in-bulk.md) | A read of the delta waits about 0.5 ms longer on a quiet machine. |
| [Shared rounds in the log](acknowledgment.md) | A writer that pauses between transactions waits up to 4 ms more. |
| [Keeping freed memory, and priorities](the-tail.md) | About 5 GiB. A local cluster gets one share of a machine that is busy with other work. |
| [Few threads on a delta node](threads-and-memory.md) | A disk that hangs can take them all. |
| [Key filters for joins](joins-by-key-filters.md) | Filtered tables are scanned twice. |
| [Reusing aggregates](reusing-aggregates.md) | Up to 256 MiB a node, for no gain that shows at five dashboards a second. |
