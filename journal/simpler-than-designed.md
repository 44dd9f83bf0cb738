# Five places where the first design was made simpler

None of these changes an invariant. They were decided on paper, before the code that they concern was written.

**No staging spans a checkpoint's cut.** The first design staged a large transaction in the log while the client was
still sending it, and held back truncation until it ended. Recovery then needs entries from before the cut, which a log
node that was caught up by a snapshot does not have, and a slow client can hold the log for as long as it likes. Instead
the gateway buffers until `COMMIT`, spilling to its disk, and stages only then. A staging lasts seconds, a cut waits for
the open ones, and recovery is always "the checkpoint, then the log after it". The cost: within one transaction, parsing
and replication do not overlap.

**A split is not a job.** `BeginSplit` fixes the cells. From then on every new chunk and file lies within one cell, and
ordinary folds and compactions do the rest. `FinishSplit` is accepted once nothing straddles. There is no second kind
of rewrite to get right.

**Changes are not grouped by key hash in the log.** The purpose was to let a log node send each delta node only its own
share. But the body of an entry is compressed as a whole, so a log node could not cut it up anyway. Each change carries
its hash, and a delta node skips what is not its own. With 16 delta nodes at the full stream that is 16 copies of about
50 MB/s from three log nodes. If that proves to be the limit, this is the decision to revisit.

**Members are in the catalog.** A query needs one fixed view of the query nodes, and it gets that with its snapshot at
no extra cost. Two hundred nodes joining are four hundred small entries.

**There is a `host` crate, which the first layout lacked.** `core` may do no I/O, and the log, the delta and the fold
all need a network and a disk that a simulation can replace. Calls are unary, with `serde` messages over gRPC: Raft's
types are `serde` already, and a long poll is much easier to simulate than a stream.
