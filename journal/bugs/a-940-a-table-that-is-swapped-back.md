# A-940: A table that is undropped and swapped back has no sequence of its own

**Found by** an independent test of shared sequences, by a model.

**How it showed.** After `UNDROP t_old` and a swap back, `pg_get_serial_sequence` gave null, so `setval` did nothing. Staged keys then replaced 500 loaded rows.

**Cause, by reading.** Since the fix of A-843 the undropped table borrows from the one that replaced it, until that is dropped.

**At first.** That fix is kept, since without it a plain `UNDROP` stops the live table's inserts. `1cfe6aed` loses rows here too, by A-540.

**Fix.** [Counters live in the catalog](../counters.md), so there are no heirs.

**Tests.** The cases of A-940.
