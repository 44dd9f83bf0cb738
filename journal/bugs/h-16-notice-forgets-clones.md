# H-16: After `RESTORE TABLE` from a namesake, `VACUUM FULL` does not name the table's clones

**Found by** an independent test of backups, by a model.

**How it showed.** The clone had the deleted row, and the notice left it out.

**Cause.** A table had one family, which the restore overwrote.

**Fix.** A restored table keeps its former families.

**Tests.** The cases of H-16 in `tests/bugs`.

**Cost.** None.
