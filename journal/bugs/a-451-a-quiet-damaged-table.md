# A-451: A fold, or a `VACUUM FULL` (A-452), makes a quiet damaged table stop checkpoints

**Found by** an independent test of the fixes of checkpoints and backups, by a model.

**How it showed.** Checkpoints passed a damaged table until a fold of it was tried, or another table was vacuumed.

**Cause.** The scheduler plans the fold from the figures that it had before the damage. A job that begins seals a chunk, so the last manifest no longer has the tablet's state. After a vacuum, no older pack may be kept.

**Fix.** A checkpoint now [saves whatever the log has for the tablet](c-21-a-damaged-table-stops-checkpoints.md), the beginning and the end of a job included. After a vacuum, the leader copies the tablet's spans to new packs.
A span that is itself damaged stays in its pack, so that the pack can be put back.

**Cost.** The scheduler still tries such folds, and each fails.

**Tests.** The cases of A-451 and A-452, and C-21's of an erased row.
