# D-51: A sort failed if its query read no column

**How it showed.** An independent review of the fix of D-24 got `22000` from `SELECT count(*) FROM (SELECT id FROM t ORDER BY random() LIMIT 5) q`.

**Cause.** That of D-24: DataFusion cannot sort rows of no columns.

**Fix.** Such rows are all alike, so the sort is dropped, and its limit is kept.

**Test.** `orderings.slt`.

**Cost.** None.
