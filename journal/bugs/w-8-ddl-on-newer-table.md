# W-8, L-7: DDL that was planned for an older table or view is applied to the newer one

**Who found it.** The directed review of `d69194e`.

**How it showed.** A default of 12.50 became 0.1250 when another transaction widened its column, or made the table unreadable when the column was replaced. An `ALTER` put back the old text of a view that had been
replaced. A view that was made during a rename showed another column.

**Cause.** The log checked at most that a name meant the same table, and not that the table or the views over it were as the statement had found them.

**Fix.** `ALTER TABLE` has the premises of its table's schema version and of the views over it, and `CREATE VIEW` those of what it reads. See [W-1](w-1-migration-empties-table.md), also for the cost.

**Test.** `ddl_races::ddl_is_not_applied_to_a_newer_table_or_view`.
