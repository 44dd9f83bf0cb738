# Y-51: CREATE SOURCE fails on a topic that has just been made

**Found by** a run of `source_kafka.offsets_outlast_a_paused_node_and_a_lost_broker`.

**How it showed.** `CREATE SOURCE` failed with `NotLeaderOrFollower`.

**Cause.** A running source tries again after Kafka's errors, but the statement asked once.

**Fix.** It reads all that it needs from Kafka before it changes anything, and tries that again for 15 s, or 2 s if a topic is unknown. A failure to get in is reported at once.

**Test.** The case of Y-51 in `tests/bugs`.

**Cost.** A misspelled topic is refused after 2 s, and a missing right after 15 s.
