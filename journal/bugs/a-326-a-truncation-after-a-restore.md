# A-326: After a restore in place, a repeated `TRUNCATE` ends the undo of the first

**Found by** an independent test of the fixes of rights in the past, undo and backups, by a model.

**How it showed.** `RESTORE TABLE … BEFORE TRUNCATE` succeeded, and gave no rows.

**Cause.** `StateMachine::emptied` was in no checkpoint's manifest, and a drop forgot it.

**Fix.** A manifest has it, and an undropped table inherits it with its truncation.

**Tests.** The cases of A-326.

**Cost.** A few bytes of each manifest for each table that is still empty.
