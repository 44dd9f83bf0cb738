# AH-7: Adding a topic again takes a source past the stop at a policy's column

**Who found it.** An independent test of the fix of [TU-2](tu-2-a-topic-drops-a-policys-column.md), by a model.

**How it showed.** A source had stopped at a renamed column, and its topic had no older record left. After `DROP TABLE` and `ADD TOPIC` it followed on, and hidden rows were shown.

**Cause.** A table that is taken over has no earlier record to compare with, and is written in place, so neither check saw the column go.

**Fix.** Its first record must have every column that a policy uses.

**Cost.** It also stops at a first record from before such a column was added.

**Test.** `topic_policies.a_topic_that_is_added_again_does_not_null_a_policys_column`.
