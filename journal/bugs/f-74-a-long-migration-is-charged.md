# F-74: Writes after a long migration are charged for chunks that they never begin

**How it showed.** An independent review of [F-57](f-57-chunks-that-are-never-begun-are-charged.md) added the 600 columns in one transaction. With the delta nodes paused, writes again got `53000` after 5,000 rows.

**Cause.** What earlier DDL had left was cut down to one chunk for each tablet only at the next DDL. So the last entry's own count stayed whole.

**Fix.** It is cut down at the end of the entry that has the DDL.

**Test.** `delta.a_long_migration_is_not_charged_for_chunks_that_it_never_begins`.

**Cost.** None.
