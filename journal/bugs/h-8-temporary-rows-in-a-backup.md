# H-8: A backup has the rows of temporary tables

**How it showed.** An independent test of the operator's tools, by a model, found it. A temporary table's text was in a pack of the backup.

**Cause.** Tables share packs, and a backup copies them whole.

**Fix.** A checkpoint asks for temporary tables' packs apart.

**Test.** The cases of H-8.

**Cost.** More small packs while temporary tables are written. A pack from before the upgrade keeps such rows until it is replaced, as by any `VACUUM FULL`.
