# TO-4: The upgrade changes the answers of views over system tables

**How it showed.** An independent test, by a model, upgraded a cluster with views over `silt.query_history` and `silt.tables`. Some then failed, and two gave no rows, with no error.

**Cause.** A view is text, so `*` and bare names are resolved at each read. `ALTER TABLE` first rewrites the views over a user's table, but a system table's new columns simply appear.

**Fix.** The changelog names the new columns, and gives the step that keeps such a view as it was. Views are still not rewritten, so whoever skips that step meets the same change.

**Cost.** None.

**Test.** None.
