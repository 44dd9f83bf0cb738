# A-381: A new column and then a new partition cost a copy

**Found by** an independent test of PostgreSQL and MySQL sources, by a model.

**How it showed.** One migration added a column with a default, and then a partition.

**Cause.** The new partition had no value for older rows, so the partitions seemed to disagree.

**Fix.** A partition that was made with the column does not count.

**Test.** The cases of A-381 in `tests/bugs`.

**Cost.** None.
