# A-682: A lock under `REPEATABLE READ` misses a swap that is undone

**How it showed.** An independent test of the later fixes of transactions, by a model, read another table under the lock, and committed.

**Cause.** The first query took its snapshot without checking the locks, which [A-511](a-511-a-lock-misses-ddl.md) did only under `READ COMMITTED`.

**Fix.** Each query checks them against the snapshot's catalog. The first alone would not do, since its error can be rolled back to a savepoint.

**Test.** Its cases in `tests/bugs/writes/beside_ddl.py` and `tests/bugs/writes/straddlers.py`.

**Cost.** A `LOCK` that comes after the snapshot fails the next query if its table was altered between the two.
