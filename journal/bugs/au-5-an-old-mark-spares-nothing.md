# AU-5: OP-3 is still there if the lost cluster last ran a build of data version 17

**How it showed.** An independent test of the fixes, by a model, restored the bucket of a cluster of the last release, whose delete of a dropped snapshot was still on its way. A table that was restored from that snapshot then gave `XX001`.

**Cause.** That cluster's marks do not say [what they spare](../what-a-mark-spares.md), and nothing else in its bucket does.

**Fix.** None is known. To keep no history that a mark does not vouch for would give up every sound snapshot of such a cluster, for the sake of a rare race. The page on recovery says to stop every old node first.

**Cost.** None.

**Test.** `damaged_history.a_restore_in_place_revives_no_snapshot_that_a_cluster_of_version_17_is_deleting` is expected to fail.
