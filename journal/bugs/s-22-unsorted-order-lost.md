# S-22: A recursion or a series is shuffled, and `DISTINCT ON` ignores its sorted subquery

**How it showed.** `WITH RECURSIVE t … SELECT n + 1 FROM t WHERE n > 2` gave its rows in any order, and so did a filter of a long series.
`SELECT DISTINCT ON (g) … FROM (… ORDER BY n DESC) s` kept any row of each group. SQL promises neither, but PostgreSQL keeps both, and queries rely on it.

**The cause.** The rule of [S-2](s-2-limits-move.md) held that nobody sees the order of a query that has no sort, or that of the rows below `DISTINCT ON`.

**The fix.** The order of a query's result is always seen, and so is that of the rows below a `first_value`.

**The test.** `orderings.slt`.

**The cost.** A plain query of a series or a recursion runs on one thread. Scans of tables are divided as before.
