# W-175: A late version failed a `REPEATABLE READ` transaction whose rows nobody had changed

**How it showed.** An independent tester of [A-111](a-111-a-repeatable-upsert-loses-an-update.md) upserted a row that its `version_column` ignores, while another wrote 1.5 million other keys. The commit got `40001`.

**Cause.** The log could no longer tell which keys had been written, so all were read again. A change that was outranked counted as overtaken, even if it had been from the start.

**Fix.** A row that already outranked the change, and is still the same, is no conflict.

**Test.** A case in `tests/bugs/writes/repeatable.py`.

**Attack.** An independent tester ran several hundred random pairs of transactions on a log that forgets keys early, with versions, deletes, DDL and checkpoints, and compared each with both serial orders.
No update was lost. A change that a delete outranks still got `40001`, which is [W-177](w-177-an-old-delete-fails-a-transaction.md).
