# A-842: A table that is given an heir is parted from its own copies

**Found by** an independent test of recent fixes, by a model. It came with the fix of A-741, and was never released.

**How it showed.** A staging table and a copy of it gave the same keys.

**Cause.** The staging table became a borrower, and its copy went on with the sequence that it no longer used.

**Fix.** Its copies go to the heir with it, and the heir skips the values that they have given.

**Cost.** Such a copy's writer or owner then needs `INSERT` on the heir, as if the copy had been made later.

**Tests.** The cases of A-842.
