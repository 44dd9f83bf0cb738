# Y-9: A key that goes by `DROP INDEX` is not noticed

**Found by** an independent test of connectors, by a model.

**How it showed.** The server had 3 rows, and the mirror 1.

**Cause.** Every `DROP INDEX` was passed over.

**Fix.** One that mentions `PRIMARY` counts as DDL.

**Test.** `a_key_that_goes_by_drop_index_stops_the_source`.

**Cost.** None.
