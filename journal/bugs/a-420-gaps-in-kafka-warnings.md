# A-420 to A-429: gaps and false alarms in a Kafka source's warnings

Found by an independent test of the fixes of A-345, A-346, I-1, Y-52 and Y-53, by a model. The cases are in `tests/bugs/topic_alarms.py`, except that of A-428, which starts `1cfe6aed`.

| id | how it showed | cause | fix |
|---|---|---|---|
| A-420 | A rename beside a drop left nulls in silence. | A column amid others with a default of its own was noted as a proved rename is. | It is noted as one that was left out. |
| A-426 | A false alarm under `REPLICA IDENTITY USING INDEX`. | Debezium makes up the other columns of an old row. | An old value counts only if the new row has it too. |
| A-428 | No warning in the first record after the upgrade. | It needed an earlier record's columns. | A new default needs none. |

**Still open,** for lack of time. Only A-427 was tried, and the causes are from reading.

| id | how it shows | cause |
|---|---|---|
| A-421 | A column that takes a dropped one's name shows that one's values. | The order of known names is not compared. |
| A-422 | A second rename ends the warning. | A column inherits no doubt. |
| A-423 | A rename beside a drop of another type leaves nulls in silence. | Only the first vanished column is considered. |
| A-424 | The rename of a column that once returned is missed. | `is_gone` is never cleared. |
| A-425 | A restart of Debezium before a rename stops the source at a large value. | It is the cost of [A-346](a-346-column-sent-in-place-of-another.md). |
| A-427 | A false alarm after a blocking snapshot. | Deletes from just before its reading come after it. Telling them by position failed, in 2 runs of 3. A later snapshot is now counted anew, which has no test. |
| A-429 | A topic that tables share has no warning of a column that returns. | Columns are followed for one table only. |
