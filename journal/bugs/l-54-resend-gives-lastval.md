# L-54: A resend's `lastval()` gives a key that does not exist

**How it showed.** An independent review of [K-6](k-6-resend-returns-unwritten-keys.md) resent `INSERT …; SELECT lastval()`. That returned 6 and was acknowledged, and the table had only the row 5.

**Cause.** Only a `RETURNING` made the session ask whether its transaction was a resend.

**Fix.** A `SELECT` of `currval` or `lastval` after a write counts as a `RETURNING`, so it gives no rows in a resend.

**Test.** `truthful_errors::a_resend_is_never_acknowledged_with_rows_that_it_did_not_write`.

**Cost.** One more request to the log for such a transaction, if it is numbered.

Other queries in a resend are [W-60](w-60-resend-sees-its-changes-twice.md).
