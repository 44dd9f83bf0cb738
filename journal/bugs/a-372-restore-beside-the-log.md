# A-372: A restore that leaves the log alone is missed

**Found by** an independent test of PostgreSQL and MySQL sources, by a model.

**How it showed.** The data folder was put back, and the binary log was in another. The mirror kept the undone changes.

**Cause.** All the evidence was about the log.

**Fix.** The source [compares its rows](../comparing-a-mirror.md) with those of a server that has restarted or been replaced.

**Test.** The cases of A-372 in `tests/bugs`.

**Cost.** That of the comparison.
