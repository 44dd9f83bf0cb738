# D-1, W-10: One write kills both replicas, again at every restart

**Who found it.** The directed review of `d69194e`.

**How it showed.** Delta nodes of 1 GiB passed their limit while applying mostly null rows, ordinary rows in 64 tablets,
repeated partial updates of large rows, or a `DELETE` after a column with a large default had been added.

**Cause.** An open chunk could not spill, and nothing spilled while a write held its tablet's lock. Admission priced a write by
its size in the log, and each key at 40 bytes.

**Fix.** Where a chunk ends must be the same on every replica, so it cannot be sealed early. It is now a few runs of rows, each of
which can spill, and a tablet that grows spills its own when the node is over its limit. That covers old entries too. A new entry
does not compact a chunk that lacks a column. Writers tell the leader what their keys, nulls and partial updates will take
([`growth.rs`](../../crates/txn/src/commit/growth.rs)), and partial updates are held to `txn.max_row_bytes`.

Merging a transaction's changes to one key before the commit was considered. It is not exact for a table with a version column,
where the first change may be ignored and the second not, so they are priced instead.

**Tests.** The first three of `entry_cost`, and in `tablet::tests` the grouping test and
`only_an_old_entry_copies_a_backfill_into_rows_and_it_spills_as_it_goes`.

**Cost.** Open chunks share `delta.chunk_memory_bytes` with sealed ones, so those spill sooner, and a chunk of several runs is
joined for each read. Each batch is scanned twice more on its query node. A transaction whose partial updates would copy more than
the delta's budget gets `54000`. One with over a thousand repeated keys conflicts with other writers of them, and is [priced again](f-22-repeated-upserts-are-all-read-again.md).
