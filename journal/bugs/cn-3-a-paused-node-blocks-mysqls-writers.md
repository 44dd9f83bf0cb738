# CN-3: A paused node blocks all writers of a MySQL table

**Who found it.** An independent test, by a model.

**How it showed.** A node was paused while its `LOCK TABLES` waited for an open transaction. The lock was then granted. The source moved to another node and followed on, but every write to the table waited: 100 s were seen, and `DROP SOURCE` did not end it.

**Cause.** Only the node's own `UNLOCK TABLES` ended the lock, and its session had told the server to keep an idle connection for a day.

**Fix.** The lock is [a lease](../leases-in-the-origin.md). The connection sets `wait_timeout` to two seconds for as long as it holds it. If that runs out, `UNLOCK TABLES` fails, so a snapshot that was begun without the lock is never used.

**Cost.** A node that stalls for two seconds under the lock begins its copy again. The readers' snapshots are now begun side by side, so that the lock is held for two round trips to them, and not eight.

**Test.** `silent_nodes.a_paused_node_does_not_keep_the_writers_of_mysql_out`.
