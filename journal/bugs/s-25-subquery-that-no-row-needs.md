# S-25, Q-50: A subquery fails although no row needs it

**How it showed.** `CASE WHEN id < 0 THEN (SELECT id FROM t) END` gave `21000`, and `CASE WHEN s ~ '^[0-9]+$' THEN (SELECT … WHERE o.id = t.s::int) END` gave `22P02` (S-25).
`(SELECT 10 / o.x FROM o WHERE o.id = t.id)` gave `22012` for a row of `o` that no row of `t` matched (Q-50).

**Cause.** An uncorrelated subquery is run before its query. DataFusion computes a correlated one for every key of its tables, and the outer side of its condition for every outer row.

**Fix.** If an uncorrelated scalar subquery fails for its data, and stands behind a `CASE`, a `coalesce`, an `AND` or an `OR`, a call that raises the same error takes its place. A correlated
subquery that divides by a column or parses a text is unnested by Silt, which computes it only for the outer rows that reach it. That now goes for `AND`, `OR` and `coalesce` as it did for `CASE`.
If Silt cannot unnest it, DataFusion still does.

**Test.** `guards.slt`, and the case of S-25.

**What remained** is [Q-53](q-53-rarer-subqueries-unguarded.md), and the fix caused [Q-70](q-70-guards-double-the-plan.md).

**Cost.** A correlated subquery that divides or parses reads the outer rows twice, or keeps them if they are not repeatable. A deferred error loses its hint.
