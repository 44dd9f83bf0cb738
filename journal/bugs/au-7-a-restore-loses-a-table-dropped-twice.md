# AU-7: A restore in place loses a dropped table that was undropped and dropped again after the checkpoint

**How it showed.** An independent test of the fixes, by a model, lost the log 18 seconds after the second `DROP`. The restored cluster had no such table, and `UNDROP` said that its rows could not be saved. The last release does the same.

**Cause.** The second drop took the first one's place at once, although only the log had it. The first one's manifest was then garbage, while the last checkpoint still listed it.

**Fix.** The catalog remembers a saved table whose place is taken, until a later checkpoint has finished. The collector and the marks spare it meanwhile. No decision of the log depends on that.

**Cost.** One more field of the catalog, under data version 18. Such a table's objects stay for one more checkpoint.

**Test.** `damaged_history.a_restore_in_place_has_a_dropped_table_that_was_dropped_again_since_its_checkpoint`.
