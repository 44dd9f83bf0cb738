# L-130: A leader whose endpoint moves can still leave the original behind (open)

**How it showed.** An independent review of [L-113](l-113-a-move-with-no-witness.md) found the first of these ways, and confirmed the second. After either, nodes that are given the original again stop, since it is an old copy.

| what happens while the leader's endpoint leads to a copy | why the copy wins | what is only in the copy |
|---|---|---|
| One delta node's endpoint leads there too. | One witness that sees an object is enough, although another says that it does not. | Marks, and what that delta node folds or packs. The nodes on the original give `XX001` for those files. |
| The delta nodes are down, and the next leader spells the store's address in another way. | That is taken for the operator's move, which needs no witness. | Marks. |

In the first, the leader need not warn, and `CHECKPOINT` can succeed. No row was lost: with every node on the copy, the table was whole. But whoever throws that copy away loses what was folded into it.

**What a fix needs.** For the first, a witness that has had the cluster's store and misses an object must outweigh one that finds it. That means waiting for all of them, and one stray delta node would stop all checkpoints.
For the second, the last mark's address must be compared with that node's own former one. Neither has been tried.

**Tests.** The cases of L-130.
