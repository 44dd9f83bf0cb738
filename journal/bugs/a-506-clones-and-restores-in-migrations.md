# A-506: `CLONE` and `RESTORE TABLE` are no part of a migration

**How it showed.** An independent test of transactions and DDL, by a model, cloned and truncated a table in one transaction, which committed over another's insert.

**Cause.** A clone did not count as a read, nor a restore as emptying its table.

**Fix.** They do.

**Test.** Its cases in `tests/bugs/writes/drained_tables.py`.

**Cost.** `RESTORE TABLE` among other statements is a reload, so it gets `40001` if the table is written between it and the commit.
