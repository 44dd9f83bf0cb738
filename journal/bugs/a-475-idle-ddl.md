# A-475: DDL that did nothing is recorded as a change after a rollback

**How it showed.** An independent test of the fixes of lists and dumps, by a model, rolled back a `DROP TABLE IF EXISTS` of no table, and found it in the history as `ddl`.

**Cause.** A transaction with no steps was taken to have committed.

**Fix.** DDL counts as uncommitted for as long as its session has a transaction.

**Test.** Its case in `tests/bugs/dumps/lists_and_dumps.py`.

**Cost.** None.
