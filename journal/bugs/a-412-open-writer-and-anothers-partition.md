# A-412: Another role's partition stops the source if its first writer is older

**Found by** an independent test of the comparison of mirrors, by a model.

**How it showed.** The source asked for the right to copy the partition.

**Cause.** Its first row was sought in the partition itself, which the user could not read.

**Fix.** Such a row is sought through the partitioned table.

**Test.** The cases of A-412 in `tests/bugs`.

**Cost.** None.
