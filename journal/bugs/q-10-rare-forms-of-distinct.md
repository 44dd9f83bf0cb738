# Q-10: Two rare forms of `DISTINCT`

**Who found it.** The directed review of `d69194e`.

**How it showed.** `DISTINCT ON` with `GROUP BY` and a function that returns a set kept one row of each set. `SELECT DISTINCT 1 … GROUP BY ROLLUP (1)` had a second, null, row.

**Cause.** If no key is a set, PostgreSQL makes the sets after the sort and the choice of rows, and DataFusion makes them before. In the second form it is PostgreSQL 15
that is odd: without `DISTINCT` it has the null row too.

**Fix.** Both are refused with `0A000`. The first already was, if it had no `GROUP BY`. A constant that is a key of every set is never null, and is not refused.

**Test.** `grammar.slt`.

**Cost.** Those refusals. A stored view meets only the first.
