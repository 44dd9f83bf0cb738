# Earlier runs of the benchmark

[The present figures](../docs/performance.md) replace these.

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
