# A-622: Another shard's new column spoils a comparison

**Found by** an independent test of the fix of G-51, by a model.

**How it showed.** A shard that was right was copied again.

**Cause.** The log's rows had been summed as the table encoded them before, and the others as it did afterwards.

**Fix.** One encoder makes all three sums.

**Test.** `another_shards_new_column_spoils_no_comparison`.

**Cost.** None.
