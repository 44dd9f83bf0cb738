# X-22: `REPEATABLE READ` keeps revoked rights on the system tables

**How it showed.** After a `REVOKE` of `pg_read_all_stats` or `SUPERUSER`, an open transaction could still read `silt.node_settings`, and by the same rule the text of others'
running queries. After a `REVOKE` of `SELECT`, it still saw the table's sequences, files and counts.

**Cause.** Only tables and views were checked against the present catalog.

**Fix.** The query's scope carries the present catalog, and the system tables ask both.

**Tests.** `borrowed_rights::an_old_snapshot_shows_no_more_of_the_system_tables_than_a_new_one`.

**Cost.** None.
