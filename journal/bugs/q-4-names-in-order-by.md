# Q-4: A name in `ORDER BY` or `HAVING` meant the wrong column

**Who found it.** The directed review of `d69194e`.

**How it showed.** `SELECT id AS z FROM q ORDER BY -z` sorted by `id`, and not by the table's `z`. In a subquery, `HAVING` preferred an alias to the outer query's column,
and a name that two of the subquery's tables had was taken from the outer query, so that `ORDER BY id` sorted by a constant.

**Cause.** DataFusion looks names up among the results and the inputs together, and prefers a result. If a name is ambiguous it goes on to the outer query.
Silt hid an alias only when the item itself showed that the table had such a column.

**Fix.** `dialect/result_names.rs` lists the columns of each query's tables. It hides a result column whenever an expression means another, and refuses an ambiguous name with `42702`.
A hidden column also gets its name back for the queries around it. Before, `SELECT y FROM (SELECT sum(y) AS y … ORDER BY sum(y)) s` failed with `42703`.

**Test.** `names.slt`.

**Cost.** One more pass over the syntax tree. A stored view that relied on the wrong meaning now has PostgreSQL's.
