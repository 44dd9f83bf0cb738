# K-46: An operand of `OR`, `AND` or a boolean `coalesce` does not guard the next

**How it showed.** `WHERE b = 0 OR a / b > 3` gave `22012`. So did `b <> 0 AND a / b > 3` in a select list or in an outer join's `ON`.

**Cause.** DataFusion computes both sides for a whole batch, unless the first settles most of it. Its simplifier makes `AND`s and `OR`s of a boolean `coalesce`, and
moves what the two sides of an `OR` have in common behind the rest, even if it is their guard.

**Fix.** As the optimiser's last step, a chain with an operand that may fail becomes a function whose later operands are lambdas, which it computes only for the rows
that are still open (`workarounds/short_circuits.rs`, `functions/lazy.rs`). Pushdown has by then seen the plain operators, and scans keep them to prune by. Operands that
cannot fail go first. What both sides of an `OR` begin with is put in front before the simplifier runs. A `CASE` was considered, but needs a second copy of an operand to keep nulls apart.

**Test.** `guards.slt`, and the case of K-46.

**Cost.** The rows that are still open are copied for each operand that may fail, which is any with a call or integer arithmetic. DataFusion's work doubles with each lambda inside
another, so deeper than eight levels the operators stay plain and guard nothing. Workers need new functions, which are part of protocol version 13.
