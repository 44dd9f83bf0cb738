# A-721: A column that returns between two snapshots of some rows gets no warning

**Found by** an independent test of the fix of [A-601](a-601-a-column-returns-in-a-snapshot.md), by a model.

**How it showed.** The rows that neither snapshot had kept the dropped column's values, with no `error`.

**Cause.** A snapshot's row that lacked the column ended the memory of its drop, and never began one.

**Fix.** Such a row notes the drop, and keeps it.

**Cost.** A column that returns in a whole snapshot is in doubt until that has been counted.

**Tests.** The cases of A-721 in `tests/bugs`.
