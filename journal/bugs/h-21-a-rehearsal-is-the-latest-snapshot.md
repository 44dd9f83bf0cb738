# H-21: A rehearsal that backs up first is what a restore gives

**How it showed.** The model that fixed [H-7](h-7-a-rehearsal-replaces-the-backup.md) found it. A cluster that was restored from the latest snapshot backed up to the same place, and the next restore had its rows. No snapshot of the original is lost, and the original's next backup ends it.

**Cause.** Nothing tells that rehearsal from a real replacement, whose snapshot must be the latest.

**Fix.** Such a backup still succeeds, and warns. While it is the latest, a restore without `--snapshot` is refused, and names the last snapshot of each cluster. `--take-over`, or the original's next backup, ends that.
A cluster that was restored in place has shut the original out, so it leaves no doubt. See [Sharing a backup](../sharing-a-backup.md).

**Tests.** The cases of H-21. The first had expected the original's snapshot unasked. For a real replacement that would lose all that it has backed up, so it now expects the refusal, and restores both choices.

**Cost.** Restoring the backup of a replacement that never took over needs `--snapshot`.
