# OP-10: `silt check --from` calls a sound backup damaged

**How it showed.** An independent test, by a model, let `silt backup --keep` end during a check, which then named over 100 absent objects.

**Cause.** It never looked whether the snapshot that needed them was still there.

**Fix.** Findings are kept for each snapshot, and count only if its entry is there afterwards. If the latest has gone, the check goes on with the newer ones. It lists only the snapshots that it has read.

**Cost.** One more listing.

**Test.** `check_verdicts.a_check_does_not_take_a_backups_dropped_snapshot_for_damage`.
