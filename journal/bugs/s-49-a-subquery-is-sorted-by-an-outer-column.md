# S-49: A subquery is sorted by the outer query's column

**How it showed.** The generator of colliding names found that `SELECT (SELECT b.x AS x FROM a JOIN b ON … ORDER BY x DESC LIMIT 1) FROM t` gives any row,
if `a` and `t` have an `x` too.

**The cause.** This is what was left of Q-4. Its fix trusted an alias to be found first, but DataFusion drops an alias that is its column's own name.
The name was then ambiguous in the subquery, and so was taken from the outer query.

**The fix.** Such a key is replaced by the column itself, as one without an alias already was (`dialect/result_names.rs`).

**The test.** `hidden_names.slt`.

**The cost.** None.
