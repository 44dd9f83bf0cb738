# Q-70: Each guarded subquery doubled the plan

**How it showed.** An independent review of [S-25](s-25-subquery-that-no-row-needs.md) found that twelve correlated subqueries that divide, joined by `OR`, `coalesce` or `CASE`, ran into a
timeout. They had taken a tenth of a second.

**Cause.** The guard of each reads the results of those before it, so its domain had a copy of all their joins, with their domains.

**Fix.** Once the outer rows hold more than four domains, they are computed once, as a `WITH` query is. Outer rows that are not repeatable are now kept in the same way, and may spill. They
were collected in one array.

**Test.** `guards.slt`.

**Cost.** Those rows are kept with all their columns, on the coordinator.
