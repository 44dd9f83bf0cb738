# S-89: Three rare forms fail (open)

**How it showed.** Independent reviews found that `BETWEEN SYMMETRIC` is a syntax error, that an aggregate of the outer query in a subquery's `WHERE` gives `42803`, and that a subquery such as
`SELECT *, -x AS x FROM t` gives `42702` even if nothing reads `x`.

**Cause.** The parser lacks the first. DataFusion takes every aggregate for its own query's. The third is left ambiguous on purpose, so that an outer `x` cannot choose one of the two in silence.

**What was tried.** Nothing. Each fails with an error, and has a plain other spelling.

**Test.** The case of S-89, which is expected to fail.
