# S-89: Some rare forms fail (open)

**How it showed.** Independent reviews found that `BETWEEN SYMMETRIC` was a syntax error, that an aggregate of the outer query in a subquery's `WHERE` gives `42803`, and that a subquery such as
`SELECT *, -x AS x FROM t` gives `42702` even if nothing reads `x`. An independent tester found that a whole query in parentheses does too.

**Cause.** The parser lacked the first. DataFusion takes every aggregate for its own query's. The third is left ambiguous on purpose, so that an outer `x` cannot choose one of the two in silence.

**Fix, in part.** The first is read as two tests, with its bounds in either order. Nothing was tried for the others. Each fails with an error, and has a plain other spelling.

**Test.** The cases of S-89. Those of the subqueries and of the parentheses are expected to fail.
