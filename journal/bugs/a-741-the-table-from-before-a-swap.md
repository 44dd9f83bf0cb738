# A-741: Dropping the table from before a swap parts the new one from its staging table

**Found by** an independent test of the commands and the upgrade, by a model. `1cfe6aed` has it too.

**How it showed.** After `DROP TABLE t_old`, `t` and its staging table gave the same keys, and staged rows replaced others.

**Cause.** Both were borrowers of `t_old`, and each went on alone from the same value.

**Fix.** A copy records the name of its original. When the lender has gone, the borrower that now has that name lends to the others. The first attempt let the oldest or widest borrower lend to all. It chose the staging table, so the live table lost its sequence's name, and it tied together the copies of a dropped template.

**Cost.** The staging tables get a new schema version. A copy still goes on alone if its owner may not write the heir.

**Tests.** The cases of A-741.
