# A-845: A repeatable clone lacks a column that was dropped after its snapshot

**Found by** an independent test of recent fixes, by a model. `1cfe6aed` has it too.

**How it showed.** A query of the same snapshot had the column, and the clone committed without it.

**Cause.** The fix of H-50 asked only whether the name had gone to another column.

**Fix.** The clone also gets `40001` if the column is gone.

**Tests.** The cases of A-845.
