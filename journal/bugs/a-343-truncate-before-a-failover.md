# A-343: After a `TRUNCATE` and a failover, only each second's first row is taken

**Found by** an independent test of the fixes of MySQL and Kafka sources, by a model.

**How it showed.** The mirror had 2 rows of 18. `1cfe6aed` does not have it.

**Cause.** A reset of positions was looked for only against the partition's own mark, and it had none.

**Fix.** It is looked for against the marks of `TRUNCATE`s too.

**Test.** The cases of A-343 in `tests/bugs`.

**Cost.** One more comparison for each record of a topic that has had a `TRUNCATE`.
