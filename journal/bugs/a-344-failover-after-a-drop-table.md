# A-344: A failover of MariaDB just after a `DROP TABLE` stops the source

**Found by** an independent test of the fixes of MySQL and Kafka sources, by a model.

**How it showed.** The source said that its URL led to another server. `1cfe6aed` does not have it.

**Cause.** The digest of the last transaction differs on the replica, which logs the statement with `IF EXISTS`. In the logs of some 35 statements on both servers, only `DROP TABLE` and `DROP SEQUENCE` differed in their text.

**Fix.** The digest leaves those words out, in the lower case in which it has the text. An earlier try at that had failed, for a reason that was not recorded.

**Test.** The cases of A-344 in `tests/bugs`.

**Cost.** None.
