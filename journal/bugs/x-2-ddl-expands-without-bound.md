# X-2, L-10: A short transaction of DDL takes the cluster down, again at every restart

**Who found it.** The directed review of `d69194e`.

**How it showed.** 140 `ALTER`s of a table with a default of 8 MB killed all three log nodes. 1,500 `TRUNCATE`s of a table of
1,024 tablets killed both delta nodes. The entries were committed, so every restart met them again.

**Cause.** Only rows were counted. Each `ALTER` becomes an edit with the whole schema, and each `TRUNCATE` makes every tablet
anew. Pages of the feed, replies to watchers and the delta's queue were all sized without the edits.

**Fix.** [`bounds.rs`](../../crates/log/src/bounds.rs) bounds one edit, one commit's edits, the catalog, and the edits since
the last checkpoint. A commit says whether it is bounded, so old entries are decided as before. Only growth is refused. Pages,
replies and the queue count edits, a retired tablet counts in the delta, and `TRUNCATE` empties a table once however often it
is named.

**Tests.** `state_machine::bounds_tests`, and `entry_cost::absurd_keys_names_and_defaults_are_refused_and_large_ones_fold`.

**Cost.** New refusals, which [docs/sql.md](../../docs/sql.md#limits) lists. Commits and the log's snapshot have new fields. An
entry of a gigabyte that an older build has already committed is still sent whole, and still needs that memory.
