# S-52: `IN` tests the subquery's own column in place of the outer one

**How it showed.** The generator of colliding names found that `… FROM q JOIN p … WHERE p.y NOT IN (SELECT p.id FROM p WHERE p.y < q.id)` loses rows.

**The cause.** DataFusion joins the two by one condition, in which it gives the subquery's alias to every column that the subquery's `WHERE` names.
The outer `p.y` has the same name, and so gets that alias too.

**The fix.** A correlated subquery that has a namesake of a column before its `IN` is unnested by Silt (`decorrelation/simple.rs`).

**The test.** `hidden_names.slt`.

**The cost.** Such a query reads its outer rows twice.
