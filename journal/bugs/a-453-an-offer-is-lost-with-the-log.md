# A-453: After a restore in place, a cluster is told that it never had its own last backup

**Found by** an independent test of the fixes of checkpoints and backups, by a model.

**How it showed.** The log was lost just after a backup that had outlasted a checkpoint. The restored cluster's backup was refused.

**Cause.** The fix of A-323 records a snapshot only after it is copied, and that record went with the log.

**Fix.** A restore also records the snapshots that were lent to commands at its checkpoint.

**Tests.** The cases of A-453.

**Cost.** None.
