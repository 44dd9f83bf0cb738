# F-132: `SELECT *` fails if `USING` joins a subquery that repeats a name

**How it showed.** `SELECT * FROM (SELECT * FROM a FULL JOIN b USING (k)) s FULL JOIN c USING (k)` gave `42000` if `a` and `b` both had a column `v`. Any kind of join did.

**Cause.** The wildcard is spelled out, and both columns were spelled `s.v`.

**Fix.** The subquery's alias gives the later column a suffix that the client never sees. Only queries that used to fail are changed.

**Test.** The case of F-132.

**Cost.** None. `SELECT *, s.*` of such a join is still refused, which is part of [S-100](s-100-more-rare-forms-that-fail.md).
