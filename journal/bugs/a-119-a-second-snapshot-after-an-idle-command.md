# A-119: A command that does nothing does not choose the snapshot of queries

**How it showed.** An independent tester of the fix of [A-117](a-117-a-second-snapshot-after-an-empty-copy.md) found it. A `REPEATABLE READ` transaction began with `CREATE SCHEMA IF NOT EXISTS` of one that exists, and its first query saw a row that another had inserted since.
So it does after `DROP SCHEMA IF EXISTS`, a `COMMENT` that is rolled back, and `ANALYZE`. All its queries still read one snapshot, which is later than PostgreSQL's. `ca3d9625` does the same.

**Cause.** `Session::command` did not note that its block had run a write. `ANALYZE` takes no snapshot at all.

**Fix.** Every command but `LOCK` notes it, so the block's queries read the snapshot that the command took.

**What the first fix left.** `ANALYZE` does nothing in Silt, and no fix was built for it. A block takes its snapshot as a reader or as a writer, and `ANALYZE` may be followed by either.
As a reader's, it would have later writes refused. As a writer's, it would be refused in a `READ ONLY` block.

**Test.** Two cases in `tests/bugs/writes/repeatable.py`.

**Cost.** That of [A-112](a-112-a-second-snapshot-after-an-empty-write.md): the snapshot is pinned as a writer's is, and not durably.

**Attack.** An independent tester began 32 transactions with idle, failed or rolled-back commands. None lost an update or read two snapshots. But a table that is created later now gets `42P01` (A-124), and a query got `40001` after its node was paused for over 30 seconds and both delta nodes were restarted, where `ca3d9625` answered.

**Closed.** `ANALYZE` takes the snapshot as a reader if its block cannot write, and otherwise as a writer, whose snapshot later queries use too.
