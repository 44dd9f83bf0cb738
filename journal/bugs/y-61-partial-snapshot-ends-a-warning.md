# Y-61: A snapshot of some rows ends the warning about a column

**Found by** a model, by reading, while it fixed [A-427](a-427-false-alarm-after-a-snapshot.md).

**How it showed.** After a filtered snapshot, `error` was clear, and the other rows were still wrong.

**Cause.** The last row of any snapshot ended the doubt, and so did the first of an incremental one.

**Fix.** It ends when as many keys have had a record since the doubt as the table has rows. The count is that of A-427.

**Cost.** A scan of the table, and the warning outlasts its snapshot by seconds. Beyond 100,000 records, each record counts as a row, so a busy table's warning can still end early, though [Y-66](y-66-a-busy-table-ends-a-warning.md) narrows that.
So can that of a table which had rows before its source, since no snapshot need bring those.

**Tests.** The cases of Y-61 in `tests/bugs`.
