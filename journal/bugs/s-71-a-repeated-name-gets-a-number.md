# S-71: A name that a subquery repeats gets a number (open)

**How it showed.** In `SELECT * FROM (SELECT * FROM a JOIN b ON …) s`, the second column called `id` comes back as `id:1`. The values are right.

**Cause.** DataFusion numbers the repeated names of a subquery. Silt gives its own hidden suffix only to items that are written out.

**What was tried.** Nothing yet. The pass of [S-70](s-70-a-column-beside-a-wildcard-loses-its-name.md) could spell out such a `*`, but a stored view may read the column as `id:1`, and must stay usable.

**Test.** The case of S-71, which is expected to fail.
