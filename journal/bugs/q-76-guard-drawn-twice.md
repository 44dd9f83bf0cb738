# Q-76: A subquery in a guard had two values

**How it showed.** In an independent review, `CASE WHEN (SELECT random()) < 0.5 THEN coalesce((SELECT …), (SELECT …)) ELSE 1 END` gave a wrong null in one run of four. The fault was old, but
the fix of [S-25](s-25-subquery-that-no-row-needs.md) led more queries to it.

**Cause.** The outer rows, with the first subquery and a copy of its guard, were computed as a query of their own. The engine ran a subquery once for each plan that had it.

**Fix.** It runs it once for the whole query.

**Test.** `guards.slt`.

**Cost.** The value of a nested subquery is held until the query ends.
