# A-420 to A-429: gaps and false alarms in a Kafka source's warnings

Found by an independent test of the fixes of A-345, A-346, I-1, Y-52 and Y-53, by a model. The cases are in `tests/bugs/kafka/topic_alarms.py`, except that of A-428, which starts `1cfe6aed`.

| id | how it showed | cause | fix |
|---|---|---|---|
| A-420 | A rename beside a drop left nulls in silence. | A column amid others with a default of its own was noted as a proved rename is. | It is noted as one that was left out. |
| A-421 | A column that took a dropped one's name showed that one's values. | The order of known names was not compared. | In PostgreSQL, a name that falls behind another is doubted. |
| A-422 | A second rename ended the warning. | A column inherited no doubt. | It does, and so it does if a query finds that the old one still lacks values. A first try lost the doubt at a proved rename, since its commit did not move the position. |
| A-423 | A rename beside a drop of another type left nulls in silence. | Only the first vanished column was considered. | All at that place are, but only the first can prove a rename. |
| A-423 | A change that a rename overtook was null in the new column. | Older rows are filled only once. | Such a change starts the search for nulls again. |
| A-424 | The rename of a column that once returned was missed. | `is_gone` is never cleared. | The columns of the latest changes count too. Clearing it was rejected: two tables of a topic could flip it at each record. |
| A-425 | A restart of Debezium before a rename stopped the source at a large value. | It was the cost of [A-346](a-346-column-sent-in-place-of-another.md). | The row keeps its null and its old column, so `error` stays until a snapshot. Copying was rejected: the value may be another column's. |
| A-426 | A false alarm under `REPLICA IDENTITY USING INDEX`. | Debezium makes up the other columns of an old row. | An old value counts only if the new row has it too. |
| A-428 | No warning in the first record after the upgrade. | It needed an earlier record's columns. | A new default needs none. |

**Cost.** The records do not prove the values in A-421 to A-425, so those rows stay wrong, with an `error`, until a snapshot. An overtaken change could get its value, but whether a rename was proved is not stored.
A column that is added as several last ones are dropped is now told of if any of them had its type.

[A-427](a-427-false-alarm-after-a-snapshot.md), [A-429](a-429-columns-of-a-shared-topic.md) and [the rest of A-421](y-62-name-of-a-dropped-neighbor.md) have their own pages.
