# Side runs on one machine

[The last section](#a-release-build-on-32-cores) has the latest runs.

At first neither `elastic` nor `big-delta` had passed. These runs looked for stalls, errors and broken budgets. They used an optimised build of `f34dcdc8`, on 32 cores whose load from other work was between 40 and over 300. So they say nothing of speed, and each is one run.

## `big-delta` passes at 15 million versions

```
silt bench --size quick --run big-delta --orders 15000000 --rate 60000 --dashboards 0.2 --seed 77 --sources 50 --tables 20 --check-one-in 50 --query-nodes 1 \
    -- --delta-memory 8GiB --query-memory 6GiB --cache-size 3GiB --set delta.chunk_memory_bytes=3GiB
```

It was held to six shared cores, and kept every rule. Readers were sent 0.56 GB of a delta of 2.1 GB. The delta nodes had 9,420 MiB together at the budget, and then 9,232.
No write was refused after the first 10 s of folding, and it recovered in 24 s. That is 15% of the real size, and less than [an earlier run](loose-ends.md#the-largest-delta-so-far), which was too slow.

## `elastic` runs to its end, but does not count

```
silt bench --size quick --run elastic --check-one-in 5 --orders 8000000 --rate 8000 --sources 16 --tables 20 --dashboards 2 --seed 78 \
    -- --query-memory 2GiB --delta-memory 2GiB
```

In these three, every answer that was replayed was right, and no node died unasked.

| orders | a query node's memory | cores, all shared | what happened |
|---|---|---|---|
| 20 million | 1 GiB | 6 | Acknowledgments fell 34 s behind while 24 nodes came up. **After the kill that follows the shrink, no dashboard was answered again,** and the node took 124 s to come back. |
| 8 million | 2 GiB | 6 | On 24 nodes, **dashboards timed out and the stream fell two minutes behind,** while the machine's load passed 250. It recovered after the shrink, through the kill. |
| 8 million | 2 GiB | 22, of which it used about one | All of `elastic`'s own conditions passed. Dashboard p99 was 1.5, 2.8 and 2.2 s on 8, 24 and 2 nodes. But in 3 of 72 periods the stream fell short, at worst to 96.7%. |

The last run's only errors were broken connections, and `57P01` from nodes that were leaving. So we put the second's stall down to the lack of cores. In both, [C-19](bugs/c-19-a-loss-just-after-a-shrink.md) did not show.

**The first run's stall is not mended.** A shorter run of that size stalled on its first two nodes, with no fault. Each had a share of 150 MB, and the governor shrank its cache from 432 MiB to as little as 27.
We infer a loop: queries that wait for the throttled store hold memory, which shrinks the cache, which sends more to the store. Such a node refuses with `53000` until the load falls or it is given more memory.

By reading, a shrink also stops waiting for second copies if the disk is behind with its writes, since such a pass gains nothing. No run was seen to do so.

## Small runs on four shared cores

These used an optimised build of `9c2db437` with [builds that give way](overload-that-ends.md#builds-give-way). Each cluster had four cores, which it shared with compilers, and often with a second cluster. The machine's load was 80 to 180.
Each is one run, and none was repeated. Every answer that was replayed was right, and so were the tables. **A pass here means something, and a miss of a wait says little.**

```
silt bench --orders 2000000 --rate 4000 --sources 16 --tables 20 --dashboards 2 --check-one-in 10 --run … -- --query-memory 1GiB --delta-memory 1GiB
```

| run | seed | verdict |
|---|---|---|
| `elastic`, with 4 million orders | 3745495795 | **Missed.** p99 was 0.6 s on 8 nodes and 1.1 s back on 2, through their faults. On 24 it was 3.8 s, all from the phase's last minute, which has no fault. The machine's load rose from about 110 to 150 around then. The stream fell short in one period of 72. |
| `many-tables`, with 2,000 tables and 20,000 changes a second for 90 s | 3396108037 | Passed, with 5,480 objects and 8,000 PUTs an hour. |
| `failure` | 577528329 | **Missed** in one fault of six. A dashboard timed out while the log's leader was killed, and tiles of a day or more took up to 57 s for the first minute, from before any fault. Short tiles took at most 3.3 s. |
| `slow-node` | 427679399 | **Missed** in one condition of three: 1,690 ms with a node that keeps stopping, where 1,517 were allowed. |
| `cold`, for 60 s | 779737950 | **Missed,** with a p99 of 8.9 s. |

We did not find why the long tiles of `failure` were so slow. A load of 20 million orders was running on the same cores. Our guess is demotion: an account counts the time that passes, so on starved cores an ordinary query is demoted, and then has the lowest priority.
Two later runs with that seed and no faults, one of them without the change to builds, had five and seven demotions and no dashboard over 5.3 s. Neither built a rollup.

`rescale`, `purge` and `big-delta` were not run.

## A release build on 32 cores

Most side runs had no verdict for `fc5563e5`. These twelve had 27 minutes in all, on an idle machine with 32 AMD EPYC cores and 128 GiB, so each is one short run. [The manual](../docs/performance.md#side-runs) has the verdicts.
The binary came from `cargo install --locked --git file://… silt`, which took ten minutes. It ran outside the checkout, after the build's folder had been deleted.

Every run had `--check-one-in 20 --compare-one-in 20`. All 5,457 replayed answers were right, and so were the tables.

### How they were fitted in

- The five small runs went side by side, each pinned by `taskset`. Only `peak` had the disk, and the others had `--dir` in memory. Other tenants of the host took 405 core-seconds in those 448 s, most of it in the first 157.
- `failure` and then the four `viewers` shared one load, on a cluster that `silt up` had started, by `--dir` and `--skip-load`. So the table grew from 100 to 140 million rows, and each run inherited the last one's automatic rollups.
  The views were dropped and the policy disabled before the last. Other tenants took 63 core-seconds, nearly all before the first `viewers`.
- `headroom` and `cold` each had a fresh cluster. Other tenants took 4 core-seconds. No time was left for `many-tables` or `big-delta`.

`SMALL` is `--orders 20000000 --rate 8000 --sources 16 --tables 20`. The cores include the driver's.

| `silt bench` | cores | seed |
|---|---|---|
| `$SMALL --run peak --measure 360`, in a network namespace | 12 | 2091105957 |
| `$SMALL --dashboards 4 --run slow-node` | 8 | 3444581484 |
| `$SMALL --dashboards 4 --run rescale` | 8 | 1156687109 |
| `--orders 20000000 --rate 80000 --sources 160 --tables 400 --run cold --warm-up 20 --measure 40` | 8 | 2705605214 |
| `--orders 25000000 --rate 150000 --tables 200 --dashboards 2 --run purge --warm-up 15 --measure 320` | 12 | 4000210674 |
| `--run failure --warm-up 15` | 32 | 285905905 |
| `--run viewers --viewers 20000 --views --warm-up 12 --measure 25`; then with 10,000; then that with `--policies` | 32 | the same |
| `--run viewers --viewers 20000 --warm-up 50 --measure 15` | 32 | the same |
| `--run headroom --warm-up 15 --measure 40` | 32 | 4008927136 |
| `--run cold --warm-up 20 --measure 40` | 32 | 3774717692 |

The figure for `many-tables` is from a `full` run on another machine, with seed 4023519271, whose 20 measured minutes made 4,758 objects by 14,716 PUTs.

### The faults

`peak` found a capacity of 45.8 dashboards a second, and its undisturbed p99 was 272 ms. **The run itself failed,** since that machine lacked `nft`, and so no node was cut off.

| the worst write and dashboard, ms | killed | paused |
|---|---|---|
| the log's leader | 115; 324 | 1,029; 1,541 |
| a delta node | 30; 297 | 27; 385 |
| a query node | 55; 362 | 1,107; 1,217 |
| the leader's zone | 188; 315 | 1,068; 2,320 |

The p99 was normal as each fault ended, except after the zone's pause, which took 8 s. The capacity was still rising from 42 to 52 while it was counted, so the load was somewhat under 60%.

In `failure`, kills and the delta node's pause held no write or short tile for over 0.2 s. The leader's pause held a write for 1.1 s, and a query node's for 1.6, of which 1.5 is the driver's patience.
No rule covers the one dashboard that took 27.7 s: its tile of a few rows needed a file while the store was away.

### Why each miss missed

The counters and the reports are all that we have. Nothing was profiled.

- **`cold` collapses at full size.** Each node had 366 MB of cache. The query nodes made 4,300 reads of the store a second, used 16 cores, and answered 2.4 dashboards a second of the 5, so the waits grew for as long as it ran.
  A dashboard took 6.5 s of their CPU, against 0.9 in `failure`. No query was refused. At a fifth of the size, on six cores, they kept up, with a p50 of 752 ms and a p99 of 3,565. That misses too, though the host was crowded then. [The cause](#why-cold-collapses) was found later.
- **20,000 viewers with views fill the cores.** The nodes used 22.8 of 24, and answered about 1,600 dashboards a second of the 2,000. A read waited 112 ms on average for its rollup to reach its snapshot.
  At 16,000 tiles a second, that wait alone would take 1,800 of the 2,000 connections. The feeder made 717 steps, against 1,589 with half the viewers. The analysts' p99 was 459 ms.
- **10,000 viewers with views** already took 21.5 cores, and a read waited 69 ms for its rollup. The p99 of each 5 s was 101 to 232 ms, except in two, which had 611 and 715. Writes stalled in the first of those too.
  An automatic rollup of about 0.9 GB was kept beside the views.
- **The policy's cost is within the noise of one run.** With it the p50 was 13% longer, the query nodes took 16.5 cores against 16.0, and the p99 was far shorter, since that run had no such slow spell. It passed the side run's own limit of 500 ms.
- **With nothing declared, the scans swamp the fleet before rollups can serve.** In the first minute, under 45 of the viewers' dashboards ended each second. Tiles were refused 243,000 times, and a million timed out.
  In the 15 measured seconds rollups were suspended three times, and 1,833 reads fell back to scans. At the end two of six were suspended, and we did not record why. The warm-up was 10 s short of the definition's.
- **`headroom` misses by 9 ms,** and its p99 is the third worst of 244 dashboards. The nodes used 8.5 of their 16 cores on average, so the tail is not for want of cores overall.
- **`purge`:** the p99 was 244 ms with folding, and 134 without. The second is the worst of only 80 statements. The first is about that of all writes' worst stalls, 250 ms, which came in the first 65 s, while the host was crowded. So folds may not be the cause.
- **`rescale`:** the 40 joiners were up in 8.8 s, and fetched just what they hold. The slow tiles were those of a few rows, at up to 2.3 s, where the hours', days' and all-time ones took at most 0.33 s. They came 6 to 16 s after the growth.
  Our guess is that look-ups on the joiners wait for the store, which allowed 53 reads a second. The shrink's pass says little, since its yardstick had such a tile, but its worst dashboard took only 172 ms.

### What these replace

Besides [the small runs above](#small-runs-on-four-shared-cores) and [the second `peak`](failures-at-the-peak.md#the-second-run-passes), which had its cuts, the manual had these:

| run | build | result |
|---|---|---|
| `viewers --views`, 10,000, for 20 + 30 s, with seed 159512498 | `40dc6823` | The viewers' p50 / p99 were 91 / 810 ms, the analysts' 140 / 500, and the acknowledgments' 21 / 119. Query, delta and log nodes took 13.8, 3.9 and 2.0 cores, and other tenants 149 core-seconds. |
| `headroom` | `284fcf47` | It [missed](where-the-time-goes.md#past-its-limits). |
| `cold`, at a fifth of the size | before `d69194e` | p99 was 769, 763 and 724 ms. Those runs did not alternate with these, and had [fewer dashboards and a larger cache](#why-cold-collapses). |
| `purge` | before `d69194e` | It [passed](bounded-memory.md) at a reduced size, with 667 ms against 666. |

### Why `cold` collapses

**The vectors that the dashboards read are twice the size of the cache, and what misses takes more requests than the store allows.** We found no plain mistake, and changed no code.

Those vectors take about 28 bytes a row, as they [did before](disk-cache-form.md#how-it-was-measured). But the run sizes the cache by the whole table's Parquet, which [Zstandard](disk-bytes.md#files) cut from 87 bytes a row to 58.
All of that came from two texts that no scan reads. So "a quarter" fell from 22 bytes a row to 14.6, and from three quarters of the working set to half.

At five dashboards a second, the store's 5,500 reads leave 1,100 for each. The full-size run made 1,800 for each that it answered, and took 6.5 s of CPU, where all 24 cores would allow 4.8.

#### The counts

One query node of `fc5563e5` had 5 million orders, and 73 MB of cache, which is the quarter. Every run began with the same copy of the database and an empty cache, and asked the same 450 tiles.
The figures are for eight tiles, over the whole run. The machine's load was 70 to 300, so only counts mean anything. The 100 answers that each run replayed were right.

```
silt up --dir D --query-nodes 1 --query-memory 2GiB --delta-memory 1500MiB --cache-size 73MB
silt bench --orders 5000000 --rate 10000 --sources 16 --tables 20 --dashboards 1 --seed 11 --warm-up 20 --measure 38 --check-one-in 20 --skip-load --skip-tables --connect …
```

Memory's evictions have no counter. But the cache is full, so it evicts about what it loads.

| | GETs served | MB from the store | vectors hit; missed | MB loaded | blocks loaded for dead rows |
|---|---|---|---|---|---|
| **the defaults,** three runs | 172, 175, 171 | 35, 37, 37 | 671; 254 | 50, 53, 53 | 14, 17, 19 |
| **110 MB, the old quarter,** two runs | 104, 118 | 17, 21 | 758; 152 | 23, 28 | 10, 16 |
| 180 MB, in which it fits | 30 | 4 | 815; 40 | 7 | 1 |
| `--reuse off`, three runs | 139, 140, 145 | 28, 28, 30 | 632; 201 | 41, 42, 44 | 0 |
| that, with 110 MB | 84 | 15 | 717; 116 | 21 | 0 |
| `engine.bloom_bytes=0` | 160 | 31 | 658; 225 | 46 | 6 |
| no young copies, `cache.young_age=0s`, `fold.fan_in=6` and copies at 1 MiB a second, together | 154 | 30 | 669; 213 | 44 | 5 |
| three dashboards a second | 137 | 28 | 642; 202 | 41 | 18 |
| that, with `--reuse off` | 128 | 26 | 631; 186 | 38 | 0 |
| **a store of 110 reads a second** | 153, and 69 refused | 71 | 850; 116 | 118 | 1 |
| that, with `--reuse off` | 115, and 35 refused | 53 | 780; 83 | 87 | 0 |

The run without Bloom filters and the one with four settings were starved of cores, and their summaries did a third of the usual work. They lie between reuse on and off, so we credit their settings with nothing.
With the defaults, the share of hot vectors held 37 to 51 MB of the 72, and tombstones 4. No gauge divides the rest. By arithmetic, the delta's rows want about 15.

Three more things that `89f9c351` did not have make it worse:

- **Summaries load a whole block for one dead row.** Their upkeep is charged 7.5 ns for each value that it gathers, wherever that lies, so a summary never finds that it does not pay. That adds 7 to 22% to the requests, and about 30% with 110 MB.
  In a run of `cold` itself with 10 million orders, two nodes, 40,000 changes and two dashboards a second, 126 blocks a second were loaded for dead rows, and summaries spared about 100. Its pair with `--reuse off` was starved, twice.
- **[Widening](../docs/architecture/scan.md) assumes that what it fetches will stay.** Under the throttle, with reuse off, a fifth fewer requests were served, but twice the bytes went through the cache. Both throttled runs collapsed as the full-size one did,
  with a p50 of 36 and 22 s, though they also refused queries, and the first began a rollup. Widening has no switch, so it is not told apart from the throttle. We do not know whether the full-size run was throttled.
- **The sketch of `amount_cents`** adds 2 bytes a row, which `silt_cache_working_set_bytes` leaves out. That is from the files' values, and was not measured alone.

#### Wrong guesses

- **That the caches' new rules were to blame.** A `--cache-size` this small leaves no disk and no copies, so young copies, `cache.young_age` and the rate of copies have nothing to act on. No byte was copied in any run.
  The run of 10 million orders compacted nothing, so the fan-in could matter only in a longer one.
- **That 0.77 s against 3.6 s measures a regression.** The first had two dashboards a second, and the second five. No old build was run here.
- **That a disk would help,** since dead rows are read there in place. With 25 MB in memory and 48 on disk, the disk was overwritten about once a second, and 1.4 reads a second failed their checks and were made again from the store.
  Probably their segments had just been overwritten. That run was starved, so its 123 GETs cannot be compared.

#### What would mend it

This is a model of the five dashboards at 100 million rows, with each column's measured size in Parquet. The cache holds the most used columns of each window for good, and a dashboard's tiles share their reads.
So it is kinder than a real cache. It leaves out look-ups, and reads that span two blocks. With no cache it gives 2,400 GETs and 560 MB.

| the cache holds | the working set, bytes a row | GETs and MB for a dashboard, with 21.8 bytes a row | with 14.6 | with 11.6, which leaves a fifth to the delta |
|---|---|---|---|---|
| vectors | 25.9 | 511; 19 | 1,274; 107 | 1,326; 146 |
| Parquet | 15.5 | 0 | 176; 9 | 512; 65 |

So choosing better among vectors is unlikely to be enough. None of these is built. In the order in which to take them:

1. **While the share does not fit, keep files' columns as Parquet,** with a small tier of vectors in front. That was [built for the disk](disk-cache-form.md#why-vectors), where it halved the requests for a third more CPU, and was dropped because a disk can be made larger. Here it cannot.
2. **Keep a fixed part of the share,** chosen by heat, and let scans of the rest pass through without evicting it. Footers and the delta's rows come first: the node fetched 2.4 MB from the delta for a dashboard, against 0.7 when all fitted.
3. **Widen only while the share fits.**
4. **Charge a summary for the blocks that it loads,** at [the price that rollups' readers use](larger-than-memory.md#pricing-a-scan), and credit it with those that it spares.
