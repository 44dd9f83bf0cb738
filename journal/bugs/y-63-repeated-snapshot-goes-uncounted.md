# Y-63: Some repeated snapshots leave deleted rows with no warning

**Found by** a model, by reading, while it fixed [A-427](a-427-false-alarm-after-a-snapshot.md).

**How it showed.** Debezium began anew on MariaDB after it had sent changes. A row that was deleted meanwhile stayed, with no `error`.

**Cause.** The [count of Y-53](y-53-what-a-topic-cannot-show.md) was made only for a snapshot that plainly had no position before it, and never in a shared topic.

**Fix.** It is also made if a snapshot is the table's first record with a new `__debezium.context.runId`, and in a topic that the tables of one connector and database share.

**Cost.** A filtered blocking snapshot gets the warning too, if the table has had no change since Debezium's last start. A whole one ends it.

**Tests.** The cases of Y-63 in `tests/bugs`.
