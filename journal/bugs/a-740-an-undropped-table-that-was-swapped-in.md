# A-740: `UNDROP` parts a table that was once swapped in from its staging table

**Found by** an independent test of the commands and the upgrade, by a model.

**How it showed.** Both gave the same key, and the staged row replaced the other.

**Cause.** The table still named its long-dropped original as its lender, and the fix of A-540 pointed the staging table there too.

**Fix.** Its borrowers join whichever column really gives its values, or else the table itself. That column skips what they gave meanwhile.

**Tests.** The cases of A-740.
