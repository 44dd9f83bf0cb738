# D-107: A cast to `numeric(65,30)` fails from 100,000,000 beside a column or in arithmetic

**How it showed.** As [D-105](d-105-wide-cast-overflows.md) did. `WHERE n::numeric(65,30) * 2 > id` had been right before K-91, and now fails with `22003`, also in a stored view. So does a further cast to `float8`.

**Cause.** K-91 makes the cast one to 38 digits. Undoing that would bring back its wrong answers, which are worse.

**An attempt that failed.** The cast was left its 256 bits in every comparison, sum and product. But DataFusion turns such a decimal into a float inexactly, so 3000000000.25 became 3000000000.2499995, and comparisons with
a float were wrong, as they had been before K-91. The cast is narrowed before types are known, so a column of floats cannot be told from another there.

**Fix.** The cast is still narrowed, but keeps a note of its precision. Once types are known, it is traced as a quotient is by [D-85](d-85-rounded-numbers-decide.md), and computed without bounds for whatever compares, sorts, groups, sums,
averages, rounds, casts or shows it. The optimiser then drops the narrow decimal. This replaces the fix of D-105, so no decimal of 256 bits is left. A view is planned from its text, so old ones work too.

**Tests.** `digits.a_large_value_in_a_wide_numeric_is_compared_with_a_column`, and `…_is_shown_totalled_and_grouped`. Some 1,500 generated statements were compared with PostgreSQL, before and after.
An independent review then found three regressions: [D-127](d-127-wide-number-differs-from-its-copy.md), [D-128](d-128-wide-quotient-loses-places.md) and [D-129](d-129-wide-quotient-is-not-exported.md).

**Cost.** Those uses are computed row by row, and prune no scan. A worker of an earlier release lacks two of the steps, and fails such a query. The other uses still have 38 digits, and fail with `22003` beyond them.
Over 200,000 rows, `sum(a::numeric(65,30) / 1000)` took 7 s in an unoptimized build, where the optimized one before had taken 18 ms.
