# A-111: Under `REPEATABLE READ`, an upsert overwrote a newer change

**How it showed.** An independent tester of the core ran `INSERT INTO t SELECT k, n + 1 FROM t ON CONFLICT (k) DO UPDATE SET n = EXCLUDED.n` under `REPEATABLE READ` on four
connections. Of 200 acknowledged additions, 58 were left. PostgreSQL gives the losers `40001`.

**Cause.** An upsert that only copies `EXCLUDED` reads nothing, so it had no read set, whatever the isolation level. [W-17](w-17-repeatable-read-writes.md) covered only writes that read their rows.

**Fix.** At that level `ON CONFLICT DO UPDATE` has a read set from the transaction's snapshot, and so has a plain `INSERT` once the transaction has read a table.
A lone statement starts over instead of failing, and one that has read nothing stays blind.

**Test.** Five cases in `tests/bugs/writes/repeatable.py`.

**Cost.** Such transactions can get `40001`, and such an upsert looks its keys up. `READ COMMITTED` is as it was.

**Not changed.** `COPY` stays blind. `DO NOTHING` yielded to a row that another had deleted since the snapshot, until [A-118](a-118-an-insert-yields-to-a-deleted-row.md).

**Attack.** An independent tester raced such upserts, lone and in blocks, with each other, with DDL and with checkpoints, and tried versions and resends. None lost an update, and no lone one failed.
It found [W-170](w-170-partial-updates-that-are-not-measured.md), [W-175](w-175-a-late-version-fails-its-transaction.md), and more costs. A `TRUNCATE` since the snapshot gives `40001` whatever the keys. 20,000 upserts of one row each took three times as long.
A second tester raced whole and partial upserts, with versions, `RETURNING`, savepoints and DDL, while nodes were killed and paused, and also through pgx and node-postgres.
None of over 9,000 acknowledged transactions was lost, repeated or seen in part. That tester showed [W-177](w-177-an-old-delete-fails-a-transaction.md), which is open.
