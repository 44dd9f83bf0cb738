# E-10: After `DROP` and `UNDROP`, the past ignores what was done to the table

**Found by** an independent test of rights, secrets and erasure, by a model.

**How it showed.** A former owner read its past, and a blanked column showed its old values. A former owner could also undrop it again, once it had been renamed.

**Cause.** It came back with a new id, so the past took it for a namesake.

**Fix.** Tables and columns have identities, which `UNDROP` hands on. A second `UNDROP` of one drop needs a superuser, and gives a clone without grants.

**Tests.** The cases of E-10 in `tests/bugs`.

**Cost.** A few bytes in the catalog for each column of such a table. One that `1cfe6aed` undropped has no link, and still counts as a namesake.
