# K-5: A delta node with a full or hung disk stays `up`, and stops the stream for good

**Who found it.** The directed review of `d69194e`.

**How it showed.** A replica that could not store a new key index applied nothing more of that tablet. It stayed `up` and kept
its tablets, and writers got `53000` for as long as its disk was full. Without the other replica, each read waited a minute.

**Cause.** `up` was a latch, admission obeys the budget of every node that is `up`, and flow control judges only what a node has read.

**Fix.** The node judges itself (`health.rs`), by a standstill together with its cause, so that a large commit is never mistaken
for a stall. If its disk has refused an index for ten seconds, or one call to it has taken that long, it reports `down`. Then
nothing waits for it, its reads fail within a second, and its tablets move after `fold.lost_after`. It probes its disk, and is `up`
again once that works and it has caught up. If it is the store that sends nothing, it reports `starting`, and keeps its tablets.
Since writers no longer wait for such a node, it stops reading the log at its own budget.

**Tests.** `sick_nodes` in the simulation, `only_a_standstill_with_a_cause_is_a_stall`, and the three cases. The simulated disk cannot
hang, so one of those does that to a real node.

**Cost.** Two short locks for each call to a delta node's disk. Writers may still be refused during the ten seconds. A node that
was `down` may have to rebuild, because checkpoints did not wait for it. One that alone cannot reach the store is passed over, but is
not replaced.
