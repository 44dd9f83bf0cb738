# S-24: A condition is tested on rows that an earlier one has removed

**How it showed.** `SELECT * FROM (… HAVING min(b) <> 0) s WHERE a / b > 1` gave `22012`, and `WHERE w ~ '^[0-9]+$' AND w::int > 1` over an `unnest` gave `22P02`.

**The cause.** DataFusion joins a filter to that of its subquery, and may compute both sides of an `AND` for every row. Only a fused scan tested its
conditions in turn.

**The fix.** Any other filter is divided before each condition that may fail, into at most 16 (`workarounds/conjuncts.rs`).

**The test.** `guards.slt`.

**The cost.** The rows that pass one of those filters are copied for the next. The conditions of an outer join's `ON` are still tested together.
