# K-20: Arithmetic at the edge of a type gave another number

**Closed** by [a scale for each value](../plain-numeric.md). A quotient is a plain `NUMERIC`, and keeps its digits where it is shown, stored or totalled. All its cases hold. The rest of this page is from before that.

**How it showed.** `1e308::float8 * 10` was `Infinity`, and `extract(epoch …)` lost its microseconds. `1::numeric / 3e15 * 3e15` is 0.9.

**Cause.** Arrow's floats do not fail, an epoch was a float, and a quotient has 16 places.

**Fix.** Arithmetic on floats fails with `22003` where PostgreSQL does. `extract(epoch …)` is an exact `NUMERIC`. `sum` and `avg` of floats have accumulators of Silt's own, with
the same partial states, which check each addition and each merge. Variances and the like first refused any finite float beyond 1e140 (K-47).
They now fail only if their sums overflow: an infinite row makes the squares `NaN`, so squares that are infinite can only have overflowed, and they stay so through every merge.

A quotient that is multiplied, divided or cast to more digits is computed together with those steps, by one function (`functions/formula.rs`). A step that would have fewer than 13 digits
at its scale gets 20. Any other is rounded as before, so that an everyday ratio still equals the same ratio in a subquery or in a stored row.

A small quotient that such steps read as a column, from a view or a subquery, is traced as by D-85 (`unbounded/small.rs`). In the rows where it has lost digits, the arithmetic is done with all of them.
That quotient is then computed twice for every row, once in big integers. Over 200,000 rows, `sum(q * b)` took 0.6 s in an unoptimized build, where the optimized one before had taken 13 ms.

**Test.** The cases of K-20, `common_types.slt`, `plain_numeric.slt`, `aggregates.slt`, and the edge cases, which have two exemptions fewer.

**Cost.** All are slower, and `a / b * c` is computed row by row in 256 bits. Since arithmetic on floats may now fail, a filter that has some is moved less freely.
Arithmetic on a traced quotient below 0.0001 now differs from the same arithmetic on its 16 places, as in a table or in a key of groups, and from what an earlier release stored.

**What is left.** A quotient that is compared, sorted or grouped now has [all its digits](d-85-rounded-numbers-decide.md). Otherwise, a small one that is shown or stored, that passes through `DISTINCT` or a key of groups, or that is the argument of a function or an aggregate, has 16 places. That agrees with PostgreSQL to those
places, but a later product enlarges the error. All values of a column share a scale, and these ways round that were weighed and rejected:

| way | why not |
|---|---|
| Refuse a quotient that keeps few digits. | `round(bytes / 1099511627776.0, 2)` would fail for a file of 5 bytes, and `wei / 1e18` for any dust. So would the remainder of an earlier rounding, as in `(1 - 1.0 / 3 * 3) / n`. |
| Give quotients more places. | Each place comes off the 22 digits before the point. With 20, the quotient of a large `BIGINT` no longer fits, and `1 / 3e18` still has only two digits. |
| Refuse the product of a tiny and a huge number. | A quotient that was rounded to zero cannot be told from zero, so the worst case would stay. |

A quotient below 0.0001 less its stored copy is shown as zero, but `a / b - stored <> 0` is true, because a comparison with zero gives the quotient 20 digits. That had been right before this fix.

**Attempts that failed.** Each was built, and compared with PostgreSQL over 400 ratios, of which 300 were small. The first two gave 2,000 answers beside each of five stored columns.

| attempt | mended | made wrong |
|---|---|---|
| A small quotient cancels a number of 16 places that it rounds to. | 707 beside its copy in a plain `NUMERIC` | 98 there, 805 beside its copy in a `NUMERIC(38,16)`, 805 beside `round(a / b, 16)`, 496 beside `round(a / b, 6)`, and 294 beside zero |
| The same, only if that number has more than 8 places. | 309 beside the plain copy | 309 beside the `NUMERIC(38,16)`, and 309 beside `round(a / b, 16)` |
| Arithmetic on a small `sum` or `avg` of quotients traces them, and adds up what rounding took from each. | 58 of 66 wrong totals | 80 of 360 answers beside a stored total, such as `total * 100 = stored * 100`. `avg(a / b) * 100` took 14 times as long. |
| The same, but not in a statement that stores numbers or compares rounded ones. | the same 58 | 100 of those 360, such as `total * 100 - stored = 0` |

No rule of arithmetic can mend the difference. The plain copy and the `NUMERIC(38,16)` have one type and the same values in Silt, and PostgreSQL's answers beside the two are opposite.
Undoing the fix would make more answers wrong than right: over all five columns, the build before it had 3,196 wrong where this one has 1,139. Only a type with a scale for each value closes it.
