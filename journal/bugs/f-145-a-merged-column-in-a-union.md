# F-145: A side of a union cannot list a merged column beside its namesake

**How it showed.** Beside [F-142](f-142-a-merged-column-beside-its-namesake.md), `SELECT * FROM a LEFT JOIN b USING (k) JOIN c ON … UNION ALL …` gave `42702` if `c` had a `k` too. The last release answered it. The fix of Q-100 to Q-104 caused it.

**Cause.** The wildcard of such a side is spelled out, and the merged column was spelled `k`, which is ambiguous.

**Fix.** If its name is not unique, it is spelled by the columns that it is made of, in their common type.

**Test.** The case of F-145.

**Cost.** None is known.
