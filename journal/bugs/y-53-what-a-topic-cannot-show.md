# Y-53 to Y-56: what a topic does not show

Found by a model, in a review of the limits in the manual. **All four are open,** and have cases in `tests/bugs/source_kafka_unsent.py`.

**Y-53: rows that go before Debezium begins anew stay.** If Connect crashes before it has saved a position, it makes a new snapshot, and sends no deletes from before that.
Removing what that snapshot lacks would be wrong if it is a filtered one. Debezium 3.8 was made to send a second try, and then a blocking snapshot as its first transaction
after a restart. Both had `first` and `last`, a null in `sequence`, a later LSN and a new run id, so nothing tells them apart.
The source now counts the snapshot's rows and the table's, and `error` says how many more the table has. That costs one scan.

**Y-54: a restore is missed if the log passes its old end** before the table's next change. The records then have rising positions and times, and no timeline.
Ids of transactions do go back, but they do that after any long transaction. Only the server could tell, and a direct source asks it.

**Y-55: a row goes back for a while,** if its key moves and more keys are sent again than the source remembers. A repeat in the new partition then looks like a change that the crash had lost.
This one can be fixed, by a stored version for every key, which makes each write a read. [That was not built](../ordering-kafka.md).

**Y-56: a column that is published in place of another gets its values.** `ALTER PUBLICATION … SET TABLE t (id, b, z)` after `(id, a, z)` gives the records of a rename.
It is noticed if a snapshot has had both columns. Refusing to follow renames would close it, at [a cost to everyday use](a-346-column-sent-in-place-of-another.md).
