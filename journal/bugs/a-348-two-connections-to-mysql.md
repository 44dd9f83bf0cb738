# A-348: A MySQL user with two connections no longer goes on

**Found by** an independent test of the fixes of MySQL and Kafka sources, by a model.

**How it showed.** Every try got error 1226. `1cfe6aed` does not have it.

**Cause.** Each probe of the log took a connection beside a copy's two, and the server counts a closed one until it notices.

**Fix.** A probe takes the place of the idle connection. A refused login is tried again for two seconds, and a copy makes do with the readers that it gets.

**Test.** The cases of A-348 in `tests/bugs`.

**Cost.** One more login for a copy of a busy server.
