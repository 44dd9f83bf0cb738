# A-682: A lock under `REPEATABLE READ` misses a swap that is undone (open)

**How it showed.** An independent test of the later fixes of transactions, by a model, read another table under the lock, and committed.

**Cause.** By reading, the first query takes its snapshot without checking the locks, which [A-511](a-511-a-lock-misses-ddl.md) does only under `READ COMMITTED`.

**Fix.** None has been tried.

**Test.** Its cases in `tests/bugs/beside_ddl.py`.

**Cost.** None yet.
