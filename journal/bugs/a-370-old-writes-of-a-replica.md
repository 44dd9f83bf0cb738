# A-370: A replica's own old writes undo newer rows

**Found by** an independent test of PostgreSQL and MySQL sources, by a model.

**How it showed.** A row had been inserted and deleted on a replica, and later inserted on its primary. After a failover the mirror lost it, with no error.

**Cause.** The new server sends every transaction that the source lacks, however old.

**Fix.** The source [compares its rows](../comparing-a-mirror.md) with those of a server that has restarted or been replaced.

**Test.** The cases of A-370 in `tests/bugs`.

**Cost.** That of the comparison.
