# A-322: A `REVOKE` that takes nothing spoils the undo of other tables

**Found by** an independent test of the fixes of rights in the past, undo and backups, by a model.

**How it showed.** After `REVOKE ALL ON scratch FROM PUBLIC`, `UNDROP` of another table brought back no grants.

**Cause.** The fix of E-5 counted every `REVOKE` as a revocation.

**Fix.** One that takes nothing counts only with `ON ALL TABLES`, which may be meant for a dropped table.

**Tests.** The cases of A-322 in `tests/bugs/history/past_and_backups.py`.

**Cost.** None known.
