# A-439: A consent to an incomplete store covers later copies too

**How it showed.** An independent test of the fixes of stores, by a model, moved a cluster to a copy that had an old `line/incomplete` and no marks. No release had it.

**Cause.** The fix of [A-271](a-271-a-copy-cut-short.md) never removed that object.

**Fix.** The leader that begins the line again deletes it.

**Test.** Its cases in `tests/bugs/store/incomplete_copies.py`.

**Cost.** None.
