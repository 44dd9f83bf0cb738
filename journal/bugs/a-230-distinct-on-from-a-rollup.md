# A-230: `DISTINCT ON` from a rollup gives a row that is not in the table

**How it showed.** An independent test of rollups, by a model, got one column from one row and another from the next.

**Cause.** Every `first_value` was taken for the planner's choice among equal keys, and each skipped its own nulls.

**Fix.** `first_value` is accepted only of a value whose key is among the groups' own.

**Test.** Its cases in `tests/bugs/rollups/rollup_forms.py`.

**Cost.** `DISTINCT ON` scans.
