# Q-121: Two windows over one key get `42P20` (open)

**How it showed.** A random query (seed 302149) had `sum(k) OVER (PARTITION BY k, k)` beside `sum(k) OVER (PARTITION BY k ORDER BY k …)` with a frame of all rows. `ca3d9625` refuses it too.

**Cause.** It was not traced. The message is that of F-165, in which two calls were taken for one.

**Why it is open.** It was found shortly before the release, and no fix has been tried.

**Test.** A case in `tests/bugs/generated_sql.py`, which is expected to fail.
