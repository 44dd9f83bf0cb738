# Y-66: Many changes and a snapshot of some rows end a warning

**Found by** a model, by reading the fix of [Y-61](y-61-partial-snapshot-ends-a-warning.md).

**How it showed.** A column was in doubt. After 101,000 updates of one row and an incremental snapshot of that row, `error` was clear, and the other row was still wrong.

**Cause.** Beyond 100,000 records, each counts as a row. Only a blocking snapshot began the count anew.

**Fix.** An incremental one does too. And the keys are told apart beside a blocking snapshot of any size, as long as there are at most 100,000 other records.

**Cost.** If such an incremental snapshot [stands still for a minute](a-826-a-break-in-a-snapshot.md), it counts as two, and the warning needs another.
Beyond 100,000 records since its beginning, each still counts as a row, so changes during it can stand in for the rows that a filter leaves out.
A table that had rows before its source is not counted, since no snapshot need bring those. The manual says both.

**Tests.** The cases of Y-66 in `tests/bugs`.
