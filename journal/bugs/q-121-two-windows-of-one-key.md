# Q-121: Two windows over one key get `42P20`

**How it showed.** A random query (seed 302149) had `sum(k) OVER (PARTITION BY k, k)` beside `sum(k) OVER (PARTITION BY k ORDER BY k …)` with a frame of all rows. `ca3d9625` refuses it too.

**Cause.** DataFusion's rule for common subexpressions compares the keys of two calls without their number. So it took `PARTITION BY a, b` for `PARTITION BY a ORDER BY b` under the same frame, and moved the call to a projection.

**Fix.** The guard of [F-165](f-165-two-windows-became-one.md) compares calls as that rule does. Dropping a repeated key was tried first, and cured only the case that had been reported.

**Test.** Its case in `tests/bugs/sql/generated_sql.py`.

**Cost.** Such a query shares no subexpressions.
