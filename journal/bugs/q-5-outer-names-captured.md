# Q-5: A subquery read another table's column than the one it named

**Who found it.** The directed review of `d69194e`.

**How it showed.** `(WITH w AS (SELECT p.x) SELECT count(*) FROM q WHERE x IN (SELECT x FROM w))` counted as if the condition were `x = x`. A subquery that
referred to an untyped `NULL` gave null, even for `count(*)`. An independent review then found that a correlated `WITH` query took its `p.x` from a nearer `p`
around its reader, and that `unnest(ARRAY[x])` could skip both the table before it and the outer query's, if both had an `x`.

**Cause.** DataFusion names a selected outer column `outer_ref(p.x)`, so `w` had no `x`, and the name went on to `q`. A plan knows an outer column only by its
name and its table's. And a join in which nulls match fills them in with a value of their type, which an untyped null does not have.

**Fix.** A selected outer column gets its name as an alias. `dialect/outer_names.rs` resolves the names inside a nested `WITH` or `LATERAL` by SQL's rules, writes
each with its table, and gives tables of one name aliases of their own. A key that has no type is left out of a join's keys.

**Test.** `scopes.slt`.

**Cost.** One more pass over the syntax tree.
