# W-60: A query in a resend sees its changes twice

**How it showed.** The resend of `UPDATE t SET n = n + 1; SELECT n FROM t` returned a value that was too high by one, and was acknowledged. After an `INSERT`,
`SELECT max(id)` gave a key that no row has. A resend is to have no effect (P31), so these are wrong answers, like those of [K-6](k-6-resend-returns-unwritten-keys.md).

**Cause.** The query saw the resend's writes on top of a snapshot that already had those of the first sending.

**Fix.** The log is asked before a numbered transaction first queries a table that it has written. A resend then reads such tables as they are committed.
Temporary tables, and those that the resend has made, keep its rows, since a load that checks its staging table could otherwise never be resent.
If the first sending commits only after the query, the commit fails with `40003`, as it does after a `RETURNING`.

**Test.** `truthful_errors::a_query_in_a_resend_does_not_see_its_changes_twice`.

**Cost.** One more request to the log for such a transaction, and that `40003` when two sendings race.

**What is left.** A query that runs before the number is set is that of an ordinary transaction. The row counts of a resend's writes are those that they would have had.
