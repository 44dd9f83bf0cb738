# TU-2: On a mirror from Kafka, dropping or renaming a policy's column opens every later row

**Who found it.** An independent test, by a model.

**How it showed.** A mirror had the policy `only_for IS NULL OR only_for = current_user`, and its database renamed that column. The source followed on, and every row that changed was shown to everyone.

**Cause.** A mirror of a topic keeps a column that is gone, and it is null in later rows. That is no DDL, so nothing asked whether a policy used the column. A direct source runs `ALTER TABLE`, which does.

**Fix.** The source stops before a record that lacks such a column, and does not show a new copy in which no record has it. A policy uses a column if it is of its own table, in a subquery, or in a view that one reads.
To hold the column instead would have let the source go on, but a hold is released by a snapshot, after which the nulls would be back.

**Cost.** A rename takes two `ALTER POLICY`s. A new copy also stops at an old drop of a column that has since returned.

**Test.** The three cases of `topic_policies`.
