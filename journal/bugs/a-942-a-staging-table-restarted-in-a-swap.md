# A-942: A staging table that is restarted and filled in the transaction that drops its lender replaces rows

**Found by** an independent test of shared sequences, by a model.

**How it showed.** After `DROP TABLE t_old` and `TRUNCATE staging RESTART IDENTITY` in one transaction, rows that it staged got 1, 2 and so on.

**Cause, by reading.** Every borrower owns a sequence from the drop until the commit appoints its heir.

**At first.** No fix was tried. `1cfe6aed` has it too.

**Fix.** [Counters live in the catalog](../counters.md), so there are no heirs.

**Tests.** The cases of A-942.
