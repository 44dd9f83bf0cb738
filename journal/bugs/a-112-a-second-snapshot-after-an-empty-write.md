# A-112: A `REPEATABLE READ` transaction took a second snapshot after a write of no rows

**How it showed.** An independent tester of the core deleted a key that was absent, let another insert it, and then saw it in a query of the same transaction. A write that was rolled back to a savepoint did the same.

**Cause.** A block whose write set was empty was taken for one that had not begun.

**Fix.** Its queries read the snapshot that its writes have read.

**Test.** Two cases in `tests/bugs/writes/repeatable.py`.

**Cost.** That snapshot is pinned as a writer's is, and not durably. A `READ ONLY` transaction never has one.

**Attack.** An independent tester began with ten kinds of empty write, and each that reads rows kept its snapshot. A table that is created later gets `42P01`, as in any such transaction. `CREATE SCHEMA IF NOT EXISTS` and `LOCK` read no rows, and choose no snapshot.
