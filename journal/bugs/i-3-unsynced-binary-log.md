# I-3: A power cut hides commits under `sync_binlog = 0`

**Found by** an independent test of suspected bugs, by a model.

**How it showed.** InnoDB kept an update that the log lost, and the mirror kept the old values.

**Cause.** Nothing looked for a crash, or at the setting.

**Fix.** After a restart, the log is read from the witness's place to its newest file. A file that was never closed means a copy, unless the server synced both logs before and after. Refusing MariaDB's default would have stopped most of its users.

**Test.** `a_server_that_does_not_sync_its_binary_log_is_refused_or_copied_again`, `a_crash_needs_a_copy_only_if_the_log_is_not_synced`.

**Cost.** With MariaDB's defaults, a killed server costs a copy too, since its log looks the same as after a power cut.
