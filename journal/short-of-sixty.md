# What stands in the way of 60 ms

**The aim of 25 / 60 ms is missed, and this attempt changed no code.** [Short runs](earlier-benchmarks.md#546bb1a2-against-fc5563e5) give a p50 of 42 to 44 ms and a p99 of 91 to 128. This page says what they and one profile show, and what is still untried.

## The waits

These are the ranges over those three runs of `546bb1a2`, in milliseconds. A kind of tile comes about 60 times in a run, or 120 for `small_table`, so its p99 is its worst or second worst. The bursts' tiles are included.

| tile | p50 | p99 |
|---|---|---|
| `one_order` | 16 to 22 | 99 to 144 |
| `small_table` | 19 to 20 | 43 to 54 |
| `by_status` of an hour | 23 to 25 | 46 to 142 |
| `by_market` of a week | 39 to 46 | 120 to 145 |
| `buyers` of a day | 45 to 48 | 71 to 139 |
| `top_players` of a day | 45 to 49 | 74 to 149 |
| `refunds` of a week | 49 to 53 | 141 to 157 |

1. **A tile that scans next to nothing takes 20 ms,** which is four fifths of the aim for a whole dashboard's median. The mean snapshot takes 3.6 to 3.8 ms, and each listing then waits 2.2 to 2.3 ms for apply. The rest was not divided.
2. **No one tile is the tail.** In each run at least nine kinds have medians of 37 ms or more, and the slowest is under 54. If `top_players` cost nothing, `buyers` would still hold its dashboard for as long.
3. **A dashboard takes 310 to 440 ms of CPU.** On the 17 or so cores that the stream leaves, that is 18 to 26 ms. So by arithmetic two that meet need 56 to 72 ms with the first item, however well they are spread. At five a second,
   a quarter of all dashboards arrive within 30 ms of another. The aim needs both less CPU and shorter fixed waits, and more threads give neither.
4. **The worst `one_order` took 99 ms or more in all six runs,** when `small_table` stayed under 55. So it probably waited for the store, though we did not trace it. One such wait in a run of 300 dashboards uses a third of the slowest 1%.

Two suspects are cleared. The workers' top groups settled the answer in 2,239 queries of 2,240, and a run hedged only 5 to 29 late assignments.

## The CPU

This is a profile of the query nodes of `fc5563e5`, at the end of the warm-up of [a `full` run that its host disturbed](a-host-that-takes-cores.md). It has few samples and no stacks, and symbols were grouped by their names.

| share of the samples | scans' threads (1,038) | summaries' threads (573) |
|---|---|---|
| Loops over codes | 31% | 16% |
| Gathering dead rows, to take them back | 12% | 16% |
| Allocating, clearing and copying | 11% | 14% |
| The kernel | 8% | 3% |
| Look-ups in the cache | 4% | 2% |
| All else, with no peak | 34% | 49% |

**A wrong guess.** The largest symbol in both pools is the gather in `reader/gathering.rs`, which makes a `Datum` of every value. A loop for each type looked like an easy gain. But its hottest place, with 38% of its samples, is the
prefetch of a row's code. It waits for memory, so it needs fewer rows, and not a better loop. Each tile of a dashboard gathers the same dead rows again.

In the short runs, summaries stood for 18 to 22 billion rows, which is 18 to 34 s of scanning at 1 to 1.5 ns each. Their upkeep took 22 to 30 s, and queries corrected 136 to 182 million rows, or about 20 to 27 s at the
[150 ns measured earlier](one-way-to-reuse.md#at-full-size). So they still seem to cost twice what they save. Whether dashboards would be quicker without them is **still not measured.**

## What failed

A p99 of 300 dashboards cannot tell two settings apart. So we built a trial in which every process turns eight switches together, each second, by bits of a hash of the wall clock. One run then compares each switch
over half of its dashboards against the other half, and a ninth bit that turns nothing shows the noise. It was to run once with reuse and once without.

**Its output was lost before anyone had read it,** and there was no time to run it again. So these remain untried, and we changed no default on a guess:

| switch | why it might pay |
|---|---|
| A twelfth of the rows for each partition of an aggregate with thousands of groups | By `leaf/estimate.rs`, `buyers` of a day and a filtered `top_players` get one thread on each node. |
| Half the rows for each partition of an unfiltered top-k, and a third for few groups | Earlier trials of both showed no gain, but were on busy machines. |
| The summaries' thread, and folds, only on idle cores | They had [2.4 cores in slow spells](where-the-time-goes.md#what-the-machines-did), when scans had 7.1. `SCHED_IDLE` could starve them, so it would only give a bound. |
| `log.commit_delay` at 2 ms | Smaller batches might shorten the snapshot and the wait for apply. |
| Scans that yield after 8 ms and not 1 | Fewer changes of thread. |
| Following the delta every 100 ms and not 25 | Less CPU between queries, for longer tails. |

A switch with lasting effects, such as reuse or the allocator's purging, needs whole runs.
