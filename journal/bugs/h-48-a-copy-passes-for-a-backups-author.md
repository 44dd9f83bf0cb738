# H-48: Two kinds of copy pass for a backup's author (open)

**Found by** the model that wrote [the rules for sharing a backup](../sharing-a-backup.md).

**How it showed.** An image of a machine, taken since the last backup, dropped the original's snapshot with `--keep 1`. Its own snapshot began from all that the dropped one had.

**Cause.** The image has the original's log, store and folder. An entry of data version 16 does not say where its author was, so there any fresh copy passes.

**Partly fixed.** An image was first thought to be exactly the original after a restart. But a copy of the files has a folder that was made later, and a copy of the disk runs on a machine with another id. An entry now records both. A folder that is younger than an entry of data version 16 is not that entry's author.

**Cost.** A cluster whose folder is copied back, or whose disk moves to another machine, needs `--take-over` once.

**Open.** With `--url` and a bucket, the command sees neither. Only root can read the machine's id. `/etc/machine-id` was not used, since images keep it and containers change it. Comparing the nodes' machines or addresses would stop `--keep` wherever nodes come and go.

**Tests.** The cases of H-48. Those of A-391 and A-565 now unpack the original's store on a file system that has no times of birth, since a folder that is unpacked today is a copy.
