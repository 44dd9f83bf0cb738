# A-565: The upgraded cluster is refused after an interrupted backup of `1cfe6aed` (open)

**Found by** an independent test of the fix of A-391, by a model.

**How it showed.** That release's command was killed as it put its entry. Once history had forgotten the checkpoint, the upgraded cluster's backup was refused as another copy's.

**Cause.** That release tells the cluster of a backup only after its entry is in place. Without that note, the cluster looks like a copy from before the backup.

**Open.** The history of queries was tried as a proof, but that release does not record `CREATE SNAPSHOT` there. To trust the cluster anyway would let a stale copy drop the real backups again. The changelog has the upgrade step.

**Tests.** The cases of A-565. The control shows that `--take-over` mends it.
