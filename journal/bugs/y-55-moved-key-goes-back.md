# Y-55: A moved key goes back, or loses a change, when very many are sent again

**Found by** a model, in a review of the limits in the manual. The lost change was found while the first part was being fixed.

**How it showed.** Connect crashes, keys move to other partitions, and more keys are sent again than the source remembers. A row then went back for a while.
Worse, a change that the crash had lost was dropped for good if it came again behind later ones.

**Cause.** For a key that was not recent, the mark of the record's own partition decided. That is right only while keys stay put.

**Fix.** Marks decide only if all the partitions' agree. Otherwise `kafka/lookups.rs` finds the key's latest change in the topic itself, together with those of the next 100,000 records.

| option | verdict |
|---|---|
| A stored version for every key | Every write becomes a read, and deleted keys stay for ever. |
| Remember more keys | It only moves the limit. |
| **Read the topic backwards** | It costs nothing until old changes come for keys that have been forgotten. |

A first version still trusted the keys that are read back after a restart. An independent test saw rows go back, since those records may be repeats themselves. They no longer prove a change to be new.

**Cost.** If a partition is idle or new during such a repeat, the repeated stretch is read again for each 100,000 records, and the source's other tables wait. Those keys take up to 9 MB until the table's next new change.
Where Kafka has already deleted records of that stretch, the partition's own mark still decides.

**Tests.** The cases of Y-55 in `tests/bugs`.

A later test found two holes in this fix: [A-722](a-722-marks-of-several-runs.md) and [A-723](a-723-lost-changes-in-a-compacted-topic.md).
