# Y-53, Y-54 and Y-56: what a topic does not show

Found by a model, in a review of the limits in the manual. **All three are open, and the topic cannot give the right rows.** Their cases are in `tests/bugs/source_kafka_unsent.py`.

**The proof** is the same for each. Two histories leave different rows in the database, and Debezium writes the same records to the table's topic for both. A source has only those records, so it is wrong for one of the two.
`tests/bugs/topic_twins.py` runs each pair through Debezium 3.8, and compares keys, headers, schemas and payloads. It leaves out clocks, and compares positions, transactions and run ids by their order:
waits and writes to other tables can give the harmless history the same gaps.

| id | the history that Silt gets wrong | its twin, which Silt gets right |
|---|---|---|
| Y-53 | Connect crashes before it has saved a position, a row is deleted, and Debezium makes its snapshot again. | Connect restarts, and a signal asks for a blocking snapshot of some rows. |
| Y-54 | The database is restored, and its log passes its old end before the table's next change. | The database is restarted, and other tables are written. |
| Y-56 | A publication of `(id, a, z)` is set to `(id, b, z)`. | `a` is renamed to `b`. |

**Y-53: rows that go before Debezium begins anew stay.** Removing what the snapshot lacks would lose the twin's rows. So the source counts them, and `error` says how many. That costs one scan.
A first twin failed: a signal from a file gave the snapshot the position of the one before. A blocking snapshot has the stream's position, and a signal from a table moves that.

**Y-54: the restore is missed.** The records have rising positions and times, and no timeline. Ids of transactions need not go back, and they do go back after any long transaction.
Only the server could tell, and a direct source asks it.

**Y-56: the new column gets the other's values.** It is noticed if a snapshot has had both columns. Refusing to follow renames would trade it for [a false alarm at each](a-346-column-sent-in-place-of-another.md).

**What that does not show,** by an independent review, by a model. It covers one table's topic, PostgreSQL, and one configuration of the connector. Y-53's pair differs in the topic of signals, and equal gaps between positions are argued and not compared.
Nor does it rule out a warning or a stop in both histories. Staying silent is our choice, since the harmless history of each pair is everyday use.
