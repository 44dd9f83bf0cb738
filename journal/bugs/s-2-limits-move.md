# S-2, Q-2, Q-3, N-9, K-10: Limits move, shrink or vanish

**Who found it.** The directed review of `d69194e`.

**How it showed.** The second page of a sorted list was empty. `sum(v) OVER ()` beside a `LIMIT` added up only the page. A `LIMIT` above a window was
lost, or left two moving windows too few rows. `DISTINCT … LIMIT` above a window failed with `XX000`.

**The cause.** DataFusion's `EnsureRequirements` carries a limit down the plan together with an ordering, without its offset and through any operator.
`LimitPushPastWindows` takes the greatest of two look-aheads, and not their sum. `LimitedDistinctAggregation` gives an aggregate a limit that it
cannot run.

**The fix.** No physical rule of DataFusion's that moves a limit or a sort runs any more.
[`requirements.rs`](../../crates/query/src/planner/workarounds/requirements.rs) adds exchanges and sorts in one pass, and moves nothing. A sort with a
limit is still a top-k in each partition, and a limit still stops its scan early. In every build, a finished plan must have the limits that it began
with, of the same sizes and below the same number of filters, joins, groups and windows, or the query fails. The rules that may run are listed with
the reasons for trusting them, and a unit test fails when an upgrade brings another.

**The test.** `limits.slt`. `the_check_of_limits_catches_the_rule_that_shrinks_and_loses_them` runs the check on DataFusion's own rule.

**The cost.** A `LIMIT` above a window no longer shortens the sort below the window, and `SELECT DISTINCT … LIMIT` reads all its input. Rows that are
hashed by some of an operator's keys, or by the same keys in another order, are hashed again. So are the sides of a union.

**Not chosen.** Hiding the limits from DataFusion's rule would have left its false orderings ([S-3](s-3-false-orderings.md)), for which there were
five repairs already. Those five are gone.
