# A-323: A copy whose store has the same URL drops the original's backups

**Found by** an independent test of the fixes of rights in the past, undo and backups, by a model.

**How it showed.** The copy's `silt backup --keep 1` dropped the original's only snapshot, and the original was then refused.

**Cause.** An author is known by its epoch and its store's URL, and such a copy has both.

**Open.** Requiring the cluster's `backed_up_to` to match the latest snapshot would stop the copy. By reading, it would also refuse the original after a backup that was killed between its commit and its note. The cluster needs to record a snapshot before that commits, which is a change of format. No fix has been tried.

**Tests.** The cases of A-323 in `tests/bugs/past_and_backups.py`.
