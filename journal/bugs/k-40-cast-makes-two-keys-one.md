# K-40: A cast made two `NUMERIC` keys one

**How it showed.** `INSERT INTO t SELECT n::numeric FROM staged` left one row for `0.33333333333333333331` and `0.33333333333333333332`. The same rounding let
`DELETE … WHERE k = n::numeric` delete the row of `0.3333333333333333`, and `wei / 1e18` merged keys too.

**Cause.** A key refuses to round, but the cast or the quotient had rounded inside the query, which did not know where its values were going.

**Fix.** A write tells the planner how exact each output must be, and `typing/rounding.rs` traces that down through views, subqueries, unions, arrays and joins. A cast or a
quotient that reaches a key, and a cast that reaches a condition which chooses rows, fail where they would have rounded. A cast that is compared with a constant compares its text, in any query.

**Test.** `plain_numeric.slt`.

**Cost.** Those refusals, with `22003`, and only if a row has such a number. A key cannot be an inexact quotient unless the query rounds it. At first they also hit everyday writes, which is [D-70](d-70-floats-of-a-feed-refused.md).

**Rejected.** Refusing every cast that rounds would fail `sum((j ->> 'price')::numeric)` on the first `0.30000000000000004`, and undo D-35. Refusing it in every comparison would fail
`WHEN MATCHED AND t.v <> s.v`, which is right only because both sides are rounded alike.

**What is left** is D-23. A number that an earlier statement rounded into an ordinary column is not known to have been rounded. `ADD PRIMARY KEY` over two of them fails with `23505`,
but `INSERT … SELECT` takes them for one key.
