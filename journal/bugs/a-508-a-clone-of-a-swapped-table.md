# A-508: A clone of a table that is swapped meanwhile is empty, or fails

**How it showed.** An independent test of transactions and DDL, by a model, cloned a table that another session kept replacing. 8 of 40 clones were empty, and all failed if the old table was dropped.

**Cause.** The name was looked up as the statement began, and the rows taken from a later checkpoint by that id.

**Fix.** The name is looked up in the checkpoint. If it has moved, a transaction of several statements gets `40001`.

**Test.** Its cases in `tests/bugs/history/swapped_clones.py`.

**Cost.** None.
