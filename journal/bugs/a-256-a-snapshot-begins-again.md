# A-256: Rows that went between two tries at the first snapshot stayed

Found by an independent test of a real Debezium, by a model. Connect crashed in mid-snapshot, and five rows were deleted before its next.

**Cause.** Debezium sends no delete from before a snapshot.

**Fix.** A first snapshot at a later position empties the table, if that has had nothing but an unfinished try.

**Test.** The cases of A-256 in `tests/bugs`.

**Cost.** The table is partial again until the snapshot ends. A table whose first try had ended is not emptied, since the second might be a filtered one. A first version told those apart by the null in `sequence`, and lost rows: a blocking snapshot can have that too.
