# A-122: A row from before a new column or a wider type replaces a newer one

**How it showed.** An independent tester of the fix of [A-116](a-116-an-old-default-replaces-a-newer-row.md) found it. A block inserted a key. One other transaction added a column, set its default and inserted that key, and then the block committed.
The column was null, and both serial orders give the default. The same happens if the column is added with a default that is then dropped. And where `NUMERIC(5, 1)` became `NUMERIC(6, 2)`, the row kept 1.30 for 1.25. `ca3d9625` does the same.

**Cause.** `has_new_default` in `commit/migration.rs` looks only at the defaults of the columns that the table had before.

**What was tried.** A build marked every keyed table that one transaction both writes and reshapes. Both cases then held. But a block that had inserted *another* key, and that commits today, got `40001` after each of four alterations:
the two above, a renamed column and a dropped one. The change was taken out, because it fails writers that did no harm, and widens [A-121](a-121-a-copy-fails-across-a-new-default.md). Marking only for the two above would still fail them there.
A sound fix must refuse only a write whose own keys were written after the `ALTER`. As for A-116, that needs the LSN of the `ALTER`, which the schema does not keep.

**Test.** Two cases in `tests/bugs/writes/blind_writes.py`.

**Closed.** As for [A-116](a-116-an-old-default-replaces-a-newer-row.md), the write's own snapshot serves for that LSN. See [what a blind write may promise](../what-blind-writes-promise.md).
