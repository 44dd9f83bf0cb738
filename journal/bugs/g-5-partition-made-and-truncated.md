# G-5: A partition that is made and truncated together keeps its rows

**Found by** an independent test of sources from PostgreSQL, by a model.

**How it showed.** The mirror had 53 rows, for 3.

**Cause.** PostgreSQL sends no `TRUNCATE` of a partition, and within the transaction that made it, that leaves the file the same.

**Fix.** Any such `TRUNCATE` takes the partition's first row, which the stream marks by describing the partition. If its maker may have written that row, the row must still be there, or a later transaction must have changed it.

**Test.** `a_partition_that_is_made_and_truncated_together_is_empty`, and the other cases of G-5.

**Cost.** One query when a transaction fills a partition that it has made. A copy, if it deletes that first row or writes it under a savepoint, or if a later change to it lies far ahead in a backlog.
