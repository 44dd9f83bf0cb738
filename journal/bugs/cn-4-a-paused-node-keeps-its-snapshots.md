# CN-4: A paused node keeps its copy's locks and snapshots

**Who found it.** An independent test, by a model.

**How it showed.** A node was paused amid a copy from PostgreSQL, and another finished it. `ALTER TABLE` still waited after 90 s, and after `DROP SOURCE`. The new case shows the same in MariaDB.

**Cause.** The readers had turned the server's timeouts off, and nothing else ended them. `DROP SOURCE` knew only the first of them.

**Fix.** Every snapshot is [a lease](../leases-in-the-origin.md) of a minute. `DROP SOURCE` ends all of PostgreSQL's readers at once.

**Cost.** A copy from which Silt takes no rows for a minute is interrupted, and goes on later. An idle reader sends an empty query every ten seconds, after a read of the log.

**Test.** `silent_nodes.a_paused_node_does_not_keep_its_copies_locks_or_snapshots`, and `a_copy_that_is_busy_elsewhere_renews_its_snapshot` for the other side.
