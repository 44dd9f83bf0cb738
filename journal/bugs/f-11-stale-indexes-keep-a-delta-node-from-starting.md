# F-11: A delta node never starts if its own stale indexes take the room for the new ones

**Who found it.** The directed review of `d69194e`.

**How it showed.** A table was written anew while a node was down. The node then stayed `starting`, and logged `ENOSPC` without end.

**Cause.** Unused indexes were removed only once the node was up, in case the log still named them.

**Fix.** They are also removed whenever the disk refuses a download.

**Test.** `a_node_that_starts_on_a_full_disk_removes_the_indexes_that_it_does_not_need`.

**Cost.** A node that starts on a full disk may fetch an index again that it had.
