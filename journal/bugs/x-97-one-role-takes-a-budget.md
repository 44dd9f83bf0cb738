# X-97 to X-100: A role with no privilege took a node's budgets from all others

**How it showed.** An independent review used `SELECT currval(NULL) FROM generate_series(…)`, which counts as a write and needs no privilege.

- **X-97.** Thirty portals with such results, which nobody read, filled `txn.working_bytes`. Every write on the node then got `53000`.
- **X-98.** An endless one kept its room in `engine.parse_bytes`, and a longer statement waited at the head of the only queue. Every statement of over 300 tokens waited behind it, and failed.
- **X-99.** With 1,600 calls in its list, it took a node past `--memory`.
- **X-100.** Idle cursors over joins filled `engine.memory_bytes`, and other roles' joins and aggregates got `53000`.

**Cause.** Only the budgets of sessions had shares for roles. The results of calls on sequences were reserved only once they were complete.

**Fix.** Any `ByteBudget` can be divided into `RoleShares`. A role other than `silt` gets seven eighths of what the others have left of the memory for parsing, the working memory and the disk of transactions.
Each role has its own queue for parsing. Of the memory for queries it gets three quarters, and small queries [a little more](x-112-small-queries-of-a-busy-role.md). Calls on sequences reserve their results as they go.

**Tests.** The cases of those ids, `a_role_leaves_an_eighth_of_what_it_finds` and `one_role_leaves_room_for_the_large_and_the_small_queries_of_others`.

**Cost.** For such a role, the longest statement and the largest transaction are an eighth smaller, and its large queries together have three quarters of their budget, where they had seven eighths.
One query may still have half. A share goes by the current role, so a login that may become several roles has several. What is left to the others can be too little for a large join or transaction.
