# H-2: `RESTORE TABLE` after a swap puts back another table's rows

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After `DROP TABLE orders; ALTER TABLE staging RENAME TO orders`, a query of the past showed the old `orders`, and `RESTORE TABLE` left it empty, as `staging` had been. A view disagreed with its own table.

**Cause.** There were four rules. Queries went by name, `CLONE` by name and then by id, and `RESTORE TABLE` and views by id and then by name.

**Fix.** `silt_core::past::Past` has the one rule: the table that had the name, or else the table that has it today. Going by id first was the other choice, but then a bad swap, which is the usual reason to restore, could not be undone. A view that has followed its table to a name which another had is refused, since either reading would surprise. So is a restore whose search path finds another schema's table in the past.

**Tests.** The cases of H-2 in `tests/bugs`.

**Cost.** None. A query of the past now finds a renamed table by its new name too.
