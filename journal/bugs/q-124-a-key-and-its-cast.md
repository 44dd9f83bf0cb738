# Q-124: A column and its cast as two keys of grouping sets (open)

**How it showed.** An independent tester of [Q-120](q-120-distinct-is-dropped-over-an-outer-join.md) grouped by `ROLLUP (n, n::bigint)`. Other values were null than in PostgreSQL. `ca3d9625` does the same.

**Cause.** It was not traced. Silt seems to match keys as they are written, and PostgreSQL once their types are known.

**Why it is open.** It was found shortly before the release, and no fix has been tried.

**Test.** A case in `tests/bugs/generated_sql.py`, which is expected to fail.
