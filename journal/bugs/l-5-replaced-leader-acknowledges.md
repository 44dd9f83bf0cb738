# L-5: A replaced leader acknowledges a write that the cluster then drops

**Who found it.** The directed review of `d69194e`.

**How it showed.** An append waited in a follower's queue, behind a slow write of its vote. The follower told the leader's replacement how far its log reached,
and then acknowledged the append to the old leader. The replacement helped to elect a node that lacked the entry.

**Cause.** The sender's claim was checked only when a message arrived.

**Fix.** Every message of Raft passes through one function, which checks the claim again after Raft has answered. A recovery answer reads the claims before the log's end.

**Test.** `what_a_replaced_leader_has_acknowledged_survives`, in `crates/log/tests/cluster/replacements.rs`, makes each of the follower's first 24 disk jobs slow in turn. It fails on the
old code, and on the new without the second check.

**Cost.** None.
