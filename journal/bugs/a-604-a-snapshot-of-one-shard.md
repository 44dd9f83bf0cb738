# A-604: A snapshot of one shard raises a false alarm

**How it showed.** An independent test of the fixes of Kafka sources, by a model, asked for one after a restart of Debezium. No release had it.

**Cause.** The fix of Y-63 compares that table's rows with the whole mirror.

**Fix.** A new run of Debezium begins no count in a shared topic.

**Test.** Its cases in `tests/bugs/kafka/topic_mends.py`.

**Cost.** There, Y-63 is noticed only if the snapshot plainly has no position before it.
