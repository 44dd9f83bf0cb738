# A-272: A moved store is taken for whole although it lacks a snapshot's files

**How it showed.** An independent test of moving the store, by a model, left out the files that only a snapshot needed. No warning came.

**Cause.** The check covered only the catalog and the last checkpoint.

**Fix.** After a move it covers every kept checkpoint and departed table.

**Test.** Its cases in `tests/bugs/store/moved_stores.py`.

**Cost.** The first start after a move reads each kept manifest.
