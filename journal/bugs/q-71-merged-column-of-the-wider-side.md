# Q-71: The merged column of an inner join was a cast of the narrower side

**How it showed.** With an `INT` in `a` and a `BIGINT` in `b`, `SELECT k FROM a JOIN b USING (k) GROUP BY b.k` gave `42803`. An independent review of [Q-39](q-39-rare-forms-fail.md) found that
`SELECT k, (SELECT … k) … GROUP BY k` had come to fail too.

**Cause.** The merged column was always the left side's, with a cast. PostgreSQL takes the side that needs none.

**Fix.** So does Silt. If the query is then not valid, the left side is tried, since a stored view may rely on it.

**Test.** `two_spellings.slt`.

**Cost.** A query that has `USING` and a mistake is planned three times before it fails.
