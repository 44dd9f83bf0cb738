# A-438: The draft of a killed query node stays in the store

**How it showed.** An independent test of the fixes of stores, by a model, found an erased row in a draft ten minutes after `VACUUM FULL`. No release had it.

**Cause.** [R-3](r-3-a-wrong-folder-is-swept.md) moved the sweep to a process's first put, and a query node may never make one.

**Fix.** Any put sweeps, at most every five seconds, and the log's leader always puts.

**Test.** Its cases in `tests/bugs/store/incomplete_copies.py`.

**Cost.** One listing of the folder's top level that often.
