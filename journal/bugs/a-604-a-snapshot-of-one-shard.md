# A-604: A snapshot of one shard raises a false alarm (open)

**How it showed.** An independent test of the fixes of Kafka sources, by a model, asked for one after a restart of Debezium. No release had it.

**Cause.** By reading, the fix of Y-63 compares that table's rows with the whole mirror.

**Fix.** None has been tried. Y-63 was silent and wrong, so its fix stays.

**Test.** Its cases in `tests/bugs/topic_mends.py`.

**Cost.** None yet.
