# L-130: A leader whose endpoint moves can still leave the original behind

**How it showed.** An independent review of [L-113](l-113-a-move-with-no-witness.md) found the first of these ways, and confirmed the second. After either, nodes that are given the original again stop, since it is an old copy.

| what happens while the leader's endpoint leads to a copy | why the copy wins | what is only in the copy |
|---|---|---|
| One delta node's endpoint leads there too. | One witness that sees an object is enough, although another says that it does not. | Marks, and what that delta node folds or packs. The nodes on the original give `XX001` for those files. |
| The delta nodes are down, and the next leader spells the store's address in another way. | That is taken for the operator's move, which needs no witness. | Marks. |

In the first, the leader need not warn, and `CHECKPOINT` can succeed. No row was lost: with every node on the copy, the table was whole. But whoever throws that copy away loses what was folded into it.

**Fix.** One rule, in [`witness.rs`](../../crates/fence/src/witness.rs), replaces both exceptions: *no node is outvoted*. Before a swap, the commit of a bulk load, the end of a checkpoint or a mark, every log node and delta node is asked.
If one misses the objects, the step fails with that node's name, however many find them.

- A node counts if it has written, has seen the line move, or has the address at which its store's last mark was put. So one that was started on a plain copy still holds up nobody.
- An objection [stands](l-150-an-objection-is-forgotten.md) until that node agrees, or has been down for a minute. So neither a lost reply nor a restart of that node ends the wait.
- A mark leaves other stores behind only if every node that is not down has answered. Otherwise the next checkpoint does that.
- An operator's move is no longer a special case, since all its nodes agree. A node that was forgotten holds it up, and is named.

**What no fix can do.** If every log node and delta node that answers has the copy, it becomes the store. They get the same replies as on the original with the others down, where they must go on. The original is then refused as an old copy.

**What was rejected.** To remember a node's objection for good. An operator could then not end the wait by stopping a stray node.

**Tests.** The cases of L-130.

**Cost.** One node with another store stops all folds, bulk loads, checkpoints, marks and collection, until it is mended or stopped. Reads and writes go on within the budgets. Each job and bulk load takes four requests, and one for each object,
on every log node and delta node, where it took them on the leader. Each mark and checkpoint now asks the followers too. While a node is silent but not down, as when it has lost the store, a job waits two seconds longer, a checkpoint five,
and a mark half a second. A field of the reply to `fold.look_for` has a wider meaning.
