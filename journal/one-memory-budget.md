# One memory budget for a node

[Memory](../docs/architecture/memory.md) describes the design. This is how we came to it. Figures from the development machine were taken while it was
busy with builds, at a load of 35 to 120 on 32 cores. All binaries had our own crates at `opt-level = 1`, and each figure is from one run unless it says otherwise.

## The problem

Eight nodes of 4 GiB were [killed by the kernel](two-hundred-nodes.md#elastic) whenever a large fleet shrank. Each budget had its own default, each scan read
128 MiB ahead, and each decode took a thread. Besides that, [some queries built gigabytes](uncounted-memory.md#what-is-left) that nothing counted.

These are the workloads of `tests/cluster/memory_limit.rs`, run by hand on one query node with 432 MiB of cache in memory. The figures are its `VmHWM` in MiB.

| | before | with `--memory 1GiB` |
|---|---|---|
| 50 cold scans of 1.2 GB of text | 2,244, on 149 threads, in 5 s | 834, on 49 threads, in 13 s |
| A hash join that repeats an array of 20,000 numbers | 3,258 | 793, and it answers |
| The same as a cross join | 3,068 | 793, and `53200` |
| A string of 150 KB joined to each row with `\|\|` | 3,272 | 804, and `53200` |

Each row ran after the ones above it, so it includes what they left resident. The scans are slower because a block of that table is 16 MB, and only one
fits in the budget for fetches.

## Reservations

The plan was that a batch holds one permit from before its fetch until it is consumed, and that a scan may always have one. But then either everyone waits
on permits that a stalled scan is holding, or the batch that each scan may always have is fetched without waiting, and fifty scans are not bounded at all.
So there are two stages. Waiting happens only for fetches, which always end. Holding is never waited for.

Our first estimate of a vector's size was twice its stored size. For text that compresses well it was 128 KB for a vector of 16 MB, and the node reached
1,633 MiB. The estimate now uses the uncompressed size in the Parquet footer.

Fixed shares that add up to the whole would leave an 8 GiB node with either a small cache or little for its operators. So the shares overlap, and the cache gives way.

## Counting what is really used

| option | why, or why not |
|---|---|
| Watch the resident size only | It cannot say which query to fail, and one allocation can outrun any interval. |
| A net count of bytes for each task | It drifts. A query allocates its result and its session frees it, so a long export would look huge. |
| The owner in a header of each block | A vector of exactly 64 KiB would move up a size class, and most of the cache is such vectors. |
| **The owner in a table beside the heap, for blocks of 32 KiB or more** | It is exact for nearly all of a query's bytes. Small blocks only add to a thread-local count. |

Only the last was built. In a profile of the query node (`perf record`), the wrapper's own functions took 0.2% of a hash join and aggregate over 20 million
rows, and about 1.9% of a loop that only plans small queries. Three alternating runs on one VM showed more than that. The node's CPU seconds were 8.2 to 8.6
before and 8.9 to 9.2 after for planning, and 24.3 to 29.6 before and 29.2 to 32.1 after for the join. The two binaries also differed by other commits, and we have not
explained the gap between the two measurements. It should be measured again with release builds.

## Stopping one call

An allocator cannot refuse in stable Rust: returning null ends the process, and unwinding from it is undefined. A check before each function that can multiply its
input would never be complete. So a failed query's large blocks are swapped to a file until the call returns.

Dropping those pages in time is not fully solved. The governor did it at first, under a lock that allocation held while it waited for the disk, and the node reached 1,341 MiB.
A thread of its own, without the lock, still reached 1,520 MiB once at a load of 100. Now a signal from a CPU timer does it, on a thread that is running anyway.
At a load of 200, with a full cache, one of eight such queries still took the node to 1,133 MiB, of which about 430 were pages of the overflow. The kernel can reclaim those, but they
count in `VmHWM`. Our guess is that the signal went to a thread that was then preempted. That guess was wrong, and [the cause](unnoticed-changes.md#memory) has since been fixed.

## The allocator's slack

A long run had left query nodes at 34 GiB with caches of 24, and still growing. We ran a smaller one on a VM of 8 cores, with the count of live allocations beside the resident size
(`silt bench --orders 20000000 --rate 30000 --dashboards 4 --query-nodes 2 --measure 420 -- --query-memory 8GiB --cache-size 4GiB`). In MiB, for one node:

| after | cache | summaries | all live allocations | resident |
|---|---|---|---|---|
| 1 minute | 571 | 55 | 687 | 1,804 |
| 4 minutes | 860 | 89 | 976 | 2,204 |
| 7 minutes | 1,192 | 141 | 1,339 | 2,570 |

Nothing leaks: the live allocations are the cache and the summaries, to within about 30 MiB. The growth is the cache filling. The rest is the binary, at 105 MiB, and
about 1.1 GiB that the allocator holds. It keeps freed memory for 30 s, and each thread has a page of 4 MiB for every size from 84 to 512 KiB, which only that thread can give up. So we expect
more of it with more cores. We did not repeat the full run.

Transparent huge pages make it worse, since one small block keeps 2 MiB resident. The fifty scans reached 1,070 MiB with them and 876 without, with the first estimate of sizes. They are now off on
small nodes and while the cache is shrunk, and near the limit every thread purges its own pages.

The slack is inside the limit, but it still displaces the cache on a small node. With `--query-memory 1536MiB` the same benchmark peaked at 1,317 MiB, and its cache held 300 to 430 MiB of a
share of 720. That was before threads purged on the governor's request.

Our first stall was wrong too. Every allocation of a query waited up to half a second when the node was full, including those that would have consumed a batch and freed it. Fifty scans then took 40 s, and half of them
were refused. Now only huge allocations wait that long, and it is the fetches that stop.

## What the backstop found

`count(DISTINCT text)` with `GROUP BY` took 15 GB for two counts in 170,000 groups, because DataFusion gives each group a table of tens of kilobytes. One of our own tests had been doing that
unnoticed. It now has a smaller state, in `workarounds/distinct_texts.rs`.

An audit had seen a node with a tiny cache grow to gigabytes. The backstop did not stop that at first: the node reached 2,274 MiB, and the memory belonged to no query's account. A small file is fetched
whole with its footer, and a scan holds its footers to its end, so when the cache could not keep them every scan had its own copies. Whole files now have a bound, and footers are not fetched while the node is full.
The same benchmark then peaked at 838 MiB with no errors, though on another machine and for 80 s instead of 100 (`silt bench --orders 3000000 --rate 10000 --dashboards 3 --query-nodes 1 --
--query-memory 1GiB --cache-size 24MB --set fold.min_fold_bytes=1MB,fold.fold_interval=2s`). No test in the suite covers it yet.
