# A-346: A column that is sent in place of another gets its values

**Found by** an independent test of the fixes of MySQL and Kafka sources, by a model.

**How it showed.** After a change of `column.exclude.list`, older rows had the other column's values. `1cfe6aed` does not have it.

**Cause.** A new name amid old ones is taken for the proof of a rename.

**Fix.** Debezium's list of columns changes only when its task starts, and the header `__debezium.context.runId` is new at each start. So the values are copied only
if the record before has the same one. Otherwise older rows get nulls, and `error` says so.

Never copying would be simpler, but then an update after the rename of any column with large values would stop the source.

**Cost.** That does happen if Connect restarts between the two records, if Kafka has removed the first, or if Debezium sends no such header. Since [A-425](a-420-gaps-in-kafka-warnings.md), the source goes on with its warning.
A publication's own list of columns can change with no restart, which is [Y-56](y-53-what-a-topic-cannot-show.md).

**Test.** The cases of A-346 in `tests/bugs`.
