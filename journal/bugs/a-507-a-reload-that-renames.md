# A-507: A reload that renames its table is not protected

**How it showed.** An independent test of transactions and DDL, by a model, truncated, filled and renamed a staging table, which lost another's insert.

**Cause.** A table whose old name was free at the end was taken to have been dropped.

**Fix.** A truncated table is reloaded if it still exists, under any name.

**Test.** Its cases in `tests/bugs/writes/drained_tables.py`.

**Cost.** None.
