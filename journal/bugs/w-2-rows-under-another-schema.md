# W-2: Rows are committed under another schema

**Who found it.** The directed review of `d69194e`.

**How it showed.** A transaction ran `ALTER TABLE IF EXISTS t ADD a BIGINT` and inserted a row. Another added a `TEXT` column and renamed `t`. Both committed, and
the delta nodes could not apply the entry: the table was unreadable, and no checkpoint finished.

**Cause.** At the commit the `ALTER` found no `t` and did nothing. The row named its table by id, with a schema version that the other's `ALTER` had reached by chance.

**Fix.** The `ALTER` has the premise that `t` is this table at this version. See [W-1](w-1-migration-empties-table.md), also for the cost.

**Test.** `ddl_races::conditional_ddl_means_at_the_commit_what_it_meant_in_the_transaction`.
