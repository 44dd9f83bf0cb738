# W-51, Q-51: A whole row in a view keeps its old columns, and a list of its fields does not

**How it showed.** After `RENAME a TO b` and `ADD c`, a view's `row_to_json(t)` still gave `{"a":1}`, where PostgreSQL gives `{"b":1,"c":null}` (W-51). Comparing
with PostgreSQL showed the opposite fault too: `ROW(t.*)` grew with its table (Q-51).

**Cause.** A rewritten view sees its table through a subquery of the old columns, and the row was made of those. The search for a view's uses of columns did not know
`ROW(t.*)`.

**Fix.** The planner makes the row inside that subquery, of the table's present columns. That also mends views that were rewritten earlier. The search knows that form.

**Test.** `write_under_views.slt`, and the case of W-51.

**Cost.** As in PostgreSQL, a column that `ROW(t.*)` uses can no longer be dropped without its view.
