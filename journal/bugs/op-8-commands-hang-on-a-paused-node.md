# OP-8: `silt backup`, `check` and `sql` hang if the first query node is paused

**How it showed.** An independent test, by a model, paused one of two query nodes, and a backup said nothing for 90 seconds.

**Cause.** The kernel accepts a paused process's connections, and only that step had a timeout.

**Fix.** After two seconds the next node is tried beside it, and the first to log in is used. A login has a minute in all.

**Cost.** None. A statement of `silt sql` or `silt load` whose node is paused after the login still waits for that node.

**Test.** `slow_transfers.commands_pass_over_a_query_node_that_is_paused`.
