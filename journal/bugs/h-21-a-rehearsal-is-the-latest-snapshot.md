# H-21: A rehearsal that backs up first is what a restore gives

**How it showed.** The model that fixed [H-7](h-7-a-rehearsal-replaces-the-backup.md) found it. A cluster that was restored from the latest snapshot backed up to the same place, and the next restore had its rows. No snapshot of the original is lost, and the original's next backup ends it.

**Cause.** Nothing tells that rehearsal from a real replacement, whose snapshot must be the latest.

**Open.** Requiring `--take-over` of every restored cluster would close it, but would stop a replacement's scheduled backups until someone gave the flag. See [Sharing a backup](../sharing-a-backup.md).

**Test.** The case of H-21.
