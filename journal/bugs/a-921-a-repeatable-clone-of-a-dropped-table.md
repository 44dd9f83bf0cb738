# A-921: A repeatable clone has later rows if its table is dropped meanwhile

**How it showed.** An independent test of the whole system under load, by a model, cloned two tables in one `REPEATABLE READ` transaction. They were always written together, but had 969 and 1,012 rows.

**Cause.** After its checkpoint, a clone asks the log whether its table was written since the snapshot. A table that had been dropped in those seconds had no last write, and passed for unwritten.

**Fix.** Such a table counts as written, so the clone gets `40001`.

**Test.** Its cases in `tests/bugs/history/repeatable_clones.py`.

**Cost.** It gets that even if the table was not written. The same zero is read in two places of a commit, which were not tried.
