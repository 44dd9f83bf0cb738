# N-12: Expressions are matched by their printed names

**Who found it.** The directed review of `d69194e`.

**How it showed.** Two calls of `unnest` in one select list returned the same array. A filter on an hour moved below a window that was partitioned by
its day.

**The cause.** DataFusion matches both by name, and a name leaves out casts, parentheses and subqueries.

**The fix.** An argument of `unnest` that may have any of those is named by a hash of its syntax. A condition passes a window only if each of its
columns is itself a key of `PARTITION BY`.

**The test.** `lookalikes.slt` and `filters.slt`.

**The cost.** A `GROUP BY` that repeats such an `unnest` must spell it as the select list does.
