# The cache

The scan asks for a block of one column hundreds of thousands of times a second, and after a fold fifty queries miss
the same blocks at once.

**Two libraries, not one.** The plan was foyer for both tiers. We use it for the disk alone, with `quick_cache` in
front, whose hit takes only a read lock: 33 and 51 ns in two runs on one thread of a busy machine
(`cargo run -p silt-store --example measure`). We did not measure foyer's memory tier. What decided it was that a miss
must be a batch, so that neighbouring blocks are one object request, and both libraries share misses only key by key.
With that written by us, foyer's hybrid layer had nothing left to do.

**Whose load is it?** If the first query to miss owns the load, the others wait on a query that may be stalled by a slow
client. If the load is a task of its own, cancelled queries leave their reads running. So it is a shared future: any
waiter drives it, and it is dropped with the last. That could lose a wake-up, and [a load is now a task](single-flight.md)
that ends with its last waiter.

**The disk is written on eviction,** not on insertion. While everything fits in memory, the short-lived files of a hot
table then never touch a disk that log nodes may be syncing on.

**It starts empty.** Recovering the disk tier would keep only what memory had thrown out, and would mean trusting a
folder that may be old, or from another epoch. The cost is that a restarted query node is cold.

**`--cache-size` goes to memory first,** up to the node's share of the machine, and the rest to disk. The disk holds the
same decoded form, not Parquet. Parquet holds about a third more rows in the same space, and costs about a third more CPU;
[both were built and measured](disk-cache-form.md).

## The stall in `cold` was not the cache

A reduced `cold` once showed a query of 18 s. We looked for a read that was not hedged. Then it came again in both of two
runs on an 8-core VM, at about 30 s and always at the start: 20 million orders, 60,000 changes and 2 dashboards a second.
Meanwhile the query nodes had 84 queries running and had not asked the store for a byte.

`cold` restarts the cluster to shrink its caches, and the last checkpoint was older than the preload, so the delta nodes
had to apply all of that again. They said that they were up after 2 s, at LSN 749 of 3,172: they had asked a log node where
the log ended, and it answered with how far it had itself replayed. A delta node is now up only once it has reached a
linearizable read of the log.

| | dashboard p50 | p99 |
|---|---|---|
| before | 472 ms | 10,847 ms |
| after, three seeds on two builds | 340, 348, 345 ms | 769, 763, 724 ms |

The command is `silt bench --size quick --run cold --orders 20000000 --rate 60000 --dashboards 2 --sources 200 --tables 500
--warm-up 20 --measure 60`. It has not been run at full size.

**The wrong guess still found something.** Being throttled takes all of a process's savings for hedges, and a hedge that
failed was never replaced. Either left a stuck read to its five-second timeout. A read that is three times overdue, and at
least half a second, is now hedged regardless, up to twice. We did not see this happen in a run.
