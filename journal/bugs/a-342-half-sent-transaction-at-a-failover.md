# A-342: The rest of a half-sent transaction is dropped after a failover

**Found by** an independent test of the fixes of MySQL and Kafka sources, by a model.

**How it showed.** Only 30 of 20,000 updates arrived. `1cfe6aed` does not have it.

**Cause.** The rest had a lower position on the replica, but the same GTID and time, so it passed for a repeat.

**Fix.** One GTID in two files shows another server.

**Test.** The cases of A-342 in `tests/bugs/cases.txt`.

**Cost.** By reading, it does not cover a replica whose file has the same number, nor earlier transactions that one partition lost in the crash.
