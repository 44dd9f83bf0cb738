# AU-1: A restore in place gives up the tables that were just dropped, if their manifest is away

**How it showed.** An independent test of the fixes, by a model, moved that manifest away during the restore. With it back, `UNDROP` said that the rows could not be saved.

**Cause.** A checkpoint's own catalog is too early to name its manifest of departed tables, so the restore looked for that among the objects that were there. The mark had only a digest of its name.

**Fix.** The mark names it, with its tables.

**Cost.** One more field in a mark, under data version 18.

**Test.** `damaged_history.a_restore_in_place_keeps_a_table_that_was_just_dropped_while_its_manifest_is_away`.
