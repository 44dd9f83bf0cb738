# W-83: A query in a resend fails on what the transaction has made (open)

**How it showed.** A transaction adds a column, queries it and drops it. Its resend fails with `42703`, each time. Another queries a temporary table after a write that the first sending has made impossible, and its resend fails with `42P01`.

**Cause.** Since [W-60](w-60-resend-sees-its-changes-twice.md) the query reads the committed table, which lacks the column. And a failed write drops all of a resend's writes, its temporary tables too.

**Not fixed.** No fix was built. Reading the resend's own rows would show its changes twice again, and an empty result would be a wrong one too. Nothing is lost or written twice.

**Test.** The case `lesser.a_resend_may_query_what_it_has_made`.
