# O-32: A query that spills to a hung disk waits for ever

**How it showed.** With a query node's writes held up, a sort that spilled neither ended nor could be cancelled.

**Cause.** DataFusion writes spill files from the query's own threads. A thread in the kernel reaches no check, and counted as a query that was computing.

**Fix.** Files are created, written and removed [on other threads](../../crates/spill/src/disk_calls.rs). The query's thread stops waiting when it is cancelled, or when any write
has taken 30 s, or `engine.stall_timeout` if that is less. It then gets `40001`, and so do later spills, at once, until the disk answers.

**Tests.** `disk_calls::tests`, and the case.

**Cost.** A copy and a hand-over between threads for each 128 KiB. The first queries to meet a hung disk keep their threads from others for up to 30 s.
