# Q-20: The `ORDER BY` after a query in parentheses was not that query's

**How it showed.** An independent review of [Q-4](q-4-names-in-order-by.md) found that `(SELECT id AS z FROM q) ORDER BY -z` still sorted by `id`, and that
`(SELECT … LIMIT 2) ORDER BY id` cut before it sorted. Some valid names failed: `SELECT DISTINCT z + 1 AS z … ORDER BY z + 1`, `(t).x`, `t.true` and `t.current_role[1]`.

**Cause.** In PostgreSQL those parentheses mean nothing, and here they made a subquery. The others were forms that Q-4 and [N-2](n-2-keyword-after-a-dot.md) had not covered.

**Fix.** The parentheses are dropped. Under `DISTINCT`, a key that repeats an item means that item. `(t).x` is the table's column, and five more words are quoted after a dot.

**Test.** `grammar.slt`.

**Cost.** A stored view that relied on the wrong meaning now has PostgreSQL's.
