# D-156: A window misses the null of a constant grouping key

**How it showed.** An independent tester of [D-146](d-146-a-group-showed-another-draw.md) found it. In `SELECT current_date, rank() OVER (ORDER BY current_date) … GROUP BY ROLLUP (1)` the total had rank 1, and 2 in PostgreSQL.
So it had for `'a'::text` and for `floor(random())`. A key that reads a column is right. `ca3d9625` has it too.

**Cause.** Such a key is marked, so that other expressions which contain the constant are not taken for it. The window's key had no mark, so it computed the constant again.

**Fix.** A window's key [gets the mark](../../crates/query/src/planner/workarounds/grouping.rs) of the first item that is written like it, as PostgreSQL matches them. That holds for `PARTITION BY`, named windows and windows in `ORDER BY` too.

**Attack.** An independent tester tried about 260 windows over grouping sets, and found no right answer lost. One form went from a wrong answer to an error (D-164).

**The second fix.** That attempt missed three spellings: a key that is not in the select list, one with parentheses in the window, and a bare number in `PARTITION BY`. So it is deleted, and any window is refused with `0A000`
beside a key that has no column, unless that key is in every set and is not volatile. The cost is that the spellings which it had mended need a subquery.

**Tests.** The cases of D-156.
