# F-36: A log node whose disk has filled stays down when there is room again

**How it showed.** By reading, and in the audits' runs with full disks, which had to start it again.

**Cause.** It stopped after any failed write, by exiting.

**Fix.** It still stops. If a write was refused for lack of room, the process replaces itself with a new one, which listens on no port until it can write 4 MiB, and then recovers as from a
crash. To retry the write in place would have left a node that is `up` and does nothing. After a failed sync it exits, as before.

**Test.** `log_disks::a_log_node_with_a_full_disk_acknowledges_nothing_and_comes_back_once_it_has_room`. It replaces a test that waited for the exit and then started the node.
The case `full_disks.a_cluster_whose_only_disk_has_filled_comes_back_by_itself` stops all three.

**Cost.** A supervisor no longer sees an exit. The node answers no probe meanwhile. A log node that is first started on a full disk waits too, and says so in its log.
