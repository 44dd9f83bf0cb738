# A table that is larger than memory

## The problem

`model` is meant to pass with 10 billion orders on 80 cores, with most of the working set on disk. It had never been run on this engine at a size where anything missed the cache.
So the run was first walked through the code at 0.8, 10 and 100 billion rows, and then run at the largest size that fitted.

**It does not pass.** [The last section](#what-stands-between-silt-and-10-billion-rows) says why.

## How it was run

800 million orders did not fit in 40 GB beside their store and caches. The run had 375 million on three query nodes of one core and 4 GiB, which is the 125 million a core of 10 billion on 80.

```
silt bench --size quick --run model --orders 375000000 --sources 32 --tables 20 --seed 604711 --views --connect …
```

- It is an altered run. With the definition's 800 sources, 3,200 transactions a second would have taken most of three cores.
- Each node had 2.2 GB of cache in memory and 6.2 GB on disk. The working set was 15.3 GB, so **43% of it fitted in memory, not a quarter.** One node's disk was really memory.
- Each query node was bound to a core of its own, but the machine's load was 80 to 200, and they shared its memory and disk. **Trust the counts more than the waits.** Each figure is one run.
- The old engine is a release build of `284fcf47`. The new ones are builds of the tests' profile, with assertions, so their CPU is too high.

## What the walk found

| what grew wrongly | at 10 billion rows | now |
|---|---|---|
| The checker kept a table of all orders | over 27 GB | It replays 4 million orders at a time. |
| The load's text stayed in the bucket until the end | 330 GB | The next piece is uploaded while one is loaded, and each is then deleted. |
| The first piece chose the number of tablets | 8, to be split from 2 billion rows | The benchmark chooses it for the whole table. |
| A load's files were small enough for compaction to take them | The whole table is rewritten, which also undoes the ageing. | A stretch is up to 1.5 GiB. Its effect on the load's speed was not measured. |
| A second copy on disk ignored zones | A lost zone takes both copies of a ninth of the table. | It goes to another zone. |
| A dead row's block was cut into strips, for each set of columns | Twice the disk, and all of it through memory | [Read in place](#dead-rows-on-the-disk). |
| The run kept 90 s of history | A saved rollup expires before it is loaded. | `model` and `slope` keep the default day. |

One more showed only in the rehearsal. The emulator made a new bucket on one of its machines, so no bulk load could have started on many.

Of the eight changes that the first study of this size asked for, `284fcf47` has tombstones of a node's own blocks, warming on its own thread and by a ledger, appending loads and the merged index.
It has the disk's threads and lanes. Only reads of the delta prefer their zone. It has neither a second sort key within files nor divided rollups, so nothing here measures those.
That no memory for dead rows, heartbeat or warming follows the table's age holds by reading. Tombstones took 31 to 39 MB a node for 69 million dead rows, which is 1.6 bytes each in all.

## Loading and ageing

| step | took | cost |
|---|---|---|
| The bulk load | 968 s, mostly starved of cores. With six free, a piece of 62.5 million took 75 s. | 4.5 µs a row on the query nodes, and 2.1 in the generator. Parquet is 23 bytes a row, and the index 3.6. |
| Ageing, to 15.5% dead | 215 s for 69 million rows | |
| Building 21 views | 613 s | 110 to 160 ns a row for each view, two fifths of it in page faults. They take 1.1 to 1.3 GB. |

The default `engine.rollup_bytes` was too small for one of the views, which was suspended. The later runs have 1,300 MiB.

## Dead rows on the disk

Each order that dies must be read, so that the rollups can subtract it. That is 1,070 rows a second here, in as many blocks, most of which are not in memory.

| option | |
|---|---|
| Read the block's vectors whole | About 2 MB for a row |
| Cut the block into strips of rows, and cache those (`284fcf47`) | The first death in a block still reads it whole, and writes it again. With 6,800 blocks, nearly every death was a first. |
| Keep whole rows on the delta nodes | Not built. It is a second copy of the table. |
| **Read the row's bytes where the vector lies on the disk** | A record has a checksum for each 4 KiB, so a row costs a page or two of each column. Nothing is written, and nothing enters memory. |

| at five dashboards a second, both overloaded | strips | in place |
|---|---|---|
| a step's gathering, in the first half minute | 5.6 s | 0.24 s |
| blocks read whole, a second | 152 | 27, which were not on the disk at all |
| the disk cache, MB/s read and written | 223 and 182 | 119 and 71 |

The two runs differ in more than this change: the second also has the allocator's fix, and other caches. Both collapsed, and answered almost no dashboard. The strips are deleted. They are in `284fcf47`.

## Where the time goes

At the five dashboards a second of the definition, both engines collapsed. So the rest has **one a second**, on the engine that reads in place.

| 20 s + 60 s, with views | p50, ms | p99, ms | aim |
|---|---|---|---|
| undisturbed | 322 | 2,650 | 1,000 |
| one node of three killed, for 20 s | timed out | timed out | 3,000 |
| a minute after all were replaced, for 20 s | timed out | timed out | 3,000 |

The stream was held, no rollup was rebuilt, and the 100 of 1,416 answers that were replayed were right. The tables were not compared at the end. The run before it had about the same waits, and one of 6.8 s while it warmed up.

In that earlier run the three nodes used 1.82 cores for 1.24 dashboards a second, of which 0.73 were in the kernel. Five dashboards a second leave 0.6 core-seconds for each, and one took 1.47.

| threads | cores running | cores' worth waiting for one |
|---|---|---|
| queries | 0.54 | 1.21 |
| the disk cache, which read 98 MB/s and wrote 53 | 0.36 | 1.23 |
| the network and the stream | 0.34 | 0.52 |
| summaries, although views were declared | 0.29 | 0.46 |
| warming | 0.12 | 0.11 |
| the upkeep of rollups, and other background work | 0.11 | 1.29 |

**The tail is readers that give up on a rollup.** A step's gathering took 90 to 120 ms, since 9 to 23 blocks a second were not on the disk and came from the store. A reader of a short window waits for only as long as its scan would take at 4 ns a row,
which is the price in memory. One read of a rollup in 20 to 25 gave up, and its scan then took the disk and the core from the next step.

**With no views** it is far worse. The same table took one dashboard a second for 200 s, and the run was then stopped, with its answers unchecked. The worst wait in most periods of 5 s was over 5 s, and one was 29 s.
The nodes used 2.5 of their 3 cores and read 440 MB/s from their disks. Summaries spared 366 million rows a second, and an automatic rollup was still being built.

### A wrong guess about warming

Minutes after the nodes were up, queries and steps still waited for the store 10 to 33 times a second. The guess was that a node loads only what fits its memory, and a pass was written that loads the rest straight onto the disk.
Its test showed that it never had anything to do: the budget of a load already counts the disk. It was dropped.

What is left is a second guess, **which has not been tested.** The disk cache evicted 14 to 37 MB/s for as long as it ran, while warming fetched 40 to 46 blocks a second. A node's share was 5.1 GB, its second copies had 0.6 to 1.7 GB, and its disk cache 6.2.
`spare_disk_bytes` reckons that the share needs its size less memory. But a vector that returns to memory stays on the disk too, so the second copies may be pushing out the share. If so, the disks of the real run have room enough, and this run was unkind.

## Pricing a scan

A waiting reader priced its scan at 4 ns a row. Scans of 16 million rows, whose four columns take 258 MB, cost this on a release build. The disk was the kernel's cache, and the store the emulator with no delay.

| the blocks are | CPU, s | ns more for each byte | priced at |
|---|---|---|---|
| in memory | 0.12, 0.14, 0.15 | | |
| on the disk | 0.49, 0.48, 0.50 | 1.4 | 2 |
| in the store | 0.75, 0.71, 0.72 | 2.3 | 4, and 100 ms of waiting |

The prices are rounded up, since these scans wrote nothing to the disk and had no TLS. Our first guesses were 3 and 12.

| how to know where the blocks are | |
|---|---|
| The working set against the size of memory | Not built. It cannot see a cold start or a lost node, and the newest hours are in memory when the rest are not. |
| Ask the owners | Not built. It is a call to every node, just when they are behind. |
| **The holder looks up about 32 of its own blocks, in the files of the window** | They are a random sample, and include a lost node's. It looks only once the price in memory has run out, so a crowd never does. |

One node with two threads had 50 MiB of cache in memory and 100 MiB on disk, for that table and an hourly view. The store answered in about 50 ms. Two clients asked for 80 windows of 6 to 48 hours in all, mostly recent,
while rows died at random, about nine a second. The builds took turns, on a machine whose load was over 100. All answers were right.

| | before | after |
|---|---|---|
| readers that gave the rollup up, of 80 | 13, 10, 18 | 0, 1, 1 |
| MB read from the disk | 135, 186, 243 | 6, 12, 14 |
| MB loaded from the store, by steps and warming too | 353, 439, 479 | 148, 160, 143 |
| dead rows gathered | 166, 140, 152 | 137, 126, 112 |
| the worst wait, s | 0.30, 0.33, 0.37 | 0.24, 0.51, 0.68 |

The new build was not optimised and the old one was, so it made a fifth fewer updates, and the waits cannot be compared. A reader that scans in the end does lose more than before. This load did not make the old build collapse.
Our first three pairs were thrown away: both builds updated the same rows, so the second found them in the delta.

## The homes of a new fleet

Homes were chosen among the nodes that serve, so the first node up took them all.

| option | |
|---|---|
| Wait for some seconds after a start | Not built. No time suits both a restart and new machines, and the node's own rollups would wait too. |
| Always count the nodes that load, and those that are down with a place | Not built. A rollup whose two homes had died would wait 20 s, in a fleet that is otherwise well. |
| **Count those only while fewer than half serve** | No node has more than about twice its share. If most of a pool dies at once, some rollups wait for `rosters.lost_after`. Small tables keep the old rule. |

Six query nodes with 20 views of 1.2 million rows were killed and wiped. One was started, and then the others. These are counts, of one run each.

| away for | the others start | rollups that each node loaded or built, before | after |
|---|---|---|---|
| 0 or 5 s | 5 s later | 20, 0, 0, 0, 0, 0 | 6, 3, 6, 1, 1, 3 |
| 25 s | at once | 5, 3, 6, 2, 1, 3 | the same |
| 25 s | 5 s later | 20, 0, 0, 0, 0, 0 | **the same** |

In the first row the first node held 0.7 MB of cells, where it had held 2.4. In the last, the rosters had dropped every node, and so had forgotten the pool's size. They could keep the places while no node of the pool runs.
But new nodes with other names would then load too small a share for 20 s, so that needs a measurement of its own.

The first restart of each series built four or nine of the rollups, although 20 saves had been counted. Probably a compaction had followed those saves, and a table that has not changed is not saved again. That is not confirmed.

## What stands between Silt and 10 billion rows

**The run of 375 million orders has not been repeated since [those two mends](#pricing-a-scan), and none has been made on many machines.** In the order in which to take them:

1. **A fleet that has fallen back to scans does not come back.** With a node killed, and after all were replaced, one dashboard a second was enough. Every tile scanned from the disk and the store, and the nodes refused 400 to 900 queries a second.
   Warming and rollups, which would have ended that, run behind queries. A minute and a half after the replacement, two of three nodes were still loading, and no rollup was stepping. The killed node's blocks had second copies for only a quarter of them, for want of disk.
   A reader now waits longer for a rollup that is behind. But one whose rollup is still being loaded scans at once, and any reader does after ten seconds, whatever that costs. Those should wait or be refused.
2. **A first node that is alone in the rosters is still the home of every rollup.** At 10 billion rows that is 12 GB or more on a node of 8 GiB. It takes a fleet that was away for over 20 s, and whose nodes return over 2 s apart, which is likely when machines are replaced.
3. **A dashboard costs 1.47 core-seconds, and may cost 0.6.** The queries alone are 0.44, or 1.0 ns for each row stored. Two fifths of all CPU is the kernel's: a full cache keeps the allocator purging, at 70,000 page faults a second on each node.
4. **The run does not fit in 90 minutes as the engine stands.** Here a core built the views at 0.2 million orders a second, so 80 cores would take 10 minutes, if a VM's core were as good as these. Loading takes 10 more at 4.5 µs a row.
   But ageing writes 1.8 billion rows through the log, and VMs took 0.35 to 1.2 million a second: 25 to 85 minutes. Ageing must become a bulk load too, or the feed must be faster.
5. **`slope` gave 0.86 ns a row, against 0.2,** with everything in memory. That is one run of the release build on six shared cores, with `--views --orders 25000000 --tables 20 --sources 32 --bulk-load` and seed 2626035473.
   A dashboard took 225 ms of CPU at 25 million orders and 290 at 100 million, and its answers were right. The query nodes' part was 0.98 ns. The log's was -0.07, so the run also failed its check of the baseline.
6. **Each rollup and each shard is built by a scan of its own.** Those that run at once share the blocks that they fetch, but not the work of reading them.

The benchmark's ageing is also kinder than the real stream. Its new versions come nearly in order of time, so they overlap few files.
