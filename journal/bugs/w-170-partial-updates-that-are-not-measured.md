# W-170: Under `REPEATABLE READ`, partial updates of one key were not measured

**How it showed.** An independent tester of [A-111](a-111-a-repeatable-upsert-loses-an-update.md) set three columns of one row to 7 MB each, by three upserts in one transaction.
It committed a row beyond `txn.max_row_bytes`. The same measure tells the log what the merged rows will take in the delta.

**Cause.** The commit knew a partial update by the repair that it asks for after a conflict. That fix replaces the repair, as `RETURNING` had always done.

**Fix.** A write's basis remembers that it is one of hints, whatever its repair.

**Test.** A case in `tests/bugs/writes/repeatable.py`.

**Cost.** Such a row gets `54000` with `RETURNING` too.

**Attack.** An independent tester updated up to 40,000 keys twice in a transaction, beside other writers and DDL, with and without versions and `RETURNING`. All committed the right rows. Long rows showed [W-179](w-179-whole-rows-that-were-added-up.md).
