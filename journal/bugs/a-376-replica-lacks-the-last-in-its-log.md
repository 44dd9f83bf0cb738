# A-376: A failover stops the source if the replica's log lacks its last transaction

**Found by** an independent test of PostgreSQL and MySQL sources, by a model.

**How it showed.** The replica had every transaction, but had purged the last, or logged more of its columns. `1cfe6aed` does not have it.

**Cause.** That transaction was the only proof that the server was related.

**Fix.** MySQL's GTIDs show it. A MariaDB must have replicated, and have a log that begins at the source's position, or has its last GTID at the same second. The [comparison](../comparing-a-mirror.md) then proves the rows.

**Test.** The cases of A-376 in `tests/bugs`.

**Cost.** None.
