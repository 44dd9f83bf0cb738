# G-3: A partition that is attached before a crash is never copied

**Found by** an independent test of sources from PostgreSQL, by a model.

**How it showed.** One transaction made a table, filled it and attached it, and PostgreSQL crashed. The mirror had 2 rows of 102.

**Cause.** A new partition was told from an attached table by `cmin`, which recovery sets to zero.

**Fix.** A partitioned table's description says when the server last recovered, which is when its statistics were reset. If that has changed, only an empty partition passes for new.

**Test.** `a_partition_that_is_attached_before_a_crash_is_copied`, and `new_partitions_need_no_copy`.

**Cost.** A copy, if a new partition gets rows and PostgreSQL crashes before the source has seen it.
