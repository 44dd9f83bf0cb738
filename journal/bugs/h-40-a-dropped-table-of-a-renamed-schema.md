# H-40: `UNDROP` fails under both names after `ALTER SCHEMA … RENAME`

**Found by** an independent test of undo, backups and restores, by a model, as a lead.

**How it showed.** `UNDROP TABLE b.t` said that no such table had been dropped, and there was no schema `a` any more.

**Cause.** A dropped table is filed under its schema's name, and a rename moved only the live relations.

**Fix.** The commit moves the dropped tables too. One stays under the old name if it would displace a table that was dropped under the new one. Creating the old schema again reaches it.

**Cost.** Two more edits for each dropped table of the schema.

**Tests.** The cases of H-40. The second guards the fix, and held before it too.
