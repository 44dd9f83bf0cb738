# A-583: A writer that renames its schema misses a rotation

**How it showed.** An independent test of the fixes of transactions, by a model, had its row land in the old table.

**Cause.** A name was forgotten when the transaction's own DDL moved it.

**Fix.** It is followed.

**Test.** Its cases in `tests/bugs/writes/late_writers.py`.

**Cost.** None.
