# Q-125: `x` and `+x` as two keys of `DISTINCT ON` fail

**How it showed.** An independent tester of [Q-122](q-122-a-position-in-distinct-on.md) got `XX000` or `0A000` for such queries. Most failed before that fix. One form, in an `IN` subquery over two tables, was right.

**Cause.** Repeated keys are removed by their spelling, and DataFusion drops a plus sign later.

**Fix.** That comparison ignores plus signs.

**Test.** In `tests/bugs/sql/generated_sql.py`.

**Cost.** `DISTINCT ON (k, j) … ORDER BY k, +k, j` is answered, where PostgreSQL refuses it.
