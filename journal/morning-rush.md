# The morning rush: 8 to 200 query nodes and back

[An earlier run on many machines](two-hundred-nodes.md) showed that growing the fleet made Silt slower, and that shrinking it killed nodes.
We have since measured the engine twice with a billion orders and 400,000 changes a second. This page has the second round, and then [the first](#the-first-round).

**Two hundred nodes now hold the stream, and answer 68 dashboards a second where they answered 20. At half of that their p99 was 1.2 s, through
growth and faults, where it was 12 s. But `elastic` still fails, and now mostly because of the eight.** They were overloaded while the first fifty joined, and they did not recover
when one of them was killed. Neither round had a wrong answer, a lost row or a node that died unasked.

| | goal | first round | second round |
|---|---|---|---|
| saturated dashboards a second on 8, 58 and 200 nodes | | 1.1, 7.0 and 20 | 4.7, 24 and 68 |
| 58 nodes against 8 | 5 times | about 6 | 5.1 |
| 200 nodes against 8 | 15 times | 16 to 19, with a quarter of the stream not taken | **14.4** |
| p99 at half of saturation, undisturbed, on 8 nodes | 3 s | **9.7 s** | **8.3 s** |
| on 58 nodes, in the last third of their phase | 1 s | **14.1 s** | **1.4 s** |
| on 200 nodes, likewise | 1 s | **11.7 s** | 0.58 s |
| p99 of fifty analysts on 200 nodes, with default settings | 1 s | **5.3 s** | 0.41 s |
| the most that a tile's CPU grew from 8 nodes to 200 | 2 times | **2.3** | 1.9 |
| acknowledgment p99 on 200 saturated nodes | | **19 s** | 68 ms |

## The second round

Between the rounds, [the log's leader was relieved](the-leaders-link.md), [joiners and hedges were tamed](unnoticed-changes.md),
[two kinds of tile were made cheaper](cost-of-a-larger-fleet.md), and [flow control was fixed](slow-links.md). This is a release build of the commit "Record the last runs of growing
and of shuffles". Every figure is from one run, and the machines were not those of the first round, so not all of the gain need be the engine's.

### The machines and the load

There were three log nodes of 4 cores, four delta nodes of 8, ten machines of 2 for the emulator, a driver of 8, and query nodes of 2 cores and 8 GiB.
The network is tunnelled at the expense of those cores. We measured every pair of the larger machines, and gave the log and the delta seven between which one
connection carried 230 MB/s or more. The query nodes' processors differed in speed by up to two times, and the first eight were among the faster. The
settings were the defaults, apart from `--cache-size 16GiB`, `--delta-budget 16GiB` and `log.budget_bytes=11GB`.

```
RUN="silt bench --size large --orders 1000000000 --seed 2028 --tablets 16 --connect … --emulator …"
$RUN --driver 1/4 --load-only --load-connections 4          # and likewise on three more machines
```

**The load took 14 minutes, at 1.2 million rows a second,** with moves and flow control left on. It used a development build of a few commits before. We
then restarted every node on the release build. The eight empty query nodes answered their first dashboards after 25 to 31 s, and held the stream meanwhile, apart
from one period with an acknowledgment p99 of 526 ms.

### Capacity

```
$RUN --skip-load --skip-tables --run capacity --fleets 8,58,200 --warm-up 30 --measure 90 --check-one-in 1000
```

The claims of all 76,850 answers held, and the 87 that were replayed were right. Each saturated period lasted 30 s.

| | 8 nodes | 58 | 200 |
|---|---|---|---|
| replica groups | 8 | 8, 25, 25 | 8, and seven of 25 to 29 |
| dashboards a second, saturated | 4.73 | 24.1 | 68.3 |
| the query nodes' CPU for a dashboard, with the stream's share | 2.2 s | 2.5 s | 2.9 s |
| cores that Silt used on each query node, of 2 | 1.3 | 1.0 | 1.0 |
| acknowledgment p99, with the whole stream taken | 48 ms | 51 ms | 68 ms |
| delta nodes: cores of 32, and MB/s sent to readers | 4.7; 43 | 8.6; 126 | 10.8; 322 |
| their calls of `delta.fetch` a second | 1,000 | 11,800 | **35,000** |
| a read's mean wait for its tablet | 0.2 ms | 0.2 ms | **22 ms** |
| the log's leader: cores | 0.6 | 0.9 | 1.1 |

**The leader is no longer the limit, but on 200 saturated nodes the delta is at one.** Every worker asks the delta for what is new in its own parts, which comes to about
two calls for each task. So the calls follow the tiles times the size of a group. Two of the four delta nodes, which held the same tablets, then fell behind the log, at times by most of a
second. Reads waited for them, and the query nodes that we sampled were about 30% idle. Those two delta nodes had idle cores. Their tunnels were busy and one had a slower processor, but we
did not establish what held them back. The four also reopened key indexes 34,000 times a second, because each has about 700 and keeps 256 open.
Deriving that number from the limit on open files was tried afterwards and taken back: a node whose limit was then lowered never recovered. It would first have to
close indexes when it runs out of descriptors.

**The 14.4 depends on when the eight are measured.** They were saturated four minutes after the load, and the 200 eleven minutes later. Dead rows and new files had meanwhile
taken the working set from 26 GB to 30, and eight nodes have 34 GB of cache in memory. Saturated again at the very end, with `--at-once 8 --measure 40`, the eight answered 2.88 a second,
against which the 200 answered 24 times as many. We count the first figure, because it is the one that the run defines.

These are milliseconds of CPU for one tile, over a day of orders unless it says otherwise:

| | 8 nodes | 58 | 200 | growth |
|---|---|---|---|---|
| `latest`, over an hour | 23 | 37 | 43 | 1.9 |
| `buyers` | 422 | 497 | 623 | 1.5 |
| `by_tier` | 301 | 405 | 422 | 1.4 |
| `totals` | 134 | 161 | 172 | 1.3 |
| `top_players` | 713 | 808 | 844 | 1.2 |

Nine more kinds grew by 1.0 to 1.3 times. The two that read a few rows cost too little to be told from the stream's CPU.

### The elastic run

```
$RUN --skip-load --skip-tables --run elastic --fleets 8@2.35,58@12.1,200@34,8@2.35 --warm-up 10 --measure 720 \
    --check-one-in 500 --start-at … --faults 264..299,444..479,624..645 --harmed …
```

Each phase lasted the defined 180 s, and joiners started with empty disks. The faults began about 75 s into a phase, as in the first round. With 58 nodes we destroyed one machine, paused
one for 8 s, and cut one off for about 9 s. With 200 we destroyed two, paused one and cut off three. Back on 8 we killed one node and restarted it after 3 s, and then
paused another for 5 s. The definition asks for that kill, which the first round left out.

![Query nodes, load and waits over the run](../docs/elastic.svg)

| condition | result |
|---|---|
| Every answer is right. | Yes. The claims of all 63,913 answers held, and the 116 that were replayed were right. |
| The tables are right at the end. | Yes. All 1,135,961,534 rows matched by checksum or in full, in a separate run after all the others. |
| No tablet moves, and query nodes upload nothing. | Yes. |
| No node dies unasked. | Yes. The eight peaked at 6.8 GiB, even when they were overloaded. |
| New nodes serve within 60 s. | Yes: 43 s for 50 joiners, and 38 s for 143. The fleet shrank from 200 nodes to 8 in 4.5 s. |
| The stream is held. | **No.** 3 of 67 periods fell short. At worst 98% was acknowledged in time. |
| With 58 nodes, p99 is under 3 s and steady after a minute. | **No.** It was 13.7 s, and 2.8 s in the middle third against 1.4 s in the last. |
| With 200 nodes, likewise. | Yes. It was 1.2 s, and 0.87 s in the middle third against 0.58 s. One dashboard timed out. |
| Back on 8, p99 is within twice its undisturbed 8.3 s, and steady. | **No.** It was 2.2 s until the kill, and in the last minute dashboards timed out. |

These are the figures of the last minute of each phase:

| | 8 nodes | 58 | 200 | 8 again |
|---|---|---|---|---|
| dashboards a second | 2.5 | 12.9 | 33.5 | 0.4 |
| their p50 and p99, s | 0.84; 10.9 | 0.23; 1.4 | 0.18; 0.58 | over 60 |
| acknowledgment p99 | 61 ms | 42 ms | 61 ms | 481 ms |
| delta nodes: cores of 32, and MB/s sent to readers | 5.6; 47 | 6.8; 117 | 8.8; 295 | 6.0; 73 |
| the log's leader: cores | 0.6 | 0.9 | 1.0 | 0.9 |

We read every node's metrics and its machine's CPU every five seconds, and they show four causes.

**1. The eight were at four fifths of saturation, and not at half.** We took their rate from `capacity`, and did not foresee that they would slow down as the working set grew.
At that load, a chance bunch of dashboards filled their cores for ten seconds. We did not measure them at half of the later figure.

**2. Lending to joiners overloaded the eight.** Each sent about 50 MB/s, since a node lends at its full rate however busy it is. Two of their machines had next to no idle time for 20 s and the others had little, so
dashboards queued for up to 21 s, until the joiners took over. When 58 nodes lent to 143, the worst dashboard took 3.9 s.

**3. Eight nodes with one copy of the working set did not recover from losing a cache.** A node that restarts empties its disk cache too, and is given its stripes back while it is cold. It took about 50 s to fetch them,
and every large tile waited for it. By then 390 queries were running, and later over 700. The other nodes' caches began to thrash, with 6,700 reads a second from their disks where there had been 900. So the
overload outlived its cause, and ended only when the load did. Admission control should have bounded this, but it refused only about six queries a second. It holds queries back only while their own threads use 70% of the cores. Here
the machines had no idle time, yet all of Silt had only 60%. That explanation is from reading the code, and we have not tested it.

**4. The benchmark's driver had a bug.** It gives up on a request when its node fails a probe of 1.5 s. But it stopped probing a node as soon as `silt.nodes` showed it as down, which also takes 1.5 s. When that came first, the requests waited
without end. Six connections hung so on one destroyed machine, four of them sources'. After 90 s we closed them by hand, and the sources caught up. That is the likely cause of the one dashboard that timed out on 200 nodes.
It also fits the waits of 12 s after the cut on 58 nodes, during which the driver gave up on nothing, and it may explain some of the first round's. The driver now
probes a node for as long as any client has it. The run has not been repeated since.

### What to try next

1. **Judge overload by the queue, or by the machine's idle time,** and not by the CPU of the queries' threads. That should turn the collapse into refusals that end.
2. **Keep the disk cache across a restart,** and let a small fleet keep a second copy on its disks. Then a restart would not cost a minute.
3. **Let a busy node decline to lend,** so that joiners go to the store. We wrote this, but had no machines left on which to measure it, and so did not keep it. It may push joining past 60 s.
4. **Send a task's new tombstones with the task.** The coordinator could fetch them once for all its workers, which should remove most of the calls to the delta.

We have not found why 58 nodes missed 1 s when 200 met it. One guess is the group of eight, which takes a seventh of their tiles and has a third of the cores of another group.

## The first round

This round followed the work that gave the engine one memory limit, rosters, replica groups, a heat map and hedging. Dashboard p99 in `elastic` was 12 to 14 s on the larger fleets,
and with 200 nodes the log took only three quarters of the stream.

[A later page](unnoticed-changes.md) has the causes of several failures here. Every figure is from one run unless it says otherwise. The *new* build is the commit "Hold a query node to its memory limit by what it really
uses". It lacks what landed later, such as look-ups by single pages and later fixes to memory, warming and hedging. The *old* build is the commit
"Give each idea its crate, and move the tools and the whole-system tests apart". Both are release builds.

### On one machine

Each failure was first made into [a side run](../docs/benchmark.md#resizing-the-fleet-on-one-machine) that fails. These ran on an otherwise idle
VM of 8 cores and 32 GiB. Every answer of every run that finished was replayed and right, and so were the tables at the end.

```
silt bench --orders 20000000 --rate 8000 --sources 16 --tables 20 --dashboards 4 --run …
```

Each cell has the wait in milliseconds during the disturbance, and in brackets the most that was allowed, which is twice the usual wait plus 100 ms.

| run | what is measured | old build | new build |
|---|---|---|---|
| `rescale` | the worst dashboard from 4 nodes to 44 | **30,770** (435) | **1,208** (989); again **2,021** (661) |
| | and back to 4 | 6,089 (24,205) | 461 (1,945) |
| | what joiners fetched, against what they hold; it must be under 1.2 | not reported; 1,060 MB from the store | 1.04; 301 MB from the store |
| `rescale --quiet 310` | the worst dashboard from 4 nodes to 44 | **over 42,000** | **11,334** (886) |
| | and back to 4 | **never settled** | 629 (1,825) |
| | what joiners fetched, against what they hold | not reported | **1.31** |
| `rescale --kill-halfway` | the worst dashboard while growing, with a joiner killed | **21,927 or more,** to 44 nodes | **997** (956), to 28 nodes |
| `rescale`, with a leaver killed by hand after 1.5 s | the worst dashboard from 44 nodes to 4 | not run | 271 (1,931) |
| `slow-node` | p99 with a node stopped for 0.9 s in 3 | **1,002** (818) | 340 (600) |
| | ten times slower | 351 (818) | 230 (600) |
| | killed | 450 (818) | 239 (600) |
| `slow-node`, with every plan shuffled | p99 undisturbed | 599 | 11,876; again 1,638 |
| | stopped for 0.9 s in 3 | **1,772** (1,299) | 13,472 (23,852); 2,413 (3,377) |
| | ten times slower | **27,057** (1,299) | 17,980 (23,852); 1,502 (3,377) |
| | killed | **4,644** (1,299) | 1,227 (23,852); 1,955 (3,377) |

- **Growing is far better, but it is still noticed.** It missed the limit in all five runs, one of which grew only to 20 nodes and took 2,106 ms. The joiners
  start and load on the same eight cores as the four that serve, which a real fleet would not do. That does not explain the quiet spell, where the slow dashboards came in the last ten seconds before the change was complete. We did not
  find that cause, and we did not run a whole hour of quiet.
- **A slow node is hidden from ordinary tiles.** The old build already passed two of those three conditions at this size, because its tiles are short.
- **With every plan shuffled, the new build passes only because its undisturbed p99 got worse.** Its query nodes used 3.4 and 4.3 cores against 2.5.
  We suspected hedges, but that was wrong: with `silt.hedge = never` the undisturbed p99 was still 3,729 ms, and the slow and the killed node then cost 28,663
  and 13,283. So hedging does hide a slow node from shuffles, and something else has made shuffles dearer. At half the rate of dashboards, the undisturbed p99
  was 1,261 ms, and at most 684 under the faults.
- **A yardstick can be spoiled.** The limit for shrinking comes from the 20 s before it, and in the old build those were still suffering from the growth.
- **`--kill-halfway` usually misses its leaver.** It waits four seconds, and whole groups now leave in three to five. The run then fails and says so, which is why we
  killed a leaver by hand.
- **`silt scale` did not return when one of forty joiners was killed,** although it did with one of eight. From reading the code, it waits for the
  nodes with `try_join_all`, which reports errors only in order once it has over thirty futures. The benchmark no longer waits for that command. It now reports
  errors as they come, but that run has not been repeated.

### The machines

They were VMs with AMD EPYC cores: three log nodes and four delta nodes of 8 cores and 32 GiB, fourteen machines of 3 cores for the emulator, a driver
of 8 cores, and query nodes of 2 cores and 8 GiB. Their network is tunnelled, and the tunnel uses their own cores: about 0.4 of a core on a query node
that was loading its cache. The shortest round trip was about 3 ms. Between the ten large machines, one connection carried from 8 to 236 MB/s,
depending on the pair. We measured every pair, and gave the log and the delta the best machines.

The nodes had their default settings, apart from `--cache-size 16GiB`, `--delta-budget 16GiB` and `log.budget_bytes=11GB`.

### The load

`silt bench --size large --orders 1000000000 --seed 2027 --tablets 16 --load-only` ran on three drivers, against the old build. **It took 24 minutes,
at 680,000 rows a second.** The table is 88 GB of Parquet in 1,305 files. The slowest delta node's link set the pace, and that node rebuilt its tablets
more than once. We then stopped every node and started the new build on the same data, which was up within ten seconds.

That was the second try. **The first ran at about 200,000 rows a second, mainly because of flow control.** Creating the 2,000 tables had set off moves of
tablets. While a node is taking over a tablet, writers get a quarter of what that node receives. A node that has no lag receives only what was just
written, so the writers' allowance shrinks to its floor and stays there until the move ends. We saw all four delta nodes at the end of the log while
writes were still being throttled. Two of the log nodes also had poor links then. We did not fix this, but loaded with moves and throttling switched
off, by the settings that are now called `fold.max_moves_per_node=0` and a very large `log.min_replica_bytes_per_second`. [It was fixed later](slow-links.md).

### What each fleet can do

```
silt bench … --skip-load --skip-tables --run capacity --fleets 58,200,8 --measure 66 --check-one-in 300
silt bench … --skip-load --skip-tables --reuse off --at-once 8 --warm-up 0 --measure 35
```

The stream of 400,000 changes a second ran throughout, and no aggregate was reused. The claims of all 16,136 answers held, and the 60 that were replayed
were right. The saturated periods lasted only 22 s each, and 35 s on 8 nodes.

| | 8 nodes | 58 | 200 |
|---|---|---|---|
| replica groups | 8 | 8, 25, 25 | 8, and seven of 25 to 29 |
| dashboards a second, saturated | 1.0 to 1.2 | 7.0 | 19.6 |
| against 8 nodes; the goals were 5 and 15 times | | 5.6 to 6.8 times | 16 to 19 times |
| the query nodes' CPU for a dashboard, with the stream's share | 7.5 s | 7.6 s | 7.7 s |
| cores that Silt used on each query node, of 2 | 1.1 | 0.9 | 0.75 |
| changes a second that were acknowledged meanwhile | 400,000 | 400,000 | **290,000** |
| acknowledgment p99 | 266 ms | 388 ms | **19 s, and rising** |
| delta nodes: cores, and MB/s sent to readers | 7.2; not recorded | 7.8; 124 | 9.0; 212 |
| the log's leader: cores | 1.3 | 1.6 | 1.6 |

**Adding nodes now pays for dashboards.** A dashboard costs the same CPU on 200 nodes as on 8. The figure for 200 nodes is flattered a little, because
that fleet was taking only three quarters of the stream.

The column for 8 nodes is from the second command. `capacity` itself reported 0.45 for them, and so ratios of 15 and 43, which are wrong: the eight were then
working off the backlog of writes that the 200 had left. The second command counted 1.03 a second over its whole length, and 1.24 over its last 25 s.

**Fifty analysts on 200 nodes missed their goal by far.** With the default settings and one burst, the median wait was 1.5 s and the p99 5.3 s, where 1 s
was wanted. The stream was failing at the time, which may have slowed the tiles too.

**Two kinds of tile cost more than twice as much on the larger fleets.** These are milliseconds of CPU for one tile over a day of orders:

| | 8 nodes | 58 | 200 |
|---|---|---|---|
| `top_players` | 3,227 | 5,185 | **6,467** |
| `buyers` | 1,453 | 3,143 | **3,363** |
| `by_tier` | 944 | 871 | 835 |
| `by_market` | 1,495 | 566 | 756 |
| `totals` | 870 | 280 | 375 |

The other eleven kinds cost less on 200 nodes than on 8. But the column for 8 nodes is too high, because the backlog overlapped the first kinds, and
because those nodes barely hold the working set and were reading from their disk caches. So the true ratios are worse than these.

**A cold start is slow.** Eight empty nodes with no heat map needed a minute for their first dashboards, most of which timed out, and writers fell 27 s
behind meanwhile. The working set is 27 GB, and eight nodes have 34 GB of cache in memory.

### The log cannot hold the stream with 200 nodes

This was the surprise. We had expected the delta nodes to be the limit, since each replica group fetches the delta again. But once the sources were spread
over 200 nodes, only 280,000 to 350,000 changes a second were acknowledged, even in the stretches with the lightest queries. With 58 nodes there was no such
trouble, and back on 8 the cluster worked off the backlog at 750,000 a second. In three seconds of that state we measured:

- The leader appended 2,450 entries a second, since a query node with four sources has no commits to group. An entry took 210 ms to commit.
- Each follower synced its log only ten times a second, for 41 MB. That is one message of 4 MiB for each round trip of 100 ms.
- All four delta nodes were reading the log from the leader, and not from a follower. So the leader was sending 260 MB/s, and its tunnel was using 0.9 of a core.

A source has one transaction in flight and one due every 250 ms, so it falls behind for good once a commit takes longer than that. Our reading is that the
state sustains itself: followers that are late are not asked for the log, so the leader's link fills, and that keeps the followers late. We did not test this. The
remedies to try are several messages in flight to each follower, delta nodes that read from followers even when those are a little behind, and sending writers to
only a few nodes. [The leader's link](the-leaders-link.md) says what came of them.

### `elastic`

```
silt bench … --skip-load --skip-tables --run elastic --fleets 8@0.45,58@3.5,200@9.5,8@0.45 --warm-up 10 --measure 600 \
    --check-one-in 50 --start-at … --faults … --harmed …
```

Each phase lasted 150 s, and not the defined 180. The rates are half of saturation, and a little under that on 8 nodes. Joiners started with empty
disks. With 58 nodes we destroyed one machine, paused one for 8 s and cut one off for 8 s. With 200 we destroyed two, paused one and cut off three. Back on 8
we paused one for 5 s. Only query nodes were harmed. We ran it once.

| condition | result |
|---|---|
| Every answer is right. | Yes. The claims of all 13,224 answers held, the 268 that were replayed were right, and no dashboard failed. |
| The tables are right at the end. | Yes. All 1,101,828,361 rows matched by checksum or in full, in a separate run straight afterwards that took 74 s. |
| No tablet moves, and query nodes upload nothing. | Yes. |
| No node dies unasked. | Yes. The eight that ran throughout peaked at 6.6 GiB of their limit of 7.3, and the first fifty joiners at 3.2. |
| New nodes serve within 60 s. | Yes: 43 s for 50 joiners, and 56 s for 143. The fleet shrank from 200 nodes to 8 in 8 s. |
| The stream is held. | **No.** 19 of 58 periods fell short, most of them because of the 200 nodes. Writers fell up to 35 s behind. |
| Dashboard p99 is under 3 s. | **No.** It was 13.9 s on 58 nodes and 12.0 s on 200. |
| The smallest fleet is within twice its undisturbed p99. | Yes, but only because that was already 9.7 s. It was 6.5 s after shrinking. |
| Each fleet is steady after its first third. | Not shown. It passed by a rule that left out the faults. An independent check found that looser than the definition, and it counts them again. |

These are the figures of the last 50 s of each phase:

| | 8 nodes | 58 | 200 | 8 again |
|---|---|---|---|---|
| dashboards a second | 0.4 | 3.8 | 9.4 | 0.6 |
| their p50 and p99, s | 1.1; 3.3 | 1.1; 14.1 | 2.6; 11.7 | 1.0; 2.0 |
| acknowledgment p99 | 108 ms | 413 ms | 30 s | 112 ms |
| delta nodes: cores of 32, and MB/s sent to readers | 7.4; 50 | 9.3; 116 | 7.8; 238 | 8.0; 49 |
| the log's leader: cores | 1.1 | 1.7 | 1.6 | 1.1 |

The delta nodes were not short of CPU, and each sent readers at most about 60 MB/s. The leader was not short of CPU either, but it was at the limit of its link.

What we saw of the slow dashboards, without having found their causes:

- **Growing from 8 nodes to 58 was not noticed.** The worst dashboard while the joiners loaded was 2.6 s. In the next 45 s the median was about 0.6 s and the worst 4.8 s.
- **A destroyed machine was not noticed either, but the pause and the cut that followed were.** Those nodes had clients, whose tiles wait for the driver's
  probe of 1.5 s. That does not account for waits of 8 to 18 s, which went on until about 15 s after the last fault had ended.
- **Growing from 58 to 200 was noticed by everyone.** From the moment that the 143 started, acknowledgments took up to 6 s at p99 and dashboards up to 19 s,
  before any joiner had a client.
- **With 200 nodes even the smallest tiles were slow.** Over the run, those that read one order or one small table had a median of 1.8 s, nearly that of tiles that read a
  day. So most of the wait was common to all tiles, which points at the overloaded log and not at the scans.
- **The undisturbed eight had one stall of 10 s.** They have little cache to spare.

We concluded that the log had to be relieved first, since until it held the stream the waits on 200 nodes said little about the query nodes.
