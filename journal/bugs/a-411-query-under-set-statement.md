# A-411: `SET STATEMENT` hides a logged query's writes

**Found by** an independent test of the comparison of mirrors, by a model.

**How it showed.** `CREATE TABLE … SELECT f()` was logged as a statement under that prefix, and the function's updates were missed. The fix of A-382 caused it.

**Cause.** The search for the query began again at the prefix.

**Fix.** It begins after that.

**Test.** The cases of A-411 in `tests/bugs`.

**Cost.** None.
