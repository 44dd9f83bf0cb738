# A-351: Some 500 clones expire the last hour's snapshots

**Found by** an independent test of disks and the store, by a model.

**How it showed.** After 540 clones, `silt.as_of` of a time 14 minutes before gave the rows of the hourly snapshot.

**Cause.** Each clone takes a checkpoint, and past 512 the oldest went.

**Fix.** Past 480, the scheduler has the log forget the checkpoint that leaves the shortest gap. It is a new command, so that old entries are decided as before.

**Test.** `a_burst_of_checkpoints_leaves_one_for_every_30_seconds_of_the_last_hour`. The case on real processes needs 530 checkpoints, and is too slow to keep.

**Cost.** In such a burst, a snapshot that is within seconds of others may go before its `expires_at`.
