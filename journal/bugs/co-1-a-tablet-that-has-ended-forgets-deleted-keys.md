# CO-1: A tablet that has split or moved forgets its deleted keys

**Who found it.** An independent test of `89f9c351`, by a model.

**How it showed.** In a table with a `version_column`, a key was deleted at version 10. A writer took its snapshot, the tablet split or moved, and the writer sent the key at version 5.
The delta ignored that row, but the query node took it for written. A later `UPDATE` brought the key back, a partial upsert committed a null in a `NOT NULL` column, and `RETURNING` gave a row that was never stored.

**Cause.** `deleted_versions` answered as of now, from the tablet that was alive at the snapshot. That had dropped its markers and ended its files, so it said that the key had never been deleted.

**Fix.** Markers are multi-versioned like rows, and the files are probed as of the snapshot. See [the design](../markers-as-of-a-snapshot.md).

**Cost.** Markers that a fold, a split or a move has taken stay in memory until the horizon passes, and count against the delta's budgets until then. Tables with no `version_column` have none.

**Tests.** `tests/bugs/delta/deleted_keys.py`, and `old_snapshots.rs` and `histories.rs` in `crates/delta/tests/replicas/`. The simulation's `versions.rs` catches the planted bug `ended-tablet-forgets-markers`.
