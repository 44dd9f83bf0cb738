# Q-53: A `CASE` guards only some of its subqueries

**How it showed.** `CASE WHEN id < 0 THEN id IN (SELECT 1 / x FROM t) END` gave `22012`, and a correlated subquery overflowed for a row that did not take its branch.

**Cause.** DataFusion joins a subquery to all the outer rows. Silt's unnesting joins it to those that reach it, but computed whatever does not depend on the outer row even if there were none.

**Fix.** A subquery that may fail in any way, behind a `CASE` or a `coalesce`, is unnested by Silt. If a part of it that may fail does not depend on the outer row, the engine first
asks whether any row reaches it, and leaves it out if none does.

**Test.** `guards.slt`, and the first case of Q-53.

**Still open.** A `CASE` or `coalesce` with subqueries in more than four guarded operands is left to DataFusion, unless a correlated one divides or parses. The first attempt had no such limit. But each guard
tests all the earlier branches again, so twenty branches of `WHEN id IN (SELECT a + 1 …)` ran into a timeout, and that query is far more common than the error.

**Cost.** Any call counts as something that may fail. A query with such a subquery reads its outer rows two or three times, or keeps them if they are not repeatable.
