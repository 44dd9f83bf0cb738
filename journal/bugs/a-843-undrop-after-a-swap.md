# A-843: `UNDROP` of the table from before a swap takes the live table's sequence

**Found by** an independent test of recent fixes, by a model. It came with the fix of A-745, and was never released.

**How it showed.** The live table's sequence lost its name. If it had been widened to `BIGINT` and had passed the old limit, each insert got `2200H`.

**Cause.** `UNDROP` made every former borrower borrow again.

**Fix.** A borrower that has its original's name keeps its sequence, and the undropped table borrows from it. One that has passed the undropped table's limit keeps its own too.

**Cost.** A table that was made by `LIKE t_old` after the rename looks like any other copy. Within the old limit, it borrows from `t_old` until that is dropped again.

**Tests.** The cases of A-843.
