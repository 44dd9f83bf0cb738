# A-584: Truncated rows come back by a later statement

**How it showed.** An independent test of the fixes of transactions, by a model, saved a table's rows, and wrote them back with `DO NOTHING` after another's `TRUNCATE`.

**Cause.** [A-503](a-503-truncated-rows-return.md) trusted any read set, but that dates from its own statement.

**Fix.** Only one that dates from the first read is trusted.

**Test.** Its cases in `tests/bugs/writes/late_writers.py`.

**Cost.** A premise for each table that several statements of a transaction change.
