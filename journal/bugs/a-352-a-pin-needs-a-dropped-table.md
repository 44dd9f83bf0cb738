# A-352: Dropping a damaged table frees no checkpoint while an old transaction is open

**Found by** an independent test of disks and the store, by a model.

**How it showed.** With a `REPEATABLE READ` report open on another table, clones and snapshots waited although the damaged table had been dropped.

**Cause.** A checkpoint must first save each pin, with every table that the pin has.

**Fix.** A pin that cannot be saved because of damage is ended.

**Test.** The case of A-352.

**Cost.** Its transactions fail with `40001`, even if they read only sound tables.
