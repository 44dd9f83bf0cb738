# TO-4: An upgrade changes the answers of views over system tables

**It is not fixed yet.** The changelog has a step for it.

**Who found it.** An independent test of the upgrade from `89f9c351`, by a model.

**How it shows.** `silt.query_history`, `silt.tables`, `silt.sources`, `silt.relations` and `silt.roles` gain columns. A view with `*` over one then has more, a `UNION` or a `GROUP BY` of a result's name fails, and a bare name in a subquery
or a `NATURAL JOIN` takes the new column, with no error.

**Cause.** A view is text, and its names are resolved at each read. `ALTER TABLE` first rewrites the views over a user's table, but a system table's columns come with the program.

| option | |
|---|---|
| Rewrite the views when the history's table is altered | It leaves the other system tables, which no statement alters. |
| Give each view the data version that made it, and hide later columns from it | It would close the class. It needs a stored field, a version for each system column, and a dump that spells such a view out. It was not built. |

**Case.** `system_views.a_view_of_a_system_table_keeps_its_answer_through_the_upgrade`, which is expected to fail.
