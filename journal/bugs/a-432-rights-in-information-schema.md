# A-432: A `REVOKE` does not hold in the past of a view that reads `information_schema`

**How it showed.** An independent test of the fixes of rights, by a model, read rows in the past through a view that filters by `table_privileges`, after the right had been revoked.

**Cause.** Grants were compared only for `silt.grants`, from which none of PostgreSQL's catalogs is made, and never those of schemas.

**Fix.** Every catalog that shows relations or schemas is refused to a view if the reader's rights to those have changed since the snapshot.

**Test.** Its cases in `tests/bugs/security/past_readers.py`.

**Cost.** Such a view gets `42501` in an older snapshot, even if it asks about another table.
