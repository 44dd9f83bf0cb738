# H-49: `UNDROP` fails in the transaction that renames its schema

**Found by** an independent test of the fix of H-40, by a model, as a lead.

**How it showed.** It said that no such table had been dropped.

**Cause.** Only the commit moved the dropped tables to the new name.

**Fix.** The transaction's own catalog moves them too.

**Tests.** The case of H-49.
