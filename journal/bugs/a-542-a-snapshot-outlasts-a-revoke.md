# A-542: An open snapshot outlasts a `REVOKE` on an undropped table

**Found by** an independent test of undo and rights, by a model.

**How it showed.** A `REPEATABLE READ` transaction still read a table that had been dropped, undropped, revoked and renamed. So it did if the table was dropped again.

**Cause.** The table was followed by its id, which `UNDROP` changes, so the privileges at its first drop were used.

**Fix.** It is followed by its identity, and the last privileges of a dropped table are kept under that too.

**Test.** `former_owners.a_revoke_on_an_undropped_table_holds_under_repeatable_read`.

**Cost.** A look through the catalog's tables, for each read of one whose id is gone.
