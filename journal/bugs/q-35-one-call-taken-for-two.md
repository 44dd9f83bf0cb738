# Q-35: One call was taken for two

**How it showed.** An independent review of [N-21](n-21-calls-that-print-alike.md) found that `rank() OVER (ORDER BY x), rank() OVER (ORDER BY (x))` had come to fail, and so had
`SELECT DISTINCT count(DISTINCT (x)) … ORDER BY count(DISTINCT x)`. A call that was given a number also took its `CHAR(n)` for a text, which was a wrong answer.

**Cause.** Idle parentheses made another call. DataFusion moves a window function that is there twice to a projection. The number hid the argument's declared type.

**Fix.** Calls are compared without their parentheses. Expressions are not shared in a plan that repeats a window function, which also mends `sum(x) OVER (), sum(x::bigint) OVER ()`.
A number keeps the type.

**Test.** `two_spellings.slt`.

**Cost.** Such a plan may compute an expression twice.
