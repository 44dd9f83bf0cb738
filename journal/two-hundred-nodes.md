# Two billion rows, and two hundred nodes

The first runs of `large`. **Every answer that was checked was right (77 replayed), and a whole-table query on 200 nodes takes 0.4 s. But adding
nodes does not yet pay for dashboards, and `elastic` fails: eight small nodes run out of memory.** Each figure is from one short run.

## The machines

Virtual machines with AMD EPYC cores, 4 GiB a core and 24 GB of disk: three log nodes of 4 cores, four delta nodes of 8, fourteen
of 2 for the emulator, two of 8 for the drivers, and 200 query nodes of one. [deploy.md](../docs/deploy.md) has the commands.

Their network is tunnelled, at the expense of their own cores. One connection carried 75 to 165 MB/s beside a load, and one
machine sent 450 to 615 at most. On a busy query node, the tunnel, the machine's upkeep and its host's other guests took about half
of the core. So these nodes are a good deal less than one core each, and not alike.

**The emulator's bucket is spread** by passing each request to its key's owner, as it came. A redirect would save that hop, but
clients drop the signature when they follow one to another host. Each machine has a fourteenth of the throttle, which is
harsher than one for all: a cold fleet was told to slow down 60,000 times.

The log and delta nodes ran `e6b5989`, with larger budgets for the load. The query nodes ran `fe00db0`, and later the fix below.

## The load

`silt bench --size large --seed 11 --tablets 16 --load-only`, from two drivers with a gateway each. **It took 45 minutes, at 740,000
rows a second,** and 75 s more for the `CHECKPOINT`. That includes restarting every node at least twice, one upgrade, and replacing
a log node. The stretches between ran at 0.6 to 1.2 million.

Parquet takes 88 bytes a row, and the key indexes 3.8 bytes a key. With 2 to 4 GB of delta to replay, a delta node that was restarted
was up again in 21 to 34 s, and at 1.3 billion rows, with the whole cluster starting, in 46 to 71 s. Those had their indexes on disk.

No core was busy. The limit was always some link:

| | the leader sends, MB/s | its followers | the log takes |
|---|---|---|---|
| Delta nodes read from the leader (16 MB messages, at which the followers were too late to be asked) | 410 to 490 | 0 | 80 |
| The same, from a leader with a better link, while one follower lagged | 600 to 615 | 0 | 100 to 135 |
| They read from either follower at random, and both keep up | 320 | 255 and 260 | 160 |
| They read from the follower that is ahead, while the other lags | 220 | 0 and 400 | 145 to 155 |

These are ten-second samples of one load as it was being changed, and not a controlled comparison. We kept the last, and a delta node
that is behind now fetches its next stretch while it unpacks the last. Three guesses were wrong:

- **Larger messages** (16 MB for 4) and larger pieces gained nothing.
- **Either follower would do.** Commits wait only for the quicker, so the other falls ever further behind. Each time that it was
  picked, the feed went back to the leader for five seconds.
- **The log would then set the pace.** It took 1.5 million rows a second in bursts, and the load still averaged 0.8. Checkpoints
  took 27 s, and then the slowest delta node's link, 75 MB/s, set it.

