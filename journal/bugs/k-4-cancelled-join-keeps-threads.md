# K-4: A cancelled join keeps the node's threads

**Who found it.** The directed review of `d69194e`.

**How it showed.** `t a JOIN t b ON md5(a.s || b.s) < '00000001'` timed out, but its threads went on for hours, and later queries waited for them.

**Cause.** DataFusion's joins return only once they have a batch, and a query can be stopped or demoted only when it yields. A hash join with few
distinct keys has the same loop.

**Fix.** The join's condition interrupts it with an error once it has run for a millisecond. The operator above takes that error back, yields, and polls
the join again, which repeats the step that it was about to take. Semi, anti and mark joins without a condition are given `true`. So a live query also shares its
threads. Shorter probe batches would have bounded only nested-loop joins, and a flag for cancels would not have let a live query yield.

**Tests.** `hangs::a_join_that_finds_no_rows_stops_on_every_node_when_it_is_cancelled`. This relies on a join recording nothing about some pairs before it has
evaluated its condition for them, so a test in `join/src/condition.rs` interrupts each kind of join at every step, and compares its rows.

**Cost.** A step is repeated at most once a millisecond. `EXPLAIN` shows `filter=true` for those joins that had none.
