# A-430: A copy of the store that has half of a file is taken for whole

**How it showed.** An independent test of the fixes of stores, by a model, moved a store in which one file was short. There was no warning, and its table gave `XX001`.

**Cause.** The check of a moved store asked only whether each object exists.

**Fix.** It reads the last byte that the log refers to in each.

**Test.** Its cases in `tests/bugs/store/incomplete_copies.py`.

**Cost.** None: it is still one request for each object. Other damage takes `silt check` to find.
