# Slack that evicted the cache

## The problem

Query nodes of 1 GiB have a cache of 432 MiB. Under two dashboards a second, one's cache shrank to 177 MiB while all its live allocations were 200 and its resident size 754. The binary was 172 of that,
so nearly 400 MiB held nothing. [The governor](one-memory-budget.md#the-allocators-slack) goes by the resident size, and evicted the cache for it.

The allocator keeps blocks of one size in pages of up to 4 MiB, and returns only whole pages. Cached vectors and the buffers of scans have the same sizes. So an evicted vector stays resident too,
the excess is still there 10 ms later, and more is evicted.

## The options

| option | why, or why not |
|---|---|
| Go by live allocations | The limit is on the resident size, and would no longer hold. |
| `MIMALLOC_PURGE_DELAY=0` | The caches stayed whole for the minute of the run. But one node's slack grew from 80 to 220 MiB in it, and was still growing. Blocks in pages that are partly used stay. |
| Build the allocator without its largest pages | It takes a flag for the C compiler, and leaves pages of 512 KiB. Not tried. |
| A pool of our own for large blocks | It would bound the slack with fewer faults, but it is a second allocator. Not built. |
| **Return each block of 32 KiB or more as it is freed, while slack is in the way** | One system call, in the wrapper that already sees those blocks. |

It begins up to 256 MiB before a growing cache would reach the mark, since what was freed earlier goes only once it is used again. A node with room pays nothing.
Past the reclaim mark it is always on, so that an eviction frees what it evicts. There the threads also get 400 ms to give slack back before any cache goes, unless the fail mark is passed.

## What it did

`crates/host/tests/slack.rs` caches 300 MiB among three times as many freed buffers. Before, the cache lost a third of its values. Now it loses none, and still gives way to live memory within the limit.

These are two nodes of 1 GiB that started cold, with 20 million orders, 8,000 changes and two dashboards a second, for a minute. Each is one run. The first also had no heat map yet.

| | the caches' lowest capacity, MiB | resident less allocated at the end, MiB | peak, MiB | page faults, millions |
|---|---|---|---|---|
| before | 177; 361 | 554; 423 | 853; 839 | 0.8; 0.5 |
| before, with `MIMALLOC_PURGE_DELAY=0` | 432; 432 | 373; 393 | 755; 692 | 1.3; 1.2 |
| after | 432; 432 | 334; 338 | 713; 675 | 1.2; 1.5 |

The binary is 172 MiB of the difference in the first two, and 156 in the last. **The cost in CPU is not known.** The last run had a build at `opt-level = 1`, and a machine with a load of 127 where the others had 12.

With the store held to 53 reads a second and the heat map known, two cold nodes served after 29 s. Their caches stayed whole, and every dashboard was answered, the median in 1.6 s. That was at a load of 130, and the old build was not run beside it.

## What it does not mend

We then held the store to 20 reads a second, sent large aggregates for 15 s, and took one node's disk. The machine's load was about 200. Neither build recovered while the dashboards went on, and the replacement
served only at its timeout of 120 s. With the old build the survivor's cache was at its floor while 220 MiB were live. With the new one it was mostly under 120 MiB while 500 were live, most likely
in the hundreds of queries that waited. The new build's caches were whole again once that backlog had gone, and the old one's were not.

So waiting queries do evict the cache, once slack no longer does. That run had [the loader's insisting](starved-loader.md), but not its turn among the fetches, which came of it. It has not been repeated.

## With all of those changes, it recovers

`tests/stress/small_nodes.py` is that failure as a script, with 12 million orders and a dashboard a second. Each row is one run of an optimised build of `9c2db437`, on four shared cores of a machine whose load was 75 to 100.

| the burst's queries have | the replacement served after | the slowest dashboard | the survivor's cache, of 432 MiB | dashboards were quick again after |
|---|---|---|---|---|
| 320,000 groups | 50 s | 18 s | at least 198 | 55 s |
| about 4 million, and outlast the run | 95 s | one timed out | at least 173 | 100 s |

The clients never stopped. **It is still slow meanwhile.** The burst's queries hold about 300 MiB, which the cache gives up. Memory had room for both copies, so none had been put on disk, and we infer that what was evicted came from the store.

## A cold start still takes two minutes

Two cold nodes of 1 GiB were again given 20 million orders, two dashboards a second and a store of 53 reads a second, with no heat map. That is one run, on a machine whose load was about 150.
Their caches kept all their capacity. But **the median dashboard took 32 s,** hardly any was answered in the first 55 s, and the backlog was gone only after 110 s, when the clients had stopped for 30. The nodes had to fetch a gigabyte, mostly in reads of the size that one query needs.
Fewer and larger reads are what is left to try: while the store throttles, a query that misses a block would fetch all the columns that have lately been scanned.

## Wider reads while the store throttles

That is now done, for 20 s after any refusal. These are three alternating runs of the same cold start, with optimised builds on four shared cores, at a load of 54 to 121. The newer build also [bounds its copies](a-billion-orders-again.md). Every answer that was replayed was right.

| | the first dashboard, by | the slowest, s | tiles refused | the last one of over 3 s, by | p99 from 40 to 80 s |
|---|---|---|---|---|---|
| before | 45; 50; 35 s | 54; 51; 34 | 4,047; 5,467; 2,688 | 60; 55; 35 s | 13.7; 11.8; 0.27 s |
| after | 15; 20; 15 s | 34; 28; 22 | 360; 14; 849 | 40; 40; 55 s | 0.29; 0.41; **11.8 s** |

All six recovered while the clients went on. The new build answers sooner and refuses far less, but in the third pair it took longer to be rid of its backlog. We did not find why.
Its cost where the cache is smaller than the working set, as in `cold`, was not measured.
