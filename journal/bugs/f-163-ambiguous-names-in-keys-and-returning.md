# F-163 and F-167: An ambiguous name was taken in the outermost keys and in `RETURNING`

**How it showed.** The fixer of [F-150](f-150-an-ambiguous-outer-name.md) had seen it in `HAVING` and `RETURNING`, and an independent tester found the other places. If `a` and `b` both have an `x`, PostgreSQL gives `42702` for all of these.
- `SELECT sum(a.x) AS x FROM a, b … HAVING x > 1` took the result, as did `GROUP BY x` and `ORDER BY -x`. `SELECT a.*, b.x … ORDER BY x` took the first. (F-163)
- `UPDATE a … FROM b … RETURNING x` took the target's, as did `DELETE … USING`. (F-167)

**Cause.** The check left the outermost query to DataFusion, which tries the results first, and it did not compare a result with those of a wildcard. The query of `RETURNING` reads only the target.

**Fix.** The outermost query is checked like any other, and wildcards are listed. A copy of the query of `RETURNING`, which has the other tables too, is planned before the write.

**Tests.** The cases of F-163 and F-167. One checks that a key may still name one value that is listed twice.

**Cost.** Those statements are refused, as in PostgreSQL. Stored views are not checked. A write with `RETURNING` and `FROM` or `USING` plans one more query.

**Attack.** An independent tester tried keys beside wildcards and merged columns, catalog queries, and 60 writes with `RETURNING`, and compared four other databases' test files with `ca3d962`.
The checks refused nothing valid. [F-172](f-172-returning-took-the-target.md) and [F-175](f-175-two-ambiguous-names-are-taken.md) are older.
