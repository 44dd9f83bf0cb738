# X-143: Two rare forms with parentheses fail (open)

**How it showed.** An independent tester found them while attacking [X-137](x-137-more-wildcards-in-parentheses.md) and [X-141](x-141-a-with-inside-parentheses.md). PostgreSQL answers both, and `ca3d9625` refuses them too.

- `INSERT INTO t (WITH … SELECT …) ORDER BY …`, or with `LIMIT` there, gets `42601`.
- `SELECT ((t).*) FROM t` gets `42000`.

**Cause.** The first is read as if its parentheses held a list of columns. In the second, the star is taken for the name of a field.

**Why it is open.** No answer is wrong, and both work in another spelling. No fix has been tried.

**Tests.** The two cases, which are expected to fail.
