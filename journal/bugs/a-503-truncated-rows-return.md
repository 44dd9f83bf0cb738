# A-503: An open `INSERT … SELECT` brings truncated rows back

**How it showed.** An independent test of transactions and DDL, by a model, upserted a table's rows into itself, and committed after another's `TRUNCATE`.

**Cause.** An upsert has no read set.

**Fix.** A transaction that reads and upserts one table relies on a new premise, that the table has not been emptied.

**Test.** Its cases in `tests/bugs/writes/late_writers.py`.

**Cost.** A lone statement starts again.
