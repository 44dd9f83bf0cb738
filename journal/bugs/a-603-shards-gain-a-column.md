# A-603: A column that shards gain in turn raises a false alarm (open)

**How it showed.** An independent test of the fixes of Kafka sources, by a model, had a shard send its first row in between. No release had it.

**Cause.** By reading, the fix of A-429 takes a newcomer to have dropped what its siblings have.

**Fix.** None has been tried. A-429 was silent and wrong, so its fix stays.

**Test.** Its cases in `tests/bugs/topic_mends.py`.

**Cost.** None yet.
