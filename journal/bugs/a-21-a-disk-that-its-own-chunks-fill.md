# A-21: A delta node whose own chunks fill its disk never comes back

**How it showed.** In an independent audit, a node with a small disk had more to catch up with than the disk held. It was still not `up` minutes after all of that had been folded.

**Cause.** The fixes of [K-5](k-5-a-delta-node-with-a-failed-disk-stays-up.md) and F-9. Such a node stops reading the log, and only the log could tell it of the folds that free its disk.

**Fix.** A node that is down for its disk, and at its budget, drops everything and rebuilds once a checkpoint has overtaken it.

**Test.** `audit.a_delta_node_whose_own_chunks_filled_its_disk_comes_back_once_they_are_folded`.

**Cost.** If its disk stays full, it rebuilds again and again, at most every ten seconds.
What this left open became [A-22](a-22-restore-onto-a-full-disk.md) and [F-41](f-41-every-replica-has-a-small-disk.md).
