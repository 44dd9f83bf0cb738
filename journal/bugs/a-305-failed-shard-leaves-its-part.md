# A-305: A shard that fails in a later copy leaves its part

**Found by** an independent test of the fixes of sources and shards, by a model.

**How it showed.** The shared table kept the hidden rows, and could not be cloned while the source was failed.

**Cause.** Only a paused source removed its unfinished copy.

**Fix.** A failed one does too. It does so in a new run, whose claim shuts out the pieces that are still on their way.

**Test.** `a_shard_that_fails_in_a_later_copy_leaves_no_part`. `a_large_shard_appears_all_at_once` relied on the part that was left. It now holds the copy up in a relay for the same checks.

**Cost.** That counts as one failure of its task.
