# O-62: Joins, and some windows and functions, fail instead of spilling

It is open, and is what remains of [O-31](o-31-wide-rows-do-not-spill.md). Each query gets `53200`, and none is wrong.

| what must fit in memory | why | what a fix needs |
|---|---|---|
| One side of a join on an inequality | DataFusion's way to spill [repeats or loses rows](s-4-range-join-spills.md). | A join of our own. |
| The texts of a window partition that a call computes with | The operator keeps the buffers of all the string views that it has seen. | Calls that are planned again for plain strings. |
| One batch of results of `\|\|` | It reserves nothing, so the query's account has failed before it learns the rows' width, and cannot start again. | A way to start again with a new account. |
| A small table that is joined inside a scan | Its layout is built whole. | A way to start again with a hash join. |
| A distinct aggregate that is not rewritten as groups | Its set is one state. | A rewrite that takes any other aggregates beside it. |

None of these fixes has been tried. [Hash joins now spill](../joins-that-spill.md), and `lag` and `lead` keep only the rows within their reach.

**Tests.** The cases. `memory_that_nothing_reserves_fails_its_query_and_not_the_node` uses the last query to fill an account, and needs another once that is fixed.
