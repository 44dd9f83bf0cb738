# O-3: A fleet stays overloaded after the fault has ended

**How it showed.** At three fifths of its capacity, a fleet did not recover from one kill and one pause. Nearly every read of the store was
for a delete bitmap.

**Cause.** A query that has queued has an older snapshot than its node's cache. Tombstones that came from a newer bitmap, or that had been
through the disk cache, could not be wound back to it. Each such query then read every bitmap for itself, which kept the queue long.

**Fix.** Tombstones keep their order on disk. Those of an older bitmap are cached and shared under a key of their own. So a node reads each
bitmap once, however many queries have waited, and however long.

**Tests.** `old_snapshots`, the round trip in `tombstones::tests`, and the case `queries_at_an_older_snapshot_do_not_each_read_every_bitmap`.

**Cost.** The cache may hold a file's tombstones more than once, and four more bytes on disk for each recent one. Peers lend them in a new form.
