# A-348: A MySQL user with two connections no longer goes on

**Found by** an independent test of the fixes of MySQL and Kafka sources, by a model.

**How it showed.** Every try got error 1226. `1cfe6aed` does not have it.

**Cause.** By reading, the probes of the log open a connection before the server has ended the last.

**Still open.**

**Test.** The cases of A-348 in `tests/bugs/cases.txt`.
