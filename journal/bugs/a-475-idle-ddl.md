# A-475: DDL that did nothing is recorded as a change after a rollback (open)

**How it showed.** An independent test of the fixes of lists and dumps, by a model, rolled back a `DROP TABLE IF EXISTS` of no table, and found it in the history as `ddl`.

**Cause.** Not confirmed.

**Fix.** None has been tried.

**Test.** Its case in `tests/bugs/lists_and_dumps.py`, which is expected to fail.

**Cost.** None yet.
