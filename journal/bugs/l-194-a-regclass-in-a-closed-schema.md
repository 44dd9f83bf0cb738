# L-194: Any role could keep a table from being dropped

**How it showed.** An independent tester of the fix of [L-177](l-177-a-regclass-in-a-view.md) found it, and that fix had caused it. A role with no right to a schema made a view of
`'closed.t'::regclass`. The table's owner then got `2BP01` for `DROP TABLE`.

**Cause.** `USAGE` of the schema was checked only for the relations that a view reads.

**Fix.** Such a name is bound only if the role may use the schema.

**Test.** The case.

**Cost.** Otherwise each reader looks the name up, as in `ca3d9625`. PostgreSQL refuses that view.

**The attack.** An independent tester tried twelve ways to name such a table, among them defaults, foreign keys and the search path. Only a role that inherits `USAGE` kept it from being dropped, as in PostgreSQL.
