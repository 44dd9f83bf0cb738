# F-4: A log disk of another cluster is accepted if its `identity` is gone

**Who found it.** The directed review of `d69194e`.

**How it showed.** The node won an election with the other cluster's entries, whose rows appeared in our tables.

**Cause.** Only `identity` was compared with the cluster.

**Fix.** A snapshot of another epoch refuses to start. Without a sound snapshot, a node believes its entries only if its `identity` is that of a disk which founded this cluster.
Otherwise it sets them aside, and joins as an empty node.

**Test.** `the_disk_of_another_cluster_brings_no_entries_with_it`, in `crates/log/tests/cluster/losses.rs`, fails on the old code.

**Cost.** None. Entries still carry no epoch, so segments that are copied in beside a node's own snapshot would not be noticed.
