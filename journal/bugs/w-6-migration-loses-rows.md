# W-6: A migration destroys rows that others wrote meanwhile

**Who found it.** The directed review of `d69194e`.

**How it showed.** A transaction added `cents`, filled it from `dollars` and dropped `dollars`. A row that was inserted meanwhile ended with neither. A table that was copied, swapped and dropped lost the row altogether.

**Cause.** DDL put nothing in the read set, and an `UPDATE` only the keys that it changed.

**Fix.** `crates/txn/src/commit/migration.rs`. A transaction that reads a table, and also drops, empties, renames or reshapes it, has the whole table in its read set, and relies on the
schema version that it read. One that only adds columns, or widens them without a change of scale, does not, since the other's row is then as if it had come afterwards.

The same loss had a mirror image, in which the migration commits first and the open write is then converted. So a migration sets `Schema::migrated_in`, and writes for earlier versions are
refused. So is a write that follows its own transaction's `TRUNCATE` or rename of a table that another has reshaped: it would have to count as both before and after the other.

**Tests.** `ddl_races::a_migration_loses_no_row_whichever_commits_first`, `ddl_races::writers_and_ddl_that_do_each_other_no_harm_both_commit`, and `tests/races`.

**Cost.** A migration inside `BEGIN` fails with `40001` if anyone writes its table meanwhile, so it needs a pause in that table's writes. Transactions and `COPY`s that are writing the table
across it fail with `40001`. Schemas have a new field (data version 12).
