# The third round on 200 nodes: copies of files starve the folds

`elastic` had [passed on one machine](riding-out-a-loss.md#why-elastic-failed), so we took [its question](riding-out-a-loss.md#the-plan-for-many-machines) to many. **It failed there, and for writers it was far worse than
[the second round](morning-rush.md).** Both times that the fleet grew to 200 nodes, writes were slowed and then refused for minutes. **This is not mended.**

Neither run wrote its report. We stopped `capacity` in its last part, and `elastic` while it read the tables back, because our time on the machines was up.
**So no answer was replayed, and no row compared.** The figures are from the driver's lines of progress and from some nodes' metrics, every five seconds. Each is one run.

## The machines and the load

There were three log nodes and four delta nodes of 8 cores, twelve machines of 2 for the emulator, and query nodes of 2 cores and 8 GiB. One connection carried 95 to 234 MB/s, and other tenants took up to a
quarter of some machines' time. The build was an optimised `dev` one: `1cfe6aed` with the fixes of that page and the feed's read-ahead, and still with mimalloc.

Beside the plan's settings it had `history.retention=0s`, `log.min_filtered_feed_nodes=100`, `log.message_bytes=8MiB`, `delta.chunk_memory_bytes=8GiB` and `cache.disk_bytes=15GiB`. The seed was 2029.
The billion orders took about 20 minutes to load, over twenty connections. Writers were throttled for a lagging delta node most of that time.

## Capacity

| | 8 nodes | 58 | 200 |
|---|---|---|---|
| dashboards a second, saturated | 2.3 | 12.2 | 43.6 |
| calls to the delta nodes a second | 1,400 | 9,600 | **40,000** |
| those for queries' new rows and tombstones | 500 | 6,700 | 33,000 |
| those that follow growing values, which a large pool now makes less often | 600 | 1,900 | 2,700 |

That is 19 times, where 18 were wanted, but **we do not count it.** Every fleet was copying files while it was measured, the eight had been cold three minutes before, and the 200 were beginning to lose the stream.
All three rates are well below the second round's. We cannot say how much of that is the machines' doing, the build's or the copying's. The delta's calls still follow the queries.

## What stopped the writes

Each replica group keeps its own [copies of files](copies-of-files.md), here 3.9 GB on each node, and begins as soon as it serves. So 192 joiners wanted 750 GB of the store.

| | before the joiners | with 50 | with 142 more | once they had left |
|---|---|---|---|---|
| A sampled joiner's copying, MB/s | | 24 to 37 | 6 to 15 | |
| A delta node's reads of the store, MB/s | about 20 | 1 to 22 | 1 to 5 | up to 100 |
| Jobs swapped a second | 1.1 | 0.2 to 0.5 | 0.1 or fewer | 0.5 to 1.2 |

Both waves took about 1.7 GB/s in all, which was probably all that the emulator's machines could send. The store throttled none of the sampled delta nodes' requests, and copying gives way only to throttling, not to slowness.
Folds and checkpoints timed out. Writes were refused from 150 s after the 200 were up. Folds resumed within 20 s of the joiners' leaving, and writes about a minute later.
The cause is inferred from that timing. We did not repeat the run without copies.

## The elastic run

It ran with `--fleets 8@1.15,58@6.1,200@21.82,8@1.15`. **Our mistake was to start it by the clock,** while writes were still being refused, so its first two phases say nothing of a healthy fleet.

| phase | what happened |
|---|---|
| 8 | Writes resumed after a minute. The eight could not take that backlog and the dashboards too, which timed out. |
| 58 | The first new group served after 83 s. Dashboards then took under 1.3 s, but the stream sank to a quarter while the joiners copied. A machine was destroyed before all were up, so the rate of dashboards never rose. |
| 200 | The stream caught up. The joiners were up after **75 s,** where 60 are allowed. The median dashboard took 0.2 to 1 s through the faults, and the worst 8.9 s. **Writes were refused from 85 s after that, and still were 260 s later,** when the driver gave up. |
| 8 again | The shrink took 27 s. The working set had grown to 35 GB, and the eight have 34 of cache in memory. Those that we sampled read 100 to 265 MB/s from their disks. Dashboards took up to 18 s before the kill, and timed out after it. |

So whether eight nodes now ride out a kill is still not known.

## What to try next

1. **Let only the oldest group copy from the store.** A read [already asks it](unnoticed-changes.md#copies-of-files-brought-the-slow-look-ups-back). Starting the joiners with `cache.copy_bytes=0` would test the cause with no new code.
2. Have copying give way when the store's transfers slow down, or when the delta is filling.
3. Limit the emulator's bandwidth in `elastic` on one machine. It limits only requests, which is why that run could not show this.
4. Find why writes did not resume after the second shrink.
