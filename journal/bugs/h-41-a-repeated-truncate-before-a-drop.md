# H-41: `UNDROP` gives rows that no snapshot ever had

**Found by** an independent test of undo, backups and restores, by a model, as a lead.

**How it showed.** After `TRUNCATE`, and then `TRUNCATE; INSERT; DROP` in one transaction, the table came back with the inserted row, and not empty.

**Cause.** A repeated `TRUNCATE` put the earlier one back at once. So the `DROP` saw no truncation by its own commit, and kept the table as it was then.

**Fix.** The earlier one is put back at the commit's end, as it already was after an `ALTER TABLE` that rewrites.

**Cost.** None.

**Tests.** The case of H-41.
