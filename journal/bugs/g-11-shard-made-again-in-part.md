# G-11: A shard that is made again has its large tables hidden, and its small ones shown

**Found by** an independent test of sources with many shards, by a model.

**How it showed.** During the new source's copy, one query found none of the shard's rows in one table, and its old rows in another.

**Cause.** A large first copy hid the shard's name, and so hid the rows of the earlier source too.

**Fix.** A copy that finds old rows is written beside them. See [Replacing a shard](../replacing-a-shard.md).

**Test.** `a_shard_that_is_made_again_is_shown_whole_or_not_at_all`.

**Cost.** That of C-7.
