# L-78: A running node's endpoint comes to lead to a fresh copy of the store

**How it showed.** A proxy between a delta node and the store was switched to a fresh copy, as a failover to a replicated bucket might. The node folded rows into the copy, and the table gave `XX001`.

**Cause.** A node [puts a probe](k-30-leader-on-a-copy.md) only before its first write. After that, a copy shows only once it lacks two marks.

**Fixed in part.** Those who need a job's output fetch it before the swap. If one of them cannot, the runner now has the leader look for a probe, and the job fails if that is not found.

**Still open.** A leader whose endpoint moves puts its marks and manifests in the copy, and until two marks are made a delta node can put a checkpoint's packs there, or a fold that no other node fetches. Nothing is deleted in the original, but neither store is then whole.
Two remainders of other fixes are counted here too. A copy that lacks objects becomes the store if [enough nodes are restarted on it](l-85-a-lost-object-and-an-absent-node.md), and none that has the original answers.
And a store that [is without its disk](l-77-a-store-without-its-disk.md) only while packs are put loses them unnoticed, so that after a restart the table gives `XX001`.

**What is left to try.** None of these has been tried.

- Before the log relies on a checkpoint or a job, a node of another role could confirm that each new object is in its own store. That would catch nodes that move while others stay, and a disk that has come back,
  at one request for each object. It needs a new message. The leader's marks need the same, or a probe.
- The log could record the store's address, and demand a whole store whenever that changes. That tells an incomplete copy from a damaged original, unless the copy has the original's address. It needs a new field.

No fix is possible if every node's endpoint moves at once, or if a store forgets an object after its last check. No request tells either from a store that has lost what it acknowledged. The loss can then only be
reported, and mended from the original, in which nothing is deleted.

**Tests.** The cases of L-78. Those of the log nodes, the incomplete copy and the packs are expected to fail.

**Cost.** A job whose output someone could not fetch in time takes a probe, and waits up to two seconds for the leader.
