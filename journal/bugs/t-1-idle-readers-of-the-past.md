# T-1: Idle sessions with `silt.as_of` take a query node past its memory

**How it showed.** An independent test under stress, by a model, had 40 idle sessions on snapshots of 2,000 tables. Their node had 1,432 MiB of 1,024, and refused every query.

**Cause.** Each session kept its snapshot's whole catalog, in no budget.

**Fix.** A session keeps only which checkpoint it chose. [The node's catalogs](../../crates/history/src/past_catalogs.rs) are decoded one at a time, share equal schemas and files with the present one, and have a bound.
One that no query is reading gives way. Only charging the session would have refused a third idle reader of those tables.

**Test.** The cases of T-1. One has open cursors on snapshots that share nothing with the present.

**Cost.** A query may have to read its manifest again. Running queries of many different snapshots can fill the bound, and a reader of yet another then gets `53000`, whatever its role. The sizes are estimates.

**Not changed.** A clone, restore or undrop still decodes a manifest of its own while it runs.
