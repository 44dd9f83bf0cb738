# A billion orders again

This run was to answer [three questions](calls-of-a-large-fleet.md#the-next-run). **`elastic` missed, on 8, 58 and 8 query nodes and then on 8, 58, 200 and 8.** Two hundred nodes answered 52 dashboards a second
and eight at best 2.4. That is 21 times, but the 200 took under half of the stream meanwhile, so **20 times is not shown.** Both figures are worse than [the last run's](morning-rush.md), on other machines.

No check found a wrong answer or a lost row. The claims of 104,000 answers held, 500 were replayed, and the tables matched after each `elastic`, with 1,207,310,561 rows at the end.
By then we had killed or replaced every node of the log, the delta and the first eight, and the store's disks had filled.

Each figure is from one run, with seed 181894180 and a release build of `284fcf47` unless it says otherwise. The machines are [the usual ones](../docs/benchmark.md#on-many-machines), with 24 GB of disk, and they cost 480 core-hours.
Their network is tunnelled at the expense of their cores, a round trip takes 2 to 8 ms, and their processors differ by a factor of two.

## Where the time went

| phase | half | 90% | the last | limit | how the limit was counted |
|---|---|---|---|---|---|
| The load: four loaders | 1,735 s | | 1,796 s | 600 s | The leader sends two copies of 70 bytes a row, over a link that was seen to carry 240 MB a second. |
| 8 to 58, with no dashboards: joiners that had their share | 38 s | 41 s | 44 s | 13 s | A share is 1.4 GB, and a node was seen to take in 110 MB a second. They served after 50 s. |
| 8 to 58, from overloaded nodes | 62 s | 65 s | 65 s | 13 s | They served after 75 s. |
| 58 to 200 | 44 s | 47 s | 53 s | 12 s | They served after 58 s. |
| 200 to 8 | | | 32 s | 13 s | The eight are first lent the second copies that they lack, about 11 GB. The others then leave together. |

| request | typical | slowest 1% | limit | |
|---|---|---|---|---|
| A dashboard on 8 nodes, at 1.2 a second | timed out | timed out | 160 ms | Its scans take 2.5 s of CPU. With the stream stopped, the eight took 505 and 1,696 ms. |
| On 58, at 7.7 a second | 861 ms | 2,031 ms | 50 ms | That CPU on the 50 cores of one replica group. |
| On 200, at 26.5 a second | 443 ms | 1,497 ms | 50 ms | They took only a quarter of the stream then. |
| A commit, with no dashboards and a healthy log | 25 ms | 110 ms | 8 ms | Four round trips. |

These are shares of each role's cores, in percent, up to about the 90%. *Sending* is all that ran outside Silt's process, which is mostly the tunnel and the kernel's network. *Stolen* is time in which the host did not run a core that had work.

| phase | machines | computing | sending | on disk | stolen | idle | they waited for |
|---|---|---|---|---|---|---|---|
| The load | query | 11 | 7 | 0 | 7 | 76 | the log's throttle |
| | log | 6 | 11 | 1 | 8 | 75 | the slowest delta node |
| | delta | 18 | 6 | 1 | 10 | 65 | the next page of the feed |
| 8 to 58 | joiners | 11 | 12 | 0 | 11 | 68 | the store, at 250 ms a read. Its machines were 32% idle. |
| 58 to 200 | joiners | 13 | 14 | 0 | 12 | 62 | peers, for three quarters of the blocks, and the store, at 800 ms a read |
| Dashboards on 8 | query | 53 | 21 | 0 | 10 | 15 | two nodes that had no idle time |
| Dashboards on 58 | query | 27 | 12 | 0 | 10 | 51 | a snapshot, 52 ms on average, and the slowest worker. A commit's round trip took 190. |
| | log | 14 | 14 | 1 | **41** | 30 | their hosts |
| Dashboards on 200 | query | 26 | 10 | 0 | 10 | 55 | a snapshot, 25 ms, and the slowest worker |
| | delta | 24 | 15 | 0 | 13 | 48 | |

**Why the last were last.** In three of the four waves, the last tenth of the joiners had 26 to 33% of their time stolen, and the first half 8%. In the fourth they had a tenth more to load. The tail is short either way: most of a join is waiting for the sources.
Under dashboards, the busiest of 58 or 200 nodes had 49 to 59% stolen. Every node of a group gets the same rows, whatever its speed.

## What broke, in order

**1. The feed was read one page at a time.** A page of 4 MiB held one staged entry of 2 MiB, and took 18 ms from its request to the next. So each delta node read 35 to 45 MB a second with its cores idle, and the load ran at 350,000 rows a second.
Sending every delta node the whole log, by `log.min_filtered_feed_nodes=99`, changed nothing that we could see. With `log.message_bytes=16MiB` and `log.threads=2` as well, a node read up to 120 MB a second, and the load averaged 700,000. All later figures have those three settings.
We restarted nodes to change them, which cost five minutes: one delta node filled its disk with its copy of the log's tail. About a third of the rows were sent twice by then, since a `COPY` is refused only after it has been sent.

**2. Four look-ups took the eight nodes' cores and memory.** The dashboards look up one order by its key, and four such look-ups are enough for a table's files [to be copied](copies-of-files.md). So each node fetched 80 MB a second for a minute,
and lent the copies a fifth of its cache's memory, although the working set of 27 GB needed it. The scans then read up to 1.1 GB a second from the disks.

A node now copies at most 4 MiB a second for each core, a large pool divides the rate of 16 nodes, and copies borrow no memory that the share needs.

| the eight, saturated | copied, MB a second | memory lent, GB | read from the disks, MB a second | dashboards a second |
|---|---|---|---|---|
| As they were | 650 at first | 4.4 to 6.9 | 200 to 1,100 | 1.1 |
| With `cache.copy_bytes=0` | 0 | 0 | 5 | 2.4 |
| With the change, in a development build, and 5 GiB of cache each | 74 | 0 | 3 | 0.8 |

**So the change bounds the copies, but we did not show that it gains a dashboard.** The last row also had a backlog of writes, and two nodes without idle time. Both `elastic` runs had copies off.

**3. One minute of reuse left a rollup that sank the eight.** `capacity` ends with analysts who have the default settings, and a rollup was made for them. Nobody read it again. But in the first `elastic` the node that we take to have fed it had no idle time, and its columns became hot for all of history.
The working set went from 29.7 GB to 34.3, and the caches had 34.2. We then used a new pool, with `engine.auto_rollup_ratio=0` and `cache.memory_bytes=5GiB`. The advisor priced neither cost then. It [now drops such a rollup](automatic-rollups.md#it-outlived-its-readers), but still does not price the cache.

**4. The stream leaves eight small nodes little for scans.** With no dashboards they were about 40% idle. Under dashboards, scans got 3 of their 16 cores, and Silt's network threads, which parse the `COPY`s, as many. So a machine that is a little slower has nothing left,
and every tile waits for it. The second `elastic` collapsed with its working set in memory, at half of a rate that we had measured 50 minutes before. Refused tiles were sent again 300 times a second, and the small queries' threads went from 0.2 cores to 1.4.

**5. One slow machine slows every writer.** A delta node that had half of its cores stolen fell behind, and the log [throttled](slow-links.md) the stream to a third for it, though each of its tablets had another replica.
A leader that had 60% stolen took 110 ms for consensus. It gives way only for a slow disk, and twice it handed over to a machine that then starved. We replaced one log node, one delta node and three query nodes for their stolen time or speed.

**6. The store filled.** `tools/rush` had left history at a day, where the benchmark keeps 90 s. The first disk was full seven minutes before the second `elastic`. From its 200 nodes on, the log slowed writes, and later refused them. Dashboards went on, and were right. The script now sets it.

**7. The budget of calls counts turns, and not calls.** The delta answered 15,000 calls for tails a second at 26 dashboards a second, and as many at 52. So they no longer follow the queries. But a turn calls each set of replicas, and with the rest each delta node had 6,300 a second, against an aim of 4,000.
At saturation about a quarter of them were hedges, which go after a fixed 25 ms.

## A wrong guess about stolen time

Cores that spun had only 2% stolen, and the same machines up to 60% under Silt. So we took it for the wait of a sleeping core to be run again, and kept the log's and the delta's cores awake with loops of the lowest priority.
The leader's stolen time fell from 2 cores to 0.3. But the kernel shared the cores between sessions, whatever their priority, and the leader's threads then waited twice as long as they ran. One delta node's stolen time did not fall at all.
**The loops ran during the `capacity` of 200 nodes,** which had the development build on its query nodes. We ended them before the second `elastic`.

## The verdicts

The definition excuses no dashboard that meets a fault, so the judge counts them again. These figures do too. The two runs had 1.22, 7.1 and 26.1 dashboards a second.

| `elastic` | 8, 58, 8 | 8, 58, 200, 8 |
|---|---|---|
| Answers and tables | right | right |
| Periods in which the stream was not held | **46 of 52** | **67 of 68** |
| New nodes serve within 60 s | **67 s** | **75 s,** and 58 s |
| p99 under 3 s on 58 | **56 s** | **timed out** |
| on 200 | | **3.04 s** |
| back on 8 | **timed out** | **21 s,** with the stream refused |
| Steady after a minute, as p99 in the middle and last thirds | **19.7 and 2.2 s** on 58 | **25.3 and 2.0 s** on 58; **3.4 and 1.5 s** on 200 |
| No tablet moves | **6 did** | **11 did** |
| Query nodes upload nothing | **312 MB,** of the rollup | none |
| No node dies unasked | **one delta node was not up** | **the same** |

Neither of those processes had ended. Each was `starting` for minutes, which we take to have been for the tablets that moved. We did not find then why they moved, and now have [a likely cause](#why-tablets-moved).

| `capacity`, saturated | 8 | 58 | 200 |
|---|---|---|---|
| The first run: dashboards a second | 2.4 | 14.2 | |
| The second, with the loops | 0.8 | 14.9 | 52.2 |
| Its changes a second meanwhile | 400,000 | about 200,000 | about 150,000 |

The second reported 65 times for 200 nodes, which says only that the eight were in trouble. Fifty analysts on the 200 had a p99 of 1.9 s, while a delta node was being replaced.

## On one machine

```
silt bench --size quick --run elastic --orders 20000000 --rate 80000 --dashboards 3 --check-one-in 20 --seed 3615569060 \
    -- --query-memory 3GiB --delta-memory 4GiB --cache-size 1500MiB
```

That **passed,** narrowly, with a development build beside a compiler. Its p99 was 2.8, 2.9 and 1.7 s on 8, 24 and 2 nodes. The whole tail was in the tiles of a few rows, and those that scan had a p99 under 0.15 s.
The store allowed 53 reads a second. In nine minutes the log and the delta made 65,000, and the query nodes 8,000. By reading, most are [the fence's](../docs/architecture/fence.md) looks for each job's objects.

## Why tablets moved

Nothing about query nodes enters the placement of tablets. No delta node was lost, so that leaves the balancer, which moves a replica whenever the gap between two nodes is over a tenth of the average. **It stops at the same margin at which it starts.**
So a balanced fleet rests just inside that margin, and any shift of the rates can cross it. One large tablet is a 16th of a node, so such gaps are usual, and a tablet of any size is then worth moving, however little it mends.

We gave the planner four nodes, 32 large tablets and 2,000 small ones, with a tenth of the changes spread over those by Zipf's law. It balanced them with no stream. Then it judged 60 times under a steady stream, whose measured rates were off by up to a tenth after the first.

| six random layouts | replicas moved |
|---|---|
| when the stream began | 1, 1, 0, 4, 1, 0 |
| in the 59 reviews after that | 1, 7, 3, 15, 1, 2 |

That is about what the two runs had, 6 and 11. The model has no rest after a move, and its noise is a guess: the scheduler misses the changes of each round in which a tablet has a swap. So **this is the likely cause, and not a proven one.**
A delta node is `starting` until it has caught up with every tablet that it was given, which explains the second verdict.

**Nothing was changed.** The balancer could start only at a wider gap than it stops at, or leave out moves that together mend next to nothing. Either changes when a new node has its share, which the tests of scaling depend on.

## What stands in the way

1. **Give slow machines less.** Each coordinator learns of a slow worker by itself, forgets it in 5 s, and tries it twice a second. Among 200, one sees a given worker every few seconds, so it never learns. A node could report its speed, and own stripes in proportion.
2. **Take the stream off the smallest fleet,** or make it cheaper. It is what the eight mostly do.
3. **Let the log outrun one slow replica** while it has room, and let a starved leader give way.
4. Charge the budget for each call, and hedge by the usual wait.

Next time, measure the machines under the stream before the load, saturate the eight just before `elastic`, and run `elastic` before any analyst has reuse.
