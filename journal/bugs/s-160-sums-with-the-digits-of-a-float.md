# S-160, S-166: A sum or a product with all the digits of a float overflowed

**Closed** by [a scale for each value](../plain-numeric.md). Such a parameter is a plain `NUMERIC`. All its cases hold. The rest of this page is from before that.

**How it showed.** With asyncpg, `SET balance = balance + $1` and `sum(cents) * $1` of the float `0.1` got `22003`. So did a `BigDecimal` of a double with JDBC. An independent tester of [S-156](s-156-long-constants.md) found it.

**Cause.** The parameter has 38 places, which leaves the result no digit before the point.

**Fix, in part.** A `NUMERIC` parameter of over 28 places and 15 digits is cast to 76 digits where it is an operand of `+`, `-` or `*`. Such a cast is computed with all its digits.
A write casts such a value to the scale of its `NUMERIC` column, unless that is a plain `NUMERIC` in a key.

**What is left.** It still fails where that cast has only 38 digits: in `coalesce` and its like, inside `sum` or `avg`, in a window, and where `INSERT … SELECT` stores it unrounded. To round the parameter to 16 places instead was tried by hand.
It answers all of these, but may round a half cent the other way than PostgreSQL, so it was not done.

**Tests.** The cases. The one for choices and totals is expected to fail.

**Cost.** Such arithmetic is as slow as that of any number with all its digits. Digits of the parameter after the 38th are rounded off, as they were.

**Attack.** An independent tester ran about 900 statements with long numbers through asyncpg, and found no wrong answer. `SET m = (m * $1)`, as SQLAlchemy writes it, and `SET m = m * $1 / 100` still failed (S-166). They now get the cast too, and have a case.
A value for a column that is no `NUMERIC` still fails. A product that had fitted in 38 digits is slower: on a busy machine and a debug build, `max(m * $1)` of 500,000 rows took 1.3 to 1.9 s, against 0.07 s in the last release.
A second independent tester stored 180 products and quotients of long numbers, with and without parentheses, and found nothing.
