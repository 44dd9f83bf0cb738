# O-62: Joins, and some windows and functions, fail instead of spilling

It is open, and is what remains of [O-31](o-31-wide-rows-do-not-spill.md). Each query gets `53200`, and none is wrong.

| what must fit in memory | why | what a fix needs |
|---|---|---|
| The texts of a window partition that a call computes with | The operator keeps the buffers of all the string views that it has seen. | Calls that are planned again for plain strings. |
| One batch of results of `\|\|` | It reserves nothing, so the query's account has failed before it learns the rows' width, and cannot start again. | A way to start again with a new account. |

None of these fixes has been tried.

[Joins now spill](../joins-that-spill.md), on equalities and on other conditions.

**Tests.** The cases. `memory_that_nothing_reserves_fails_its_query_and_not_the_node` uses the last query to fill an account, and needs another once that is fixed.

`lag`, `lead` and frames that only grow no longer hold a partition's texts, since they are [computed by columns](../everyday-queries.md).
