# D-156: A window misses the null of a constant grouping key (open)

**How it showed.** An independent tester of [D-146](d-146-a-group-showed-another-draw.md) found it. In `SELECT current_date, rank() OVER (ORDER BY current_date) … GROUP BY ROLLUP (1)` the total has rank 1, and 2 in PostgreSQL.
So it has for `'a'::text` and for `floor(random())`. A key that reads a column is right. `ca3d9625` has it too.

**Cause.** It is not confirmed. The answers fit a sort key that is dropped from the window because it reads no column.

**What was tried.** No fix was.

**Test.** The case of D-156, which is expected to fail.
