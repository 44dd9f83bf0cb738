# A-744: A table that is undropped after a restore gives the values of lost transactions

**Found by** an independent test of the commands and the upgrade, by a model.

**How it showed.** The lost cluster had undropped it too, and both gave the same `SERIAL` value.

**Cause.** A restore skipped values only of the live tables.

**Fix.** `UNDROP` skips as many, if an earlier cluster saved the table.

**Tests.** The case of A-744.
