# A-760: A Kafka mirror that `1cfe6aed` made stays wrong with no `error`

**Found by** an independent test of the upgrade, by a model.

**How it showed.** After the upgrade, Debezium repeated its snapshot without ten deleted rows, and the source said nothing. And a snapshot of one row ended the warning about a column. A new mirror warned of both.

**Cause.** What that release had not noted was taken for a fact, as in [A-393](a-393-kafka-mirrors-across-the-upgrade.md). The last four rows were found by a model, by reading the other defaults.

| it lacked | so | fix |
|---|---|---|
| `has_all_rows` | No rows were counted, as if the table had had some before its source. | Only a table that is known to have had some goes uncounted. |
| The last snapshot, and the run of Debezium's task | A snapshot as the next record did not look like a new beginning. | Both are read from the last records. |
| The columns of the last record | A drop in the next record was missed, and so was the return. | Likewise. If Kafka has no record left, every column that has values counts as seen. |
| The columns that were gone | Their return was missed. | They are those that have values, and that the last record lacks. |
| The tables that share the topic | A `TRUNCATE` of one emptied the mirror. | They are read from the last records. |

`has_all_rows` stays false, since nothing proves it, and it allows copies that remove rows. So a restarted first snapshot leads to an `error`, and a new type to a stop that asks for `RECOPY TABLE`.
Its other two uses only leave out checks during a copy that the upgrade interrupts.

**Cost.** Once, 200 records of each partition are read, and the table is searched for each column that they lack. An upgraded table that did have rows before its source is counted too, so after such a snapshot its `error` tells of rows that may be meant to stay.

**What remains.** Older records are not judged again, since that could raise an alarm that the upgrade alone has caused. So what had gone wrong before it, such as a generated column, is not told of, and the changelog says so.
A table of a shared topic is known only if it is among the last records, up to 50,000, or has a later one. [A-860](a-860-a-truncate-among-unknown-tables.md) has what a `TRUNCATE` does until then.

**Tests.** `tests/bugs/kafka/upgraded_warnings.py`, from a cluster and a broker that `1cfe6aed` left.
