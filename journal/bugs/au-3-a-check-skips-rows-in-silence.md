# AU-3: `silt check --from` does not say that it has skipped a tablet's rows

**How it showed.** An independent test of the fixes, by a model, backed up a table while it was damaged. The check counted 3,495 of its backup's 4,574 rows, and said only that nothing was damaged.

**Cause.** Such a tablet is saved as steps of the log, which only a delta node can apply. The check verified its checksums, and passed over its rows.

**Fix.** It says whose rows it has not read, and why. It still exits with 0, since that backup restores whole.

**Cost.** None.

**Test.** `check_verdicts.a_check_of_a_backup_says_which_rows_it_has_not_read`.
