# A-600 to A-604: gaps and false alarms in the fixes of Y-61, Y-63, A-429 and A-520

Found by an independent test of those fixes, by a model. The cases are in `tests/bugs/topic_mends.py`. A-603 and A-604 came with the fixes.

| id | how it showed | cause | fix | cost |
|---|---|---|---|---|
| A-600 | An incremental snapshot ended a warning, though a busy row kept a wrong large value. | An update that lacked the value counted as mending its row. | It does not, where keys are told apart. | Such a table may need a blocking snapshot. |
| A-601 | A column that returned in a filtered snapshot got no warning. | Only a change could show a return. | A snapshot can too. | A warning while a whole one is read. |
| A-602 | An array became null beside compressed texts. | Far larger values were taken to be out of line. | Each counts as much as the array. | More true nulls stop the source. |
| A-603 | A false alarm when an empty shard got a column after its sibling. | Its first record was taken to show a drop. | Only for columns that the topic has always had. | The return of a later column is missed if only a new partition shows it. |
| A-604 | A snapshot of one shard was said to lack the others' rows. | A new run of Debezium began a count in a shared topic. | It does not. | There, Y-63 is noticed only if the snapshot plainly has no position before it. |
