# A-23: A snapshot loses a dropped table to the revocation of something else

**How it showed.** In `REPEATABLE READ`, an ordinary role got `40001` for a table that had been dropped since its snapshot, if any right of anyone had been revoked too.

**Cause.** The fix of [A-20](a-20-snapshot-lost-to-a-swap.md) knew only when the last right was revoked, and not which.

**Fix.** The catalog keeps the last privileges on each dropped table, view and schema, by id, until the horizon and the pins have passed the drop. The read is checked against those, with the present
roles and the present privileges on the schema. No `REVOKE` can name a table that is gone, so if another has taken its name, the role must be able to read that one too, as in PostgreSQL.

**Tests.** `dropped_tables::`, which tries fourteen orders of drops and revocations, and the case of A-23. X-13's test revokes and then drops, and now expects `42501` where it got `40001`.

**Cost.** A field in the catalog (data version 13), of at most 100,000 objects and grants. For an object that is pushed out of those, or a view from before data version 11, a revocation still gives `40001`.
