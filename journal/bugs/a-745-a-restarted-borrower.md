# A-745: `UNDROP` does not join a staging table that was restored or restarted meanwhile

**Found by** an independent test of the commands and the upgrade, by a model.

**How it showed.** The two gave the same keys for good, and staged rows replaced others.

**Cause.** A new numbering made the column forget its dropped lender.

**Fix.** It keeps the name of a lender that has gone.

**Tests.** The cases of A-745.
