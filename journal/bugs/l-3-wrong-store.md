# L-3, D-3, A-8: A node with the wrong store joins, and takes rows with it

**Who found it.** The directed review of `d69194e`.

**How it showed.** A delta node with a mistyped `--store` folded rows into the wrong place, and a log node put the only manifest there.
`silt up` of a stopped cluster, whose ports another had taken, left one of its delta nodes running as a member of the other.

**The cause.** After the bootstrap nobody read the object `cluster`, and `silt up` checked ports only when it created a cluster.

**The fix.** A node's puts and deletes wait for a permit. It gets one when it has found its log's epoch in `cluster`, and the store's
[line](f-3-copy-on-the-same-bucket.md) is not behind the log. Anything else stops it. If the store answers within two seconds, this happens before the node joins. If not, the node does all its
other work meanwhile. A mark of the line stands in for a `cluster` object that is lost or damaged. `silt up` starts nothing while a stranger has one of its ports.

**The tests.** `stores::a_node_with_the_wrong_store_stops_and_writes_nothing`, `stores::silt_up_starts_nothing_while_another_cluster_has_its_ports`,
`stores::a_damaged_cluster_object_or_mark_stops_nothing`, and the store's `nothing_is_put_or_deleted_without_the_permit`.

**The cost.** Three requests at each start, and two seconds more to start while the store is away. The check is made again [before the first write](l-21-fresh-copy-of-the-store.md), and [as the log makes marks](k-30-leader-on-a-copy.md).
