# N-5: Rewrites copied a volatile expression, or shared one among rows

**Who found it.** The directed review of `d69194e`.

**How it showed.** `coalesce(CASE WHEN random() < 0.5 THEN k END, g)` gave nulls. The columns of a function `WITH ORDINALITY` did not belong together. A correlated
`ORDER BY random() LIMIT 1` picked one row for all the outer rows with one key. An independent review found the same in `<> ANY (ARRAY[…])`, before `IN (SELECT …)`,
in `greatest` of intervals and in a `FILTER`, and that two of `sum(random())` were one.

**Cause.** Each rewrite copied its operand. A subquery was computed once for each distinct outer value.

**Fix.** `workarounds/draws.rs` draws the value in a projection below its node, or calls a function that computes each operand once. A function in `FROM` takes a volatile
argument from a subquery of one row. A volatile correlated subquery is unnested by Silt, over outer rows that are numbered, so that none share a draw.
[A `CASE` and a window's keys](s-20-values-computed-too-soon.md), and [a `WITH` query](s-6-with-query-run-twice.md), have fixes of their own.

**Test.** `draws.slt`.

**Cost.** The outer rows of such a subquery are kept in memory. After a volatile argument, `coalesce` computes the next even if it is not needed, and so may fail.
So may an aggregate whose volatile `FILTER` guards its argument. `docs/sql.md` lists the rare places where `random()` is refused.
