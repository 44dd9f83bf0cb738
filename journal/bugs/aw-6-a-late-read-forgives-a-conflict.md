# AW-6: A block that read its own row late forgot a conflict

**How it showed.** An independent test of the fixes of raced writes and subqueries, by a model, read the guarding row after the entry of the other write was gone. The block then committed, which it did not without that read.

**Cause.** The check before a read found no evidence, and noted that the step still stood. The commit then asked the state machine only about later writes.

**Fix.** Without evidence, nothing is noted.

**Cost.** Each later read compares its rows again.

**Test.** `a_late_read_does_not_forgive_a_write_that_the_log_still_remembers` in `tests/bugs/writes/raced_rows.py`.
