# A-562: A `REVOKE` stops holding in a view's past once its table is renamed

**Found by** an independent test of the fixes of rights, by a model.

**How it showed.** A view that reads `table_privileges` showed its old rows again, once the revoked table was renamed or dropped.

**Cause.** The check of A-432 passed over every name that is gone today.

**Fix.** If the reader had a right on a table or a schema whose name is gone, any revocation since counts as one of that right. `has_table_privilege` does the same.

**Test.** `past_readers.a_revoke_holds_in_the_past_of_a_view_after_a_rename_or_a_drop`.

**Cost.** Such a view gets `42501` in the past even if the revocation was of something else.
