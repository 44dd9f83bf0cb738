# K-6: A resend's RETURNING gives keys that do not exist

**Who found it.** The directed review of `d69194e`.

**How it showed.** The resend of `INSERT … RETURNING id` returned 2 and was acknowledged. The table had only the row 1.

**Cause.** Only the commit noticed the resend, and it then dropped the writes in silence.

**Fix.** The log is asked before a numbered transaction's first `RETURNING`, and a resend returns its columns and no rows. A transaction that
has returned rows fails if it turns out to be a resend later. The code is `40003`, which is true whichever sending committed. If the number was
set only after the `RETURNING`, it is `55000`, since trying again would never help. A `SELECT nextval(…)` in a resend still takes a new value.

**Test.** `truthful_errors::a_resend_is_never_acknowledged_with_rows_that_it_did_not_write`.

**Cost.** One more request to the log for a numbered transaction that has a `RETURNING`.
