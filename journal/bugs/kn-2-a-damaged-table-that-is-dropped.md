# KN-2: A table that is dropped while damaged is given up, or holds up every checkpoint

**How it showed.** An independent audit, by a model, dropped a table whose objects were away for some seconds, and its last rows were given up. A first fix had checkpoints wait instead, so that one table's damage stopped all snapshots, expiry and erasure, and in the end all writes.

**Cause.** A dropped table could be saved only by rebuilding it. A live one could also be carried, as its last image and its steps of the log, but no copy could read that form.

**Fix.** The manifest of departed tables carries it too. A copy has a delta node apply the steps and write ordinary packs, which belong to that copy. So a table can also be cloned or restored from a snapshot of the time of its damage, which gave `XX001` for good.
The other way was to have a later checkpoint write the manifest again once the object was back. That needs state for each waiting table, makes `UNDROP` wait for it, and does nothing for snapshots.

**Cost.** Two more fields under data version 18. Checkpoints still wait if the table has also lost a file that only the log can make again.

**Test.** The four cases under KN-2 in `tests/bugs/history/damaged_history.py`, and `damaged_tables.the_past_and_a_backup_have_a_table_as_it_was_while_it_was_damaged`.
