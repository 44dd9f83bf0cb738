# A-113: After failed writes, the disk cache is never written again (open)

**How it showed.** An independent tester of the core found it, by failing a query node's writes to its cache disk with `EIO`. A thread of the cache panicked, and nothing was
written there again until a restart. In some 700 scans no answer was wrong or failed, and the node stayed within its memory.

**Cause.** foyer-storage 0.22.6 does not survive an I/O error of a write. Its flusher unwraps a buffer that the dropped writes still hold, or its block manager poisons a lock.
`spill.rs` never learns of that.

**What was tried.** Nothing. A fix could give foyer an I/O engine that reports a failed write as done, since the checksum then makes its read a miss. Or it could open a new `Spill`.

**Test.** The case, which is expected to fail.
