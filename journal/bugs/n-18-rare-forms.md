# N-18: Rare forms with another meaning

**Who found it.** The directed review of `d69194e`.

| how it showed | cause | fix |
|---|---|---|
| `NOT (x <> 1 AND x <> 2) AND x NOT IN (1, NULL, 7, 8)` was true for 2, and so was `f = 0 AND f <> '-0'`. | The simplifier makes lists of its own, and merges comparisons as if different literals were different values. | If a column is equated twice, each list, `OR`, `NOT` and `<>` is screened from its neighbours. |
| `r IN (0.1, 2.5)` missed a `REAL` 0.1. | The items were made `float8`, and so was a column of `VALUES` with a `REAL` and a decimal. | Both are `REAL`. A written list is marked, since the items of `= ANY (ARRAY[…])` are not rounded. |
| After `USING (k)` of an `INT` and a `NUMERIC`, `k / 2` was truncated. | The merged column was one side's. | If the plan shows such a join, the query is planned again with `coalesce` of both sides. |
| A query of `WITH RECURSIVE` read a table in place of a later query, or of one in its own `WITH`. | DataFusion plans them in order, and drops that `WITH`. | `dialect/recursion.rs` sorts them by use, and gives the `WITH` to each term. |
| `OVER (w)` in a subquery's `ORDER BY`, and `OVER w` in its select list, used the outer query's `w`. | A query's windows were forgotten before its `ORDER BY`, and DataFusion's own search enters subqueries. | `dialect/named_windows.rs` writes each window out in its calls. |
| An outer `p.x` in an `unnest` was read from another `p`. | See [Q-5](q-5-outer-names-captured.md). | |
| `2 ^ -3 ^ 2` was 512. | See [Q-8](q-8-text-parsed-otherwise.md). | |

**Test.** `grammar.slt` and `scopes.slt`.

**Cost.** Fewer comparisons are simplified. A named window of over 16 KiB is too complex. Queries of one `WITH RECURSIVE` that name each other are refused, as in
PostgreSQL, and here even if an inner `WITH` hides one of the names.
