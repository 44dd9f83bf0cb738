# G-62: Rows that MySQL got just before `DROP TABLE` never reach the mirror

**Found by** an independent test of transactions, loads and DDL, by a model, as a lead.

**How it showed.** Rows were inserted, and their table was dropped. The source stopped, as it should, but without those rows. The mirror was a state that the server had had, and `error` gave its position.

**Cause.** DDL makes its table stale, and the open commit was given up, with all the whole transactions that had arrived since the last. A new copy makes up for those, unless the table is gone.

**Fix.** The transactions before the statement are committed first, with their own position and witness.

**What is right as it is.** A mirror still stops short of the drop in these cases, since the last rows cannot be shown safely. [The manual](../../docs/sources.md) says to wait for them before a drop.

- The source was waiting for a copy of another table, and all its tables show one position.
- MySQL has restarted, and the table is gone before it could be compared.
- The server is PostgreSQL, whose log has no DDL. Only its catalog shows that rows mean what their mirror takes them for, and that no longer has the table.

**Test.** `what_came_just_before_a_drop_is_in_the_mirror`.

**Cost.** One more commit before such a copy.
