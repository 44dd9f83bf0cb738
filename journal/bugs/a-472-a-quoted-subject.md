# A-472: A quoted subject has one type for all the columns of its list (open)

**How it showed.** An independent test of the fixes of lists and dumps, by a model, found that `'2024-05-01 11:00' IN (d, ts)` misses a row.

**Cause.** By reading, only a list whose subject has a type is compared pair by pair.

**Fix.** None has been tried.

**Test.** Its case in `tests/bugs/lists_and_dumps.py`, which is expected to fail.

**Cost.** None yet.
