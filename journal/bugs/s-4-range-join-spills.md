# S-4: A join on an inequality that is short of memory repeats or loses its unmatched rows

**Who found it.** The directed review of `d69194e`.

**How it showed.** With a side of 200 MB on a node of 2 GiB, a left join on `BETWEEN` returned 800,000 rows, and not 100,000.

**The cause.** When it is refused memory, DataFusion's nested-loop join starts again in a mode that spills. Each partition then keeps its own record
of matches, and returns the rows that it did not match itself.

**The fix.** `JoinOutputExec` runs such a join without a disk, so it fails with `53200`, as `docs/sql.md` always said. Another stands above each of
its inputs and gives the disk back, so that sorts and aggregates below still spill.

**The test.** `a_nested_loop_join_that_is_short_of_memory_fails_and_repeats_no_row`.

**The cost.** Such a join fails if its smaller side does not fit in memory. An inner one used to spill, and could be right.

**Why an inner join may not spill either.** To spill, DataFusion executes the join's left input a second time. An exchange, or a stage on another node, cannot
be read twice, so the join could lose rows. Such joins now fail as hash joins do.

**Since then** such joins [spill in a way of our own](../joins-that-spill.md), and the test is `a_nested_loop_join_that_spills_repeats_and_loses_no_row`.
