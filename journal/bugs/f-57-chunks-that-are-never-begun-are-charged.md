# F-57: Writes are charged for chunks that they never begin

**How it showed.** An independent review gave a table 600 columns, one statement at a time. With the delta nodes paused, writes got `53000` after 5,000 rows. With them running,
writes were slowed while 4% of the budget was used.

**Cause.** The fix of [O-33](o-33-wide-chunks-after-alter.md) added a chunk for each tablet at every `ALTER`, even if no row had come since the last one.

**Fix.** Earlier DDL leaves at most one chunk for each tablet.

**Test.** `delta.a_table_that_grew_a_column_at_a_time_is_not_charged_for_chunks_that_it_never_begins`.

**Cost.** None.
