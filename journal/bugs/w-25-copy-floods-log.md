# W-25: A COPY of generated keys that meets an ALTER floods the log

**Who found it.** The directed review of `d69194e`.

**How it showed.** Three `COPY`s of two rows took 762 rounds to commit.

**Cause.** The check of generated keys moved the transaction to a newer catalog before the write had joined it. After the log's refusal the catalog was the same again, so the write was never converted.

**Fix.** After such a refusal the write set is always rebased.

**Test.** `ddl_races::a_copy_of_generated_keys_that_meets_an_alter_needs_one_more_round`.

**Cost.** None.
