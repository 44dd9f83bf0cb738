# OP-4: `silt check` says that nothing is damaged when damage holds checkpoints up

**How it showed.** An independent test, by a model, removed a bulk load's file. The table gave `XX001`, and the check exited with 0.

**Cause.** After a minute without a checkpoint, it checked the last one, which was from before the load.

**Fix.** A cluster passes only by a checkpoint that began after the check did. The last one is read only to name damage, and so are the files in the manifest of the latest attempt. If they have none, the check waits again. Nor does it pass a table that the new checkpoint could not rebuild.

**Cost.** A check of a cluster that finishes no checkpoint for another reason fails after six minutes.

**Test.** `check_verdicts.a_check_names_the_damage_that_holds_checkpoints_up`.
