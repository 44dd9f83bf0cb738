# S-20, N-20: A value is computed for a row that the query keeps from it

**How it showed.** `SELECT min(b), sum(a) / min(b) + max(id) … HAVING min(b) <> 0` gave `22012`. So did a division above a top-k that left out the
zero, and one inside a `CASE` in a join on an inequality. `CASE WHEN s ~ '^[0-9]+$' THEN s::int > 5 END` gave `22P02`.

**The cause.** `ProjectionPushdown` was trusted only to drop columns. But it moves any projection that has fewer columns than its input below a filter
or a top-k, and it takes the one-sided parts of a join's condition out of their `CASE`. The simplifier turns a boolean `CASE` into `AND` and `OR`.

**The fix.** Only plain columns pass a filter or a limit, and a join's condition that has a `CASE` stays whole (`workarounds/projections.rs`). A boolean
`CASE` that may fail, or is volatile, becomes `CASE true WHEN …`, which the simplifier leaves alone.

**The test.** `guards.slt`.

**The cost.** A join on an inequality with a `CASE` computes all its condition for each pair of rows. A boolean `CASE` that calls a function no longer prunes a scan.
