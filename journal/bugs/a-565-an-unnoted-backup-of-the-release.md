# A-565: The upgraded cluster is refused after an interrupted backup of `1cfe6aed`

**Found by** an independent test of the fix of A-391, by a model.

**How it showed.** That release's command was killed as it put its entry. Once history had forgotten the checkpoint, the upgraded cluster's backup was refused as another copy's.

**Cause.** That release tells the cluster of a backup only after its entry is in place. Without that note, the cluster looks like a copy from before the backup.

**Fix.** Before its first checkpoint, an upgraded cluster records its last 32 as ones that a backup may have. That proves the usual case, in which the upgrade itself interrupted the command.

An older snapshot has no proof. The history of queries was tried, but that release does not record `CREATE SNAPSHOT` there. So the cluster is let in as a successor, if it had passed that LSN before the upgrade and knows of the backup before. A stale copy that meets both conditions then drops nothing of the original's, and does not shut it out.

**Cost.** In that second case, backups warn and a restore needs `--snapshot`, until one has `--take-over`.

**Tests.** The cases of A-565.
