# F-10: Queries wait for ever for a cache disk that hangs

**Who found it.** The directed review of `d69194e`.

**How it showed.** Reads of the cache's files stopped returning. A scan waited, although its data was in the store.

**Cause.** A read of the disk tier had no deadline, and used the threads that a local store needs too.

**Fix.** A read that takes five seconds is a miss, and the disk goes unused until that read has returned. The tier has its own threads.
A shorter time was rejected: a node that is only busy would turn to the store, which is how [O-3](o-3-overload-outlasts-its-cause.md) began.

**Test.** The case `a_query_ends_although_the_cache_disk_hangs`.

**Cost.** Up to six more threads on a query node with a disk cache, which makes at most four calls at once. A query that *spills* to a hung disk still waits for it.
