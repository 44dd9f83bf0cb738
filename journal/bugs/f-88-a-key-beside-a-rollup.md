# F-88, F-89, F-90: A key beside a `ROLLUP`, and two mistaken names

**How it showed.** In independent reviews of [F-71 and F-72](f-71-whole-row-of-a-namesake.md):

- `SELECT t.name … GROUP BY t.id, ROLLUP (g)` gave `42803`, as did the whole row (F-88).
- `SELECT t FROM "t #1"` gave that table's rows, also where `t` was an outer table, and a query of both failed (F-89).
- `SELECT (r).f1 FROM (SELECT t AS r FROM t) s` gave the first column, although the second was called `f1` (F-90).

**Cause.** A key stood for its columns only in a plain `GROUP BY`. Tables of one name got aliases such as `t #1`, which a real table may have. And the fields of a row value are always called `f1`, `f2` and so on.

**Fix.** If every grouping set has the key, each gets the columns, but for those that some set's key mentions. The aliases have a control character. The last form is refused.

**Tests.** The cases of F-88, F-89 and F-90.

**Cost.** `0A000` for a field such as `f1` of any row value, in a query that also makes a whole row with a column of that name in another place.

**What failed.** To add every column that was not itself a key. `SELECT a::text … GROUP BY k, ROLLUP (a::int)` then had no nulls, since DataFusion read the added column. Such queries stay errors, as part of [F-91](f-91-names-that-a-row-forgets.md).
