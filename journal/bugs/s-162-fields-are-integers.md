# S-162, S-163: Whole fields of a time are integers, which shows in rare quotients and in halves

**How it showed.** An independent tester of [S-157](s-157-quotient-of-an-outer-field.md) found both.

- A recursive query that divides a column which began as an `extract` gets `0A000`. So does a quotient of an outer column, if another subquery has the same alias and column name, and only one of the two is an `extract` (S-162). Both are refused in stored views too.
- `round(date_part('day', d) / 4)` of 0.5 gives 1, and `round(floor(extract(day FROM d)) * 1.25)` of 2.5 gives 2. PostgreSQL gives 0 and 3 (S-163).

**Cause.** In PostgreSQL, `extract` gives a `NUMERIC` and `date_part` a float, and they round halves differently. Here both are integers, and a trace finds the quotients that keep their fraction. It knows outer columns only by name.

**Why they are open.** S-162 came with the fix of S-157. Before it, these forms cut off the fraction, so that fix stays. To give these values PostgreSQL's types would change the columns of stored views. That was not tried.

**Tests.** The cases, which are expected to fail. A cast of the field to `numeric` or `float8` avoids both.
