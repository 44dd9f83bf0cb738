# AH-6: A table that is rewritten and then dropped leaves rows that never stood together

**Who found it.** An independent test of the first fix of [KN-4](kn-4-a-dropped-table-loses-its-last-changes.md), by a model. That fix caused it, and had taken it for a rare limit.

**How it showed.** While a source was behind, PostgreSQL multiplied a column by `ALTER … USING`, updated one row, and dropped the table. The mirror got the update and not the rewrite.

**Cause.** A rewrite sends no rows, and only the catalog tells of it. After the drop, the catalog has nothing, and the fix took the table to be as it had last been seen.

**Fix.** That part was undone. A dropped table stops its source at once, at a state that it had.

**Cost.** KN-4 is open again for dropped tables.

**Test.** `retired_tables.a_table_that_is_rewritten_and_dropped_shows_a_state_that_it_had`.
