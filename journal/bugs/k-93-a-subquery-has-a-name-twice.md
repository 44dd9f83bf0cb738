# K-93: A name that a subquery has twice means the first column, and the second is renamed

**How it showed.** The names of results were compared with PostgreSQL's. `SELECT * FROM (SELECT * FROM t JOIN u ON …) q` had a column `id:1`, and a union of such joins had `id_1`.
`SELECT a FROM q` chose `t.a` in silence, where PostgreSQL finds it ambiguous.

**The cause.** DataFusion makes the names of a subquery or a union unique.

**The fix.** `dialect/repeated_names.rs` refuses such a name with `42702`, and gives the results their names back. A stored view keeps the meaning and the names that it had.
A bare name in an `ON`, and a name that is used from a deeper subquery, were not checked until [F-150](f-150-an-ambiguous-outer-name.md), which moved the check to `dialect/ambiguous_names.rs`.

**The tests.** `corpora.a_name_that_a_subquery_has_twice_is_ambiguous` and `corpora.results_that_share_a_name_are_shown_with_it`.

**The cost.** Queries that relied on the first column are refused, as is a table or a view that is made with such columns. PostgreSQL refuses them too.
