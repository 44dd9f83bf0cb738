# A-341: A snapshot of some rows in a compacted topic empties the table

**Found by** an independent test of the fixes of MySQL and Kafka sources, by a model.

**How it showed.** A new copy had 3 rows of 10. `1cfe6aed` does not have it.

**Cause.** Compaction had removed the first snapshot's last record, so the second passed for a new try at an unfinished one.

**Fix.** That conclusion is drawn only if no record has been missed: the offsets have had no hole, and nothing is skipped. A first version went by the topic's
`cleanup.policy`, and so kept the rows that were deleted between two tries even when the source had read everything.

**Test.** The cases of A-341 in `tests/bugs`.

**Cost.** After a real hole those rows stay, and `error` says so. That is [Y-53](y-53-what-a-topic-cannot-show.md).
