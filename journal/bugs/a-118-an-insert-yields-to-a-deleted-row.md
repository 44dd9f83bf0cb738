# A-118: Under `REPEATABLE READ`, `ON CONFLICT` yielded to a deleted row

**How it showed.** An independent tester of the core found it, with [A-111](a-111-a-repeatable-upsert-loses-an-update.md). Another deleted a row after the transaction's snapshot. An insert of that key with `DO NOTHING` then added nothing,
and the table had no such row. PostgreSQL inserts it. Its fixer found the same for a `DO UPDATE` whose `WHERE` is false.

**Cause.** The key was looked up in the repeated snapshot. A row that is left as it is joins no read set, so the commit did not notice.

**Fix.** The keys that have rows are looked up in the statement's own snapshot too, if that is newer. If a row has gone, the statement fails with `40001`.

**Test.** Two cases in `tests/bugs/writes/repeatable.py`.

**Cost.** That `40001`, where PostgreSQL inserts, and a second lookup. `READ COMMITTED` and lone statements pay neither.

**Not changed.** It still yields to a row that another has updated since, where PostgreSQL gives `40001`. The key is then taken in both snapshots.

**The attack.** An independent tester tried 48 orders of the transaction's own writes and DDL and of others', and raced lone upserts with deletes. No `40001` came from this check without a deleted row, and no lone statement failed.
