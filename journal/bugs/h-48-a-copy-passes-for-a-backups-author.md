# H-48: Two kinds of copy pass for a backup's author (open)

**Found by** the model that wrote [the rules for sharing a backup](../sharing-a-backup.md).

**How it showed.** An image of a machine, taken since the last backup, dropped the original's snapshot with `--keep 1`. Its own snapshot began from all that the dropped one had.

**Cause.** The image has the original's log, store and folder. An entry of data version 16 does not say where its author was, so there any fresh copy passes.

**Open.** No fix is possible for an image: it is exactly the original after a restart, and that must go on backing up. For an old entry, asking for `--take-over` would stop every scheduled `--keep` at the upgrade. Comparing the log nodes' addresses would do the same wherever those change. Neither was built.

**Tests.** The case of H-48 has the image.
