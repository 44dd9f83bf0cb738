# A-840: A swap that drops the old table and calls `setval` parts the new one from its staging table

**Found by** an independent test of recent fixes, by a model. `1cfe6aed` has it too.

**How it showed.** With the drop and `setval` or `RESTART` in one transaction, the two gave the same keys afterwards, and staged rows replaced others.

**Cause.** A new numbering made the column forget a lender whose drop had not yet committed, so the commit found no heir.

**Fix.** The column keeps that name. The transaction remembers which sequences it has restarted, and takes values from those.

**Tests.** The cases of A-840.
