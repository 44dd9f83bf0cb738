# Why changes of the fleet were noticed

[The morning rush](morning-rush.md) left several failures without a cause. This page has the causes that we found, and those that we did not.

Unless it says otherwise, each figure is from one run on an otherwise idle VM of 8 cores, in a development build. The cluster gets six of those
cores, and the VMs differed in speed. Beside each run we read the nodes' metrics, the emulator's counters and `/proc/stat` every second. No run had a wrong answer.

```
silt bench --orders 20000000 --rate 8000 --sources 16 --tables 20 --dashboards 4 --run …
```

## Growing from 4 nodes to 44

The slowest tiles were often the smallest: look-ups of one order took 2.6 and 7.5 s. A look-up needs four or five reads of the store, which allows
53 a second here. So we looked at who else was using the store. There were three causes there, and a fourth in the cores.

**1. Loaders took the store's whole rate.** Forty pacers each began at 16 requests a second, and for the first three seconds 70 to 90% of the serving
nodes' reads were refused. Now the peers have a head start if they can lend everything within 30 s, and a
pacer starts at 2 a second. To make that safe, a lender now says whether it is busy or lacks the block, and only the second sends a loader to the store.
The joiners read 0 or 1 MB from the store instead of 139 to 323, and were up in 10 s instead of 9 to 16. A large wave still uses both sources.

**2. A new group is not warm for everything.** In the seconds after each promotion the store refused up to 500 requests a second. The new nodes were making small reads for
queries. We did not trace which. A node loads only its own hot blocks, but it also reads footers to prune, small files that other nodes own, and columns that were scanned
only once. The old nodes have such things cached. But a read asked its peers only after 0.7 s, and then one at a time at random. Now it asks the block's
holders first. Vectors count against the lender's rate, because 192 cold nodes could otherwise fill the links of 8 warm ones.

**3. The quiet spell was innocent.** Nothing had expired. At about 357 s of this workload every tablet compacts, and `--quiet 310` grows the fleet at 350 s.
The new files could not be loaded within the swap's 5 s, so queries found them cold. Worse, a holder waited only 1.5 s for the one that reads a new block from
the store, and then read it too. So a throttled store was sent several times the requests, and refused up to 1,450 a second. Now a compaction's swap waits a second longer for each
4 MiB, a borrower keeps waiting while its lender answers, and throttled background work pauses sixteen times as long as a query does. The refusals peaked at 124 a second.

While reading that code we also found that a paced load claimed a footer or a bitmap in the cache before it waited for its turn. A query could then wait behind it for
many seconds. Loaders now take their turn first. We did not catch that happening in a run.

**4. Forty-four processes are too many for six cores.** With the store out of the way, the worst dashboard usually came in the second in which the forty started. `silt scale`
now starts a few at a time. The threads that serve the network, which go before scans, took 46% of the cores on 44 nodes, and three needless costs were among them:

| cost | now |
|---|---|
| Every server pinged every idle connection once a second, and there is a connection for each pair of nodes. | It pings every 15 s. Callers still ping every second while they wait. |
| Every node topped up sixteen small tables every 2 s. A node with two statements a second made nearly 40 calls a second to the delta. | Small tables are topped up every 10 s. |
| The memory governor woke 200 times a second on every node, which was 2.6% of the cores. | It does so only near the limit. |

With those, the 44 query nodes used 1.4 to 2.1 cores instead of 2.4 to 3.3. We did not measure the three apart. Groups of 8 nodes instead of 20 used no fewer cores, so the default stays.

These are the worst dashboards in milliseconds while growing, and in brackets what was allowed. Shrinking passed in every run.

| run | before | after |
|---|---|---|
| `rescale` | **2,611** (731); **2,771** (544); 6,411 (7,741, from a cold tile before the change) | **539** (491); 302 (490); 362 (826); 830 (1,278); 303 (514) |
| `rescale --quiet 310`, with one seed | **7,522** (674) | **739** (506) |
| what its joiners fetched, against what they hold | **1.20** | 1.03 |
| `rescale --kill-halfway` | missed its leaver | 459 (784), and 327 (655) while shrinking |

The last three `rescale` runs also had cheaper plans for the two heaviest tiles. **Four runs of five pass, and the quiet one does not.** The remaining waits go with bursts of page faults, when twenty new processes each touch the memory for their first large tile on the same
six cores. The undisturbed 44 have such waits too, of 277 to 862 ms. In the quiet run the slowest tile was still a look-up that met the compactions.

**A whole hour of quiet passed, on a smaller fleet.** That was on a VM of 4 cores, with `--orders 6000000 --rate 1500 --sources 8 --tables 20 --dashboards 2 --fleets 4,16,4 --quiet 3600`, and
a build from halfway through this work. The worst dashboard while growing was 323 ms, where 371 were allowed. The joiners fetched 1.00 times what they hold.

`--kill-halfway` now kills its leaver as soon as one is seen to drain, when it is still serving. It kills its joiner four seconds after the last one has appeared.

