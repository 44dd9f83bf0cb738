# K-30, L-50: A node on a copy of the store splits the cluster's objects between two stores

**How it showed.** A follower was restarted on a fresh copy of the store, and came to lead. Its marks and manifests went to the copy, while the delta nodes folded into the original. Neither
was whole, and the cluster did not start again. In L-50 a delta node had a mirror, which was kept up to date. It saw the leader's marks there, and folded rows into it.

**Cause.** A node judged its store by reading it, and no read can tell a store from a fresh copy. A log node needed no sign of the others at all. A node that had written never checked again.

**Fix.** There are two rules, for every role.

1. Before its first write a node puts a *probe* under a random name, and asks the log nodes and delta nodes to look for it. If one that has passed this test answers, it decides. So all
   writers have one store. If none does, as after a restart of everything, [those that answer decide](l-71-a-vote-among-the-first.md). A node that is outvoted stops.
2. A node writes, and swaps a job in, only while it has seen one of the log's last two marks in its store. Each new leader makes two marks before it has anyone write. That shuts out a
   writer that was away while the others agreed on another store.

**What was rejected.** The second rule alone. The leader on the copy would make its marks there, and so every other node would stop, in favour of the one store that may lack objects.

**Tests.** The three cases of K-30, and that of L-50. All fail without the fix. The first now forces its election, by letting the other follower miss an entry.

**Cost.** There are two new messages, so the protocol's version is 13. A node's first write costs a put, a delete, and four requests on each log node and delta node. It needs one other such node that reaches the
store. When no writer answers, it waits up to five seconds for those that are silent. A node that is writing lists `line/` about every four seconds, and a change of leader makes one more mark. The
leader on a copy leaves a probe there for a few seconds, which cannot be avoided.

**What is left.** If no node that has the original answers within five seconds, a copy that is whole becomes the store. That is how a cluster is moved. One that lacks objects
does so only if [most nodes are given it, a delta node among them](l-85-a-lost-object-and-an-absent-node.md), since it then cannot be told from a damaged store. The objects are still in the original, in which nothing is deleted. [An endpoint that comes to lead to a copy](l-78-an-endpoint-that-moves.md)
while nodes run is L-78, whose fix also demands a whole copy at a new address. [A folder that is unmounted](l-58-unmounted-folder.md) is noticed at once.
