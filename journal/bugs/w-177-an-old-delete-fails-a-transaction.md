# W-177: A change that an old delete outranks failed a `REPEATABLE READ` transaction

**How it showed.** An independent tester of [A-111](a-111-a-repeatable-upsert-loses-an-update.md) saw it beside [W-175](w-175-a-late-version-fails-its-transaction.md). An upsert was late for a key that had long been deleted,
while another wrote very many other keys. The commit got `40001`, which it did not before A-111.

**Cause.** The log had forgotten which keys had been written, so all were read again. A delete's version could not be read as of a snapshot, so every delete that outranked a change was taken to be new.

**A fix that was undone.** Before it failed for such a key, the commit searched the log's entries for it, as it does for a large write. That was right, but could hold a table for minutes.

**Fix.** The delta now gives a delete's version as of a snapshot. So a delete that outranked the change then, and still does, is no conflict. That costs nothing.

**Test.** A case in `tests/bugs/writes/repeatable.py`.

**Attack on the first fix.** An independent tester ran 796 transactions beside old and new deletes, staged writes, truncations, DDL and checkpoints. Each committed or got `40001` as it should. With nodes killed and paused, none of 4,930 acknowledged transactions was lost. The searches add up, which is [W-181](w-181-a-search-for-each-statement.md).
