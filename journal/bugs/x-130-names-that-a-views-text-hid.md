# X-130 to X-133: Four places where a name in a view came to mean another column

**How it showed.** An independent tester found them while attacking [X-125](x-125-views-that-changed-their-columns-unseen.md), with random views and by reading. In each, an `ALTER TABLE` succeeded,
and a name in a subquery of a view then meant a column of an outer query, which might be a hidden one. All four are older than that fix.

- **X-130.** The name was in an `ON`, and a table outside that join had a column of the same name.
- **X-131.** It was in the `ORDER BY` of `(SELECT …) ORDER BY …`. Here `ADD COLUMN` could also take over a name.
- **X-132.** It was beside `(a JOIN b) AS j`, whose alias had taken the same name away from `a`.
- **X-133.** It was written as `t.list[1]`, and a nearer table had a column `list`.

**Cause.** `ALTER` tells from a view's text which columns it uses. Its scopes differed from the planner's in those places, so it took the column for unused. Planning the view again showed nothing, since the name found another column.

**Fix.** A column hides those further out only where it can surely be seen. Sort keys see their `SELECT` through parentheses, and `t.list[1]` counts as a use of `t.list`.

**Tests.** The cases of those ids, with PostgreSQL as the control.

**Cost.** Dropping such a column gets `2BP01`, as in PostgreSQL.

**Not done.** The uses are still told from the text, and not by the planner. A view whose meaning has already changed in this way stays as it is.

**Attack.** An independent tester tried four changes under each of some 75 views, beside PostgreSQL and `ca3d9625`. It found [X-136, and X-140 which this fix had caused](x-136-scopes-that-are-not-sure.md), [X-138](x-138-unnest-of-rows.md), [X-139](x-139-needless-refusals-under-views.md) and [X-141](x-141-a-with-inside-parentheses.md).
