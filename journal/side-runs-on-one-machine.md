# `elastic` and `big-delta` on one machine

Neither had passed. These runs looked for stalls, errors and broken budgets. They used an optimised build of `f34dcdc8`, on 32 cores whose load from other work was between 40 and over 300. So they say nothing of speed, and each is one run.

## `big-delta` passes at 15 million versions

```
silt bench --size quick --run big-delta --orders 15000000 --rate 60000 --dashboards 0.2 --seed 77 --sources 50 --tables 20 --check-one-in 50 --query-nodes 1 \
    -- --delta-memory 8GiB --query-memory 6GiB --cache-size 3GiB --set delta.chunk_memory_bytes=3GiB
```

It was held to six shared cores, and kept every rule. Readers were sent 0.56 GB of a delta of 2.1 GB. The delta nodes had 9,420 MiB together at the budget, and then 9,232.
No write was refused after the first 10 s of folding, and it recovered in 24 s. That is 15% of the real size, and less than [an earlier run](loose-ends.md#the-largest-delta-so-far), which was too slow.

## `elastic` runs to its end, but does not count

```
silt bench --size quick --run elastic --check-one-in 5 --orders 8000000 --rate 8000 --sources 16 --tables 20 --dashboards 2 --seed 78 \
    -- --query-memory 2GiB --delta-memory 2GiB
```

In these three, every answer that was replayed was right, and no node died unasked.

| orders | a query node's memory | cores, all shared | what happened |
|---|---|---|---|
| 20 million | 1 GiB | 6 | Acknowledgments fell 34 s behind while 24 nodes came up. **After the kill that follows the shrink, no dashboard was answered again,** and the node took 124 s to come back. |
| 8 million | 2 GiB | 6 | On 24 nodes, **dashboards timed out and the stream fell two minutes behind,** while the machine's load passed 250. It recovered after the shrink, through the kill. |
| 8 million | 2 GiB | 22, of which it used about one | All of `elastic`'s own conditions passed. Dashboard p99 was 1.5, 2.8 and 2.2 s on 8, 24 and 2 nodes. But in 3 of 72 periods the stream fell short, at worst to 96.7%. |

The last run's only errors were broken connections, and `57P01` from nodes that were leaving. So we put the second's stall down to the lack of cores. In both, [C-19](bugs/c-19-a-loss-just-after-a-shrink.md) did not show.

**The first run's stall is not mended.** A shorter run of that size stalled on its first two nodes, with no fault. Each had a share of 150 MB, and the governor shrank its cache from 432 MiB to as little as 27.
We infer a loop: queries that wait for the throttled store hold memory, which shrinks the cache, which sends more to the store. Such a node refuses with `53000` until the load falls or it is given more memory.

By reading, a shrink also stops waiting for second copies if the disk is behind with its writes, since such a pass gains nothing. No run was seen to do so.
