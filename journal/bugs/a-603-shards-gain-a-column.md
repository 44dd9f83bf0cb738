# A-603: A column that shards gain in turn raises a false alarm

**How it showed.** An independent test of the fixes of Kafka sources, by a model, had a shard send its first row in between. No release had it.

**Cause.** The fix of A-429 takes a newcomer to have dropped what its siblings have.

**Fix.** That is assumed only of columns that the topic has always had.

**Test.** Its cases in `tests/bugs/kafka/topic_mends.py`.

**Cost.** The return of a later column is missed if only a new partition shows it.
