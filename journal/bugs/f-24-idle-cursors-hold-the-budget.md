# F-24: Idle cursors hold the operators' budget for good

**How it showed.** An independent review left 41 cursors over joins idle on nodes of 1 GiB. From then on every join, and a `count(DISTINCT …)`, was refused memory.

**Cause.** The fix of O-7 fails an idle query only on a node whose whole memory is nearly used. The budget for operators, which is a third of that, runs out first.

**Fix.** An idle query that holds over a megabyte of that budget fails in the same way, once others have kept being refused memory that they cannot do without for 5 s.

**Test.** `hangs::idle_cursors_give_up_the_budget_that_another_query_keeps_asking_for`.

**Cost.** Such cursors get `53000`, all at once. Refusals that are over 3 s apart end none of them.
