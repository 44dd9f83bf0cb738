# Y-81: A late change that MySQL's `TRUNCATE` waited for stops a Kafka source

**Found by** a model, by reading. **It is open.**

**How it showed.** With records that the case writes itself, a change reached its partition after a later `TRUNCATE` had been taken from another. The source stopped with "the database's log has gone back". It was not tried with Debezium.

**Cause.** A statement of MySQL has the time at which it began. So a `TRUNCATE` that waits for a transaction is older than that one's changes, and an early position with a new time is taken for a restore.
By reading, `RESUME` then writes the change.

**What was considered.** GTIDs do not tell, since a restored server uses them again. Connect's clock does, for a change that is sent only once: it was sent before the `TRUNCATE`.
But a worker whose clock is behind would then drop the changes after a true restore in silence. The stop is the safe side, so it stays.

**Tests.** The cases of Y-81 in `tests/bugs/kafka/topic_lateness.py`.
