# G-8: Shards that are added together lose every value of a column

**Found by** an independent test of sources with many shards, by a model.

**How it showed.** Of eight shards, four had the column `x`. It was null in all the rows of up to three of those.

**Cause.** A shard that ended its copy dropped the columns that no other had, and did not count those still copying. Their later pieces were converted to a table without `x`, and a third shard added a namesake.

**Fix.** A copy's first commit adds its columns and records them, and the log lets nobody drop one until it is done. A shard that begins to use an existing column with no copy makes its commit depend on the table's version.

**Test.** `a_large_shard_keeps_a_column_that_another_shard_lacks`.

**Cost.** A shard's copy takes one more commit, and its new columns show, as nulls, before its new rows do.
