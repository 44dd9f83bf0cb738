# H-48: Two kinds of copy pass for a backup's author

**Found by** the model that wrote [the rules for sharing a backup](../sharing-a-backup.md).

**How it showed.** An image of a machine, taken since the last backup, dropped the original's snapshot with `--keep 1`. Its own snapshot began from all that the dropped one had.

**Cause.** The image has the original's log, store and folder. An entry of data version 16 does not say where its author was, so there any fresh copy passes.

**A first fix.** An image was first thought to be exactly the original after a restart. But a copy of the files has a folder that was made later, and a copy of the disk runs on a machine with another id. An entry now records both. A folder that is younger than an entry of data version 16 is not that entry's author.

**Cost.** A cluster whose folder is copied back, or whose disk moves to another machine, needs `--take-over` once.

**What that left.** With `--url` and a bucket, the command sees neither. Only root can read the machine's id. `/etc/machine-id` was not used, since images keep it and containers change it. Comparing the nodes' machines or addresses would stop `--keep` wherever nodes come and go.

**The fix.** No fingerprint of a disk can do, because an image is the original after a restart. Only memory is not copied, so each log process draws an id and a snapshot records them.
[Sharing a backup](../sharing-a-backup.md#an-image) has the rule and the options.

**Tests.** The cases of H-48. Those of A-391 and A-565 now unpack the original's store on a file system that has no times of birth, since a folder that is unpacked today is a copy. The case of an upgraded original now expects its last old snapshot to be spared.
