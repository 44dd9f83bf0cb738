# AH-6: A table that is rewritten and then dropped leaves rows that never stood together

**Who found it.** An independent test of the fix of [KN-4](kn-4-a-dropped-table-loses-its-last-changes.md), by a model. That fix caused it, and knowingly.

**How it showed.** While a source was behind, PostgreSQL multiplied a column by `ALTER … USING`, updated one row, and dropped the table. The mirror got the update and not the rewrite.

**Cause.** A rewrite sends no rows, and only the catalog tells of it. After the drop, the catalog has nothing.

**Why it is open.** A connection's first row of a table is always preceded by its description. So an update and a drop give the same stream with a rewrite before them as without, and the same catalog. A source must either take the last changes in both histories, or lose them in both.
To lose them was KN-4, which took only a drop, and left half of a transaction. This takes a rewrite too, within the same backlog. So the fix stays, and `error` says that the table's last DDL is unknown.
An event trigger in the server could tell the two apart, but takes a superuser.

**Test.** `retired_tables.a_table_that_is_rewritten_and_dropped_shows_a_state_that_it_had`, which is expected to fail.
