# A-390: An `ALTER TABLE` that rewrites a table counts as its last `TRUNCATE`

**Found by** an independent test of the upgrade, undo and backups, by a model.

**How it showed.** After `TRUNCATE` and `ADD u UUID DEFAULT gen_random_uuid()`, `BEFORE TRUNCATE` gave the rows from before the `ALTER`. It did so on a table that was never truncated too. `1cfe6aed` does the same.

**Cause.** A rewrite empties the table by the same edit as `TRUNCATE`, which files the old rows.

**Fix.** At its end, the commit puts back the truncation that the table had before, unless a real `TRUNCATE` or a `DROP` has followed.

**Tests.** The cases of A-390.

**Cost.** None. What `1cfe6aed` has filed so cannot be told from a truncation, and stays until it expires.
