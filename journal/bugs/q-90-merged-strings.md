# Q-90: A right join merges strings in the wrong type

**How it showed.** In an independent review of [Q-71](q-71-merged-column-of-the-wider-side.md), `a RIGHT JOIN b USING (k)` of a `TEXT` and a `CHAR(3)` gave `'x  '`, where PostgreSQL gives `'x'`. It had done so since
[a `CHAR(n)` is padded](d-37-char-has-one-set-of-rules.md). Also, a merged number and the column of its wider side were one key of a `ROLLUP`.

**Cause.** The merged column is chosen by Arrow's types, in which all strings are alike. And the fix of [Q-91](q-91-one-column-as-two-keys.md) compared names before the wider side was chosen.

**Fix.** If the first plan has a right join of a `CHAR(n)` and another string, the query is planned again with `CASE WHEN true THEN b.k ELSE a.k END`, which has the right type.
A merged column counts as like each side that it may turn out to be.

**Test.** The cases of Q-90.

**Cost.** Such a query is planned twice. If it selects the merged column under `GROUP BY b.k`, the `CASE` is not allowed there, and a cast takes its place ([S-90](s-90-trailing-spaces-in-rare-places.md)).
