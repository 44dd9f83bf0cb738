# A-115: `LOCK` chose the snapshot of a `REPEATABLE READ` transaction

**How it showed.** An independent tester of the core found it. After `LOCK t`, another inserted into `source`, and the transaction's first write, `INSERT INTO t SELECT … FROM source`, missed that row. PostgreSQL takes the snapshot at that write.

**Cause.** The first snapshot that a transaction took, for whatever reason, became the repeated one.

**Fix.** A `LOCK` that comes before any write forgets it again. Its read set still begins at the `LOCK`.

**Test.** Two cases in `tests/bugs/writes/repeatable.py`.

**Cost.** None.

**The attack.** An independent tester put locks before and after writes, savepoints, `COPY` and others' DDL. Every write after a broken lock got `40001` at its commit. A transaction whose write then finds no rows now commits, as if it had come second. It found [A-120](a-120-an-isolation-level-after-a-lock.md).
