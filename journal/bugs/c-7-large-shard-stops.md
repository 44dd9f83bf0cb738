# C-7: A shard that is larger than a commit stops at a new copy or a `TRUNCATE`

**Found by** a reading of the documents by a model, and then reproduced by another.

**How it showed.** With `txn.max_transaction_bytes` at 8 MiB, `ADD x int DEFAULT 7` failed a shard of 20 MB.

**Cause.** A shard's old rows were deleted and its new ones written in one commit.

**Fix.** The new rows are written in pieces under an alias of the shard's name, which one commit shows. See [Replacing a shard](../replacing-a-shard.md).

**Test.** `a_shard_that_is_larger_than_a_commit_is_copied_again`, and the cases of C-7 in `tests/bugs/sources/shard_rewrites.py`, for all three kinds of source.

**Cost.** A large later copy writes its rows twice, and the table holds both copies for a while. The catalog has two new fields, and the log two new events.
