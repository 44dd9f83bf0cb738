# A-116: A row with an old default replaces one that was written after `SET DEFAULT`

**How it showed.** An independent tester of the core found it. A block inserted a key with the default 1. Another changed the default to 2 and inserted that key, and then the block committed. The row had 1, and both serial orders give 2.
PostgreSQL makes the `ALTER` wait.

**Cause.** A write that an `ALTER` overtakes counts as having come before it, as the documents say. But among the changes to its key it comes last, at its commit.

**Fix.** A transaction that both changes a default and writes a table with a primary key marks the schema, as a migration does. The overtaken block gets `40001`, and a lone statement starts over, unless it is a `COPY`.

**What the first fix left.** The `ALTER` and the later write may be two transactions. Its fixer found that while writing the case. No fix was built for it, since neither of two ways is small and sound.
Refusing every write across `SET DEFAULT` breaks the promise that `ALTER` is online. Refusing only those whose keys were written since needs the LSN of the `ALTER`, which the schema does not keep.
By reading, an `ALTER` that changes how a column rounds allows the same.

**Test.** Three cases in `tests/bugs/writes/blind_writes.py`.

**Cost.** That `40001` comes whatever the keys, also for a `REPEATABLE READ` transaction that writes the table from an earlier snapshot.

**The attack.** An independent tester overtook a block with 60 kinds of altering transactions, and raced lone statements with a loop of new defaults. No lone `INSERT` or `UPDATE` failed, and no addition was lost. The fix also held for loads from a bucket. It found [A-121](a-121-a-copy-fails-across-a-new-default.md) and [A-122](a-122-other-old-rows-that-replace-newer-ones.md).

**Closed.** The LSN of the `ALTER` was not needed. A write that is converted across a new default gets a read set of its own keys, from its own snapshot, and the mark on the schema is gone. See [what a blind write may promise](../what-blind-writes-promise.md).
