# Q-125: `x` and `+x` as two keys of `DISTINCT ON` fail (open)

**How it showed.** An independent tester of [Q-122](q-122-a-position-in-distinct-on.md) got `XX000` or `0A000` for such queries. Most failed before that fix. One form, in an `IN` subquery over two tables, was right.

**Cause.** It was not traced. A sign or parentheses seem to be dropped after the keys have been told apart.

**Why it is open.** It was found shortly before the release, and no fix has been tried.

**Test.** In `tests/bugs/generated_sql.py`, and expected to fail.
