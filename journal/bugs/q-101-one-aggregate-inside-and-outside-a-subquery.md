# Q-101: A correlated subquery failed if the query around it had the same aggregate

**How it showed.** In an independent review, `… GROUP BY k HAVING count(*) > (SELECT count(*) FROM u WHERE u.k = t.k)` got `0A000`. So did such a subquery, or an `EXISTS`,
in a select list beside `count(*)`, and two nested subqueries that were each matched by an expression.

**Cause.** The subquery becomes a join. Both of its sides then had a column that was named after the aggregate, or `__matched_0`.

**Fix.** The subquery's result has a name of its own, and a matched value is named after its expression.

**Test.** `lookalike_keys.slt`.

**Cost.** None.
