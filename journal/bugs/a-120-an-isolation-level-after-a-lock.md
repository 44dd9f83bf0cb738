# A-120: The isolation level could not be set after a `LOCK`

**How it showed.** An independent tester of the fix of [A-115](a-115-a-lock-chose-the-snapshot.md) found it. After `BEGIN; LOCK t`, `SET TRANSACTION ISOLATION LEVEL REPEATABLE READ` gets `25001`, as in `ca3d9625`. PostgreSQL allows it.

**Cause.** A `LOCK` begins the block's writes, and these are told their level when they begin.

**Fix.** A block that has only locked, and has no query or savepoint, may change its level, and its writes are told the new one. `SERIALIZABLE` still gets `25001`, since such a block cannot take these locks.

**Test.** Two cases in `tests/bugs/writes/repeatable.py`.

**Cost.** None.

**Attack.** An independent tester compared 51 sequences of locks, levels, savepoints and prepared statements with PostgreSQL, and raced 1,007 acknowledged transactions. Each level held, no update was lost, and a broken lock still gave `40001`. Unlike in PostgreSQL, the level may be set after a write that was only prepared.
