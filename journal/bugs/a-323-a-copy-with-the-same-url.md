# A-323: A copy whose store has the same URL drops the original's backups

**Found by** an independent test of the fixes of rights in the past, undo and backups, by a model.

**How it showed.** The copy's `silt backup --keep 1` dropped the original's only snapshot, and the original was then refused.

**Cause.** An author was known by its epoch and its store's URL, and such a copy has both.

**Fix.** A cluster records each snapshot in its log before the backup commits it, and may add only to a snapshot that it has on record. A restored cluster inherits the record. For a snapshot of `1cfe6aed`, the time of the cluster's last backup stands in.
Two copies that both have the latest snapshot are told apart by their endpoints and folders as well as their URLs. See [Sharing a backup](../sharing-a-backup.md).

**Tests.** The cases of A-323.

**Cost.** The catalog has the last 32 snapshots of each place, and 1,024 in all. A place whose latest has fallen out of that needs `--take-over` once. So does one whose last backup by `1cfe6aed` was killed just as it committed.
