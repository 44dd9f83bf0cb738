# Q-102, Q-103: Some keys of `GROUP BY` and `DISTINCT ON` failed

**How it showed.** In an independent review, `SELECT NULL::int, NULL::text, k, count(*) … GROUP BY 1, 2, 3` got `42701`, as did two subqueries or two `CASE WHEN EXISTS`
as keys (Q-102). `GROUP BY CUBE ((at AT TIME ZONE 'UTC')::date)` and `ROLLUP ((a + 1) * 2)` got `42601` (Q-103).

**Cause.** DataFusion names a key without its parentheses, the casts of its literals and the bodies of its subqueries, and Silt told keys apart only if they were
operations that differed in their parentheses. Among grouping sets, the parser takes whatever begins with a parenthesis for a list of keys.

**Fix.** Keys are compared as aggregates already were, and the second of two namesakes gets a number. A key that only begins with a parenthesis gets another pair around it.

**Test.** `lookalike_keys.slt`.

**Cost.** None. A subquery that is a key of several grouping sets still got `42701`, until [F-157](f-157-rare-keys-and-clauses-failed.md).
