# A-344: A failover of MariaDB just after a `DROP TABLE` stops the source

**Found by** an independent test of the fixes of MySQL and Kafka sources, by a model.

**How it showed.** The source said that its URL led to another server. `1cfe6aed` does not have it.

**Cause.** The digest of the last transaction differs on the replica, which logs the statement with `IF EXISTS`. Leaving those words out of the digest was tried, and was not enough.

**Still open.**

**Test.** The cases of A-344 in `tests/bugs/cases.txt`.
