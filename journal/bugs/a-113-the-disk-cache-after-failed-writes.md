# A-113: After failed writes, the disk cache is never written again

**How it showed.** An independent tester of the core found it, by failing a query node's writes to its cache disk with `EIO`. A thread of the cache panicked, and nothing was
written there again until a restart. In some 700 scans no answer was wrong or failed, and the node stayed within its memory.

**Cause.** foyer-storage 0.22.6 does not survive an I/O error of a write. Its flusher unwraps a buffer that the dropped writes still hold, or its block manager poisons a lock.
`spill.rs` never learns of that.

**Fix.** The tier is now [a log of segments of our own](../warm-restart.md). A failed write loses that one value, and the next takes its place.
We had meant to give foyer an I/O engine that reports a failed write as done, but it does not export the types of that trait's arguments.

**Test.** The case.
