# E-6: After a source's new copy, `VACUUM FULL` names no snapshot or clone

**Found by** an independent test of rights, secrets and erasure, by a model.

**How it showed.** Both still had the deleted row. A rightful reader also lost the mirror's past.

**Cause.** The copy was a new table, with no link to the old one.

**Fix.** It takes the mirror's identity and family. The notice names every earlier snapshot, since a table may have replaced another by `CREATE TABLE AS`. For the same reason it lists the copies of tables that are gone. It also names versioned buckets and `damaged-…` files, which C-33 asked for.

**Tests.** The cases of E-6 in `tests/bugs`.

**Cost.** The notice may name more than has the row.
