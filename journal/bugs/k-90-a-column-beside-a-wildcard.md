# K-90: A column that is selected beside `t.*` loses its name

**How it showed.** Two queries in the tests of DuckDB and RisingWave failed with `42703`. So did any such as `SELECT c FROM (SELECT t.*, u.c FROM t JOIN u ON …) q`, and the same
with a `WITH` query or a view. If an outer query had a column `c`, that was read in its place, and the answer was wrong. `SELECT t.*, u.c::text … ORDER BY c` sorted by the number.

**The cause.** Results are named before the tables' columns can be listed. A column beside a wildcard was always given a hidden suffix, in case the wildcard had that name too.

**The fix.** This is [S-70](s-70-a-column-beside-a-wildcard-loses-its-name.md), which was found at the same time. `dialect/wildcards.rs` lists the results, and takes the suffix away unless another of them has the name.

**The test.** `corpora.a_column_beside_a_wildcard_keeps_its_name`.

**The cost.** None.
