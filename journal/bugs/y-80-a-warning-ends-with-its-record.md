# Y-80: A column's warning ends early once Kafka has deleted the record that raised it

**Found by** a model, by reading the fix of [Y-61](y-61-partial-snapshot-ends-a-warning.md).

**How it showed.** A column was in doubt, and the topic's records were deleted. After a snapshot of one row, `error` was clear, and the other row was still wrong.

**Cause.** Unless Kafka had every record since the doubt, each counted as a row.

**Fix.** The keys of the records that remain are counted.

**Cost.** Snapshots of parts of a table add up only while Kafka keeps them.

**Tests.** The case of Y-80 in `tests/bugs/kafka/topic_lateness.py`.
