# X-7: Half a kilobyte of SQL makes the planner allocate without end

**Who found it.** The directed review of `d69194e`.

**How it showed.** Forty nested `coalesce` or `BETWEEN`, a filter above forty `SELECT a + a AS a`, or a `MERGE` of 3,000 clauses took a node far
past its memory, even after the statement had timed out.

**Cause.** Rewrites copy operands, so an expression can double at each level. Planning never yields, and its small blocks counted against no limit.

**Fix.** While a query is planned or described, its small blocks count against its memory account. Every walk of a syntax tree, every
rewrite of expressions and every optimiser rule is a stop point, which unwinds once the account has failed or the query has been cancelled. So a pass that nobody
thought of is stopped too. Three places grow in a single step, and are measured beforehand:

- What the simplifier would write out, and the aliases that DataFusion gives to calls such as `ifnull`. Too much is refused with `54001`.
- A filter that would grow by more than 500 nodes below a projection. It stays above, and the query is answered.
- The copies of a `MERGE`'s conditions, which are reserved in `txn.working_bytes`.

**Tests.** `stopping::tests`, `fatal_statements::an_expression_that_would_double_at_each_level_is_answered_or_refused`, and the four cases of X-7.

**Cost.** About fifteen levels of such nesting were refused, until [the usual kinds were made to work](q-52-deep-nesting-is-refused.md). The list of operands that the simplifier copies is kept by hand, and must be
read again when DataFusion is upgraded.
