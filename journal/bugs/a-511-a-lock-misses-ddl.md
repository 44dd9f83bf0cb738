# A-511: `LOCK` misses a replaced column, and a swap that is undone

**How it showed.** An independent test of transactions and DDL, by a model, read other rows under a lock, and committed.

**Cause.** The lock relied only on the name, and a transaction with no writes checked that only at its commit.

**Fix.** It relies on the table's definition, and each query checks it.

**Test.** Its cases in `tests/bugs/writes/renamed_guards.py`.

**Cost.** Any `ALTER` by another now breaks a lock. Queries under one are planned as those after a write are.
