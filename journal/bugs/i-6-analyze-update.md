# I-6: `ANALYZE UPDATE` is missed if it is logged as a statement

**Found by** an independent test of suspected bugs, by a model.

**How it showed.** The mirror kept the old values.

**Cause.** Whatever began with `ANALYZE` was passed over.

**Fix.** Only `ANALYZE TABLE` is. A logged `CREATE TABLE … SELECT`, whose functions may write any table, now leads to a copy too.

**Test.** `an_update_under_analyze_is_followed`.

**Cost.** None.
