# N-16: `ARRAY(…)`, `string_agg` and `json_agg` lose the order of their query

**Who found it.** The directed review of `d69194e`.

**How it showed.** An array of a `DISTINCT ON` query, of an `unnest` of sorted rows, of a recursion or of a long series was in no order.

**The cause.** DataFusion removed a sort whose order no operator required, and dealt rows out to several partitions below an aggregate.

**The fix.** The rule that adds exchanges ([S-2](s-2-limits-move.md)) knows whether the order of an operator's rows can be seen: below a limit, a
window, or an aggregate that collects without an `ORDER BY`. There it keeps a sort, and leaves rows in their one partition.

**The test.** `orderings.slt`.

**The cost.** Such an aggregate, and what it reads, run on one thread.
