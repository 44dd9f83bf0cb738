# X-13: Rights go to the wrong role or table when a name or an id is used again

**Who found it.** The directed review of `d69194e`.

**How it showed.** A schema went to the role that another session had just created. A `GRANT` went to the table that had been swapped into the name. A `REPEATABLE READ` transaction read a revoked
table through the privileges of its namesake.

**Cause.** The first was sent with a predicted id, and the second with a name alone. The third looked up present privileges by name.

**Fix.** A schema's owner is sent by name. Statements about rights have premises for every relation, schema and role that they name: see [W-1](w-1-migration-empties-table.md). An old snapshot follows each table and view by its id to its present name.

**Test.** `ddl_races::rights_go_to_the_role_and_the_table_that_were_named`.

**Cost.** See [A-20](a-20-snapshot-lost-to-a-swap.md), which this fix first caused.
