# A-307: An update hides the truncation of a new partition

**Found by** an independent test of the fixes of sources and shards, by a model.

**How it showed.** One transaction made, filled and truncated a partition, and then updated another row to its first row's key. The mirror kept a truncated row.

**Cause.** Only an update's old key was compared with the first row's, so the moved row passed for it.

**Fix.** A row that is moved to that key counts as one that is inserted there.

**Test.** `a_truncated_new_partition_whose_first_key_comes_back_by_an_update_is_noticed`.

**Cost.** The table is copied again in that case.
