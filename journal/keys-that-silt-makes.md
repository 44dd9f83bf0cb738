# Keys that Silt makes, `MERGE`, and columns of arrays

pandas, dbt, pgbench and SQLAlchemy all failed at their first `CREATE TABLE`: it had no primary key, or a `SERIAL`, a foreign key or a
`TIMESTAMP(3)`. The difficulty is that Silt's `INSERT` is an upsert. Any key that Silt makes up and gets wrong does not raise an
error. It silently replaces a row.

The options below were chosen by reasoning about what can go wrong. None was timed.

## A table with no primary key

| the hidden key is | why not |
|---|---|
| a hash of the row | Equal rows would be one row. |
| the commit's LSN and the row's number | The key decides the tablet and is encoded before the commit, when the LSN is not known. A transaction also has to read its own rows. |
| from a sequence | It takes 8 bytes instead of 16, but a restore winds the count back, and an insert has to wait for the log now and then. |
| a random UUID for each row | Files sorted by it would be in no useful order, and it does not compress. |
| **the microsecond, 72 random bits, and then counting up** | Chosen. It needs no state, and rows stay in the order of their insertion. Uniqueness is a matter of probability: two statements must start in the same microsecond, and draw numbers as close as their counts of rows. |

The column is always the last, so the visible columns are a prefix with the same indexes. The scan's table shows only that prefix.
That one change hides it from `*`, `COPY`, whole rows and `NATURAL JOIN`, where filtering by name would have had to be done in each.

## Sequences

[Counters in the catalog](counters.md) have since replaced the design of the next paragraph.

The first design had a counter for each column, with a generation number so that nodes would notice a `setval` or a restart.
That needed rules for a restart inside a transaction, and for rolling one back to a savepoint. Making the sequence immutable removed all of them. A restart is an
ordinary `ALTER` that gives the column a new sequence with a new random id, and a range that a node holds for the old id is never asked for again.

A sequence that is created and used in one transaction cannot be reserved in the log first, because the log does not know it. Its
values are private until the commit, which carries their count.

An insert of generated keys is not blind: it looks its keys up, and has them in its read set. That costs a round trip to the delta for each batch.
Having the delta refuse the row instead would break the rule that the log alone decides a commit.

## `MERGE`

One outer join decides every source row, so a volatile source is read once. Two queries, one for matched rows and one for the others, would have
made the rules for names simpler, but could have seen two different sources.

After a conflict an `UPDATE` computes only the conflicting keys again. That is not enough for a `MERGE`, because a newly inserted row can match source rows that
inserted other keys. So a lone `MERGE` starts over. If its `ON` is not about the primary key, no key stands for "nothing matched",
and it watches the whole table. Inside `BEGIN` that would fail a transaction for any unrelated write, so there it does what PostgreSQL does, and
two of them can both insert.

## Adding a primary key

Keeping the hidden key and adding a unique index would have left `INSERT` unable to upsert, and the table without look-ups. So
the table is written again in one transaction. That bounds its size. For larger tables, the rewrite would have to go through a bulk load.

## Intervals and arrays

Each value is one string of bytes in rows and vectors, so the log, the delta and the fold did not change. Storing PostgreSQL's text and
casting it in every query would have been less code, but other readers of the Parquet would have seen strings. Arrays are real Parquet lists.
Parquet's interval has no sign and only milliseconds, so an interval is ISO 8601 text. Those bytes do not sort as the values do, so
neither type can be in a key or a sort key, and no condition is made for their zone maps.

## What went wrong

- `pgbench -i` was expected to work once keys could be added. It stopped at `WITH (fillfactor = 100)`.
- Running the `.slt` files on PostgreSQL filled the disk. One older test takes the first row of a series of 200 billion, which
  PostgreSQL stores whole first. The judge now has a `temp_file_limit`.
