# A-846: A staging table from before the upgrade is parted from a table that is rebuilt after it

**Found by** an independent test of recent fixes, by a model. `1cfe6aed` has it too.

**How it showed.** After the old table was dropped, the two gave the same keys, and a staged row replaced another.

**Cause.** A copy from before data version 17 does not know its original's name, so it found no heir.

**Fix.** It learns its lender's name when that is renamed or dropped.

**Cost.** The copy gets a new schema version then, once.

**Tests.** The cases of A-846.
