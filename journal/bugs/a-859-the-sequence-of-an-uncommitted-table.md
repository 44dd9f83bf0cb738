# A-859: `pg_get_serial_sequence` is null for a table that the open transaction made

**Found by** a test of the fix of A-840. `1cfe6aed` has it too.

**How it showed.** A transaction made a table, loaded rows with keys, and called `setval(pg_get_serial_sequence(…), …)`. That did nothing, so later inserts replaced those rows.

**Cause.** Such a table's OID comes from its alias, and was looked up among those of sequences.

**Fix.** It is looked up among those of tables.

**Test.** The case of A-859.
