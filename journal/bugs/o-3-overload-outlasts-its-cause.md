# O-3: A fleet stays overloaded after the fault has ended

**Who found it.** The directed review of `d69194e`.

**How it showed.** At three fifths of its capacity, a fleet did not recover from one kill and one pause. Nearly every read of the store was
for a delete bitmap.

**Cause.** A query that has queued has an older snapshot than its node's cache. Tombstones that came from a newer bitmap, or that had been
through the disk cache, could not be wound back to it. Each such query then read every bitmap for itself, which kept the queue long.

**Fix.** Tombstones keep their order on disk. Those of an older bitmap are cached and shared under a key of their own. So a node reads each
bitmap once, however many queries have waited, and however long.

**Tests.** `old_snapshots`, the round trip in `tombstones::tests`, and the case `queries_at_an_older_snapshot_do_not_each_read_every_bitmap`.

**Cost.** The cache may hold a file's tombstones more than once, and four more bytes on disk for each recent one. Peers lend them in a new form.

**The fleet's case** was run only on a busy machine, where the bug did not show within its minute. So the store's rate was lowered to three
reads for each tile. `d69194e`'s code for tombstones then kept the store at that limit for the 50 s that the backlog took to go. With the fix, in an
unoptimized build at half the rate of tiles, four runs had no backlog after 10 s, and read the store under twice a second. In a fifth, the
nodes fell behind before any fault, and the case gave up. It has yet to be run on idle cores, or at 80% of capacity.
