# A-540: After `UNDROP`, a table no longer shares its `SERIAL` with its `LIKE` copies

**Found by** an independent test of undo, restores and rights, by a model.

**How it showed.** The table and its staging table both gave the key 33, and the staged row replaced the other.

**Cause.** A borrower names its lender by id, and `UNDROP` makes a new id. Both went on from the same value, each with its own sequence.

**Fix.** The commit of an `UNDROP` [joins them again](../../crates/core/src/catalog/old_sequences.rs), whichever returns first. The lender skips what its borrowers have reserved meanwhile, dropped ones included.

**Cost.** The borrowers get a new schema version, so a write that is open on one may get `40001`. Tables that `1cfe6aed` undropped stay apart.

**Tests.** The cases of A-540.
