# N-15: A correlated total of no rows was computed in UTC, or became null

**Who found it.** The directed review of `d69194e`.

**How it showed.** In New York, `(SELECT coalesce(max(seen), …)::date FROM sales s WHERE s.id = p.id)` was a day late for the rows that have no partner.
`CASE WHEN 1 = 0 THEN count(*) ELSE 7 END` was null for them.

**Cause.** DataFusion works out the item's value for no rows while it plans, with default options, and only if the item still has an aggregate.

**Fix.** Each subquery that it is given has one bare aggregate. The rest of the item is computed in the outer query, like any other expression.
Sending these subqueries to Silt's own unnesting would also have been right, but that reads the outer rows twice, and cannot be used in a recursion.

**Test.** `scopes.slt`.

**Cost.** An item of several aggregates reads the subquery's table once for each.
