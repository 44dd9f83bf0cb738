# F-85: A resend still reads the wrong views and tables

**How it showed.** An independent review of [F-70](f-70-resend-after-renaming.md) resent transactions in which two views, a view and a table, or two columns under a view trade names. Their queries gave the other's rows.
So did those of tables with different columns, and those that also read a temporary table.

**Cause.** That fix looked only at tables, and fell back on the resend's own names unless every table had a committed one with its columns.

**Fix.** A view counts too, if it differs from the committed one of its name. Such a query of a resend is always planned with the committed catalog. If it also reads something that only the resend has, it is refused,
with the message that the number has been committed.

**Test.** `truthful_errors::a_resend_reads_the_committed_views_and_unlike_tables_that_trade_names`.

**Cost.** That refusal, which is `0A000`. It also meets a resend that renames a table, reads a view of it, and renames it back, or that points a view at a table of its own for a while. Those used to be answered. A numbered transaction that reads a view which it has changed makes one more request to the log, and gets `40003` if two sendings race after it.
