# A-373: A row that only the new primary has is missed

**Found by** an independent test of PostgreSQL and MySQL sources, by a model.

**How it showed.** A row was written on a replica of MariaDB, which later took over. It never reached the mirror.

**Cause.** Its GTID had the number of one that the source had.

**Fix.** The source [compares its rows](../comparing-a-mirror.md) with those of a server that has restarted or been replaced.

**Test.** The cases of A-373 in `tests/bugs`.

**Cost.** That of the comparison.
