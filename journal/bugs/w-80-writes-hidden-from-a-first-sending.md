# W-80: A transaction missed its own writes, and then committed them

**How it showed.** An independent review of [W-60](w-60-resend-sees-its-changes-twice.md) found two ways. A transaction queried under a committed number, and then set a new one.
Or it queried after `SET ROLE` to a role whose source of the same name was further on. Either way the query saw none of its writes, which were then stored.

**Cause.** Nothing tied the commit to the position under which rows had been hidden. And the log was asked about the session's role, while the commit uses the one that wrote.

**Fix.** A transaction whose writes were hidden, from a query or a `RETURNING`, commits only as a resend. The log is asked about the role that wrote.

**Test.** `truthful_errors::no_transaction_takes_effect_after_its_writes_were_hidden_from_it`.

**Cost.** Such a change of number fails with `22023`, as it already did after a skipped write.
