# A-451: A fold, or a `VACUUM FULL` (A-452), makes a quiet damaged table stop checkpoints

**Found by** an independent test of the fixes of checkpoints and backups, by a model.

**How it showed.** Checkpoints passed a damaged table until a fold of it was tried, or another table was vacuumed.

**Cause.** The scheduler plans the fold from the figures that it had before the damage. A job that begins seals a chunk, so the last manifest no longer has the tablet's state. After a vacuum, no older pack may be kept.

**Open.** No fix has been tried. The scheduler could ask the replicas again before such a job, and the tablet's spans could be copied to a new pack.

**Tests.** The cases of A-451 and A-452.
