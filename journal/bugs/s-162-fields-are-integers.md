# S-162, S-163: Whole fields of a time are integers, which shows in rare quotients and in halves

**Closed** by [a scale for each value](../plain-numeric.md). `extract` gives a `NUMERIC` and `date_part` a float, so nothing is traced. All its cases hold. The rest of this page is from before that.

**How it showed.** An independent tester of [S-157](s-157-quotient-of-an-outer-field.md) found both.

- A recursive query that divides a column which began as an `extract` gets `0A000`. So does a quotient of an outer column, if another subquery has the same alias and column name, and only one of the two is an `extract` (S-162). Both are refused in stored views too.
- `round(date_part('day', d) / 4)` of 0.5 gives 1, and `round(floor(extract(day FROM d)) * 1.25)` of 2.5 gives 2. PostgreSQL gives 0 and 3 (S-163).

**Cause.** In PostgreSQL, `extract` gives a `NUMERIC` and `date_part` a float, and they round halves differently. Here both are integers, and a trace finds the quotients that keep their fraction. It knows outer columns only by name.

**Why they are open.** S-162 came with the fix of S-157. Before it, these forms cut off the fraction, so that fix stays.

**Fix of S-163, in part.** Where the trace finds that a decimal is a float in PostgreSQL, `round` and a cast to an integer round it as one. It stays a decimal, or else `round(date_part('day', d) / 4, 2)` would fail in a stored view.
`floor`, `ceil`, `round` and `trunc` of an `extract` itself give a `NUMERIC`.

**What is left of S-163.** A write rounds a value for an integer column outside the planner, which has no trace. The trace also ends at a `round`. And `floor` of a quotient or of a subquery's column is taken for a float before the trace runs.
By then the `1.25` beside it has been cast, and cannot be told from a `1.25::float8`, so the trace cannot undo that.
A first version of the fix changed the precision of the result of `round`, which a recursive query refused.

**Cost.** A column such as `floor(extract(year FROM d))` becomes a `NUMERIC`, also in a stored view, where it was a float.

**Tests.** The cases. That of S-162, and one of the two of S-163, are expected to fail. A cast of the field to `numeric` or `float8` avoids both.

**Attack.** An independent tester ran about 310 statements that round or bucket a field, and read about 90 views that the last release had stored. No answer had become wrong.
A view with `floor(extract(year FROM d)) ^ 20` now gets `22003`, because that is a `NUMERIC` of over 38 digits.
On a busy machine and a debug build, grouping 500,000 rows by `round(date_part('minute', at) / 5)` took 0.4 s, against 0.06 s in the last release.
`floor(extract(minute FROM at)) / 5` took 1.2 s, against 0.03 s. `floor(extract(epoch FROM at) / 300) * 300`, which the fix does not touch, took 1.1 s, against 0.6 s.
