# A-844: A driver's lone `ALTER SYSTEM` or export gets the warning `25001`

**Found by** an independent test of recent fixes, by a model. It came with the fix of A-763, and was never released.

**How it showed.** In autocommit, the extended protocol warned that a rollback would not undo the statement.

**Cause.** The session did not look whether `Sync` came next for these statements.

**Fix.** It does.

**Tests.** The cases of A-844.
