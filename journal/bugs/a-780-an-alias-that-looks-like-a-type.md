# A-780: A grouped view with an alias such as `region` is not restored

**How it showed.** An independent test of the fix of [L-196](l-196-views-that-are-not-restored-or-replaced.md), by a model, dumped a view with the alias `region` and a whole row. Neither Silt nor PostgreSQL restored it. That fix caused this.

**Cause.** Substrings such as ` as reg` chose the views whose `GROUP BY` is completed. The completion ran on the stored text, without the planner's earlier passes, so it missed whole rows, named windows and direct arguments, and took a `WITH` query for its namesake. The view was listed as needing no key all the same.

**Fix.** The choice is made on the syntax tree, by casts, calls, collations, and intervals such as `INTERVAL '1' DAY`, whose placeholder PostgreSQL also kept. A view with one of the forms that the completion cannot follow is shown as it was written, and needs its key, as before.
Planning the completed text would be surer, but the functions that show a definition have only a catalog, and no planner.

**Test.** Its cases in `tests/bugs/dumps/spelled_views.py`.

**Cost.** A view that has such a form and also a `name` is again not restored into PostgreSQL. That is part of L-196.
