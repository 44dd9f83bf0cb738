# A-119: A command that does nothing does not choose the snapshot of queries (open)

**How it showed.** An independent tester of the fix of [A-117](a-117-a-second-snapshot-after-an-empty-copy.md) found it. A `REPEATABLE READ` transaction began with `CREATE SCHEMA IF NOT EXISTS` of one that exists, and its first query saw a row that another had inserted since.
So it does after `DROP SCHEMA IF EXISTS`, a `COMMENT` that is rolled back, and `ANALYZE`. All its queries still read one snapshot, which is later than PostgreSQL's. `ca3d9625` does the same.

**Cause.** `Session::command` does not note that its block has run a write. `ANALYZE` takes no snapshot at all.

**What was tried.** Nothing. Every command but `LOCK` would have to note it.

**Test.** A case in `tests/bugs/repeatable.py`, which is expected to fail.
