# A-120: The isolation level cannot be set after a `LOCK` (open)

**How it showed.** An independent tester of the fix of [A-115](a-115-a-lock-chose-the-snapshot.md) found it. After `BEGIN; LOCK t`, `SET TRANSACTION ISOLATION LEVEL REPEATABLE READ` gets `25001`, as in `ca3d9625`. PostgreSQL allows it.

**Cause.** A `LOCK` begins the block's writes, and these are told their level when they begin.

**What was tried.** Nothing.

**Test.** A case in `tests/bugs/repeatable.py`, which is expected to fail.
