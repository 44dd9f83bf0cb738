# A-114: An upsert that was not counted is written after another's `TRUNCATE`

**How it showed.** An independent tester of the core found it. With version 5 stored, a block upserted version 3 and was told `INSERT 0 0`. Another truncated the table, the block committed, and the row was there.
The rows are those of the order in which the two committed, so nothing is lost. The count is too low for that order.

**Cause.** It is the other side of [K-23](k-23-ignored-upsert-is-returned.md). The count relies on a key's version only rising, which a `TRUNCATE` breaks. Every change is still sent, and none joins a read set.

**What was tried.** A read set mends it, as the case with `RETURNING` shows. K-23 measured that for every upsert: most blocks of racing feeds then get `40001`. Two other ways were only thought through.

- A read set with no keys fails after a `TRUNCATE`, but also whenever the log has forgotten which keys were written, as it soon does under such feeds.
- Dropping the uncounted changes would put some of a transaction before the `TRUNCATE` and the rest after it. A wrong count would become wrong rows.

A fix needs a new premise for the log, that a table has not been emptied since an LSN.

**Test.** Two cases in `tests/bugs/writes/blind_writes.py`.

**Closed.** The count is now that of the changes sent, so it relies on no stored version, and either order of the two transactions gives it. See [what a blind write may promise](../what-blind-writes-promise.md).
