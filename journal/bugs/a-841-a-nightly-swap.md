# A-841: A swap that first drops the last old table parts the new one from its staging table

**Found by** an independent test of recent fixes, by a model. `1cfe6aed` has it too.

**How it showed.** After the second such swap, the two gave the same keys, and staged rows replaced others.

**Cause.** Heirs are appointed at the commit. By then the heir had been renamed, and the new table was its borrower.

**Fix.** A name that a borrower had before the commit counts too. So does a copy of a borrower that the same transaction has dropped. A staging table that is undropped after several swaps joins the copy that has its original's name.

**Tests.** The cases of A-841.
