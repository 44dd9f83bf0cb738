# A-232: A rollup fails an average that the scan computes

**How it showed.** An independent test of rollups, by a model, got `22003` for the average of twelve values of `1e19` in a `NUMERIC(38,18)`, once a view summed them.

**Cause.** The average became a quotient of sums, and a sum may have only 38 digits.

**Fix.** The subtotals of a decimal of over 26 digits are added up as plain `NUMERIC`s.

**Test.** Its case, in `tests/bugs/rollups/rollup_forms.py`.

**Cost.** Such an average converts each subtotal. That was not timed.
