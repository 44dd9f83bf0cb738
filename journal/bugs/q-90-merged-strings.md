# Q-90: A right join merges strings in the wrong type (open)

**How it showed.** In an independent review of [Q-71](q-71-merged-column-of-the-wider-side.md), `a RIGHT JOIN b USING (k)` of a `TEXT` and a `CHAR(3)` gave `'x  '`, where PostgreSQL gives `'x'`. It has done so since
[a `CHAR(n)` is padded](d-37-char-has-one-set-of-rules.md).

**Cause.** The merged column is chosen by Arrow's types, in which all strings are alike.

**Still open.** No fix was built. `CASE WHEN true THEN b.k ELSE a.k END` has the right type. But a `CHAR(n)` is known only after the plan is built, so every merged string of a right join would get that form, and could
then no longer be selected under `GROUP BY b.k`.

The fix of [Q-91](q-91-one-column-as-two-keys.md) also misses a merged number beside the column of its wider side, because it compares names before that side is chosen.

**Test.** The cases of Q-90.
