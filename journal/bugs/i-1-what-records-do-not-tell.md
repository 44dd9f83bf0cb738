# I-1, A-258, A-261 and C-2: what Debezium's records do not tell

Found by a review of sources and by independent tests of a real Debezium, all by models. Older rows got another value for a new column than
PostgreSQL gave them, a generated column became null, and intervals were rough.

**Cause.** Debezium sends nothing for DDL. A record's schema has the column's default as it is when the record is made.

**Fixed,** since the records show it:

- A required column with no default leaves nulls that the database cannot have. `error` says so until they are gone. A stop would keep out the snapshot that mends them.
- Only the very first instant of 1970 stands for a function.
- An interval that comes as microseconds stops the source if it is a day or more.
- A column that only snapshots have had is named in `error`, until a snapshot lacks it too (A-261). Its values are in no later record. The cost is the same warning for a column that is dropped before the table's first change.
- An update that has its old row, as from MySQL or under `REPLICA IDENTITY FULL`, shows an older row's true value. If the table has another, `error` says so until a snapshot. About 30 rows are looked up, among the first 10,000 changes after a new column or a start.

**Open.** In each of these pairs the two histories give the same records and leave other rows, so no reader of the topic can be right for both.
`tests/bugs/kafka/topic_twins.py` shows that for all five with a real Debezium, [as for Y-53](y-53-what-a-topic-cannot-show.md).

| one history | the other |
|---|---|
| `ADD x bool DEFAULT true`, then `SET DEFAULT false` | `ADD x bool DEFAULT false` |
| `ADD x int DEFAULT 7`, then `DROP DEFAULT` | `ADD x int` |
| `ADD x serial` | `ADD x int NOT NULL DEFAULT 0`, with values given in later inserts |
| `ADD x text DEFAULT gen_random_uuid()` | `ADD x text DEFAULT ''`, likewise |
| The last column is taken out of `column.exclude.list` | It is added |

Debezium 3.8 was seen to give `serial` and `NOT NULL DEFAULT 0` the same schema, likewise `DEFAULT random()` and `DEFAULT 0`, no default for `60*60`, and the zero of its type for a function. The right-hand
histories are everyday ones, so a stop, a warning or a null there would break what works. A direct source has none of these faults.

**Tests.** The cases of those ids in `tests/bugs`, and `older_rows_get_what_the_records_tell_and_the_rest_is_reported`.
