# W-83: A query in a resend fails on what the transaction has made

**How it showed.** A transaction adds a column, queries it and drops it. Its resend failed with `42703`, each time. Another queries a temporary table after a write that the first sending has made impossible, and its resend failed with `42P01`.
Either error told the client that its transaction was at fault and had not committed.

**Cause.** Since [W-60](w-60-resend-sees-its-changes-twice.md) the query reads the committed table, which lacks the column. And a failed write drops all of a resend's writes, its temporary tables too.

**Fix.** This is a refusal, not an answer. In a known resend, a missing table or column gives `0A000`, and a message that the number has been committed, so the client can go on with the next.
The dropped column has no right answer: the resend's own rows would show its changes twice again, and an empty result would be wrong too. The temporary table could be kept only by running the
writes after the failed one, and it could then silently lack the rows of one that was skipped. That was not built.

**Test.** The case of W-83.

**Cost.** Such a resend is still not acknowledged. Nothing is lost or written twice.
