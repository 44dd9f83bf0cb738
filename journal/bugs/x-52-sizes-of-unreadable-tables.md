# X-52: Any role learns the size of any table

**How it showed.** `pg_total_relation_size` gave a role with no privilege the size of a table's files, against P77. It left out the delta, so the figure was too low as well.

**Cause.** Only the delta's part came from `silt.tables`, which checks the role.

**Fix.** The functions ask the same rule as that table, in the snapshot's catalog and in the present one, and otherwise give null.

**Test.** `borrowed_rights::a_role_learns_the_size_only_of_a_table_that_it_may_read`.

**Cost.** PostgreSQL shows every role every size. `pg_database_size` still adds up the files of all tables.
