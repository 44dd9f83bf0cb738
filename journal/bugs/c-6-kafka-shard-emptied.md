# C-6: A Kafka shard's `RECOPY` empties it in view of queries

**Found by** a reading of the documents by a model, and then reproduced by another.

**How it showed.** The count of an unchanging shard went from 90,000 to 0 and back, with no error.

**Cause.** Its rows were deleted in pieces, and the topic was then read into the table itself.

**Fix.** The topic is read in under the shard's alias. See [Replacing a shard](../replacing-a-shard.md).

**Test.** `a_kafka_shards_rows_are_served_during_a_new_copy`.

**Cost.** Its rows are written twice, however few they are, and the table's rollups are built again.
