# Q-126: Two spellings of one column are one key of grouping sets

**How it showed.** An independent tester of [Q-122](q-122-a-position-in-distinct-on.md) grouped by `ROLLUP (k, +k)`, and got values where PostgreSQL has nulls. `ca3d9625` does the same.
`SELECT k, (k) … GROUP BY ROLLUP (1, 2)` shows it too, and so does a full join's merged column that is selected twice.

**Cause.** It was not traced. A sign or parentheses seem to be dropped after the keys have been told apart.

**Fix.** Items that differ only in parentheses are marked as two keys, as equal items already were. Keys that differ only in a plus sign are refused with `0A000`.

**Tests.** In `tests/bugs/sql/generated_sql.py`.
