# A-233: A distinct count that is filtered by a joined table is too high

**How it showed.** An independent test of rollups, by a model, counted 164 buyers among 100 customers.

**Cause.** The branches for other aggregates have a null for the bitmap's word. With a joined column in the filter its bit was a key of every branch, so they filled one more word.

**Fix.** The word may be null only if the bits are a subtotal of their own branch.

**Test.** Its cases in `tests/bugs/rollups/rollup_forms.py`.

**Cost.** Such a query needs a rollup with the counted column in every branch.
