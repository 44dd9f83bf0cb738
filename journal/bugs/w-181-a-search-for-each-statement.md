# W-181: A commit searches the log once for each statement, and can take minutes

**How it showed.** An independent tester of [W-177](w-177-an-old-delete-fails-a-transaction.md) sent 500 upserts in one `REPEATABLE READ` transaction, each of a late version of a deleted key. Others meanwhile wrote 4.4 million rows to the table.
The commit took 137 seconds in a debug build, and its rows were right. With `log.bootstrap.recent_bytes` at 64 KiB, 200,000 rows were enough. Then 1,000 upserts took 61 and 89 seconds to commit, a cancel did not end that, and another writer of the table waited up to 47 seconds.
With live keys the same commit took 9 seconds. Before that fix it got `40001` at once, and `ca3d9625`, which checks nothing, commits at once.

**Cause.** Each statement searches the same entries of the log for itself. If the log forgets again meanwhile, there is another round, which may run under a table lock.

**Fix.** The fix of W-177 is undone, since a needless `40001` does less harm.

**Test.** A case in `tests/bugs/writes/repeatable.py`, which counts the searches.

**Cost.** W-177 is open again.

**Attack.** An independent tester confirmed that the repair of a commit is as it was before W-177, and that the cases of A-111, A-118 and W-175 hold.
