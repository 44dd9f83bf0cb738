# Held columns

Debezium sends nothing for DDL. The first Kafka mirror therefore guessed what older rows have in a new column: the default that the next record's schema told, or the values of a column that
had vanished from the same place. Where it doubted its guess, it served the rows anyway and put a warning in `error`. Each wrong guess got a patch, and each patch a wrong case of its own.

The patches could not converge, because different histories give the same records. `ADD x DEFAULT 7` followed by `DROP DEFAULT` cannot be told from `ADD x`, and both are everyday migrations.
[The twins](../tests/bugs/kafka/topic_twins.py) show such pairs with a real Debezium. So no reader of the topic alone is both automatic and right.

| option | a new column in a billion rows | verdict |
|---|---|---|
| Guess, and warn | at once | Wrong answers, under default settings. |
| Signal a snapshot | 6 to 18 hours (estimated) | It needs a signal channel, so it can only be one way out. |
| Ask the database | one query | It needs credentials, and its catalog is ahead of the topic. |
| Stop the source | until an operator comes | Every dashboard goes stale for a column that none of them reads. |
| **Hold the column** | that column waits for one statement | Built. The source stops only where the doubt is not about one column's older rows. |

Only the last was built, and none of the choices below was timed against its alternative.

## Where the state lives

Each row has a hidden mark. The source keeps what the numbers mean, and the table's schema keeps only the *gaps*: which marks lack which column, and what the operator has answered.

The other design kept a list of held columns in the source's description of its table, and had the follower fill them. It is smaller, but a clone, a kept checkpoint and a table whose source
is dropped have no source. Each would have served the column, or held it for ever. In the schema, the holds go wherever the rows go, and cached plans already end when it changes.

Marks would also have had to mean something under every `INSERT`, `UPDATE` and `MERGE`. They do not: only a source writes to a table that has marks, and a table loses them with its last source
or its last hold. The price is that a clone with a held column takes no writes until that is filled or dropped.

## Refusing a read

A check of the statement's names would refuse too much, since a rewritten view lists every column, and would have to know each form of syntax. So there are two rules, and neither looks at syntax.

- A column that has never been served stands behind the visible ones, like a hidden key. No wildcard, whole row, catalog or dump can reach it. The planner only rewords its "does not exist".
  Its release is an `ADD COLUMN` to the views.
- Any other held column is refused where a scan is given its columns, after the optimiser has dropped those that are not needed. Two shortcuts answer without a scan, and each asks too: a look-up by key, and a rollup.

## Filling

| option | verdict |
|---|---|
| Compute the value at each read, by the mark | Nothing is rewritten, but every later query and rollup pays, for ever. |
| Rewrite with the follower stopped, as renames were | Simple, but a large table is stale for the whole rewrite. |
| Rewrite, and give each row a new mark | Progress is plain to see, but confirming the told default would rewrite every row, and a mistaken answer could not be corrected. |
| **Rewrite beside the follower, and leave the marks** | The follower gives the answer to what it writes. A scan finds the rows that differ, and each piece has a read set. It is done when a scan finds nothing. |

Since it starts over after a crash, a fill must be idempotent. So a column is not overwritten while another is being copied from it, and two columns that have traded names need a snapshot.

At first a column had one gap, and a later move or change of type replaced it, answer and all. That looked safe, since the rows had their values by then. But a copy reads the old records again:
after `ADD x`, `FILL x WITH 7`, a change to `TEXT` and `FILL x WITH COLUMN x`, it served nulls for the sevens. Gaps are now numbered and kept, and a late row gets the answers of all that it is in, in their order.

## Releasing

"No row lacks it" is only true until the next late record, from another partition or a sender that is behind. The gap therefore stays, as empty, and the commit that writes such a row holds the column again.
That is sound only if the follower knows that the gap is empty. So a search beside the follower merely ends its round, and the search that counts is made between two rounds.

## Shards

A shard that is idle has sent no record since the migration, so its nulls in a new column were invented too. A column that one shard adds is therefore held in the others, and one `ALTER TABLE … FILL` answers for all.
