# L-78: A running node's endpoint comes to lead to a fresh copy of the store

**How it showed.** In three forms, each of which left a table with `XX001` or a cluster that did not start.

1. A proxy between some nodes and the store was switched to a fresh copy, as a failover to a replicated bucket might. Their folds, marks and manifests went to the copy, and neither store was whole.
2. [Enough nodes were restarted](l-85-a-lost-object-and-an-absent-node.md) on a copy that lacked a fold, and it became the store.
3. A store was [without its disk](l-77-a-store-without-its-disk.md) only while packs or files were put.

**Cause.** The log dropped entries, and the delta rows, on the strength of a put having returned. A node [put a probe](k-30-leader-on-a-copy.md) only before its first write. And nothing told an incomplete copy from a damaged original.

**Fix.** Nothing is given up for an object until it has been found again. [`confirmation.rs`](../../crates/fence/src/confirmation.rs) has the rules.

- Just before a swap or the commit of a bulk load, its node reads a byte of each new object, and has the leader do the same. If one is missing, the job is done again, or the load fails with `40001`.
- Just before a checkpoint ends, the leader does so for the manifest, the new packs, and every file that the last checkpoint did not have. That is the one step which truncates the log and frees retired files, so it also
  covers an object that was there at its swap and is gone now.
- A delta node must see the manifest, and each mark before the next is made. So a leader that has moved cannot leave the original behind. It waits and warns, and goes on once the endpoints agree again.
- Each of these steps, and the putting of a mark, needs a store that has one of the last two marks. If every endpoint moved to an old copy, the leader used to put its mark there, which made the copy pass for the store.
- A mark in the bucket has the address at which it was put. A store at another address must be whole before anything is written to it.

**What no fix can do.** Take a store that lacks an object which a finished checkpoint has confirmed. The log entries and the files that the object replaced are gone, rightly, so its rows are nowhere else in the cluster. That is so whether
the store lost it, or is a copy that came too early. If that copy also has the original's address and recent marks, and no node has the original, then every request gets the same reply as from a damaged original, on which
[other tables must go on](l-85-a-lost-object-and-an-absent-node.md). The table then fails with `XX001`, which names the object, and never gives fewer rows. The object can be copied from the original, since no name is used twice.
A copy with no marks at all likewise looks just as the operator's consent does.

**What was rejected.**

- To stop a leader whose marks are not seen. It may be the delta nodes that have moved, and the log nodes would then stop one after another.
- At first, to wait for a witness that is silent. That left [L-113](l-113-a-move-with-no-witness.md) and [L-120](l-120-a-runner-with-no-witness.md).
- To undo a swap whose output has gone. The log still has those rows, but the delta would have to replay it under a different history.

**Tests.** The cases of L-78.

**Cost.** A job or bulk load takes two more small reads for each object, and about five more requests. It waits up to two seconds for a leader that cannot say. A checkpoint reads its manifest back, and a byte of each new object. Each mark and checkpoint takes four
requests on each delta node, and waits up to four seconds if all are silent. While the leader and the delta nodes have different stores, no checkpoint finishes, so the log grows until the operator
mends that. A lost file did the same, which was [L-121](l-121-a-lost-file-stops-all-checkpoints.md). A store that has lost an object and also has a new address needs [the operator's consent](../../docs/deploy.md#a-log-that-does-not-match-its-bucket). The stored mark has a new field, in data version 14, and the message that looks for a probe takes a list.
