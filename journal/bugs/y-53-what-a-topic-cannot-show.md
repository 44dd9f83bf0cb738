# Y-53, Y-54 and Y-56: what a topic does not show

Found by a model, in a review of the limits in the manual. **All three are open.** Their cases are in `tests/bugs/kafka/source_kafka_unsent.py`.

**The proof** is the same for each. Two histories leave different rows in the database, and Debezium writes the same records to the table's topic for both. A source has only those records, so it is wrong for one of the two.
`tests/bugs/kafka/topic_twins.py` runs each pair through Debezium 3.8, and compares keys, headers, schemas and payloads. It leaves out clocks, and compares positions, transactions and run ids by their order:
waits and writes to other tables can give the harmless history the same gaps.

That shows only that a reader of that table's topic, from PostgreSQL, cannot get the rows right in both. It says nothing of other topics or of MySQL. And a source could warn in both: where it is silent, that is a trade against false alarms.

| id | the history that Silt gets wrong | its twin, which Silt gets right |
|---|---|---|
| Y-53 | Connect crashes before it has saved a position, a row is deleted, and Debezium makes its snapshot again. | Connect restarts, and a signal asks for a blocking snapshot of some rows. |
| Y-54 | The database is restored, and its log passes its old end before the table's next change. | The database is restarted, and other tables are written. |
| Y-56 | A publication of `(id, a, z)` is set to `(id, b, z)`. | `a` is renamed to `b`. |

**Y-53: rows that go before Debezium begins anew stay.** Removing what the snapshot lacks would lose the twin's rows. So the source counts them, and `error` says how many. That costs one scan.
A first twin failed: a signal from a file gave the snapshot the position of the one before. A blocking snapshot has the stream's position, and a signal from a table moves that. Its transaction must be long, or Debezium may see its commit first, which the records show.

**Y-54: the restore is missed.** The records have rising positions and times, and no timeline. Ids of transactions need not go back, and they do go back after any long transaction.
Only the server could tell, and a direct source asks it.

A part of it was no twin, and is fixed. A change was compared only with the last one of its own partition, so a restore was missed though another partition or topic showed it.
`log_ends.rs` now stops the source at a change of PostgreSQL that is behind the furthest of all, but was sent after it, and made over a second later. The cases are in `tests/bugs/kafka/topic_restores.py`.
MySQL's changes have the times at which their statements began, so there a long one would stop the source falsely, and each partition is still judged alone.

**Y-56: the new column gets the other's values.** It is noticed if a snapshot has had both columns. Refusing to follow renames would trade it for [a false alarm at each](a-346-column-sent-in-place-of-another.md).
