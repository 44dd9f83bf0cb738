# A-640: A snapshot from after a table was mended cannot be restored from

**Found by** an independent test of the fix of [C-21](c-21-a-damaged-table-stops-checkpoints.md), which had caused it, by a model.

**How it showed.** `RESTORE TABLE … AS OF` got `XX001` for good, although the object was back before that snapshot.

**Cause.** A checkpoint believed a replica's last failure, which could be half a minute old. And an idle cluster took no further checkpoint.

**Fix.** A checkpoint has the rebuild tried again first, as a query does. Checkpoints also stay due while the last has saved steps. A new leader of an idle cluster does not know that, and waits for the next write.

**Cost.** An idle cluster with a damaged table goes on taking checkpoints.

**Tests.** The cases of A-640.
