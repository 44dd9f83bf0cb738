# AW-5: An appending load hid a write of the same values

**How it showed.** An independent test of the fixes of raced writes and subqueries, by a model, appended a file to the table between the two commits of [WR-5](wr-5-two-updates-of-one-row-both-commit.md), and both succeeded.

**Cause.** A search of the log gave up at a load, whose keys are in no entry, and dropped what it had found.

**Fix.** It goes on. All the rows are still compared, and what it has found counts too.

**Cost.** Such a search no longer ends early.

**Test.** `an_appending_load_hides_no_write_of_the_same_bytes` in `tests/bugs/writes/raced_rows.py`.
