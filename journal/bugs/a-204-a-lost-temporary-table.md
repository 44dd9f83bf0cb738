# A-204: A commit to a lost temporary table gets 42P01

**How it showed.** In seed 9108 of [the audit](../audit-rounds.md), the query nodes heard nothing from the log for eleven seconds. One write to a temporary table then failed with `42P01`,
which a client takes for bad SQL (P47). Nothing was written.

**Cause.** The log drops a silent node's temporary tables. `write_set.rs` called a write to a dropped table retryable only if another table had taken its full name.

**Fix.** A write to a temporary table that has gone gets `40001` too.

**Test.** The case, which pauses the node between the write and the commit.
