# A-391: Any copy of a cluster passes for the author of the backups of `1cfe6aed`

**Found by** an independent test of the upgrade, undo and backups, by a model.

**How it showed.** An older copy of a cluster was upgraded, and its `silt backup --keep 1` dropped the original's snapshot.

**Cause.** Those entries name no store, so the epoch and a higher LSN let the copy in.

**Fix.** As for [A-323](a-323-a-copy-with-the-same-url.md). The cluster must have noted a backup at or after that snapshot's time, before its first backup by a newer build.

**Tests.** The cases of A-391.

**What no fix can tell.** A copy from *after* that release's last backup has all that the original has, and the entry has no home to compare. So the first of the two to back up goes on as the original.
