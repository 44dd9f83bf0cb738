# O-45: Long statements that come at once wait for each other

**How it showed.** By reading, about 85 statements of 65,000 parameters could wait until `postgres.memory_timeout`. A test with smaller budgets then showed it.

**Cause.** Each session held its unnamed statement while it waited for its portal, in the same budget and the same queue. Those that waited for room for a statement
also held the budget for messages, which the others needed for their `Bind`.

**Fix.** Parsing, describing and running each have a queue. Statements take no more once they hold half of a role's share, and descriptions a quarter, so the later steps have room.

**Test.** `long_statements_that_come_at_once_do_not_wait_for_each_other`.

**Cost.** Half as many long unnamed statements are held at once. A single `Bind` of more than half a share can still wait for the statements of others until the timeout, and get `53000`. That has since [been run](../loose-ends.md).
