# A-21: A delta node whose own chunks fill its disk never comes back

**How it showed.** In an independent audit, a node with a small disk had more to catch up with than the disk held. It was still not `up` minutes after all of that had been folded.

**Cause.** The fixes of [K-5](k-5-a-delta-node-with-a-failed-disk-stays-up.md) and F-9. Such a node stops reading the log, and only the log could tell it of the folds that free its disk.

**Fix.** A node that is down for its disk, and at its budget, drops everything and rebuilds once a checkpoint has overtaken it.

**Test.** `audit.a_delta_node_whose_own_chunks_filled_its_disk_comes_back_once_they_are_folded`.

**Cost.** If its disk stays full, it rebuilds again and again, at most every ten seconds. Each rebuild can meet A-22, which is open: restoring a checkpoint onto a full disk does not stop at the budget.
If every replica of a tablet is in this state, no checkpoint overtakes them, and one of the disks must be given room.
