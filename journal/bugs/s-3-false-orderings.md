# S-3, S-7, N-7, N-8: Rows are taken to be in an order that they are not in

**Who found it.** The directed review of `d69194e`.

**How it showed.** `ORDER BY` did nothing above a labelled `UNION ALL`, a moving `count`, a cast of sorted timestamps to `TIME`, or a `CUBE` of two
equal keys. Windows and groups above those were split.

**The cause.** DataFusion infers orderings, constants and equalities for every operator, and leaves out or shortens a sort on their word. Its sorts,
windows and aggregates read them too. A merge claims the orderings of its partitions, a moving count is held never to fall, and every cast between
times is held to keep order.

**The fix.** [`requirements.rs`](../../crates/query/src/planner/workarounds/requirements.rs) leaves a sort out only if another sort or a series has
made that very order, and only filters, limits, windows and projections of the keys lie between. It never shortens one. A `KnownOrderExec` stands
below each window, and below each sort or aggregate that could see an inferred order or a constant key. It claims the order that was made, or none.
With debug assertions it checks that claim on the rows as they pass, on workers too. An aggregate with `ORDER BY` is still told of its input's order,
so a cast to `TIME` is now Silt's own function. Each key of a grouping set is hidden under its own position.

**The test.** `orderings.slt`, and `a_false_order_fails_the_query` for the check.

**The cost.** Some queries sort twice, such as one that is ordered by its `row_number()`. An aggregate over sorted rows now hashes them. The computed
columns of a sorted subquery are worked out on one thread. A plan for a worker may hold one more kind of operator, in protocol version 12.
