# A-847: Log nodes disagree about the upgrade, and checkpoints stop

**How it showed.** An independent test of the fix of [A-565](a-565-an-unnoted-backup-of-the-release.md), by a model, upgraded a cluster that had never finished a checkpoint, and wiped a log node. Once that node led, `CREATE SNAPSHOT` hung in 4 runs of 9.

**Cause.** An empty state counted as having noted the upgrade, and an image of data version 16 did not. The wiped node replayed the old entries from an empty state, so it refused a note that the others accepted.

**Fix.** Both begin without the note.

**Test.** `a_log_that_is_replayed_from_its_start_has_yet_to_note_the_upgrade`.

**Cost.** A new cluster makes that one entry too.
