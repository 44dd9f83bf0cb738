# K-33: The column that `USING` merges from an `INT` and a `BIGINT` is an `INT`

**How it showed.** `SELECT id * 2147483647 FROM t JOIN b USING (id)` gave `22003`.

**Cause.** Two integers counted as alike, so the merged column was that of one side.

**Fix.** It is cast to the wider type. If the query cannot be planned so, as `SELECT a.k … GROUP BY k` cannot, it is planned as before, so that a stored view keeps working.

**Test.** `two_spellings.slt`, and the case of K-33.

**Cost.** Such a query is planned twice, and the column of such a view becomes a `BIGINT`.
