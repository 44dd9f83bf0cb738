# N-4: `WHERE random() < 0.1` moves below groups, windows and joins

**Who found it.** The directed review of `d69194e`.

**How it showed.** A sample of groups was a sample of their rows, so counts were too low and most keys came back. A volatile condition on a join's key
was tested on both sides.

**The cause.** `push_down_filter` minds volatile expressions only at projections and scans.

**The fix.** The rule is never given a volatile condition, whether of a filter or of a join, nor any condition above a group with a volatile key. A
volatile equality does not become a join's key, and joins are not reordered if one has a volatile condition.

**The test.** `filters.slt`.

**The cost.** A sample of a join is taken after the join, even if its condition names only one table.
