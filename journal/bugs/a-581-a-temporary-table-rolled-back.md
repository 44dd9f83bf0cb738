# A-581: A temporary table that was rolled back counts as lost

**How it showed.** An independent test of the fixes of transactions, by a model, got `55000` after a pause, on a connection with no temporary table.

**Cause.** The fix of [A-523](a-523-an-empty-temporary-schema.md) noted the table at its statement.

**Fix.** It is noted as its commit is proposed.

**Test.** Its cases in `tests/bugs/protocol/pooled_sessions.py`.

**Cost.** None.
