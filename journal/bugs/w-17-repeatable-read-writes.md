# W-17: The writes of a REPEATABLE READ transaction each read a new snapshot

**Who found it.** The directed review of `d69194e`.

**How it showed.** Two `INSERT INTO seen SELECT v FROM t` in one such transaction stored 100 and 5.

**Cause.** The transaction manager was never told the isolation level.

**Fix.** It keeps the first snapshot, and every statement reads its rows from that. Names, columns and privileges are still those of the statement's own snapshot, as in
PostgreSQL. The commit's read sets then begin at the first snapshot, so changing a row that another has changed since fails with `40001`.

**Test.** `repeatable_writes::they_all_read_the_rows_of_one_snapshot`.

**Cost.** Such a transaction also fails with `40001` if it reads a table that was created after its snapshot, or uses one that was given another key. It pins its snapshot until it ends.
