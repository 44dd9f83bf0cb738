# S-40: A column of a subquery hides an outer table of the same name

**How it showed.** `SELECT … FROM status WHERE EXISTS (SELECT 1 FROM orders WHERE orders.status = status.id)` failed with `22000`, and so did
an `UPDATE` or a `DELETE` of that shape. If the column was a row that had such a field, the query read that field and gave other rows.

**The cause.** DataFusion looks for `t.x` one query at a time, and in each also tries the field `x` of a column `t`. In PostgreSQL that is written `(t).x`.

**The fix.** An outer table that such a column would hide gets an alias of its own (`dialect/outer_names.rs`).

**The test.** `hidden_names.slt`.

**The cost.** Planning a query that has a subquery lists its columns once more.
