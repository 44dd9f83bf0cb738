# MV-2: A bulk load forgets a table's deleted keys if its tablet moves

**Who found it.** An independent test of `89f9c351`, by a model.

**How it showed.** A table held only unfolded deletes. A move ended just after a load had taken its snapshot, and the old replica answered first. The load took the table for empty, and an old version of a deleted key came back.

**Cause.** A tablet's figures counted its markers as of now, and a replica that had given the tablet up had none.

**Fix.** All the counts are as of the LSN that was asked for, by [the design](../markers-as-of-a-snapshot.md) that fixed CO-1. The load no longer needs a second snapshot to look for markers that a fold has moved.
The log's check of a load is unchanged, so old entries are decided as before.

**Cost.** None beyond CO-1's.

**Test.** `a_tablet_that_has_ended_still_knows_its_deleted_keys`, in `crates/delta/tests/replicas/old_snapshots.rs`.
