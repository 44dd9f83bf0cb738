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
waiter drives it, and it is dropped with the last.

**The disk is written on eviction,** not on insertion. While everything fits in memory, the short-lived files of a hot
table then never touch a disk that log nodes may be syncing on.

**It starts empty.** Recovering the disk tier would keep only what memory had thrown out, and would mean trusting a
folder that may be old, or from another epoch. The cost is that a restarted query node is cold.

**`--cache-size` goes to memory first,** up to the node's share of the machine, and the rest to disk. The disk holds the
same decoded form, not Parquet. For a cache much smaller than the data, compressed bytes might hold more of it; that is
not measured.
