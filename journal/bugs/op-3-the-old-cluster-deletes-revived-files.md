# OP-3: The old cluster deletes a live table's files after a restore in place

**How it showed.** An independent test, by a model, froze a cluster as it deleted a dropped snapshot. The restore brought that snapshot back, a table was restored from it, and the old leader woke and deleted its files.

**Cause.** Garbage is deleted behind a mark, but that mark's checkpoint may be from before the history ended, and so still lists it.

**Fix.** That of [OP-2](op-2-a-restore-forgets-sound-history.md): the restore keeps only what the last mark spares.

**Cost.** A bucket whose last mark is from before data version 18 does not have this protection.

**Test.** `damaged_history.a_restore_in_place_revives_no_snapshot_that_the_old_cluster_is_deleting`.
