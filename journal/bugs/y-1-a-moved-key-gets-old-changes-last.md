# Y-1: A key that moved to another partition got its old changes last

Found by an independent test of connectors, by a model. After new partitions or a wider key, a copy brought back old values and deleted rows.

**Cause.** Partitions were read in no order.

**Fix.** They are [merged by the database's positions](../ordering-kafka.md), and a late change of a recent key is dropped.

**Test.** The cases of Y-1 in `tests/bugs`.

**Cost.** One more round trip to Kafka for each record of a topic with several partitions, and up to 64 kB of memory for each partition.
