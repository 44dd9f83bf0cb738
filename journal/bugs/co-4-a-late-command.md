# CO-4: A `DROP SNAPSHOT` in doubt removes a later snapshot of that name

**Found by** an independent test, by a model.

**How it showed.** A link held the proposal back, and the drop got `40003`. The job dropped the snapshot through another node, and made a new one of that name. When the link mended, the new one was gone.

**Cause.** The deadline of [A-60](a-60-a-write-in-doubt-commits-late.md) covered only commits. The leader appended any other command however late it was.

**Fix.** Commits and commands enter the log through one function, which checks the deadline, and the client waits that out before it reports doubt. Naming the snapshot by its LSN in the drop would have mended only this statement, and not `ALTER SYSTEM` or `ALTER SNAPSHOT`.
Pieces of stagings still have no deadline, since a late one belongs to no commit and expires.

**Test.** `a_command_in_doubt_is_not_logged_after_its_error`, in the log's simulation.

**Cost.** A node that sends only commands, such as a delta node, now also reads the leader's clock once a minute and once for each leader. A command's `40003` may come up to 5 s later. The log decides nothing differently.
