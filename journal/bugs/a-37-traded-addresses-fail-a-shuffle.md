# A-37: A query in stages fails with `XX000` after two query nodes trade addresses

**How it showed.** In an independent audit (seed 28003), three seconds after the trade. The coordinator logged "WorkerConnections stream for partition 4 was already consumed". No answer was wrong, and plain restarts do not cause it.

**Cause.** For a moment the catalog had another node at the coordinator's own address, so two tasks of each stage were sent there. datafusion-distributed hands a task for its own address the plan without encoding it.
The two tasks therefore shared their operators, and took each other's partitions. The task that came second failed. By reading, a query that did not need that task's rows, as under a `LIMIT`, could have been wrong, though none was seen to be.

While the catalog had the coordinator itself at its old address, it also sent its own task there, and never counted that worker as lost. Its queries in stages failed with `40001` until the catalog was corrected.

**Fix.** A coordinator's placement leaves out any other member at its own address, and itself while the catalog has it at another. So at most one task of a stage is handed a plan that was not encoded.
Every other task gets an encoded copy with its own slices, under a key that has its number. It is therefore right on whichever node receives it, even if one node receives two. A gather tells its own assignment by name, and was not affected.

**Test.** The two cases of A-37. In the one that holds the catalog's mistake still, 17 of 30 queries failed with `XX000` without the fix, and then 30 of 30 with `40001`.

**Cost.** None beyond that of a node that is absent, for the second or two until the catalog is right.
