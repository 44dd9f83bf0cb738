# Q-124: A column and its cast as two keys of grouping sets

**How it showed.** An independent tester of [Q-120](q-120-distinct-is-dropped-over-an-outer-join.md) grouped by `ROLLUP (n, n::bigint)`. Other values were null than in PostgreSQL. `ca3d9625` does the same.

**Cause.** It was not traced. Silt seems to match keys as they are written, and PostgreSQL once their types are known.

**Fix.** Two keys that differ only in a cast to the same type, between numbers, or to a wider time are [refused](../../crates/query/src/planner/workarounds/lookalike_keys.rs) with `0A000`. The check has the types, so the usual `ROLLUP (at::date, at)` stays.

**Test.** A case in `tests/bugs/sql/generated_sql.py`.
