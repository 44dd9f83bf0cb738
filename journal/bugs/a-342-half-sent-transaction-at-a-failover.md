# A-342: The rest of a half-sent transaction is dropped after a failover

**Found by** an independent test of the fixes of MySQL and Kafka sources, by a model.

**How it showed.** Only 30 of 20,000 updates arrived. `1cfe6aed` does not have it.

**Cause.** The rest had a lower position on the replica, but the same GTID and time, so it passed for a repeat.

**Fix.** One GTID in two files shows another server. If the files have one number, nothing does. So a change is dropped only if its GTID, too, is earlier than that of its key's last change.

**Test.** The cases of A-342 in `tests/bugs`.

**Cost.** When Connect repeats a transaction that changed a key twice, and was the last to change it, the first of those values is shown again until the second arrives.
