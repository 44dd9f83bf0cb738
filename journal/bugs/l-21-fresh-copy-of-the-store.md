# L-21, L-22: A node on a fresh copy of the store takes rows with it

**How it showed.** An independent review stopped a cluster, copied its store, and started one delta node on the copy, as happens when a cluster moves to another bucket and one node is
forgotten. The node folded rows into the copy.

**Cause.** A node [checked its store](l-3-wrong-store.md) only as it started, and then the two stores were the same. A log node that began to lead much later carried the line on in the copy.

**Fix.** A node checks again just before its first put or delete, against a fresh catalog. A log that has started makes two marks before its scheduler has anyone write, so by then every copy that was made while it was
down is too far behind. A delta or query node also waits for the store to have a mark at all, since a copy from before data version 12 has none.

That was not enough for a copy of a running, idle cluster's store, since such a log makes no marks (L-22). So a delta or query node also waits until it has seen the lease renewed in its store since it started.

**Tests.** `stores::a_node_on_a_fresh_copy_of_the_store_stops_before_it_writes` fails without the fix, and L-22's case in `tests/bugs` fails without its second part.

**Cost.** Three more requests before a node's first write, and one more mark at a start. A new node's first write waits up to two seconds, or eight after a restart of every log node. A node that starts while the log's
leader cannot reach the store writes nothing until the leader can, or [gives way](l-35-leader-without-the-store.md).

**What is left.** A node on the copy fails its jobs until the log has made two marks, and only then stops. A log node on the copy that comes to lead was [K-30](k-30-leader-on-a-copy.md).