### Copies of files brought the slow look-ups back

A much later run of `rescale`, on nine cores of a machine whose load was over 100, **failed:** the worst dashboard while growing took 8,519 ms, where 456 were allowed. Its other conditions held.
That tile was a look-up. Each new group makes its own [copies of files](copies-of-files.md) once it serves, which keeps the store throttled, and a look-up asked only its own group for a copy.
It now asks the oldest group too. A test shows that, but the run has not been repeated. Scans also took up to 1.7 s while the forty started, so it would have failed without the look-ups.

`slow-node` passed on that build, with p99s of 123, 88 and 187 ms against 181 undisturbed.

## Shuffles

**We could not reproduce the regression,** so we do not know its cause. With every plan shuffled and one seed on one VM, a build from before the memory governor took 514 ms of CPU for a
dashboard and had a p99 of 581 ms. The build at the start of this work took 467 and 345. We did not rebuild the commit that had been slow. In a profile, no function of the allocator's wrapper reached 0.2% of the cores.

| `slow-node`: p99 in ms | undisturbed | stopped for 0.9 s in 3 | ten times slower | killed | query cores |
|---|---|---|---|---|---|
| ordinary plans | 362 | 368 | 228 | 170 | 0.8 |
| shuffled, before this work | 488 | 869 | 410 | 385 | 2.0 |
| shuffled, with the budget below, on another VM and seed | 987 | 1,412 | 1,497 | 1,099 | 3.1 |
| shuffled, at the end, with the first VM and seed | 930 | 990 | 443 | 838 | 2.3 |
| the same, with a new seed | 671 | 1,116 | 789 | 864 | 1.8 |

All of these pass. But the undisturbed p99 of shuffles varied from 345 to 987 ms, because a burst of them fills the six cores, and the VMs' own speed varied from minute to minute.
That may be all that the regression was. To see whether this work had made shuffles dearer, we ran 6 million orders at two dashboards a second on the busy development machine. A
dashboard took 559 ms of CPU before it and 476 after.

**An ordinary dashboard is dearer, and huge pages are about half of that.** On one VM and seed it took 161 ms of CPU with the older build, 201 with the governor, and 184 with
`--query-memory 7GiB`. On a machine of 32 GiB each node gets 3 GiB, and a node of under 4 GiB has no huge pages. We kept that rule, since their slack is what breaks a small node's limit.
We did not find the rest. At the end of this work the same run took 145 ms, with the cheaper plans.

## Hedges and pauses

A coordinator now hedges at most 5% of its attempts. A strict bound would fail the first queries after a quiet time, so a worker that has been silent for 200 ms is hedged against
for free. In the third run above, each coordinator hedged about 50 of its 900 tiles, free ones included.

**The long waits after a pause on 58 VMs were not reproduced.** With 28 nodes on one VM, stopping a node of each group for 8 s gave worst dashboards of 478 and 977 ms. No roster changed, since a node
keeps its place for 20 s. We did see the store refuse 250 requests a second when a fold came during a pause. By reading, we found two more things that grow with an overload. Each waiting query probed each of
its workers every 20 ms, on threads that go before the scans, and it now probes less often the longer it has waited. And an attempt that was still queued for admission could be hedged, which bypassed that queue
without any bound. Whether any of these was the cause on the VMs is not known.

**A cold start is bound by the store's requests, and is not fixed.** With no heat map, 10 million orders and a store of 50 reads a second from the start, the first dashboard took 50 to 60 s before and after this work, on the busy development
machine. It took about 3,000 reads, because each tile fetches only its own few columns of each block. All the waiting dashboards share that rate, so they all end together. Writers were not
starved there. The remedy to try is to fetch all the columns that the node has lately scanned whenever a throttled query misses a block.

## Memory

**A failed query could take a node past its limit** because of huge pages in the page cache. We pinned a node of 1 GiB to two cores beside twelve busy loops, and repeated two of the queries of the test
`memory_that_nothing_reserves…`. It reached 1,077 MiB. Our guess had been that the timer's signal waited for a preempted thread. So we gave each thread a timer of its own, and it reached 1,138. Sampling
showed the overflow's resident pages rising by 640 MiB between two ticks of the clock. The kernel had cached the file in pages of 2 MiB, and a thread that read a few bytes of each long list mapped a whole page each time.
In a small program, such a thread mapped 702 MiB in one tick, and 29 with `MADV_RANDOM`, which keeps the file in small pages. The overflow now has that advice, and we dropped the timers. In 34 such queries the node then reached at most 644 MiB.

**The 34 MiB that the audit saw were a leak.** Repeating its greedy queries with short timeouts, 3 rounds of 40 left 34 to 75 MiB reserved for as long as we watched, which was 40 s. datafusion-distributed keeps a worker's tasks in a
cache that drops a removed entry only at some later use. So the last query in stages kept its hash tables until the next such query. A node now uses that cache every 350 ms for as long as any task holds a lease.
After that, none of 40 rounds left anything.
