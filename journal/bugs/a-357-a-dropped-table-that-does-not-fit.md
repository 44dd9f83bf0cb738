# A-357: A dropped table whose key indexes no longer fit is not saved

**How it showed.** An independent test of disks, by a model, dropped a table and at once went from four delta nodes to two. The replay of its last rows filled their disks, and no checkpoint finished.

**Cause.** The replay fetched the key indexes of all the lacking tablets at once, and held them until they were saved.

**Fix.** Saving needs no index. So [a few tablets are replayed at a time](../../crates/delta/src/node/departures.rs), as many as take a third of the free disk, and each then lets go of its indexes. If the disk still refuses, the next try takes half as many.
On a full disk, the node's own replicas of the dropped table let go of theirs too, once no snapshot reads them.

**Not chosen.** Having retiring nodes wait for the save would not help if they were lost instead.

**Cost.** Each batch reads the log since the last checkpoint again. One tablet's indexes must still fit.

**Tests.** The case of A-357, and `saving_a_dropped_table_stops_no_other`.
