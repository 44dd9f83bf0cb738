# E-11: A view whose owner has lost its table can still be read in the past

**Found by** an independent test of rights, secrets and erasure, by a model.

**How it showed.** The view was refused today, and showed a dropped table's rows in the past.

**Cause.** For a table that was gone, only the reader was checked, and not the view's owner.

**Fix.** The owner is checked for the old table and for today's. If a replaced view's table name meant another table, the reader needs a right of its own to that.

**Tests.** The cases of E-11 in `tests/bugs`.

**Cost.** A mere reader of a view that was rewritten for a new table does not see the old table through it.