At this rate 100 billion rows would take 37 hours; at [the log's own ceiling](log-ceiling.md), 13 to 21. A load that writes files from
many nodes at once was not built.

## What broke

**A query node could spin for minutes.** At 200 nodes no dashboard came back at all, while the median node was idle and three or four
were at 100%. We took those for bad machines and stopped them, and others took their place. A profile then showed `Shared::poll`.
Fetches of tombstones chain, each waiting for the one before once for every part that they share, and a poll of a shared future goes
through to what is inside. So behind one slow read of a bitmap, the polls multiply at every link. The thread that would have finished
that read was the one spinning. A fetch is now polled only when it has been woken: in the test, twelve links made 16,368 polls before,
and make under 200. On four nodes it needs an overload, and it is there in [the baseline's profile](baseline.md) at 0.3 cores.

| also | now |
|---|---|
| A query caught by its node's shutdown failed with `XX000`. | Fixed: it is `40001`. |
| After any store read of 700 ms, a node asked every other whether it had the block, all in the same order. | It starts anywhere, and slows down after eight. Found by reading, and not measured. |
| With one follower far behind, the leader never purged its log. It reached 25 GB against a budget of 11, filled the disk and stopped. The other two carried on. | Fixed, and not run again at this size. |
| A delta node whose link is slower than a load rebuilds itself over and over until the load ends, and a tablet that is being moved never arrives. Each reads the feed meanwhile. | [Fixed later](delta-nodes-at-size.md), and not run again at this size. |
| Balance counts tablets, not bytes. Once `players` had split, `orders` went from 8 tablets on each delta node to 10, 10, 6 and 6. | The same. |

## Queries, under the whole stream

All with reuse off. One answer in twenty was replayed. **The tables were never compared in full,** which would have been 470 GB of
text to one driver.

| | 200 nodes | 58 | 8 |
|---|---|---|---|
| `GROUP BY status` over all rows, cold | 14.6 s | | |
| and warm: least, median, most of ten | 276, 374, 468 ms | | |
| dashboards a second (`--at-once`) | 0.45 (five) | 1.75 (two) | ran out of memory |
| their p50 and worst | 5.9 and 25 s | 0.8 and 3.7 s | |
| a look-up by key, median: repeated; new | 6 ms; 806 ms | | 210 ms; 483 ms |
| acknowledgment p50 and p99 | 73, 421 ms | 36, 179 ms | |
| the same with no dashboards | 71, 195 ms | | |
| the log's leader, cores | 1.2 | 1.1 | |
| delta nodes: cores; what they send, MB/s | 6.2; 90 | 7.2; 55 | |
| memory: log, delta and query nodes, GiB | 6, 47, 205 | 5, 45, 152 | |

The cold query is from before the fix, when the next seven took 2.8 s or more. The look-ups on 8 nodes were made while those were warming
and about to be killed, so the row compares nothing.

**The 200 never got warm.** They started empty, no dashboard was answered for 90 s, and the 40 s that we measured began at 75. The
58 inherited part of their share. So we have no figure for a warm fleet of 200, and none for the ratios that we wanted: 5 and 15 times
the dashboards of 8 nodes. The one try at 5 dashboards a second was before the fix, and answered none.

What we saw of the cause is that a few nodes at a time were still reading from the store while the rest were idle. Every tile waits for
every node that it uses, and there is no second attempt for one that is merely slow. New files come all the time, so some node is
always cold. That, and not the log or the delta, is what to work on next.

## `elastic`

```
silt bench --size large --seed 11 --tablets 16 --connect … --skip-load --skip-tables --check-one-in 20 \
    --run elastic --fleets 8@0.05,58@0.5,200@1,8@0.05 --warm-up 20 --start-at … --faults …
```

**It failed.** The fleet had just gone from 58 nodes to 8, and within a minute of the start the kernel killed all eight, at 3.7 GB each, with
caches of 1.5 GiB. The same had happened six minutes before, on the same change, and we had not noticed. We do not know what holds the
other 2.2 GB, but it has no bound that we found. It grew while they fetched their new shares and wrote them to the disk cache, at 100 to 165 MB/s.

The driver knew of no other nodes, so nothing was written for six minutes, until we started the eight again by hand with caches of
512 MiB. The faults that we had planned therefore met no load: one node was killed, one paused, three that were not yet running cut
off, and one machine destroyed. Fifty nodes were up in under a second, but only because no peer was left to tell them what to warm.

Then 199 nodes took 550,000 changes a second, working off the backlog, but started cold and finished no dashboard within its 60 s.
When they shrank to 8, all eight were gone again within 80 s, and the one that we looked at had been killed at 3.8 GB. **So a smaller
cache is no cure.**

**One cause was found afterwards.** Each node that leaves starts a warm-up on those that stay, up to 32 at once, and each of those had
128 blocks on their way. They now share one bound of 32 blocks. On one machine, with 50 million orders and 256 MiB of cache in memory, we
stopped 14 of 16 query nodes 150 ms apart. The two that stayed grew by 1.4 and 1.1 GB before, and by 0.5 each after (one run of
each). The limit for sorts and joins was also 4 GiB on any machine, and is now at most a quarter of it. Cold scans' read-ahead is still
bounded only for each scan, and not for the node. So this may not be enough, and it has no test.

Rule 1 held: the claims of all 457 answers, and the rows of the 26 that were replayed. All of those were tiles of an hour or less.
Whether any tablet moved was not judged, since no node was left to ask. With 199 nodes the delta nodes sent up to 330 MB/s, and the
query nodes grew to 2.5 GiB each. In the chart, a wait that was infinite is drawn at 60 s.

![Nodes and waits over the run](two-hundred-nodes.svg)

## The file count of 100 billion rows

That is about 35,000 files. We made 41,231 out of 10 million rows, on one 8-core VM with 8 delta nodes and 2 query nodes:

```
silt up --store emulator --calm --delta-nodes 8 --set fold.block_bytes=65536,fold.least_dead_bytes=16384
silt bench --size quick --orders 10000000 --rate 400 --sources 8 --tables 50 --tablets 32 --connect …
```

| | |
|---|---|
| A query that prunes every file | 16 ms |
| `EXPLAIN` of one that reads them all | 30 ms |
| A look-up by key | 4 ms |
| A checkpoint's manifest, which holds the catalog | 10.7 MB, in 1.9 s |
| The log's leader: memory and cores, under a light stream | 1.0 GiB, 0.33 |
| A query node, and a delta node, killed and started | 8 s, 2 s |
| `DROP TABLE`, until its 84,000 objects are gone | 30 s |

All 186 answers were right. Planning is linear in the files, and bearable. These files have one run each, where real ones would have
five to route. **The first two tries stalled:** a delta node keeps every index open, and ran into its limit of 20,000 files. Adding nodes
did not help, since a table that splits by itself stays on its two until the splits have ended. Creating it with 32 tablets did.
