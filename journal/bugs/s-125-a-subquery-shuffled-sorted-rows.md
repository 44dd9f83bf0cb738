# S-125: A subquery in the select list shuffled the rows of a sorted one

**How it showed.** In an independent review, `SELECT id, (SELECT … WHERE u.id = q.id) FROM (SELECT … ORDER BY x) q LIMIT 5` gave other rows than PostgreSQL. Without the limit, it gave them in another order.
SQL promises neither, but queries rely on both, as in [S-22](s-22-unsorted-order-lost.md).

**Cause.** A correlated subquery, an `IN` or an `EXISTS` becomes a join, which keeps no order.

**Fix.** [`inner_order.rs`](../../crates/query/src/planner/inner_order.rs) carries the sort's keys up, and sorts again for the result or for a limit. A limit goes below the select list. A query with its own `ORDER BY` is planned as before.

**Test.** The case of S-125. About 900 generated queries were also compared with PostgreSQL.

**Cost.** One more sort for such a query. The order is still lost through a join that is written out, a window or `DISTINCT ON`, and if a key of the sort is volatile or has such a subquery.
