# D-107: A cast to `numeric(65,30)` fails from 100,000,000 beside a column or in arithmetic (open)

**How it showed.** As [D-105](d-105-wide-cast-overflows.md) did. `WHERE n::numeric(65,30) * 2 > id` had been right before K-91, and now fails with `22003`, also in a stored view. So does a further cast to `float8`.

**Cause.** K-91 makes the cast one to 38 digits. Undoing that would bring back its wrong answers, which are worse.

**An attempt that failed.** The cast was left its 256 bits in every comparison, sum and product. But DataFusion turns such a decimal into a float inexactly, so 3000000000.25 became 3000000000.2499995, and comparisons with
a float were wrong, as they had been before K-91. The cast is narrowed before types are known, so a column of floats cannot be told from another there. A fix must drop the cast later, where it changes no value.

**Test.** `digits.a_large_value_in_a_wide_numeric_is_compared_with_a_column`, which is expected to fail.
