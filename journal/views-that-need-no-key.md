# Views that need no key

**The problem.** `SELECT c.name … GROUP BY c.id` is valid only while `c` has its primary key, and `pg_dump` adds keys last. If the catalog says that a view depends on a key, the dump first creates
a placeholder of nulls and replaces it later. If PostgreSQL refuses the replacement, the placeholder stays, and answers with one row of nulls ([L-196](bugs/l-196-views-that-are-not-restored-or-replaced.md)).
Silt had to predict PostgreSQL's types to avoid that, by a growing list of exceptions.

|option|outcome|
|-|-|
|Complete `GROUP BY` only if a type may differ|What `89f9c351` does. It leaves a placeholder for a `JSON` beside a `name`, and for each form that it cannot complete.|
|Always complete it, and list the key only for a view that cannot be completed and has bare columns|The first design. Not built: PostgreSQL also refuses a replacement for reasons other than its types, such as `HAVING approx_distinct(n) > 0`, or a table that is seen through a subquery after an `ALTER`.|
|Always complete it, and never list a key|Chosen. No dump has a placeholder, so a view is restored or is absent.|

A view that cannot be completed no longer restores into Silt either, so the completion now covers more: named windows, `DISTINCT ON`, direct arguments, `WITH` queries that hide a table, and most whole rows.
The columns are found by the planner's own pass, on a copy of one `SELECT`, and appended to the written `GROUP BY`. A needless one is harmless, since the key determines it.
So the pass that tried to tell which keys are needed is gone, and with it [L-198](bugs/l-198-an-alias-that-is-a-joined-column.md) and [L-201](bugs/l-201-a-subquery-repeats-a-computed-key.md).

**JSON.** PostgreSQL cannot group by one. The design had `(array_agg(j))[1]`, but that puts an aggregate into an item that may itself be a key, collects a copy for each row, and is null for an array of `JSON`.
So the view groups by `j::text`, and reads `j::text::json`. That is the same value wherever it stands.

**Whole rows.** `GROUP BY x.*` was tried first. Silt then refused `to_jsonb(x)`, which it reads from a column of its own, and PostgreSQL failed at each read of a row that has a `JSON`.
So the JSON of a row is grouped by its text too. The row of an altered table is left alone, since PostgreSQL gave it the old names of its fields.

**Cost.** Such a view is not shown as it was written. [The manual](../docs/tools.md#what-to-know) lists the forms that fail.

**Test.** `tests/bugs/dumps/generated_views.py` dumps some 180 random views, and restores them into both servers. Only the listed forms may be absent. On `89f9c351`, 96 of the 360 restores fail that.

**The attack.** A model that had not written it restored 56 more views. None came back with other answers, but eight that `89f9c351` restores were absent, and all eight had a `JSON` column.
One was the everyday `SELECT c.*, count(*) … GROUP BY c.id`, since a wildcard has no expression to replace. Such a wildcard is now written out, and `ORDER BY` reads the text too.
A `JSON` in a subquery or in a whole row still leaves no view.
