# X-143: Two rare forms with parentheses fail (open)

**How it showed.** An independent tester found them while attacking [X-137](x-137-more-wildcards-in-parentheses.md) and [X-141](x-141-a-with-inside-parentheses.md). PostgreSQL answers both, and `ca3d9625` refuses them too.

- `INSERT INTO t (WITH … SELECT …) ORDER BY …`, or with `LIMIT` there, gets `42601`.
- `SELECT ((t).*) FROM t` gets `42000`.

**Cause.** The first is read as if its parentheses held a list of columns. In the second, the star is taken for the name of a field.

**Fix, in part.** The parentheses of the first are dropped, since a clause after them belongs to the query inside.

**What is left.** The second fails without its outer parentheses too. It was not respelled as `t.*`, because in `(t).*` a column of that name comes before the table.

**Tests.** The two cases. The second is expected to fail.
