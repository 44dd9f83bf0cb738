# F-150: An ambiguous outer name takes the first column

**How it showed.** In a comparison with PostgreSQL around [F-145](f-145-a-merged-column-in-a-union.md). `SELECT (SELECT k) FROM (SELECT 1 AS k, 2 AS k) s` gave `1`, where PostgreSQL gives `42702`.
So did such a name in a `LATERAL` subquery, an `ON`, a named window, a subscript, and the subqueries of `UPDATE`, `DELETE` and `MERGE`. `ORDER BY` and `GROUP BY` took the first of two results of one name.
In the `ON` of a nested query, a name that two of its tables have was taken for the outer query's.

**Cause.** The check of [K-93](k-93-a-subquery-has-a-name-twice.md) knew no scopes. So it looked only at the clauses in which a name is sure to mean a column of the query's own tables.

**Fix.** [`ambiguous_names.rs`](../../crates/syntax/src/dialect/ambiguous_names.rs) takes its place, and looks every name up by PostgreSQL's rules.
A stored view is not checked, so it stays readable and keeps its meaning, as [S-91](s-91-old-views-of-refused-forms.md) demands.

**Tests.** The cases of F-150. One of them checks that a nearer name still hides an ambiguous one.

**Cost.** Queries that relied on the first column are refused, as in PostgreSQL.

**Attack.** An independent tester compared 1,840 written statements and 34,000 random queries with PostgreSQL, and read 2,408 views that `ca3d962` had made. The views kept their meaning.
The check refused valid queries ([F-162](f-162-a-wildcard-of-a-join-in-parentheses.md), [F-164](f-164-names-that-were-called-ambiguous.md)), and missed [some ambiguous names](f-163-ambiguous-names-in-keys-and-returning.md).
