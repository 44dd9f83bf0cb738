# F-70: A resend that renames tables reads the wrong ones

**How it showed.** An independent review of [W-81](w-81-resend-through-a-replaced-table.md) resent a transaction in which two tables trade names. Its query of one gave the rows of the other.
A rotation, which keeps the last table as `old`, showed the present rows there. And a table that was replaced by one with `n * 1.5` showed that change twice.

**Cause.** A table that is only renamed has no writes, so the log was not asked, and a committed table was found by its id before its name. The product had a wider type at each sending, so it did not count as a replacement.

**Fix.** The log is also asked if a query reads a committed table under a name that the transaction has taken from another. A resend then plans it with the committed catalog, in which views are right too.
A replacement needs only the same names of columns.

**Test.** `truthful_errors::a_resend_reads_the_committed_tables_under_the_names_that_it_changes`.

**Cost.** One more request to the log for such a query, and `40003` if two sendings race after it.

What this left became [F-85](f-85-resend-after-views-trade-names.md).
