# A-204: A commit to a lost temporary table gets 42P01

**How it showed.** In seed 9108 of [the audit](../audit-rounds.md), the query nodes heard nothing from the log for eleven seconds. One write to a temporary table then failed with `42P01`,
which a client takes for bad SQL (P47). Nothing was written.

**Cause,** by reading. The log drops a silent node's temporary tables. `write_set.rs` calls a write to a dropped table retryable only if another table has taken its full name.

**Test.** The case, which pauses the node between the write and the commit.
