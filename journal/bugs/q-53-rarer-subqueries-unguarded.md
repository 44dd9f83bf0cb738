# Q-53: A `CASE` guards only some of its subqueries

**How it showed.** `CASE WHEN id < 0 THEN id IN (SELECT 1 / x FROM t) END` gave `22012`, and a correlated subquery overflowed for a row that did not take its branch.

**Cause.** DataFusion joins a subquery to all the outer rows. Silt's unnesting joins it to those that reach it, but computed whatever does not depend on the outer row even if there were none.

**Fix.** A subquery that may fail in any way, behind a `CASE` or a `coalesce`, is unnested by Silt. If a part of it that may fail does not depend on the outer row, the engine first
asks whether any row reaches it, and leaves it out if none does.

At first this held for at most four guarded operands, because each guard tests all the earlier branches again, and twenty ran into a timeout. That limit is gone: outer rows that hold
several domains are now computed once, and the timeout no longer shows.

**Test.** `guards.slt`, and the cases of Q-53.

**Cost.** Any call counts as something that may fail. A query with such a subquery reads its outer rows two or three times, or keeps them if they are not repeatable. Over 100,000 rows, in an unoptimised build on a busy machine, twenty
branches of `WHEN id IN (SELECT x + 1 …)` took 4.0 s against 0.8 s, and twenty with their subqueries after `THEN` took as long as before. On four rows, 64 such conditions took 11 s against under 1.5 s, and 150 branches took from 14 s to over 20 s, against 2 to 17 s.
An independent review measured an optimised build on a busy machine, with `WHEN s IN (SELECT lower(name) …)`. Sixty branches over 100,000 rows took 20 s against 0.9 s, and eight over 20 million rows took 50 s against 1.4 s,
because the outer rows are kept. Each ended with the right answer, and a timeout stops it.
