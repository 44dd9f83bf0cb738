# A-350: A lost file that a later fold has replaced is never made again

**Found by** an independent test of disks and the store, by a model.

**How it showed.** After the delta nodes restarted, the table gave `XX001` and no checkpoint finished. `DROP` then gave its rows up.

**Cause.** A checkpoint looked only for a tablet's present files, but a rebuild needs those of every swap since the last.

**Fix.** When a table cannot be rebuilt, a runner goes through all its jobs since the checkpoint. That comes before a dropped table is given up.

**Test.** The cases of A-350.

**Cost.** Each failed attempt at a checkpoint reads the log once for each such tablet.
