# The baseline

Later versions are measured against commit `e4ba4866f4122024f0ac285bd82ea2cd82c05fcb`, "Leave a sort room to merge before it
spills, and document the SQL". Nothing had run above 5 million orders before it.

**Every answer is right and the stream is held, but the dashboards are not: their p99 is infinite.** The query nodes answer
about half of the tiles, after 50 s each, and the rest reach the 60 s limit. The nodes take 61 GiB, against a target of 48.

At [`full`](#full) the stream is lost too. Each column below is a single run, so the spread is unknown.

## How it was taken

On an idle virtual machine with 32 AMD EPYC cores and 77 GiB of free disk:

```
cargo build --release --workspace
target/release/silt bench --size quick --seed 1 --dir quick --json quick.json
target/release/silt bench --size quick --seed 1 --dir light --json light.json --dashboards 0.5 --warm-up 20 --measure 60
perf record -a -F 99 -- sleep 30      # beside each: 100 s after the preload for quick, 25 s for light
```

The second run, *light*, has the whole stream and a tenth of the dashboards. It shows the costs without the overload. Cores and
memory during the preload come from reading `/proc/<pid>/stat` once a second. A role's memory is the sum over its nodes.

## The figures

| | quick | light |
|---|---|---|
| rule 1, answers are right | pass: 5,103 answers, 122,175,682 rows | pass: 418 answers, 111,033,548 rows |
| rule 2, the stream is held | pass: p99 460 ms in the worst 10 s | pass: 165 ms |
| **dashboard p50 / p99** | **infinite / infinite** (of 907) | 383 / 1,023 ms (of 35) |
| tiles given up after 60 s | 4,961 | 0 |
| changes a second | 399,971 | 399,546 |
| acknowledgment p50 / p99 / worst | 83 / 298 / 746 ms | 21 / 141 / 245 ms |
| query nodes | 15.82 cores, 30.1 GiB | 5.13 cores, 10.1 GiB |
| delta nodes | 6.56 cores, 30.3 GiB | 7.38 cores, 13.7 GiB |
| log nodes | 1.55 cores, 3.3 GiB | 2.37 cores, 2.7 GiB |
| all nodes, at their peak | 61.0 GiB | 25.9 GiB |
| emulator; driver | 0.66; 0.65 cores | 0.51; 0.60 cores |
| over loopback | 96.2 GiB | 30.4 GiB |
| store requests | 7,470 GET, 3,399 PUT: $0.40 an hour | 3,722 GET, 1,024 PUT: $0.40 an hour |
| store bytes | 9.8 GiB read, 15.9 written | 3.7 GiB read, 4.4 written |
| write amplification | 1.11 | 0.92 |
| disk at its peak, the store included | 38.4 GiB | 33.6 GiB |

No node died, and none logged a warning. The driver kept up: it was 4 ms late at p99. Checking took under 20 s.

Tiles, as p50 / p99 in ms. Those of `quick` count only the tiles that were answered. The tails of *light* include a burst.

| window | quick | light |
|---|---|---|
| a few rows | 49,736 / 58,424 | 146 / 428 |
| hour | 48,964 / 59,494 | 309 / 1,674 |
| day | 50,769 / 59,680 | 349 / 1,806 |
| week | 52,816 / 59,883 | 460 / 1,818 |
| everything | 52,840 / 59,937 | 571 / 1,818 |

In `quick` a queue grows from the start: the median dashboard waits 3 s at 5 s, 16 s at 30 s, 34 s at 80 s and 53 s at 130 s.
Cheap tiles wait as long as dear ones. Even in *light*, a tile of a few rows takes 146 ms.

## The first load

100,007,794 orders, a million to a `COPY`, over eight connections. This is the preload of the two runs.

| | quick | light |
|---|---|---|
| **rows a second** (the aim is a million) | **512,525**, in 195.1 s | **600,371**, in 166.6 s |
| `CHECKPOINT` after it | 15.1 s | 13.7 s |
| delta nodes | 4.7 cores, 18.9 GiB | 4.7 cores, 19.1 GiB |
| query nodes | 3.1 cores, 2.3 GiB | 2.8 cores, 2.3 GiB |
| log nodes | 1.1 cores, 1.8 GiB | 1.0 cores, 1.8 GiB |
| all nodes, at their peak | 22.3 GiB | 22.7 GiB |

**Both loads stop for about a minute at 39 million rows**, and then go on by themselves. Millions of rows loaded, every 10 s:

```
quick   7 16 26 34 37 39 39 39 39 39 39 40 63 67 75 78 82 82 87
light  15 32 33 36 39 39 39 39 39 39 50 66 66 66 74 84
```

The best 10 s take 1.7 to 2.3 million rows a second, and the nodes average under 9 of their 24 cores. So the load is waiting,
not computing. The delta nodes' memory suggests that they are at their budget of 8 GiB each, but we did not record the delta's
size or the folds, so the cause is not known.

## Where the cores go

In cores: samples over 99 × 30. In `quick` the nodes use all of their 24.

| threads | quick | light |
|---|---|---|
| query: large queries | 13.10 | 3.58 |
| query: small queries | 0.47 | 0.07 |
| query: the main runtime (sessions, the gateway, the network) | 2.15 | 2.33 |
| delta: the main runtime | 5.38 | 6.04 |
| delta: `background` | 1.36 | 1.95 |
| log | 1.51 | 2.24 |

| role | symbol, without its type parameters | quick | light |
|---|---|---|---|
| query | `Vec::from_iter` | 2.95 | 0.89 |
| | the kernel, in all | 1.40 | 0.69 |
| | `Map::fold` | 1.34 | 0.33 |
| | `_mi_page_malloc_zero` | 0.85 | 0.24 |
| | `call_mut` | 0.62 | 0.19 |
| | `memmove` | 0.49 | 0.23 |
| | Arrow's `filter_native` | 0.39 | 0.13 |
| | DataFusion's `ArrowBytesViewMap::insert_if_new` | 0.36 | 0.16 |
| | Arrow's `cmp::apply_op` | 0.31 | 0.10 |
| | DataFusion's `pre_selection_scatter` | 0.29 | 0.10 |
| | LZ4's `compress_internal` | 0.20 | 0.21 |
| delta | `quick_cache`'s `Cache::get` | 1.11 | 1.19 |
| | the kernel, in all | 0.88 | 1.10 |
| | `memmove` | 0.51 | 0.52 |
| | `write::write` | 0.46 | 0.53 |
| | `Page::search` | 0.37 | 0.46 |
| | `Cursor::get` | 0.33 | 0.39 |
| | `memcmp` | 0.25 | 0.31 |
| | `row::decode` | 0.24 | 0.24 |
| log | the kernel, in all | 0.62 | 0.89 |
| | `memmove` | 0.21 | 0.26 |

The profile has no call stacks, so it does not say whose iterators the first rows are.

## Full

No machine of 32 cores could be spared for 45 minutes, so **this layout is not the headline's**. The nodes had three virtual
machines of 8 AMD EPYC cores and 32 GiB: a log, a delta and a query node on each of two, and a log and two query nodes on the
third. The driver had a fourth, and the emulator was spread over that and two small ones. Their network is tunnelled, which with
the machines' other upkeep took about 2 of the 24 cores.

The nodes ran the baseline's source, built without some dependencies that it never used. The driver and the emulator were newer,
since the baseline's can neither watch a cluster elsewhere nor spread a bucket.

```
silt node --role query --cache-memory 6GiB …      # as `silt up` sets it; otherwise the defaults
silt bench --size full --seed 1 --connect a:5432,b:5432,c:5432,c:5433 --emulator http://d:9000
```

Beside it is `f8332fd`, 86 commits later, run at the same time on machines like them, with `--reuse off --check-one-in 20`.

| | baseline | `f8332fd` |
|---|---|---|
| rule 1, answers are right | pass: 9,532 answers, 228,659,614 rows | pass: 3,566 of 74,220 answers, 230,318,391 rows |
| rule 2, the stream is held | **fail**: 61 of 120 periods | **fail**: 15 of 120, at worst a p99 of 1,268 ms |
| rule 3, it is steady | **fail**: the delta reached its budget | pass |
| delta bytes; stored bytes a row; objects a row | × 2.25; 0.99; 0.72 | × 0.96; 0.98; 0.75 |
| **dashboard p50 / p99**, of 6,032 | **infinite / infinite** | 747 / 4,926 ms |
| changes a second | 390,691 | 400,006 |
| acknowledgment p50 / p99 | 160 ms / infinite | 69 / 453 ms |
| query nodes | 10.35 cores, 46.8 GiB | 7.54 cores, 31.7 GiB |
| delta nodes | 6.17 cores, 25.9 GiB | 5.87 cores, 17.1 GiB |
| log nodes | 1.26 cores, 2.3 GiB | 1.32 cores, 2.3 GiB |
| all nodes, at their peak | 70.2 GiB | 49.5 GiB |
| store requests in 20 minutes | 71,678 GET, 26,572 PUT: $0.49 an hour | 81,158 GET, 27,973 PUT: $0.52 an hour |
| write amplification | 1.31 | 1.43 |
| preload, rows a second | 609,050 | 669,764 |

**The baseline collapses in three steps.** Dashboards reach the 60 s limit after the first minute, and stay there. From 9 minutes
the delta is at its budget, and writes are refused, 52,996 times in all. We think that the waiting queries' snapshots keep folded
chunks alive, but did not record it. Delta nodes fell behind the log and rebuilt themselves eight times. At 29 minutes the kernel
killed a query node that had grown to 23 GiB. No answer was wrong through any of it.

**What only the half hour showed of `f8332fd`** is that memory does not level off. Between the 10th minute and the 30th the query
nodes went from 19.6 to 31.7 GiB, with caches of 24 in all, and the delta nodes from 12.2 to 17.1, around a delta of about 1 GB.

The baseline's profile, for 30 s in the 13th minute, in cores over the three machines:

| threads | | dearest symbols |
|---|---|---|
| query: large queries | 11.44 | `Vec::from_iter` 2.14, the kernel 1.79, `Map::fold` 1.43, `_mi_page_malloc_zero` 0.63 |
| query: small queries | 0.56 | |
| query: the main runtime | 1.64 | |
| delta: the main runtime | 4.35 | the kernel 1.07, `Cache::get` 0.96, `Cursor::get` 0.39, `Page::search` 0.31 |
| delta: `background` | 1.10 | |
| log | 1.19 | the kernel 0.33, `memmove` 0.25 |

The symbols are those of the whole role. It is the profile of `quick` again, with fewer cores to spend.

## What follows

- The write path takes 10 to 12 of the 24 cores, which leaves 12 to 14 for 41 tiles a second: about 0.3 core-seconds each.
  A tile of *light* costs roughly 0.65 (3.65 cores for 5.5 tiles a second, with caches still warming). It must at least halve
  before there is a p99 to speak of.
- Generic iterator code and allocation cost more than any kernel of Arrow's or DataFusion's. They need a profile with stacks.
- The delta's dearest symbol is a cache lookup. With what look like searches of the key indexes, it makes about 2 cores.
- Under overload the nodes' memory more than doubles. The runs also differ in length, so not all of that need be the overload.
