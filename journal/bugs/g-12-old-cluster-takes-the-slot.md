# G-12: An old cluster takes the restored one's slot

**Found by** an independent test of sources under faults, by a model.

**How it showed.** After a restore in place, an old cluster that could reach PostgreSQL but not the bucket ended the new one's connections, and dropped its slot.

**Cause.** Runs were ordered by the names of their slots, and a restored source keeps the old name.

**Fix.** The publication's comment says after how many restores its owner came. An earlier cluster reads that before it touches anything, and fails. Its `DROP SOURCE` removes nothing.

**Test.** `an_old_cluster_that_is_cut_off_leaves_the_restored_source_alone`.

**Cost.** A restore in place of a copy of the bucket stops the original's source. Rehearse with a backup.
