# A-326: After a restore in place, a repeated `TRUNCATE` ends the undo of the first

**Found by** an independent test of the fixes of rights in the past, undo and backups, by a model.

**How it showed.** `RESTORE TABLE … BEFORE TRUNCATE` succeeded, and gave no rows.

**Cause.** `StateMachine::emptied` is in no checkpoint's manifest.

**Open.** Keeping it there is a change of format. No fix has been tried.

**Tests.** The cases of A-326 in `tests/bugs/past_and_backups.py`.
